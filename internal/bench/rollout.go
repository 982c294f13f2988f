package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/bench/worker"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/store"
)

// defaultWatch is what a fleet file gets by default, and what a bad release has to be caught in.
const defaultWatch = 10 * time.Second

var (
	anything = store.Series{}
	// cellData is where cells are read from, in whichever way they are stored.
	cellData = []store.Series{{Op: store.Get, Kind: store.Packs}, {Op: store.Get, Kind: store.Log}, {Op: store.Get, Kind: store.Lanes}}
)

// nextRelease readies the fleet and a program for a deploy, and returns the number that it will get.
func (s *session) nextRelease(ctx context.Context, notes rig.Notes, watch time.Duration) (release int, program string, err error) {
	if err := cmp.Or(s.apply(ctx, watch), s.setGroupApart(ctx, watch)); err != nil {
		return 0, "", err
	}
	status, err := s.cli.Status(ctx, s.Fleet)
	if err != nil {
		return 0, "", err
	}
	program, err = s.Programs.fresh(ctx, notes, s.scratch)
	return status.Release + 1, program, err
}

func (s *session) rollout(ctx context.Context, r *Result) error { return s.roll(ctx, r, notesV2) }

func (s *session) roll(ctx context.Context, r *Result, notes rig.Notes) error {
	release, program, err := s.nextRelease(ctx, notes, s.Watch)
	if err != nil {
		return err
	}
	flags := []string{"--wait"}
	if s.ReplaceHosts {
		flags = append(flags, "--replace-hosts")
	}
	before, err := s.cli.Nodes(ctx, s.Fleet)
	if err != nil {
		return err
	}
	processes, err := s.cli.Processes(ctx)
	if err != nil {
		return err
	}
	s.leader = slices.DeleteFunc(processes, func(p rig.Process) bool { return !p.Leader })
	defer func() { s.leader = nil }()
	t, err := s.underTraffic(ctx, s.load(), release, func() error {
		s.sayf("Rolling out release %d", release)
		return s.cli.Deploy(ctx, s.Fleet, program, flags...)
	})
	if err != nil {
		return err
	}
	after, err := s.cli.Nodes(ctx, s.Fleet)
	if err != nil {
		r.missf("the nodes could not be listed afterwards: %v", err)
	}

	how := "in place"
	if s.ReplaceHosts {
		how = "to other hosts, budget " + cmp.Or(s.CopyBudget, "default")
	}
	r.headline("rollout_s", fmt.Sprintf("rollout %s, watch %v", how, s.Watch), t.took().Seconds())
	r.describe(t)
	r.Chart.Title = fmt.Sprintf("%s: %d nodes, %s cells, rolled in %.1f s", s.Name, s.Nodes, grouped(float64(s.Cells)), t.took().Seconds())
	s.judge(r, t)
	r.describeMoves(t)
	r.describeStore(t)
	s.describeDisks(r, t)
	s.describePhases(ctx, r, release, t)
	r.describeLeader(t)
	if i := slices.IndexFunc(after, func(p rig.Process) bool { return p.Release != release }); i >= 0 {
		r.missf("node %s of release %d outlived the rollout", after[i].Name, after[i].Release)
	}
	if stayed := stayedOnHost(t.fleet.Routes, slices.Concat(before, after)); s.ReplaceHosts && stayed > 0 {
		r.missf("%d cells stayed on their host", stayed)
	}
	return nil
}

// describePhases adds the controller's trace of a rollout, and the waits in each of its phases. An older version of Sluice has none.
func (s *session) describePhases(ctx context.Context, r *Result, release int, t trial) {
	type line struct {
		Release int
		Trace   *fleet.Trace
	}
	history, err := rig.JSON[[]line](ctx, s.cli, "rollout", "history", s.Fleet)
	if err != nil {
		s.sayf("The rollout's trace could not be read: %v", err)
	}
	i := slices.IndexFunc(history, func(l line) bool { return l.Release == release && l.Trace != nil })
	if i < 0 {
		return
	}
	r.Trace = history[i].Trace
	for _, phase := range r.Trace.Phases {
		r.add("phase_"+phase.Name+"_s", "phase: "+phase.Name, phase.Took.Seconds())
	}
	r.add("outside_phases_s", "the command's own start, and its wait for the news", (t.took() - r.Trace.Took()).Seconds())
	for _, phase := range waitsByPhase(r.Trace.Phases, t.fleet.Timeline, t.started.Sub(t.began.at), t.slice) {
		if phase.waits.Count > 0 {
			r.add("p999_"+phase.name+"_ms", "wait, p99.9, by phase: "+phase.name, ms(phase.waits.Quantile(0.999)))
		}
	}
}

type phaseWaits struct {
	name  string
	waits worker.Histogram
}

// waitsByPhase gives each slice of a timeline to the phase in which its middle falls, or to a last one for the time after them.
// The timeline begins at start, counted from the first phase's beginning.
func waitsByPhase(phases fleet.Parts, timeline []worker.Slice, start, slice time.Duration) []phaseWaits {
	var byPhase []phaseWaits
	var ends []time.Duration
	var end time.Duration
	for _, phase := range phases {
		end += phase.Took
		byPhase, ends = append(byPhase, phaseWaits{name: phase.Name}), append(ends, end)
	}
	byPhase = append(byPhase, phaseWaits{name: "afterwards"})
	for i, s := range timeline {
		if middle := start + time.Duration(i)*slice + slice/2; middle >= 0 {
			phase, _ := slices.BinarySearch(ends, middle)
			byPhase[phase].waits.Add(s.Waits)
		}
	}
	return byPhase
}

func (r *Result) describeLeader(t trial) {
	for leader, before := range t.began.leader {
		if after, ok := t.ended.leader[leader]; ok {
			r.headline("leader_cpu_s", "the leader's processor time", (after.CPU - before.CPU).Seconds())
		}
	}
}

func (r *Result) describeMoves(t trial) {
	most, again := 0, 0
	for moves, cells := range t.fleet.Moves {
		if most = max(most, moves); moves > 1 {
			again += cells
		}
	}
	r.add("cells_seen_moving", "cells seen before and after they moved", float64(t.fleet.Moves[1]+again))
	r.headline("moves", "most moves of one cell", float64(most))
	if again > 0 {
		r.add("cells_moved_again", "cells that moved more than once", float64(again))
	}
}

// describeStore counts what the action cost above the steady rate. The aftermath
// is included, because cells that are restored on demand are paid for then.
func (r *Result) describeStore(t trial) {
	steady, ok1 := t.steady()
	during, ok2 := between(t.began, t.ended)
	whole, ok3 := between(t.began, t.over)
	if !ok1 || !ok2 || !ok3 {
		return
	}
	seconds, all := t.over.at.Sub(t.began.at).Seconds(), whole.Sum(anything)
	var cellBytes int64
	for _, series := range cellData {
		cellBytes += whole.Sum(series).BytesOut
	}
	r.add("store_steady_per_s", "store requests before it, each second", steady.requests)
	r.add("store_during", "store requests during it", float64(during.Sum(anything).Requests))
	r.headline("store_caused", "store requests above the steady rate", float64(all.Requests)-seconds*steady.requests)
	r.add("store_in_mb", "written to the store above the steady rate", (float64(all.BytesIn)-seconds*steady.bytesIn)/1e6)
	r.add("store_out_mb", "read from the store above the steady rate", (float64(all.BytesOut)-seconds*steady.bytesOut)/1e6)
	r.add("store_cell_data_mb", "cell data read from the store", float64(cellBytes)/1e6)
	r.describeWork(whole)
}

func (r *Result) describeWork(work store.Stats) {
	if throttled := work.Sum(anything).Throttled; throttled > 0 {
		r.headline("store_throttled", "store requests that got SlowDown", float64(throttled))
	}
	r.Store = byKind(work)
}

// byKind sums up the store's work over all fleets.
func byKind(work store.Stats) []store.Row {
	var rows []store.Row
	for _, row := range work.Rows {
		series := store.Series{Kind: row.Kind, Op: row.Op}
		if !slices.ContainsFunc(rows, func(r store.Row) bool { return r.Series == series }) {
			rows = append(rows, store.Row{Series: series, Counts: work.Sum(series)})
		}
	}
	return rows
}

func stayedOnHost(routes map[string]map[string]int, nodes []rig.Process) (cells int) {
	hosts := map[string]string{}
	for _, node := range nodes {
		hosts[node.Name] = node.Host
	}
	for from, moves := range routes {
		for to, n := range moves {
			if hosts[from] != "" && hosts[from] == hosts[to] {
				cells += n
			}
		}
	}
	return cells
}

// rollback undoes a rollout that has reached every cell.
func (s *session) rollback(ctx context.Context, r *Result) error {
	before, err := s.cli.Status(ctx, s.Fleet)
	if err != nil {
		return err
	} else if !before.Ready() {
		return fmt.Errorf("the last rollout has not finished: %+v", before)
	}
	t, err := s.underTraffic(ctx, s.load(), before.Release+1, func() error {
		s.sayf("Rolling back release %d", before.Release)
		_, err := s.cli.Run(ctx, "rollback", s.Fleet, "--wait")
		return err
	})
	if err != nil {
		return err
	} else if len(t.fleet.Reached) == 0 {
		return errors.New("nothing was rolled back: this step must follow a rollout")
	}
	r.headline("rollback_s", "rollback", t.took().Seconds())
	r.describe(t)
	s.judge(r, t)
	r.describeMoves(t)
	r.describeStore(t)
	s.describeDisks(r, t)
	s.describePhases(ctx, r, before.Release+1, t)
	return nil
}

// badRelease is for one that should be stopped before it has any cell.
func badRelease(notes rig.Notes) func(*session, context.Context, *Result) error {
	return func(s *session, ctx context.Context, r *Result) error {
		release, program, err := s.nextRelease(ctx, notes, max(s.Watch, defaultWatch))
		if err != nil {
			return err
		}
		var paused time.Duration
		var stopped rig.Details
		t, err := s.underTraffic(ctx, s.load(), release, func() error {
			s.sayf("Deploying the bad release %d", release)
			began := time.Now()
			err := s.cli.Deploy(ctx, s.Fleet, program, "--wait")
			if exit, ok := errors.AsType[*rig.ExitError](err); !ok || exit.Code != 1 {
				return errors.Join(errors.New("the bad release was not stopped"), err)
			}
			paused = time.Since(began)
			var statusErr error
			if stopped, statusErr = s.cli.Details(ctx, s.Fleet); statusErr != nil || stopped.Phase != "Paused" {
				return errors.Join(fmt.Errorf("the fleet is not paused, but %v", stopped), err, statusErr)
			}
			r.StoppedFor = stopped.Reason
			s.sayf("Rolling back")
			_, err = s.cli.Run(ctx, "rollback", s.Fleet, "--wait")
			return err
		})
		if err != nil {
			return err
		}
		r.headline("paused_s", "from the deploy until paused", paused.Seconds())
		r.headline("failing_s", "from the rollback until the last failed request", max(t.fleet.LastFailure-paused, 0).Seconds())
		r.headline("rollback_s", "rollback", (t.took() - paused).Seconds())
		r.headline("nodes_reached", "nodes of the bad release that answered", float64(len(t.fleet.Reached)))
		r.headline("reached_percent", "cells that it reached, in percent", 100*stopped.Moved)
		r.describe(t)
		if stopped.Moved > 0 {
			r.missf("the bad release reached %.2g%% of the cells", 100*stopped.Moved)
		}
		if failed := t.everyone.Tally.Failed(); failed > 0 {
			r.missf("%d requests failed", failed)
		}
		if len(t.fleet.Reached) > 1 && notes != crashingNotes {
			r.missf("the bad release ran on %v", slices.Sorted(maps.Keys(t.fleet.Reached)))
		}
		if t.fleet.LastFailure > t.took()+time.Second {
			r.missf("requests still failed %v after the rollback", t.fleet.LastFailure-t.took())
		}
		return nil
	}
}
