package owner

import (
	"bytes"
	"fmt"
	"runtime"
	"syscall"
	"testing"
	"time"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/engine"
	"sluice.dev/sluice/internal/engine/patch"
	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/lease"
)

func processorTime() time.Duration {
	var self syscall.Rusage
	succeed(0, syscall.Getrusage(syscall.RUSAGE_SELF, &self))
	return time.Duration(self.Utime.Nano() + self.Stime.Nano())
}

// BenchmarkAWill hands over 32 ranges whose tails have 13 MB in 17,000 cells. Giver, heir and store share the process.
func BenchmarkAWill(b *testing.B) {
	const depth, cells = 5, 17_000
	var ranges []keyspace.Range
	for r := range keyspace.Range(1 << depth) {
		ranges = append(ranges, 1<<depth|r)
	}
	data := bytes.Repeat([]byte{1}, 240)
	var used time.Duration
	b.ReportAllocs()
	for range b.N {
		b.StopTimer()
		ctx, store := b.Context(), record.Store{Bucket: bucket.NewMemory(), Clock: clock.System()}
		succeed(0, lease.Provision(ctx, store, depth))
		giver, heir := startOnTheWire(b, store, "giver", 2<<30), startOnTheWire(b, store, "heir", 2<<30)
		succeed(0, giver.Acquire(ctx, control.AcquireOrder{Order: control.Order{Target: "giver"}, Ranges: ranges}))
		for i := range cells {
			change := patch.Patch{Size: 4096, Extents: []patch.Extent{{Data: data}, {Offset: 1000, Data: data}, {Offset: 2000, Data: data}}}
			saved := succeed(succeed(giver.Begin(ctx, fmt.Sprint("cell-", i))).Commit(&engine.Change{Patch: change}))
			if (i+1)%500 == 0 {
				succeed(0, saved.Wait(ctx))
			}
		}
		succeed(0, giver.Flush(ctx)) // As after any checkpoint, the commits are in a tail object.
		runtime.GC()
		b.StartTimer()
		used -= processorTime()
		succeed(0, giver.Handoff(ctx, control.HandoffOrder{Order: control.Order{Target: "giver"}, Moves: []control.Move{{To: heir.Node, Ranges: ranges}}, MayWill: true}))
		for _, r := range ranges {
			succeed(0, giver.Settled(ctx, r))
		}
		used += processorTime()
		b.StopTimer()
		if will := succeed(lease.ReadWill(ctx, store, "giver")); will == nil {
			b.Fatal("the giver made no will")
		}
		giver.stop(engine.ErrRetired)
		heir.stop(engine.ErrRetired)
	}
	b.ReportMetric(used.Seconds()*1000/float64(b.N), "cpu-ms/op")
}
