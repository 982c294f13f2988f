//go:build linux

package faults

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/bench/testcluster"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/testkit"
)

// No controller runs while the writes are made, so no leader has ever heard of them.
func TestANewLeaderNoticesThatADeadNodesLastSlotsAreLost(t *testing.T) {
	for prefix, nodes := range map[string]int{"log/": 1, "lanes/": 4} {
		t.Run(strings.TrimSuffix(prefix, "/"), func(t *testing.T) {
			l := startLab(t, testcluster.LabOptions{})
			load := serve(t, l, settings(nodes, noWatch), 20)
			if prefix == "lanes/" {
				awaitLanes(l, load)
			}
			load.stop()
			ctx, data := l.Context(), fleetData(l)
			for _, controller := range l.Controllers {
				controller.Kill()
			}
			list := func() []bucket.Info {
				return slices.Concat(testkit.Must(data.List(ctx, "log/", "")), testkit.Must(data.List(ctx, "lanes/", "")))
			}
			before := list()
			for range 20 {
				l.Must(load.Write(ctx, 0, 100).Err())
			}
			time.Sleep(2 * time.Second)
			for _, host := range l.Hosts {
				host.Crash()
				host.WipeDisk()
			}
			lost := map[string][]byte{}
			for _, slot := range list() {
				if !slices.Contains(before, slot) {
					lost[slot.Key] = testkit.Must(data.Get(ctx, slot.Key)).Data
					l.Must(data.Delete(ctx, []string{slot.Key}))
				}
			}
			for _, machine := range slices.Concat(l.Hosts, l.Controllers) {
				machine.Start()
			}

			status := awaitStatus(t, l, func(s fleet.Status) bool { return strings.Contains(s.Reason, "damaged") || atRest(s) })
			if answer := load.Read(ctx, 0); answer.Err() == nil || !strings.Contains(status.Reason, prefix) {
				t.Errorf("the cell is read with %v, and the status says %q", answer.Err(), status.Reason)
			}

			// The newest come first, so that the log shows damage until all are back.
			for _, key := range slices.Backward(slices.Sorted(maps.Keys(lost))) {
				testkit.Must(data.Bucket.Put(ctx, key, lost[key], bucket.Condition{}))
			}
			awaitStatus(t, l, atRest)
			load.verify()
		})
	}
}
