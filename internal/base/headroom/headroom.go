// Package headroom holds large allocations back while Go's collector is behind its limit of memory.
//
// The collector slows a goroutine by the marking that its allocation calls for. Bytes need none, so uploads outrun a
// collection that waits for a core, and all that they allocate meanwhile is kept. journal/upload-memory.md has the figures.
package headroom

import (
	"context"
	"runtime"
	"runtime/metrics"

	"golang.org/x/sync/singleflight"
)

var process = heap{isOver: isOverLimit, collect: runtime.GC}

// Await returns at once while the process is within its limit. Otherwise it waits for one whole collection, or for ctx to end.
// So a program that itself holds too much is only slowed.
func Await(ctx context.Context) { process.await(ctx) }

type heap struct {
	isOver      func() bool
	collect     func()
	collections singleflight.Group
}

func (h *heap) await(ctx context.Context) {
	if !h.isOver() {
		return
	}
	select {
	case <-h.collections.DoChan("", func() (any, error) { h.collect(); return nil, nil }):
	case <-ctx.Done():
	}
}

func isOverLimit() bool {
	read := [...]metrics.Sample{
		{Name: "/gc/gomemlimit:bytes"}, {Name: "/memory/classes/total:bytes"},
		{Name: "/memory/classes/heap/released:bytes"}, {Name: "/memory/classes/heap/free:bytes"},
	}
	metrics.Read(read[:])
	limit, total, released, free := read[0].Value.Uint64(), read[1].Value.Uint64(), read[2].Value.Uint64(), read[3].Value.Uint64()
	return total-released-free > limit
}
