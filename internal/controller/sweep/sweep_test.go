package sweep

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/lease"
)

func dealt(ranges []keyspace.Range, nodes int) []Holder {
	holders := make([]Holder, nodes)
	for i, span := range ranges {
		h := &holders[i%nodes]
		h.Node, h.Ranges = lease.Node{Name: fmt.Sprint(i % nodes)}, append(h.Ranges, span)
	}
	return holders
}

// A command's layout is never renewed, so it learns of splits only from its visits.
func TestEachRangeIsVisitedOnceFromAnOutdatedLayout(t *testing.T) {
	for seed := range uint64(50) {
		synctest.Test(t, func(t *testing.T) {
			random, ranges := rand.New(rand.NewPCG(seed, 0)), keyspace.Level(5)
			layout := Layout{dealt(ranges[1:], 3), cellops.Damaged{ranges[0]: "damaged"}}
			var mu sync.Mutex
			reached, share, busy, all := NewSet(), 0.0, map[string]int{}, 0
			note := func(span keyspace.Range) { reached.Add(span); share += span.Share() }
			count := func(o Order, more int) {
				mu.Lock()
				defer mu.Unlock()
				if busy[o.Node.Name], all = busy[o.Node.Name]+more, all+more; busy[o.Node.Name] > 2 || all > 5 {
					t.Errorf("seed %d: the visits under way are %v", seed, busy)
				}
			}
			_, err := Run(t.Context(), clock.System(), Job{
				Plan:   Plan{PerNode: 2, AtOnce: 5},
				Layout: func() Layout { return layout },
				Fixed:  seed%2 == 0,
				Skip:   func(span keyspace.Range, _ string) { note(span) },
				Visit: func(_ context.Context, o Order) ([]keyspace.Range, error) {
					count(o, 1)
					defer count(o, -1)
					time.Sleep(time.Duration(o.Range%7) * time.Millisecond)
					mu.Lock()
					defer mu.Unlock()
					switch fate := random.IntN(4); {
					case fate == 0 && o.Range.Depth() < 12:
						return nil, ErrSplit
					case fate == 1:
						return nil, Again(errors.New("lost"))
					}
					note(o.Range)
					return nil, nil
				},
			})
			if err != nil || share != 1 || !reached.HasAll(Everywhere) {
				t.Errorf("seed %d: it ended with %v, having reached a share of %v", seed, err, share)
			}
		})
	}
}

func TestALastingFailureEndsAJobAndItsVisits(t *testing.T) {
	refusal := errors.New("refused")
	progress, err := Run(t.Context(), clock.System(), Job{
		Layout: func() Layout { return Layout{Holders: dealt(keyspace.Level(2), 2)} },
		Visit: func(ctx context.Context, o Order) ([]keyspace.Range, error) {
			if o.Range == 6 {
				return nil, refusal
			}
			<-ctx.Done()
			return nil, ctx.Err()
		},
	})
	if !errors.Is(err, refusal) || progress.Finished {
		t.Errorf("it ended with %v at %+v", err, progress)
	}
}

func TestEveryNodeGetsAnOrderBeforeAnyGetsTwo(t *testing.T) {
	nodes := map[string]bool{}
	for _, o := range New(Plan{AtOnce: 4}).Begin(dealt(keyspace.Level(5), 4), 0) {
		nodes[o.Node.Name] = true
	}
	if len(nodes) != 4 {
		t.Errorf("orders went to %v", nodes)
	}
}

func TestACommandForManyRangesDoesNotWaitForRounds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const atOnce, visit = 200, 10 * time.Millisecond
		ranges, began := keyspace.Level(14), time.Now()
		layout := Layout{Holders: dealt(ranges, 250)}
		_, err := Run(t.Context(), clock.System(), Job{
			Plan: Plan{AtOnce: atOnce}, Layout: func() Layout { return layout }, Fixed: true,
			Visit: func(context.Context, Order) ([]keyspace.Range, error) { time.Sleep(visit); return nil, nil },
		})
		if took, least := time.Since(began), time.Duration(len(ranges))*visit/atOnce; err != nil || took > least*3/2 {
			t.Errorf("visits that need %v of the simulated time took %v: %v", least, took, err)
		}
	})
}
