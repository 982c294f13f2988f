package restorer

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/controller/sweep"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/lease"
)

func TestARestoreWaitsForItsSecondAndNoLongerUnderALaggingClock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		j := job{Restorer: New(t.Context(), Config{Now: time.Now, Store: record.Store{Clock: clock.System()}})}
		for ahead, want := range map[time.Duration]time.Duration{-time.Hour: 0, 0: 0, 300 * time.Millisecond: 300 * time.Millisecond, time.Hour: time.Second} {
			began := time.Now()
			if err := j.awaitSecond(t.Context(), began.Add(ahead)); err != nil || time.Since(began) != want {
				t.Errorf("for a second that is %v ahead, it waited %v, want %v: %v", ahead, time.Since(began), want, err)
			}
		}
		ctx, cancel := context.WithCancelCause(t.Context())
		cancel(errPhaseOver)
		if err := j.awaitSecond(ctx, time.Now().Add(time.Second)); !errors.Is(err, errPhaseOver) {
			t.Errorf("a wait that was cut short ended with %v", err)
		}
	})
}

// twoHolders is a stage whose two holders have half of the cells each. A third node has none.
type twoHolders struct{ *stage }

func (twoHolders) Budget() int64 { return 1000 }

func (s twoHolders) Nodes() Nodes {
	nodes, halves := s.stage.Nodes(), keyspace.Root.Halves()
	nodes.Live[1].Ranges = halves[:1]
	nodes.Live = append(nodes.Live, Node{Holder: sweep.Holder{Node: lease.Node{Name: "second", Release: 3}, Ranges: halves[1:]}})
	return nodes
}

func TestTheHoldersShareAFleetRestoresBudgetAndOneCellsRestoreHasNone(t *testing.T) {
	for single, want := range map[bool]int64{false: 500, true: 0} {
		s := newStage(t)
		s.addrs["second"], s.stalled = s.addrs["holder"], false
		r := New(t.Context(), Config{Fleet: twoHolders{s}, Epoch: 1, Store: record.Store{Bucket: s.store, Clock: clock.System()}, Now: time.Now})
		s.Spawn(r.Run)
		query := Query{Request: fleet.RestoreRequest{Scope: cellops.Scope{Point: cellops.Point{BeforeRelease: 2}}}, Names: []string{secretName}, Single: single}
		id, err := r.Begin(t.Context(), Order{Query: query, Key: "key"})
		if err != nil {
			t.Fatal(err)
		}
		s.await(r, id, "1 cells restored")
		s.locked(func() {
			if s.share != want {
				t.Errorf("with single %v, a node may read %d bytes a second, want %d", single, s.share, want)
			}
		})
	}
}
