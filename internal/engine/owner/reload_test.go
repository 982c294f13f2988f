package owner

import (
	"bytes"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/engine"
	"sluice.dev/sluice/internal/engine/shelf"
	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/lease"
)

func TestARangeWakesByItselfOnceItsPackIsBack(t *testing.T) {
	dirs := []string{t.TempDir(), t.TempDir()}
	synctest.Test(t, func(t *testing.T) {
		ctx, all := t.Context(), []keyspace.Range{keyspace.Root}
		first := succeed(Standalone(ctx, dirs[0]))
		succeed(0, succeed(succeed(first.Begin(ctx, "a")).Commit(&engine.Change{Patch: wholeFile(100_000), Wake: 1})).Wait(ctx))
		succeed(0, first.Handoff(ctx, control.HandoffOrder{Order: control.Order{Target: StandaloneName}, Moves: []control.Move{{Ranges: all}}}))
		key := succeed(first.Store.List(ctx, "packs/", ""))[0].Key
		data := bytes.Clone(succeed(first.Store.Get(ctx, key)).Data)
		succeed(0, first.Store.Bucket.Delete(ctx, key))

		e := succeed(Start(ctx, Config{Node: lease.Node{Name: "next", Release: 1}, Store: first.Store, Disk: shelf.Dir(dirs[1]), Log: first.Log, Tuning: first.Tuning}))
		succeed(0, e.Acquire(ctx, control.AcquireOrder{Order: control.Order{Target: "next"}, Ranges: all}))
		time.Sleep(10 * time.Minute)
		arrivals := e.Arrivals()
		if due := e.Due(1); len(due) > 0 || reported(e).Damage == "" {
			t.Errorf("without the pack, %v is due, and the damage is %q", due, reported(e).Damage)
		}
		succeed(first.Store.Bucket.Put(ctx, key, data, bucket.Condition{}))
		time.Sleep(15 * time.Second)
		if due := e.Due(1); !slices.Equal(due, []string{"a"}) || e.Arrivals() == arrivals {
			t.Errorf("with the pack, %v is due, and the arrivals went from %d to %d", due, arrivals, e.Arrivals())
		}
	})
}
