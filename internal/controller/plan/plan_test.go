package plan

import (
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"sluice.dev/sluice/internal/controller/action"
	"sluice.dev/sluice/internal/controller/autoscale"
	"sluice.dev/sluice/internal/controller/blame"
	"sluice.dev/sluice/internal/controller/diagnose"
	"sluice.dev/sluice/internal/controller/judge"
	"sluice.dev/sluice/internal/controller/observe"
	"sluice.dev/sluice/internal/controller/timing"
	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/evidence"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/lease"
)

const now = time.Hour

// scene is the input of one Plan.
type scene struct {
	observe.Fleet
}

// condemn gives a release a verdict. One that has reached every cell gets it in its minute.
func (s *scene) condemn(release int, verdict string) {
	p := &s.Record.Progress
	if p.Reached(release) {
		p.States[release-1].Standing = fleet.OnTrial
	}
	*p = p.After(release, fleet.Judged{Verdict: verdict})
}

// steady is a fleet on release 1, whose nodes a0, a1… are on hosts h0, h1….
func steady(nodes, depth int) *scene {
	spec := fleet.DefaultSpec()
	spec.Nodes, spec.Rollout.Watch = fleet.Nodes{Min: nodes, Max: nodes}, 0
	s := &scene{observe.Fleet{
		Record: fleet.Fleet{ID: "id", Name: "notes", Spec: spec, Releases: []fleet.Release{{Number: 1}}, Progress: fleet.Progress{
			Epoch: 1, Provisioned: true, Size: nodes, States: []fleet.State{{Release: 1, Standing: fleet.Settled}}, Rollout: fleet.Rollout{Release: 1, Ended: time.Unix(1, 0)},
		}},
		Moment:   observe.Moment{Now: now, Wall: time.Unix(2, 0), Epoch: 1, StoreSteady: now},
		Surveyed: true, Barrier: 10, Settled: now, Disturbed: now, Tallies: map[int]judge.Tally{},
	}}
	ranges := keyspace.Level(depth)
	for i := range nodes {
		s.Hosts = append(s.Hosts, observe.Host{Name: fmt.Sprint("h", i)})
		hold(s.add(fmt.Sprint("a", i), 1, i), ranges[i*len(ranges)/nodes:(i+1)*len(ranges)/nodes])
	}
	s.Record.Progress.SizeReason = s.plan().Progress.SizeReason
	return s
}

// failing has every request to release 2 fail for some time. Of each 50, some hang.
func (s *scene) failing(span time.Duration, hung uint64) {
	s.Trial = judge.NewTrial(2, 1)
	var c evidence.Counts
	for at := now - span; at < now; at += timing.PollFast {
		c.Calls, c.Hung = c.Calls+50, c.Hung+hung
		c.Faults[evidence.Failed].Hits = c.Calls
		s.Trial.Add("b0", 2, &control.Report{Evidence: &evidence.Report{Series: []evidence.Series{{Counts: c}}}}, at, s.Record.Spec.Rollout.Thresholds)
	}
}

// rolling has passed its canary, b0. The spare b1 is ready to succeed a1.
func rolling() *scene {
	s := steady(4, 4)
	s.deploy(fleet.Release{})
	s.Record.Progress.Rollout.Steps, s.Record.Progress.Rollout.Passed, s.Record.Spec.Rollout.Surge = 1, 1, 1
	s.Nodes[0].Node = lease.Node{Name: "b0", Release: 2}
	s.spare("b1", 2, "a1")
	return s
}

func (s *scene) deploy(r fleet.Release) {
	// Each release has a program of its own, so that every cell must move.
	r.Number = s.Record.Newest().Number + 1
	r.Digest = fmt.Sprint("program", r.Number)
	s.Record.Releases, s.Record.Progress.Rollout = append(s.Record.Releases, r), fleet.Rollout{Release: r.Number}
}

func (s *scene) add(name string, release, host int) *observe.Node {
	n := &observe.Node{
		Node: lease.Node{Name: name, Release: release}, Host: fmt.Sprint("h", host), Born: now - time.Minute,
		Report: &control.Report{Nonce: 11, Uptime: time.Minute}, Asked: now, Line: name, Copies: map[string]observe.Copy{},
	}
	s.Nodes = append(s.Nodes, n)
	return n
}

func (s *scene) spare(name string, release int, source string) *observe.Node {
	n := s.add(name, release, 0)
	n.Host, n.For, n.Copies[source] = s.node(source).Host, source, observe.Copy{At: now}
	return n
}

func hold(n *observe.Node, ranges []keyspace.Range) {
	n.Ranges, n.Share = ranges, observe.ShareOf(ranges)
}

// silence makes the node silent for d, during which its log was watched.
func silence(n *observe.Node, d time.Duration, logMoves bool) {
	n.SilentSince, n.Asked = now-d, now-d
	if n.Log = (observe.LogWatch{Seen: now - d, Looked: now}); logMoves {
		n.Log.Seen, n.Log.Moved = now, true
	}
}

// crash ends a node as the last of some in a row that crashed young.
func (s *scene) crash(name string, at time.Duration, strikes int) {
	n := s.node(name)
	n.Exited, n.Cause = at, blame.Crashed
	for range strikes {
		s.Losses = s.Losses.With(blame.Loss{Cause: n.Cause, At: at, Release: n.Release, Host: n.Host, Line: n.Line})
	}
}

// spreadLosses has the losses so far fall on each host in turn, so that no host explains them.
func (s *scene) spreadLosses() {
	for i := range s.Losses {
		s.Losses[i].Host = s.Hosts[i%len(s.Hosts)].Name
	}
}

func (s *scene) node(name string) *observe.Node {
	return s.Nodes[slices.IndexFunc(s.Nodes, func(n *observe.Node) bool { return n.Name == name })]
}

func (s *scene) claim(from, to string) {
	s.Record.Progress.Claim = &fleet.Claim{Purpose: fleet.ForRollout, Transfers: []fleet.Transfer{{From: from, To: to}}}
}

func (s *scene) plan() Decision { return Plan(diagnose.Of(&s.Fleet, 0), autoscale.Advice{}, Memo{}) }

// outline is a decision's actions and new claim, in a few words.
func (s *scene) outline(d Decision) string {
	var parts []string
	for _, a := range d.Actions {
		words := []string{a.Kind.String(), a.Node}
		if a.Kind == action.Start {
			words = []string{"start", fmt.Sprint("r", a.Release), "on", a.Host}
		}
		for _, move := range a.Moves {
			words = append(words, "to", move.To.Name)
		}
		parts = append(parts, strings.TrimSpace(strings.Join(words, " ")))
	}
	if p := d.Progress; p != nil && p.Claim != nil && !reflect.DeepEqual(p.Claim, s.Record.Progress.Claim) {
		for _, t := range p.Claim.Transfers {
			parts = append(parts, fmt.Sprintf("claim %s %s to %s", p.Claim.Purpose, t.From, t.To))
		}
	}
	return strings.Join(parts, ", ")
}

type row struct {
	name   string
	change func(*scene)
	want   string
	reason string
}

func check(t *testing.T, base func() *scene, rows []row) {
	for _, r := range rows {
		t.Run(r.name, func(t *testing.T) {
			s, untouched := base(), base()
			r.change(s)
			r.change(untouched)
			d := s.plan()
			if got := s.outline(d); got != r.want || !strings.Contains(d.Reason, r.reason) {
				t.Errorf("got %q because %q\nwant %q because %q", got, d.Reason, r.want, r.reason)
			}
			if !reflect.DeepEqual(s, untouched) {
				t.Error("Plan changed its input")
			}
		})
	}
}

const next = "claim rollout a1 to b1"

func TestGate(t *testing.T) {
	check(t, rolling, []row{
		{"is open", func(*scene) {}, next, ""},
		{"a report from before the last step", func(s *scene) { s.node("a3").Report.Nonce = 10 }, "", "fresh_evidence: a3 has not reported since"},
		{"a report that has grown old", func(s *scene) { s.node("a3").Asked = now - 3*time.Second }, "", "fresh_evidence: the last report of a3 is 3s old"},
		{"a node that has just fallen silent", func(s *scene) { s.node("a3").SilentSince = now - 600*time.Millisecond }, "", FreshEvidence},
		{"a node that never reported", func(s *scene) { s.node("a3").Report = nil }, "", "a3 has not reported"},
		{"an empty report", func(s *scene) { s.node("a3").Garbled = true }, "", "empty or replayed"},
		{"an order under way", func(s *scene) { s.Moving = 1 }, "", "ranges are moving"},
		{"cells restoring on a bystander", func(s *scene) { s.node("a3").Report.Storage.Restoring = 412 }, "", "no_cells_restoring: 412 remain on a3"},
		{"a log that lags", func(s *scene) { s.node("b0").Report.Storage.LogLag = 2 * time.Second }, "", LogsKeepingUp},
		{"a range that nobody reports", func(s *scene) { s.Unknown = 1 }, "", AllRangesHeld},
		{"a range that is closed", func(s *scene) { s.node("a3").Report.Storage.Moving = 1 }, "", AllRangesHeld},
		{"damaged data", func(s *scene) { s.damage("a3", time.Second) }, "", "a hole"},
		{"a target that is starting", func(s *scene) { s.node("b1").Report, s.node("b1").Born = nil, now }, "", "target_ready: b1 is starting"},
		{"a target that has not copied", func(s *scene) { clear(s.node("b1").Copies) }, "prepare b1", "b1 is copying from a1"},
		{"and does not while its source restores", func(s *scene) {
			clear(s.node("b1").Copies)
			s.node("a1").Report.Storage.Restoring = 9
		}, "", NoCellsRestoring},
		{"a new leader that has yet to hear", func(s *scene) { s.Surveyed = false }, "", "a new leader"},
		{"a pause", func(s *scene) { s.Record.Paused = true }, "retire b1", NotPaused},
		{"a verdict", func(s *scene) { s.condemn(2, "errors") }, "retire b1", "release 2 is bad: errors"},
		{"errors after the canary", func(s *scene) {
			s.failing(12*time.Second, 0)
		}, "retire b1", "release_healthy: errors"},
		{"errors that may yet be a burst", func(s *scene) { s.failing(time.Second, 0) }, "", "release_healthy: errors"},
		{"handlers that hang", func(s *scene) { s.failing(12*time.Second, 50) }, "retire b1", "release_healthy: hangs"},
		{"or only wait for a store that was away", func(s *scene) {
			s.failing(12*time.Second, 50)
			s.StoreSteady = time.Second
		}, next, ""},
		{"a stage that is reached", func(s *scene) { s.Record.Spec.Rollout.Stages = []fleet.Stage{{Percent: 25, Watch: time.Minute}} }, "", WatchOver},
		{"a stage that is not", func(s *scene) { s.Record.Spec.Rollout.Stages = []fleet.Stage{{Percent: 50, Manual: true}} }, next, ""},
		{"a canary with no watch and no traffic", func(s *scene) { s.Record.Progress.Rollout.Passed = 0 }, next, ""},
		{"a canary with no watch and requests on their way", func(s *scene) {
			s.Record.Progress.Rollout.Passed, s.Tallies[1] = 0, judge.Tally{Recent: judge.Counts{Requests: 5}}
		}, "", "0 of the 20 requests"},
		{"a rollback has no stops", func(s *scene) {
			s.Record.Progress.Rollout.Passed, s.Record.Spec.Rollout.Watch, s.Record.Releases[1].RollbackTo = 0, time.Hour, 1
		}, next, ""},
	})
}

func TestOnlyTimeInWhichTheReleaseIsSeenServingCountsAsWatching(t *testing.T) {
	for name, c := range map[string]struct {
		gap, silent, want time.Duration
	}{
		"a pass":                 {gap: timing.BusyTick, want: timing.BusyTick},
		"the controller's stall": {gap: time.Minute, want: timing.PollSlow},
		"a silent canary":        {gap: timing.BusyTick, silent: timing.NoAnswer},
	} {
		s := rolling()
		s.Record.Progress.Rollout.Passed, s.Record.Spec.Rollout.Watch = 0, time.Hour
		memo := s.plan().Memo
		s.Now += c.gap
		s.node("b0").SilentSince = s.Now - c.silent
		if got := Plan(diagnose.Of(&s.Fleet, 0), autoscale.Advice{}, memo).Memo.Rollout.Watch.Stood; got != c.want {
			t.Errorf("%s counts as %s, want %s", name, got, c.want)
		}
	}
}

func TestClaims(t *testing.T) {
	wide := func(s *scene) {
		s.Record.Spec.Rollout.Width = 2
		s.spare("b2", 2, "a2")
		s.spare("b3", 2, "a3")
	}
	check(t, rolling, []row{
		{"a claim is carried out", func(s *scene) { s.claim("a1", "b1") }, "handoff a1 to b1", ""},
		{"however old it is", func(s *scene) { s.claim("a1", "b1"); s.Settled = 1 }, "handoff a1 to b1", ""},
		{"and though a pause came after it", func(s *scene) { s.claim("a1", "b1"); s.Record.Paused = true }, "handoff a1 to b1", ""},
		{"by a new leader only once it has signed", func(s *scene) { s.claim("a1", "b1"); s.Epoch = 2 }, "", ""},
		{"not while another node's health is unknown", func(s *scene) { s.claim("a1", "b1"); s.node("a3").Garbled = true }, "", FreshEvidence},
		{"a target that cannot be handed to is given up", func(s *scene) { s.claim("a1", "b1"); s.node("a1").Orders[action.Handoff].Failures = 4 }, "condemn b1", ""},
		{"not twice at once", func(s *scene) { s.claim("a1", "b1"); s.node("a1").Involved = 1 }, "", ""},
		{"no second claim while its target is silent", func(s *scene) {
			s.claim("a1", "b1")
			s.node("b1").SilentSince = now - time.Second
			s.spare("b2", 2, "a2")
		}, "", ""},
		{"a claim whose target died is void", func(s *scene) {
			s.claim("a1", "b1")
			s.node("b1").Exited, s.node("b1").Swept = now, true
			s.spare("b2", 2, "a2")
		}, "remove b1, claim rollout a2 to b2", ""},
		{"wider steps", wide, next + ", claim rollout a2 to b2", ""},
		{"that stop short at a stage", func(s *scene) { wide(s); s.Record.Spec.Rollout.Stages = []fleet.Stage{{Percent: 50}} }, next, ""},
		{"nodes start ahead within the surge limit", func(s *scene) { s.Record.Spec.Rollout.Surge = 2 }, "start r2 on h2, " + next, ""},
		{"one that hangs while stopping counts against it", func(s *scene) {
			s.Record.Spec.Rollout.Surge = 2
			hung := s.add("a0", 1, 0)
			hung.Retiring, hung.Orders[action.Retire].UnderWay = now-time.Second, true
		}, next, ""},
		{"until it is given up", func(s *scene) { s.add("a0", 1, 0).Retiring = now - timing.Exit }, "condemn a0, " + next, ""},
		{"an emptied node stays while its cells restore", func(s *scene) {
			s.add("a0", 1, 0).Changed, s.node("b0").Report.Storage.Restoring = 10, 1
		}, "", NoCellsRestoring},
		{"other hosts go round", func(s *scene) {
			s.Record.Releases[1].ReplaceHosts, s.Record.Spec.Rollout.Surge, s.Nodes = true, 3, s.Nodes[:4]
		}, "start r2 on h2, start r2 on h3, start r2 on h0", ""},
		{"a drained host's node goes first, and straight to the new release", func(s *scene) {
			s.Hosts[3].Drained, s.Nodes = true, s.Nodes[:4]
		}, "start r2 on h0", ""},
		{"a host that is away for a moment is waited for", func(s *scene) {
			s.Hosts[1].Silent, s.Nodes = time.Second, s.Nodes[:4]
		}, "start r2 on h2", ""},
		{"a successor goes elsewhere if its host lacks memory, but not to one that lacks disk", func(s *scene) {
			report := s.node("a1").Report
			report.Usage.MemoryBytes, report.Storage.DiskBytes, s.Nodes = 2<<30, 2<<30, s.Nodes[:4]
			s.Hosts[1].MemoryBytes, s.Hosts[1].MemoryFree, s.Hosts[0].DiskFree = 4<<30, 1<<30, 1<<30
		}, "start r2 on h2", ""},
		{"no room anywhere", func(s *scene) {
			s.Nodes = s.Nodes[:4]
			for i := range s.Hosts {
				s.Hosts[i].MaxNodes, s.Hosts[i].Trusted = 1, 1
			}
		}, "", "no host can take a node"},
	})
}

func TestBrokenRelease(t *testing.T) {
	rolledBack := func() *scene {
		s := rolling()
		s.Nodes = s.Nodes[:4]
		s.condemn(2, "errors")
		s.deploy(fleet.Release{RollbackTo: 1})
		s.spare("c1", 3, "a1")
		s.spare("c0", 3, "b0")
		return s
	}
	check(t, rolledBack, []row{
		{"its cells leave first", func(*scene) {}, "claim rollout b0 to c0", ""},
		{"its own troubles are waived", func(s *scene) {
			s.node("b0").Report.Storage = control.Storage{Restoring: 9, LogLag: time.Minute}
		}, "claim rollout b0 to c0", ""},
		{"until a recovery may be moving its ranges", func(s *scene) {
			s.node("b0").Exited, s.node("b0").Orders[action.Recover] = now, observe.Attempt{Failures: 1, Again: now + time.Second}
		}, "", AllRangesHeld},
		{"no other's are", func(s *scene) { s.node("a2").Report.Storage.Restoring = 9 }, "", NoCellsRestoring},
		{"its dead node is not started again", func(s *scene) { s.node("b0").Exited = now }, "recover b0 to c0, claim rollout a1 to c1", ""},
		{"a release that was only superseded is", func(s *scene) { s.node("b0").Exited, s.Record.Progress.States = now, s.Record.Progress.States[:1] }, "start r2 on h0, retire c0", ""},
	})
}

func TestRepair(t *testing.T) {
	silenceAll := func(s *scene, logsMove bool) {
		for _, n := range s.Nodes {
			silence(n, time.Minute, logsMove)
		}
	}
	laggingTaker := func(failures int, lag time.Duration) func(*scene) {
		return func(s *scene) {
			lost, taker := s.node("a1"), s.spare("a4", 1, "a1")
			lost.Exited, lost.Orders[action.Recover].UnderWay, lost.Orders[action.Recover].Failures = now, true, failures
			taker.Involved, taker.Report.Storage.LogLag = 1, lag
		}
	}
	check(t, func() *scene { return steady(4, 4) }, []row{
		{"nothing to do", func(*scene) {}, "", ""},
		{"an exit", func(s *scene) { s.node("a1").Exited = now }, "start r1 on h1", "a1 await recovery"},
		{"its replacement is ready", func(s *scene) { s.node("a1").Exited = now; s.spare("a4", 1, "a1") }, "recover a1 to a4", ""},
		{"and is being given the ranges", func(s *scene) {
			s.node("a1").Exited, s.node("a1").Orders[action.Recover].UnderWay, s.spare("a4", 1, "a1").Involved = now, true, 1
		}, "", ""},
		{"a taker that cannot save is given up", laggingTaker(0, timing.Dead), "condemn a4", ""},
		{"the next has longer, as the store may only be slow", laggingTaker(1, timing.Dead), "", ""},
		{"but not for ever", laggingTaker(1, 2*timing.Dead), "condemn a4", ""},
		{"a crash loop backs off", func(s *scene) { s.crash("a1", now, 4) }, "", ""},
		{"and keeps its host, which knows the cell that was running", func(s *scene) {
			s.crash("a1", now-time.Minute, 3)
		}, "start r1 on h1", ""},
		{"until that has not helped", func(s *scene) {
			s.crash("a1", now-time.Minute, 7)
		}, "start r1 on h0", ""},
		{"and is not handed to peers", func(s *scene) {
			s.crash("a1", now-5*time.Second, 20)
		}, "", ""},
		{"peers take over from a slow replacement", func(s *scene) {
			s.node("a1").Exited = now - 2*time.Second
			slow := s.spare("a4", 1, "a1")
			slow.Report, slow.Born = nil, now-2*time.Second
		}, "recover a1 to a0 to a2 to a3", ""},
		{"a suspect only gets a replacement", func(s *scene) { silence(s.node("a1"), 2*time.Second, false) }, "start r1 on h1", ""},
		{"on another host if its own is silent", func(s *scene) {
			silence(s.node("a1"), 2*time.Second, false)
			s.Hosts[1].Silent = time.Minute
		}, "start r1 on h0", ""},
		{"or crowded", func(s *scene) {
			silence(s.node("a1"), 2*time.Second, false)
			s.node("a3").Host = "h1"
		}, "start r1 on h3", ""},
		{"the first host back from a power cut gets no more than its share at once", func(s *scene) {
			silenceAll(s, false)
			s.Hosts = []observe.Host{{Name: "g", Arrived: now}, {Name: "h0", Silent: now}, {Name: "h1", Silent: now}, {Name: "h2", Silent: now}}
		}, "start r1 on g, start r1 on g", ""},
		{"but all, if no other comes", func(s *scene) {
			silenceAll(s, false)
			s.Hosts = []observe.Host{{Name: "g", Arrived: now - time.Minute}, {Name: "h0", Silent: now}, {Name: "h1", Silent: now}, {Name: "h2", Silent: now}}
		}, "start r1 on g, start r1 on g, start r1 on g, start r1 on g", ""},
		{"then it is fenced", func(s *scene) { silence(s.node("a1"), timing.Dead, false); s.spare("a4", 1, "a1") }, "recover a1 to a4", ""},
		{"unless the store has only just come back", func(s *scene) { silence(s.node("a1"), time.Minute, false); s.StoreSteady = 0 }, "", ""},
		{"a node that saves but is out of reach", func(s *scene) { silence(s.node("a1"), timing.Wedged, true); s.spare("a4", 1, "a1") }, "recover a1 to a4", ""},
		{"a node that saves and garbles its reports", func(s *scene) { silence(s.node("a1"), time.Minute, true); s.node("a1").Garbled = true }, "", ""},
		{"a fleet that saves but is out of reach", func(s *scene) { silenceAll(s, true) }, "", ""},
		{"a dead fleet is fenced a few at a time", func(s *scene) {
			silenceAll(s, false)
			for i := range 4 {
				s.spare(fmt.Sprint("b", i), 1, fmt.Sprint("a", i))
			}
		}, "recover a0 to b0, recover a1 to b1, recover a2 to b2", ""},
		{"a lease that its node does not serve", func(s *scene) { s.node("a1").Owed = s.node("a1").Ranges[:1] }, "acquire a1", ""},
		{"even if it was told to retire", func(s *scene) { s.node("a1").Owed, s.node("a1").Retiring = s.node("a1").Ranges, now }, "acquire a1", ""},
		{"a fenced node is not asked to retire when its fleet sleeps", func(s *scene) {
			s.Record.Progress.Asleep, s.Nodes = true, s.Nodes[:1]
			s.node("a0").Condemned = now
		}, "kill a0", ""},
		{"a repair keeps to the host that has its files, though a spare stands on another", func(s *scene) {
			s.node("a1").Exited = now
			s.add("a4", 1, 2)
		}, "start r1 on h1, retire a4", ""},
		{"a drained host is better than none", func(s *scene) {
			s.node("a1").Exited, s.Hosts = now, []observe.Host{{Name: "h1", Drained: true}}
		}, "start r1 on h1", ""},
		{"unheld ranges that no holder may take get a node beyond the size", func(s *scene) {
			s.deploy(fleet.Release{})
			s.Unheld = map[keyspace.Range]int{1: 2}
		}, "start r2 on h0", ""},
		{"a fenced node gets time to wake and answer what it holds", func(s *scene) {
			fenced := s.add("a4", 1, 0)
			fenced.Condemned, fenced.Orders[action.Recover].Again = now-time.Second, now
		}, "", ""},
		{"a shrink", func(s *scene) {
			s.Record.Spec.Nodes = fleet.Nodes{Min: 3, Max: 3}
			for _, n := range s.Nodes {
				n.Copies["a0"] = observe.Copy{At: now}
			}
		}, "claim scale-in a0 to a1, claim scale-in a0 to a2, claim scale-in a0 to a3", ""},
	})
	check(t, rolling, []row{
		{"the only node of the new release", func(s *scene) {
			s.Nodes, s.Record.Paused, s.node("b0").Exited = s.Nodes[:4], true, now-time.Minute
		}, "start r2 on h0", ""},
		{"a successor that a repair has taken is replaced only once", func(s *scene) {
			silence(s.node("b0"), timing.CutOff-time.Millisecond, false)
			s.Hosts[0].Silent, s.Record.Spec.Rollout.Surge = time.Minute, 2
			s.spare("b2", 2, "a1")
		}, "", FreshEvidence},
		{"repairs take one successor from a host, and start their others elsewhere", func(s *scene) {
			s.Hosts[0].Silent, s.Record.Paused = time.Minute, true
			s.node("a3").Node, s.node("a3").Host = lease.Node{Name: "b3", Release: 2}, "h0"
			s.spare("b2", 2, "a2").Host = "h1"
			silence(s.node("b0"), timing.Dead, false)
			silence(s.node("b3"), timing.Dead, false)
		}, "start r2 on h3, recover b0 to b1, retire b2", ""},
		{"the surge stays used in mid-step", func(s *scene) {
			from, to := s.node("a1"), s.node("b1")
			s.claim("a1", "b1")
			hold(to, from.Ranges[:2])
			hold(from, from.Ranges[2:])
			s.Moving, from.Involved, to.Involved = 1, 1, 1
		}, "", ""},
		{"and until a node that hung while stopping has been killed", func(s *scene) {
			hung := s.node("b1")
			hung.Release, hung.Retiring, hung.Condemned = 1, now-timing.Exit, now
		}, "kill b1", ""},
		{"a node that a claim has emptied is no spare while the claim stands", func(s *scene) {
			s.claim("a0", "b0")
			s.add("a0", 1, 2).Changed, s.node("a2").Exited = 10, now
		}, "start r1 on h2, retire a0", ""},
		{"an old node stays on its release", func(s *scene) { s.node("a1").Exited, s.Record.Spec.Rollout.Surge = now, 1 }, "start r1 on h1, retire b1", ""},
		{"growth in mid-rollout is on the new release", func(s *scene) { s.Record.Spec.Nodes = fleet.Nodes{Min: 5, Max: 5} }, "start r2 on h0, " + next, ""},
		{"a shrink waits", func(s *scene) { s.Record.Spec.Nodes, s.Moving = fleet.Nodes{Min: 2, Max: 2}, 1 }, "", "the shrink to 2 nodes waits"},
	})
}

// BenchmarkPlan times a pass in the middle of a rollout of 1,000 nodes and 65,536 ranges.
func BenchmarkPlan(b *testing.B) {
	const nodes = 1000
	s := steady(nodes, 16)
	s.deploy(fleet.Release{})
	s.Record.Progress.Rollout.Steps, s.Record.Progress.Rollout.Passed, s.Record.Spec.Rollout.Width = 40, 1, 5
	for i, n := range slices.Clone(s.Nodes) {
		if i < nodes/5 {
			n.Release = 2
		} else if i < nodes/5+nodes/4 {
			s.spare("b"+n.Name, 2, n.Name)
		}
	}
	for b.Loop() {
		if d := s.plan(); d.Progress == nil || len(d.Progress.Claim.Transfers) != 5 {
			b.Fatalf("planned %q because %q", s.outline(d), d.Reason)
		}
	}
}

func TestHealthFollowsWhatUsersGet(t *testing.T) {
	for name, c := range map[string]struct {
		change  func(*scene)
		want    fleet.Health
		problem string
	}{
		"a node out of the gateways' reach": {func(s *scene) { s.HeardGateways([]string{"a1"}, 0) }, fleet.Degraded, "cannot reach a1"},
		"all of them":                       {func(s *scene) { s.HeardGateways([]string{"a0", "a1"}, 0) }, fleet.Down, "cannot reach a0"},
		"no gateway":                        {func(s *scene) { s.HeardGateways(nil, timing.GatewaysLost) }, fleet.HealthUnknown, "no gateway"},
		"a letter that fails":               {func(s *scene) { s.node("a0").WorkFailed = now - time.Minute }, fleet.Healthy, "mail or task failed 1m0s ago on a0"},
		"timers that the quota holds back":  {func(s *scene) { s.node("a1").Report.Traffic.TimersOverQuota = true }, fleet.Healthy, "timers on a1 cannot run"},
		"mail that is stuck":                {func(s *scene) { s.node("a1").Report.Traffic.MailStalled = time.Minute }, fleet.Healthy, "mail from a1 has not got through for 1m0s"},
		"a controller that is cut off": {func(s *scene) {
			silence(s.node("a0"), 5*time.Second, true)
			silence(s.node("a1"), 5*time.Second, true)
		}, fleet.HealthUnknown, "does not answer"},
	} {
		s := steady(2, 4)
		c.change(s)
		if got, problems := diagnose.Of(&s.Fleet, 0).Health(); got != c.want || !strings.Contains(fmt.Sprint(problems), c.problem) {
			t.Errorf("%s: %s, with %q", name, got, problems)
		}
	}
}

func TestPeersTakeASilentHoldersCellsBeforeAnUntriedReleaseDoes(t *testing.T) {
	s := steady(2, 4)
	s.deploy(fleet.Release{})
	for i := range timing.Misstarts {
		s.Losses = s.Losses.With(blame.Loss{Cause: blame.Stillborn, At: now - 20*time.Second, Release: 1, Host: fmt.Sprint("h", i%2)})
	}
	s.spare("b1", 2, "a1")
	silence(s.node("a1"), 20*time.Second, false)
	if got := s.outline(s.plan()); !strings.Contains(got, "recover a1 to a0") {
		t.Errorf("the plan is %q", got)
	}
}
