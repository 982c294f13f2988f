package rehearsal_test

import (
	"fmt"
	"testing"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/hostcpu"
	. "sluice.dev/sluice/internal/node/nodetest"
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
