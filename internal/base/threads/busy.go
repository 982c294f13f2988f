package threads

import (
	"runtime"
	"runtime/metrics"
)

// Saturated reports whether a goroutine is waiting for each of the process's threads.
func Saturated() bool {
	read := [...]metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}
	metrics.Read(read[:])
	return int(read[0].Value.Uint64()) >= runtime.GOMAXPROCS(0)
}
