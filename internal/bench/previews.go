package bench

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"sluice.dev/sluice/internal/bench/check"
	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/bench/traffic"
	"sluice.dev/sluice/internal/bench/worker"
	"sluice.dev/sluice/internal/controller/admin"
	"sluice.dev/sluice/internal/protocol/address"
	"sluice.dev/sluice/internal/protocol/cluster"
	"sluice.dev/sluice/internal/store"
)

const (
	previewCells   = 20
	previewsAtOnce = 8
	previewIdle    = 5 * time.Second
)

func (s *session) previewName(i int) string { return fmt.Sprintf("pr-%d.%s", i, s.Fleet) }

// findPreviewDomain asks the leader, since no context file has it.
func (s *session) findPreviewDomain(ctx context.Context) error {
	found, err := cluster.ReadContext(s.cli.Context)
	if err != nil {
		return err
	}
	told, err := admin.Leader.Call(ctx, admin.NewClient(found), admin.None{})
	s.domains = address.NewDomains(s.domains.Fleets, told.PreviewDomain)
	return err
}

func (s *session) createPreview(ctx context.Context, i int, program string) error {
	_, err := s.cli.Run(ctx, "preview", "create", s.Fleet, fmt.Sprint("pr-", i), program, "--wait")
	return err
}

func (s *session) seedPreviews(ctx context.Context, r *Result, program string) error {
	if s.Previews == 0 {
		return nil
	}
	s.sayf("Creating %d previews and writing to them", s.Previews)
	began := time.Now()
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(previewsAtOnce)
	for i := range s.Previews {
		group.Go(func() error {
			if err := s.createPreview(ctx, i, program); err != nil {
				return err
			}
			return s.Crew.Seed(ctx, worker.Population{Target: s.target(s.previewName(i), previewCells), Width: 4})
		})
	}
	err := group.Wait()
	r.add("previews", "previews", float64(s.Previews))
	r.add("previews_s", "creating and writing to them", time.Since(began).Seconds())
	return err
}

func (s *session) preview(ctx context.Context, r *Result) error {
	program, err := s.Programs.fresh(ctx, notesV2, s.scratch)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, 2*time.Minute)
	defer cancel()
	if err := s.findPreviewDomain(ctx); err != nil {
		return err
	}
	name := s.previewName(s.Previews)
	client := traffic.NewClient(s.target(name, 1))
	defer client.Close()

	s.sayf("Creating a preview")
	began := s.now(ctx)
	if err := s.createPreview(ctx, s.Previews, program); err != nil {
		return err
	}
	first := client.Write(ctx, 0, 100)
	if err := first.Err(); err != nil {
		return err
	}
	r.headline("create_s", "from create until its first write is answered", first.End.Sub(began.at).Seconds())

	s.sayf("Waiting for it to fall asleep")
	nodes := func() ([]rig.Process, error) { return s.cli.Nodes(ctx, name) }
	if _, err := rig.Poll(ctx, nodes, func(nodes []rig.Process) bool { return len(nodes) == 0 }); err != nil {
		return err
	}
	r.add("asleep_s", fmt.Sprintf("until it has no process, with idle set to %v", previewIdle), traffic.Now().Sub(first.End).Seconds())
	if err := pause(ctx, time.Second); err != nil {
		return err
	}
	asleep := s.now(ctx)
	if err := pause(ctx, 2*aftermath); err != nil {
		return err
	}
	if work, ok := between(asleep, s.now(ctx)); ok {
		r.headline("idle_store_requests", fmt.Sprintf("its store requests in %v asleep", 2*aftermath), float64(newcomers(began.stats, work)))
		r.Store = byKind(work)
	}

	woken := client.Read(ctx, 0)
	if err := woken.Err(); err != nil {
		return err
	}
	r.headline("wake_s", "the read that wakes it", woken.Wait().Seconds())
	return check.Verify(client.Record()).Err()
}

// newcomers counts the requests of fleets that had made none earlier.
func newcomers(earlier, work store.Stats) (requests int64) {
	for _, row := range work.Rows {
		if !slices.ContainsFunc(earlier.Rows, func(old store.Row) bool { return old.Fleet == row.Fleet }) {
			requests += row.Requests
		}
	}
	return requests
}
