package bench

import (
	"context"
	"fmt"
	"time"

	"sluice.dev/sluice/internal/bench/plot"
	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/bench/traffic"
)

func (s *session) steady(ctx context.Context, r *Result) error { return s.hold(ctx, r, s.load()) }

func (s *session) reads(ctx context.Context, r *Result) error {
	load := s.load()
	load.Writes = 0
	return s.hold(ctx, r, load)
}

// hold measures a fleet to which nothing is done.
func (s *session) hold(ctx context.Context, r *Result, load traffic.Load) error {
	var spent spending
	t, err := s.underTraffic(ctx, load, 0, func() (err error) {
		spent, err = s.spendingOver(ctx, max(s.Hold-aftermath, shortestSpending))
		return err
	})
	if err != nil {
		return err
	}
	r.describe(t)
	s.judge(r, t)
	seconds, reads, writes := t.over.at.Sub(t.began.at).Seconds(), t.fleet.Reads, t.fleet.Writes
	rate := float64(t.fleet.Answered) / seconds
	r.headline("answered_per_s", "answered each second", rate)
	if reads.Count > 0 {
		r.headline("read_p50_ms", "a read, p50", ms(reads.Quantile(0.5)))
	}
	if writes.Count > 0 {
		r.headline("write_p50_ms", "a write, p50", ms(writes.Quantile(0.5)))
	}
	if work, ok := between(t.began, t.over); ok {
		requests := float64(work.Sum(anything).Requests)
		r.add("store_per_s", "store requests each second", requests/seconds)
		// Each node reads a byte of its own log every second, to see that the store still has it.
		r.add("store_cell_reads", "reads of packs from the store", float64(work.Sum(cellData[0]).Requests))
		r.add("stored_mb", "size of the store", float64(work.StoredBytes)/1e6)
		if writes.Count > 0 {
			r.headline("writes_per_store_request", "writes for each store request", float64(t.fleet.Saved)/requests)
		}
		r.describeWork(work)
		status, err := s.cli.Status(ctx, s.Fleet)
		if err != nil && !s.Faults {
			return err
		} else if err == nil {
			r.describeBill(billFor(work, t.over.at.Sub(t.began.at), s.storeProcesses, status.Nodes))
		}
	}
	if spent.gap != nil {
		s.sayf("The cost of a request is unknown, since not every process could be read: %v", spent.gap)
	}
	r.describeCost(spent, s.Fleet, rate)
	return nil
}

// day ends with half a day's worth of night, for the fleet to shrink in.
func (s *session) day(ctx context.Context, r *Result) error {
	release, program, err := s.nextRelease(ctx, notesV2, s.Watch)
	if err != nil {
		return err
	}
	load := s.load()
	load.Day = max(s.Hold, time.Minute) * 2 / 3
	var sizes []plot.Size
	var took time.Duration
	t, err := s.underTraffic(ctx, load, release, func() error {
		began, deployed := time.Now(), make(chan error, 1)
		go func() {
			err := pause(ctx, load.Day/2-s.Warmup)
			if noon := time.Now(); err == nil {
				s.sayf("Rolling out release %d", release)
				err = s.cli.Deploy(ctx, s.Fleet, program, "--wait")
				took = time.Since(noon)
			}
			deployed <- err
		}()
		for time.Since(began) < load.Day*3/2 && pause(ctx, time.Second) == nil {
			// The nodes that run include a rollout's surge, so this follows the size that the fleet is held to.
			if status, err := rig.JSON[struct{ Size int }](ctx, s.cli, "status", s.Fleet); err == nil {
				sizes = append(sizes, plot.Size{At: time.Since(began), Nodes: status.Size})
			}
		}
		return <-deployed
	})
	if err != nil {
		return err
	}
	if len(sizes) == 0 {
		return fmt.Errorf("%s never gave its status", s.Fleet)
	}
	most, turns, rising := 0, 0, true
	for i, size := range sizes {
		most = max(most, size.Nodes)
		if last := sizes[max(i-1, 0)].Nodes; size.Nodes != last && (size.Nodes > last) != rising {
			turns, rising = turns+1, !rising
		}
	}
	r.headline("rollout_s", "rollout at noon", took.Seconds())
	r.headline("nodes_first", "nodes at dawn", float64(sizes[0].Nodes))
	r.headline("nodes_most", "nodes at the peak", float64(most))
	r.headline("nodes_last", "nodes at night", float64(sizes[len(sizes)-1].Nodes))
	r.headline("turns", "turns between growing and shrinking", float64(turns))
	r.describe(t)
	s.judge(r, t)
	r.Chart.Span, r.Chart.Sizes = 0, sizes
	r.Chart.Title = fmt.Sprintf("%s: a day in %v, with a rollout at noon", s.Name, load.Day)
	return nil
}
