package node

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync/atomic"

	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/launch"
)

// programBytes is the memory that the process held when it became a node, such as a model that main had loaded.
var programBytes atomic.Int64

// liveBytes is the memory that Go could not free at its last collection.
func liveBytes() int64 {
	memory := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"}}
	metrics.Read(memory)
	return int64(memory[0].Value.Uint64() + memory[1].Value.Uint64())
}

// budgetMemory measures the program's own memory, and gives Go's heap that and three quarters of the rest, less the program's text. SQLite's memory is
// outside the heap, and has three copies of each lane's value. With a limit below the program's own, Go would collect without pause.
func budgetMemory(limit int64) {
	const textBytes = 32 << 20
	runtime.GC()
	usage := control.Usage{MemoryLimit: limit, ProgramBytes: liveBytes()}
	programBytes.Store(usage.ProgramBytes)
	debug.SetMemoryLimit(usage.ProgramBytes + launch.Less(usage.MemoryForLoad(), textBytes)/4*3)
}
