package plan

import (
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"sluice.dev/sluice/internal/controller/autoscale"
	"sluice.dev/sluice/internal/controller/diagnose"
	"sluice.dev/sluice/internal/controller/judge"
	"sluice.dev/sluice/internal/controller/plan/rollout"
	"sluice.dev/sluice/internal/controller/plan/wait"
	"sluice.dev/sluice/internal/controller/timing"
	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/keyspace"
)

// stepped reports whether a decision claims a step that the record does not have yet.
func (s *scene) stepped(d Decision) bool {
	return d.Progress != nil && d.Progress.Claim != nil && !reflect.DeepEqual(d.Progress.Claim, s.Record.Progress.Claim)
}

func (s *scene) planWith(gates gates) Decision {
	return planWith(gates, diagnose.Of(&s.Fleet, 0), autoscale.Advice{}, Memo{})
}

func (s *scene) stages(stages ...fleet.Stage) { s.Record.Spec.Rollout.Stages = stages }

// closers has, for each gate, what closes it in a rollout that is otherwise ready for its next step.
var closers = map[string]func(*scene){
	LastStepOver: func(s *scene) {
		s.claim("a1", "b1")
		s.spare("b2", 2, "a2")
	},
	AllRangesHeld:    func(s *scene) { s.node("a3").Report.Storage.Moving = 1 },
	NoNewDamage:      func(s *scene) { s.damage("a3", time.Second) },
	FreshEvidence:    func(s *scene) { s.node("a3").Asked = now - timing.Evidence },
	LogsKeepingUp:    func(s *scene) { s.node("a3").Report.Storage.LogLag = timing.Lag },
	NoCellsRestoring: func(s *scene) { s.node("a3").Report.Storage.Restoring = 1 },
	GatewaysReach:    func(s *scene) { s.Gateways.Unreached = []string{"b0"} },
	ReleaseHealthy:   func(s *scene) { s.failing(time.Second, 0) },
	WatchOver:        func(s *scene) { s.stages(fleet.Stage{Percent: 25, Watch: time.Minute}) },
	Promoted:         func(s *scene) { s.stages(fleet.Stage{Percent: 25, Manual: true}) },
	NotPaused:        func(s *scene) { s.Record.Paused = true },
	EvidenceIn: func(s *scene) {
		s.Record.Spec.Rollout.Watch, s.Record.Progress.Rollout.Began = time.Minute, s.Wall
		s.Tallies[1] = judge.Tally{Recent: judge.Counts{Requests: 1000}}
	},
	ChecksPass: func(s *scene) {
		s.stages(fleet.Stage{Percent: 25})
		s.Record.Spec.Rollout.Checks = []fleet.Check{{URL: "https://checks.example/ok"}}
	},
	TargetReady:       func(s *scene) { clear(s.node("b1").Copies) },
	RequestsRehearsed: func(s *scene) { s.Record.Progress.Rollout.Steps = 0 },
	ReleasesCompared: func(s *scene) {
		s.Record.Progress.Rollout.Steps, s.Record.Progress.Rollout.Sampled, s.Sealing.On = 0, true, true
		s.Hosts[0].MemoryFree = 1 << 30
	},
	DifferencesAccepted: (*scene).differ,
	CellsRehearsed:      func(s *scene) { s.node("b1").Report.Schema.Trying = true },
	NoRepairDraws: func(s *scene) {
		s.stages(fleet.Stage{Percent: 75})
		s.condemn(1, "errors")
		s.node("a3").Owed = s.node("a3").Ranges[:1]
	},
	// Each range is a sixteenth of the fleet, which is more than a canary.
	ShareAllowed: func(s *scene) {
		s.node("b0").Release, s.Record.Progress.Rollout.Passed, s.Record.Spec.Rollout.Watch = 1, 0, time.Minute
		s.node("a1").Census = &control.Report{Nonce: 11}
	},
}

func TestEachGateByItselfKeepsAStepFromBeingTaken(t *testing.T) {
	if s := rolling(); !s.stepped(s.plan()) {
		t.Fatal("no step is taken even with every gate open")
	}
	for i, g := range table {
		t.Run(g.name, func(t *testing.T) {
			if closers[g.name] == nil {
				t.Fatal("closers must say what closes it")
			}
			s := rolling()
			closers[g.name](s)
			d := s.plan()
			first := slices.IndexFunc(d.Conditions, func(c fleet.Condition) bool { return !c.Met })
			if s.stepped(d) || first < 0 || d.Conditions[first].Name != g.name {
				t.Errorf("closed, it let %q be done, because %q", s.outline(d), d.Reason)
			}

			// Nothing but its row holds the step. Only a wait for a person does more: it also ends the successors.
			without := s.planWith(slices.Delete(slices.Clone(table), i, i+1))
			if !s.stepped(without) && g.name != NotPaused && g.name != DifferencesAccepted {
				t.Errorf("without its row there is still no step, because %q", without.Reason)
			}

			// And the row holds it whatever its reason.
			forced, open := slices.Clone(table), rolling()
			forced[i].waitsFor = neverOpens
			if d := open.planWith(forced); open.stepped(d) {
				t.Errorf("forced shut, it let %q be done", open.outline(d))
			}
		})
	}
}

func TestNoStepIsTakenOnTheWordOfANodeThatMayBeFenced(t *testing.T) {
	s := rolling()
	s.node("a3").Report.Storage.MayBeFenced = true
	if d := s.plan(); s.stepped(d) || !strings.HasPrefix(d.Reason, FreshEvidence) {
		t.Errorf("the plan is %q, because %q", s.outline(d), d.Reason)
	}
}

func TestANodeThatMayBeFencedIsSoonAskedAgainUnlessItsLogStalls(t *testing.T) {
	s := rolling()
	stalled := &s.node("a2").Report.Storage
	stalled.MayBeFenced, stalled.LogLag = true, 600*time.Millisecond
	s.node("a3").Report.Storage.MayBeFenced = true
	if d := s.plan(); !slices.Contains(d.Ask, "a3") || slices.Contains(d.Ask, "a2") {
		t.Errorf("%v are asked", d.Ask)
	}
}

type forEver struct{}

func (forEver) String() string { return "for ever" }

func neverOpens(*facts) wait.Reason { return forEver{} }

// deed is something that a gate can hold, in a fleet that is about to do it.
type deed struct {
	scene func() *scene
	done  func(*scene, Decision) bool
}

func changed(base func() *scene, change func(*scene)) func() *scene {
	return func() *scene {
		s := base()
		change(s)
		return s
	}
}

func orders(words string) func(*scene, Decision) bool {
	return func(s *scene, d Decision) bool { return strings.Contains(s.outline(d), words) }
}

func passesStop(s *scene, d Decision) bool {
	return d.Progress != nil && d.Progress.Rollout.Passed > s.Record.Progress.Rollout.Passed
}

func fourNodes() *scene { return steady(4, 4) }

// smallCanary has given b0 one of the 256 ranges, from a0. It has served well.
func smallCanary() *scene {
	s := steady(4, 8)
	s.deploy(fleet.Release{})
	a0, b0 := s.node("a0"), s.spare("b0", 2, "a0")
	hold(b0, a0.Ranges[:1])
	hold(a0, a0.Ranges[1:])
	a0.Census, s.Tallies[2] = &control.Report{Nonce: 11}, judge.Tally{All: judge.Counts{Requests: 1000}}
	s.Record.Spec.Rollout.Watch, s.Record.Progress.Rollout.Steps = time.Minute, 1
	s.Record.Progress.Parted = []keyspace.Range{b0.Ranges[0], a0.Ranges[0]}
	return s
}

var deeds = map[string]deed{
	"a rollout's step": {rolling, orders("claim rollout")},
	"a drain": {changed(fourNodes, func(s *scene) {
		s.Hosts[1].Drained, s.spare("a4", 1, "a1").Host = true, "h0"
	}), orders("claim drain")},
	"a claimed step":    {changed(rolling, func(s *scene) { s.claim("a1", "b1") }), orders("handoff")},
	"leaving a canary":  {changed(rolling, func(s *scene) { s.Record.Progress.Rollout.Passed = 0 }), passesStop},
	"leaving a stage":   {changed(rolling, func(s *scene) { s.stages(fleet.Stage{Percent: 25}) }), passesStop},
	"a canary's growth": {smallCanary, orders("claim rollout a0 to b0")},
	"growth on the new release": {changed(rolling, func(s *scene) {
		s.Record.Spec.Nodes = fleet.Nodes{Min: 5, Max: 5}
	}), orders("start r2 on h0")},
	"a repair on the new release": {changed(rolling, func(s *scene) {
		s.condemn(1, "crashes")
		s.crash("a1", now, timing.Crashes)
	}), orders("recover a1 to b1")},
	"a rescue": {changed(rolling, func(s *scene) {
		s.crash("a1", now, 4)
		s.spreadLosses()
	}), orders("recover a1 to b1")},
	"a repair": {changed(fourNodes, func(s *scene) {
		s.node("a1").Exited = now
		s.spare("a4", 1, "a1")
	}), orders("recover a1 to a4")},
}

func TestAGateThatIsAddedHoldsWhatItsScopeSays(t *testing.T) {
	const (
		step, drain, claimed     = "a rollout's step", "a drain", "a claimed step"
		canary, stage, doubling  = "leaving a canary", "leaving a stage", "a canary's growth"
		growthOnNew, repairOnNew = "growth on the new release", "a repair on the new release"
		rescue                   = "a rescue"
	)
	for name, c := range map[string]struct {
		scope scope
		holds []string
	}{
		"nothing":      {0, nil},
		"everyMove":    {everyMove, []string{step, drain, doubling, claimed, canary, stage}},
		"everyStep":    {everyStep, []string{step, drain, doubling}},
		"oneStep":      {oneStep, []string{step, drain, doubling}},
		"rolloutSteps": {rolloutSteps, []string{step, doubling}},
		"theRelease":   {theRelease, []string{step, growthOnNew, canary, stage, repairOnNew, doubling, rescue}},
		"theStop":      {theStop, []string{step, growthOnNew, canary, stage, repairOnNew}},
		"thePace":      {thePace, []string{step, growthOnNew, canary}},
	} {
		gates := append(slices.Clone(table), gate{"added", c.scope, always, neverOpens})
		for what, deed := range deeds {
			s := deed.scene()
			// A canary grows only once it has stood for a moment.
			var memo Memo
			memo.Rollout.Rest = rollout.Watch{At: rollout.Place{Release: 2, After: 1}, Stood: timing.Growth, Counted: now}
			d := planWith(gates, diagnose.Of(&s.Fleet, 0), autoscale.Advice{}, memo)
			if held := slices.Contains(c.holds, what); deed.done(s, d) == held {
				t.Errorf("a gate with the scope %s must hold %s: %t. The plan is %q, because %q", name, what, held, s.outline(d), d.Reason)
			}
			closed := fleet.Condition{Name: "added", Detail: "for ever"}
			if what == step && !slices.Contains(d.Conditions, closed) {
				t.Errorf("a gate with the scope %s does not show as closed: %v", name, d.Conditions)
			}
		}
	}
}
