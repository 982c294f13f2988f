package bench

import (
	"context"
	"errors"
	"maps"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"sluice.dev/sluice/internal/bench/rig"
)

// loseZone silences 7 hosts in 20, the relay's among them, once a third of the nodes have rolled.
func (s *session) loseZone(ctx context.Context, r *Result) error {
	release, program, err := s.nextRelease(ctx, notesV2, s.Watch)
	if err != nil {
		return err
	}
	s.awaitCopies(ctx, r)
	t, err := s.underTraffic(ctx, s.load(), release, func() error {
		s.sayf("Rolling out release %d, and losing a zone meanwhile", release)
		group, ctx := errgroup.WithContext(ctx)
		group.Go(func() error { return s.cli.Deploy(ctx, s.Fleet, program, "--wait") })
		group.Go(func() error {
			processes, err := rig.Poll(ctx, func() ([]rig.Process, error) { return s.cli.Processes(ctx) }, func(all []rig.Process) bool {
				old := slices.DeleteFunc(slices.Clone(all), func(p rig.Process) bool { return p.Fleet != s.Fleet || p.Release == release })
				return 3*len(old) <= 2*s.Nodes
			})
			if err != nil {
				return err
			}
			if s.Context != "" {
				return s.ask(ctx, r, askLoseZone, processes)
			}
			zone := zoneOf(processes)
			r.add("hosts_lost", "hosts lost", float64(len(zone)))
			return freeze(ctx, processes, zone...)
		})
		return group.Wait()
	})
	if err != nil {
		return err
	}
	r.headline("outage_s", "longest that a cell went without answering", t.outage().Seconds())
	r.describe(t)
	s.describeRecovery(ctx, r, t)
	r.describeStore(t)
	return nil
}

// zoneOf returns 7 hosts in 20: the relay's, then the others of its zone, then any.
func zoneOf(processes []rig.Process) (hosts []string) {
	supervisors := slices.DeleteFunc(slices.Clone(processes), func(p rig.Process) bool { return p.Role != "supervisor" })
	var relay rig.Process
	if i := slices.IndexFunc(supervisors, func(p rig.Process) bool { return p.Relay }); i >= 0 {
		relay = supervisors[i]
	}
	rank := func(p rig.Process) int {
		switch {
		case p.Relay:
			return 0
		case p.Zone == relay.Zone:
			return 1
		}
		return 2
	}
	slices.SortStableFunc(supervisors, func(a, b rig.Process) int { return rank(a) - rank(b) })
	for _, p := range supervisors[:(7*len(supervisors)+10)/20] {
		hosts = append(hosts, p.Host)
	}
	return hosts
}

// awaitCopies lets hosts catch up with the seeding, or with the steps before. A fleet that has run for some minutes has all its copies.
func (s *session) awaitCopies(ctx context.Context, r *Result) {
	const patience, enough = 3 * time.Minute, 0.99
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	status, _ := s.cli.Await(ctx, s.Fleet, func(s rig.Status) bool { return s.WarmCopies == nil || s.WarmCopies.Covered >= enough }) // The step goes on with fewer.
	if status.WarmCopies != nil {
		r.add("covered_percent", "per cent of the cells had a warm copy", 100*status.WarmCopies.Covered)
	}
}

// freeze stops some hosts' processes, and kills them later. Had they been killed at once, their
// connections would be reset and their exits reported, which a dead machine does not do.
func freeze(ctx context.Context, processes []rig.Process, hosts ...string) error {
	lost := slices.DeleteFunc(slices.Clone(processes), func(p rig.Process) bool {
		return p.Role != "node" && p.Role != "supervisor" || !slices.Contains(hosts, p.Host)
	})
	var stops errgroup.Group
	for _, p := range lost {
		stops.Go(func() error {
			if err := p.Signal(syscall.SIGSTOP); !errors.Is(err, syscall.ESRCH) { // In a rollout it may have retired.
				return err
			}
			return nil
		})
	}
	errs := []error{stops.Wait(), pause(ctx, silence)}
	for _, p := range lost {
		errs = append(errs, p.Kill(context.WithoutCancel(ctx)))
	}
	return errors.Join(errs...)
}

// loseAllHosts ends every supervisor and node, and deletes their files. The supervisors are started again.
func loseAllHosts(ctx context.Context, i injection) error {
	lost := slices.DeleteFunc(slices.Clone(i.processes), func(p rig.Process) bool { return p.Role != "node" && p.Role != "supervisor" })
	for k, p := range lost {
		if p.Role == "supervisor" && filepath.Base(p.Dir) == "supervisor" {
			lost[k].Dir = filepath.Dir(p.Dir) // What it knows of its nodes goes too.
		}
	}
	return errors.Join(rig.KillAndWipe(ctx, lost...), pause(ctx, silence))
}

var (
	recovery   = regexp.MustCompile(`^recovering \d+ ranges of (\S+) to ([^:]+):`)
	succession = regexp.MustCompile(`all cells from (\S+) to ([^\s,]+)`)
)

// casualties returns the nodes that have been recovered since some time, and those that took their cells.
func (s *session) casualties(ctx context.Context, since time.Time) []string {
	var messages []string
	for _, e := range s.eventsSince(ctx, since) {
		messages = append(messages, e.Message)
	}
	return casualtiesIn(messages)
}

// casualtiesIn follows the lost cells through a rollout, which may hand them on while gateways are still sending the requests that they held.
func casualtiesIn(events []string) []string {
	nodes := map[string]bool{}
	for _, message := range events {
		if found := recovery.FindStringSubmatch(message); found != nil {
			for _, name := range append(strings.Split(found[2], ", "), found[1]) {
				nodes[name] = true
			}
		}
		for _, move := range succession.FindAllStringSubmatch(message, -1) {
			if from, to := move[1], move[2]; nodes[from] {
				nodes[to] = true
			}
		}
	}
	return slices.Sorted(maps.Keys(nodes))
}
