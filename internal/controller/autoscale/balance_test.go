package autoscale

import (
	"fmt"
	"testing"
	"time"

	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/keyspace"
)

// nodesUsing returns nodes that use these shares of their cores, and are alike in their 16 ranges, their requests and their bytes.
func nodesUsing(bytes int64, cpus ...float64) (samples []Sample) {
	for i, cpu := range cpus {
		s := sampleOf(fmt.Sprint(i), Window, demand{rate: nodeRate, cpuShare: cpu})
		for _, r := range keyspace.Level(8)[16*i:][:16] {
			s.After.Storage.Loads = append(s.After.Storage.Loads, control.RangeLoad{Range: r, Cells: 10, Bytes: bytes / 16, Requests: 100, Busy: s.After.Usage.CPU / 16})
		}
		s.After.Storage.StoredBytes = bytes
		samples = append(samples, s)
	}
	return samples
}

func TestCostlyNodesGiveTogetherWhateverTheirColdData(t *testing.T) {
	for _, bytes := range []int64{0, 10 << 30} {
		moves := changesFor(testSpec(6, 6), nodesUsing(bytes, 0.8, 0.8, 0.1, 0.1, 0.1, 0.1)).Moves
		if len(moves) != 2 || moves[0].From != "0" || moves[1].From != "1" || moves[0].To == moves[1].To {
			t.Errorf("with %d bytes on each node, the moves are %+v", bytes, moves)
		}
	}
}

func TestABusyNodeIsGivenNoBytes(t *testing.T) {
	samples := append(nodesUsing(10<<30, 0.1), nodesUsing(0, 0, 0.7, 0.7, 0.7)[1:]...)
	if moves := changesFor(testSpec(4, 4), samples).Moves; len(moves) > 0 {
		t.Errorf("the moves are %+v", moves)
	}
}

func TestAStrayRequestIsNotBlamedForABusyNode(t *testing.T) {
	spec, samples := testSpec(2, 2), nodesUsing(0, 1, 0.1)
	loads := samples[0].After.Storage.Loads
	for i := range loads {
		loads[i].Requests, loads[i].Busy = 0, 0
		if i < 3 {
			loads[i].Requests, loads[i].Busy = 1, time.Millisecond
		}
	}
	if moves, splits := Relieve(spec.Autoscale, samples[:1], samples[1:]), SplitsForHeat(spec, samples); len(moves)+len(splits) > 0 {
		t.Errorf("the moves are %+v, and the splits %v", moves, splits)
	}
}

func TestReliefPartsCellsThatEachCostMoreThanTheAim(t *testing.T) {
	samples := nodesUsing(0, 1.3, 0.05)
	loads := samples[0].After.Storage.Loads
	for i := range loads {
		loads[i].Requests, loads[i].Busy = 0, 0
		if i < 2 {
			loads[i].Cells, loads[i].Busy = 1, Window
		}
	}
	if moves := Relieve(testSpec(2, 2).Autoscale, samples[:1], samples[1:]); len(moves) != 1 || len(moves[0].Ranges) != 1 {
		t.Errorf("the moves are %+v", moves)
	}
}
