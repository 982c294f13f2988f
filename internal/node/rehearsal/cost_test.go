package rehearsal_test

import (
	"fmt"
	"net/http"
	"slices"
	"syscall"
	"testing"
	"time"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/hostcpu"
	. "sluice.dev/sluice/internal/node/nodetest"
	"sluice.dev/sluice/internal/node/rehearsal"
	"sluice.dev/sluice/internal/protocol/control"
)

// BenchmarkASampledRead is a real read and its trial, on both nodes.
func BenchmarkASampledRead(b *testing.B) {
	th := StartTheatre(b, bucket.NewMemory(), Notebook(nil))
	th.Fill(100)
	th.Pack()
	to := th.Start(2, Notebook(nil))
	for _, p := range []*Player{th.Old, to} {
		p.Rehearsal.SetHostLoad(func() hostcpu.Load { return hostcpu.Idle })
	}
	order := control.RehearsalOrder{To: to.Identity, Requests: 1 << 50}
	th.Await(order, func(*control.Rehearsal) bool { return th.Old.Rehearsal.Sampling() })
	b.ReportAllocs()
	for i := 0; b.Loop(); i++ {
		th.Must("GET", CellName(i%100), fmt.Sprint("/notes?page=", i), "")
		th.Await(order, func(r *control.Rehearsal) bool { return TallyOf(r, "GET /notes").Tried > i-4 })
	}
}

// BenchmarkTrialsInACall is 8 trials of reads, on both nodes, in calls of one and of eight. It reports their processor time.
func BenchmarkTrialsInACall(b *testing.B) {
	th := StartTheatre(b, bucket.NewMemory(), Notebook(nil))
	th.Fill(1)
	to := th.Start(2, Notebook(nil))
	read := th.Old.Rehearsal.TrialOfARead(b.Context(), CellName(0), "/notes")
	for _, size := range []int{1, 8} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			before := processorTime()
			for b.Loop() {
				for range 8 / size {
					if results := Must(th.Old.Rehearsal.TryOn(b.Context(), to.Identity, slices.Repeat([]rehearsal.Trial{read}, size)...)); results[0].Status != http.StatusOK {
						b.Fatalf("%+v", results[0])
					}
				}
			}
			b.ReportMetric(float64((processorTime()-before).Microseconds())/float64(8*b.N), "cpu-µs/trial")
		})
	}
}

func processorTime() time.Duration {
	var usage syscall.Rusage
	Check(syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
