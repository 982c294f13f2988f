package threads

import (
	"runtime"
	"runtime/metrics"
	"syscall"
	"time"
)

// Used is the process's processor time so far.
func Used() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for a bad argument.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// Saturated reports whether a goroutine is waiting for each of the process's threads.
func Saturated() bool {
	read := [...]metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}
	metrics.Read(read[:])
	return int(read[0].Value.Uint64()) >= runtime.GOMAXPROCS(0)
}
