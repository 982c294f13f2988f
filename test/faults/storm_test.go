//go:build linux

package faults

import (
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"sluice.dev/sluice/internal/bench/check"
	"sluice.dev/sluice/internal/bench/testcluster"
	"sluice.dev/sluice/internal/bench/traffic"
	"sluice.dev/sluice/internal/controller/plan"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/store"
)

var stormBytes = flag.Int("storm-cell-bytes", 40_000, "the size of each cell that the restore storm restores")

// A host dies with its disk in mid-rollout, while the store is slow and refuses some requests.
func TestRestoreStorm(t *testing.T) {
	const nodes = 3
	perNode, meant := sized(600, 16_700), sized(6, 40)
	// Random text takes three quarters of its size in the store. The restore is meant to take so many seconds.
	budget := perNode * *stormBytes * 3 / 4 / meant
	// Writing large notes to one node would make its release look slow, which is not what is tried here.
	rollout := fmt.Sprintf("bytesPerSecond: %d, thresholds: {latencySlack: 1m}, ", budget)
	// With warm copies there would be no storm, and their reads would count as its own.
	const cold = "noWarmCopies: true\n"
	l := startLab(t, testcluster.LabOptions{StoreOnDisk: true})
	load := serve(t, l, settings(nodes, rollout+noWatch)+cold, nodes*perNode)
	// While a rollout is paused, no rebalancing takes the heavy cells apart. In its steps they leave the logs, for packs.
	l.Run("rollout", "pause", notes)
	l.Run("deploy", notes, release(t, "v1"))
	heavy := fatten(t, load, nodes*perNode)
	withoutWills(l, func() {
		l.Run("rollout", "resume", notes)
		awaitStatus(t, l, atRest)
	})

	l.Apply(settings(nodes, rollout+endlessWatch) + cold)
	l.Run("deploy", notes, release(t, "v2"))
	before := awaitStatus(t, l, atCanary)
	_, host := find(t, l, load.Read(l.Context(), heavy[0]).From.Node)
	// The canary comes from the busiest node. If that is the heavy one, the host has two holders.
	var dead []string
	for _, n := range before.NodeList {
		if n.Host == host.Name && n.Ranges > 0 {
			dead = append(dead, n.Name)
		}
	}
	heal := l.TroubleStore(store.Faults{Latency: 100 * time.Millisecond, LongTail: true, ErrorRate: 0.02})
	logf(t, "%s dies with %v, and %d cells of %d bytes; the budget is %d bytes/s", host.Name, dead, len(heavy), *stormBytes, budget)
	died, base := traffic.Now(), packBytesRead(l)
	host.Crash()
	host.WipeDisk()
	host.Start()
	// The canary may grow by a step until the loss shows, so steps count from then. The status can leave the canary's watch sooner,
	// since the host's spare node has died too.
	lost := awaitStatus(t, l, func(s fleet.Status) bool {
		return !atCanary(s) && !slices.ContainsFunc(s.NodeList, func(n fleet.NodeStatus) bool {
			return n.State == fleet.NodeServing && slices.Contains(dead, n.Name)
		})
	})
	l.Apply(settings(nodes, rollout+noWatch) + cold)

	// What the store has sent tells how far the restore is, whatever the nodes report.
	var began time.Time
	var blocked string
	awaitStatus(t, l, func(s fleet.Status) bool {
		if began.IsZero() && packBytesRead(l) > base {
			began = time.Now()
		}
		if blocked == "" && strings.HasPrefix(s.Reason, plan.NoCellsRestoring) {
			blocked = s.Reason
		}
		return s.Rollout.Steps > lost.Rollout.Steps
	})
	atStep, took := packBytesRead(l)-base, time.Since(began)
	awaitStatus(t, l, atRest)
	all, size := packBytesRead(l)-base, int64(len(heavy)**stormBytes)
	logf(t, "restored %d bytes in %v before the next step, and %d after; the status was %q", atStep, took, all-atStep, blocked)
	if all-atStep > size/50 || blocked == "" {
		t.Errorf("a step began while cells were restoring: %d of %d bytes were still to come", all-atStep, all)
	} else if speed := float64(atStep) / took.Seconds(); speed > 1.25*float64(budget) {
		t.Errorf("the restore went over its budget, at %.0f bytes/s", speed)
	}
	if all < size*7/10 || all > size*5/4 {
		t.Errorf("%d bytes were read for %d bytes of text: each cell should be restored once", all, size)
	}
	for _, recovery := range messages(t, l, "recover") {
		if !slices.ContainsFunc(dead, func(name string) bool { return strings.Contains(recovery, " of "+name+" ") }) {
			t.Errorf("a healthy node lost its cells: %s", recovery)
		}
	}
	load.wantOneMove(died, dead...)
	heal()
	l.Apply(settings(nodes, noWatch))
	load.verify()
}

// fatten brings the cells of one node to the storm's size, and returns them.
func fatten(t *testing.T, load *load, cells int) (heavy []uint32) {
	record := load.Record()
	nodeOf := make([]string, cells)
	for _, op := range record.Ops {
		if op.Outcome == check.OK && !op.Replayed {
			nodeOf[op.Cell] = record.Servers[op.Server].Node
		}
	}
	const largestNote, lastNote = 512 << 10, 100
	writers, ctx := errgroup.WithContext(t.Context())
	writers.SetLimit(cellsAtOnce)
	for cell := range uint32(cells) {
		if nodeOf[cell] != nodeOf[0] {
			continue
		}
		heavy = append(heavy, cell)
		writers.Go(func() error {
			for left := *stormBytes; left > 0 && ctx.Err() == nil; {
				if answer := load.Write(ctx, cell, min(left, largestNote)); answer.Outcome == check.OK {
					left -= largestNote
				} else if answer.Outcome != check.Refused {
					return answer.Err()
				}
			}
			return load.Write(ctx, cell, lastNote).Err() // The traffic reads the newest note.
		})
	}
	load.lab.Must(writers.Wait())
	return heavy
}
