// Versus sends the benchmarks' traffic to any server that has the notes app's routes, and prints what its processes spend on a request.
// The script run.sh compares Sluice with workerd in this way.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"slices"
	"time"

	"sluice.dev/sluice/internal/base/proc"
	"sluice.dev/sluice/internal/bench/check"
	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/bench/traffic"
)

var (
	addr  = flag.String("addr", "", "the server's `address`")
	dir   = flag.String("dir", "", "the `folder` below which all of the server's processes work")
	cells = flag.Int("cells", 500, "how many cells there are")
	rate  = flag.Float64("rate", 1000, "requests a second")
	hold  = flag.Duration("hold", 8*time.Second, "how long to measure, after warming up for as long")
)

func main() {
	flag.Parse()
	if err := measure(context.Background()); err != nil {
		log.Fatal(err)
	}
}

func measure(ctx context.Context) error {
	client := traffic.NewClient(traffic.Target{Gateways: []string{*addr}, Host: "notes.localhost", Prefix: "cell-", Cells: *cells, Timeout: *hold})
	if err := client.Seed(ctx, nil, 16); err != nil {
		return err
	}
	stop, err := client.Start(ctx, traffic.Load{Rate: *rate, Writes: 0.25, Seed: 1})
	if err != nil {
		return err
	}
	time.Sleep(*hold)
	began, before := traffic.Now(), usage()
	time.Sleep(*hold)
	ended, after := traffic.Now(), usage()
	stop()
	var waits []time.Duration
	for _, op := range client.Record().Ops {
		if op.Outcome == check.OK && op.End >= began && op.End < ended {
			waits = append(waits, time.Duration(op.End-op.Due))
		}
	}
	if len(waits) == 0 {
		return fmt.Errorf("nothing was answered: %+v", client.Tally())
	}
	slices.Sort(waits)
	fmt.Printf("answered_per_s=%.0f failed=%d request_us=%d p50=%v p99=%v memory_mb=%d\n",
		float64(len(waits))/hold.Seconds(), client.Tally().Failed(), (after.CPU-before.CPU).Microseconds()/int64(len(waits)),
		waits[len(waits)/2].Round(time.Microsecond), waits[len(waits)*99/100].Round(time.Microsecond), after.Memory/1e6)
	return nil
}

func usage() (all rig.Usage) {
	for _, p := range proc.Residents(*dir) {
		used, _ := rig.Process{PID: p.ID.PID}.Usage() // One that has just ended has none.
		all.CPU, all.Memory = all.CPU+used.CPU, all.Memory+used.Memory
	}
	return all
}
