package bench

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"sluice.dev/sluice/internal/bench/traffic"
)

// purge times the erasure of a cell that has just been written, of cells that have rested since, and of many at once.
func (s *session) purge(ctx context.Context, r *Result) error {
	const single, many = 3, 500
	// The traffic's record knows nothing of these cells.
	client := traffic.NewClient(s.target(s.Fleet, 1+single+many))
	defer client.Close()
	if err := client.Seed(ctx, nil, s.Width); err != nil {
		return err
	}
	command := func(cell int, flags ...string) []string {
		return append([]string{"cell", "delete", s.Fleet, client.Name(uint32(cell)), "--purge", "--yes"}, flags...)
	}
	return s.timeCommands(ctx, r, func(w *stopwatch) {
		w.measure("purge, just written", 1, command(0, "--wait")...)
		for i := range single {
			w.measure(fmt.Sprint("purge, at rest ", i+1), 1, command(1+i, "--wait")...)
		}
		began := time.Now()
		var purges errgroup.Group
		purges.SetLimit(16)
		for i := range many - 1 {
			purges.Go(func() error {
				_, err := s.cli.Run(ctx, command(1+single+i)...)
				return err
			})
		}
		if err := purges.Wait(); w.err == nil {
			w.err = err
		}
		r.add("purges_asked_s", fmt.Sprintf("asking for %d purges", many), time.Since(began).Seconds())
		w.run(command(single+many, "--wait")...)
		for w.err == nil {
			var status struct{ Purges struct{ Cells int } }
			if w.decode(w.run("status", s.Fleet, "--json"), &status); status.Purges.Cells == 0 {
				break
			}
			w.err = pause(ctx, 100*time.Millisecond)
		}
		r.add("purges_done_s", fmt.Sprintf("%d purges", many), time.Since(began).Seconds())
	})
}
