//go:build linux

package heavy

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/protocol/cluster"
	"sluice.dev/sluice/internal/store"
	"sluice.dev/sluice/internal/testkit"
)

var nodes = flag.Int("nodes", 32, "how many nodes send mail, or a fleet grows to")

const smallCells = 5000

func (f *fleet) seed() {
	var writes errgroup.Group
	writes.SetLimit(128)
	for cell := range smallCells {
		writes.Go(func() error {
			_, err := f.call(http.MethodPost, fmt.Sprint("/", cell, smallWrite))
			return err
		})
	}
	f.Must(writes.Wait())
}

// BenchmarkRoutes counts the leases that are read in the 10 s after a rollout, while random cells mail each other 400 times a second.
func BenchmarkRoutes(b *testing.B) {
	f := serve(b, fmt.Sprintf("nodes: %d\nlimits: {cores: 2}", *nodes))
	f.seed()
	f.rollOut()
	counters := testkit.Must(store.NewClient(testkit.Must(cluster.ReadContext(f.Rig.Context)).Store))
	leaseReads := func() int64 {
		return testkit.Must(counters.Stats(f.Context())).Sum(store.Series{Op: store.Get, Kind: store.Leases}).Requests
	}
	before := leaseReads()
	letters, _ := during(func() { time.Sleep(10 * time.Second) }, 400, func() error {
		_, err := f.call(http.MethodPost, fmt.Sprintf("/%d/mail?to=%d", rand.N(smallCells), rand.N(smallCells)))
		return err
	})
	fmt.Printf("%.2f lease reads for each letter; requests: %v\n", float64(leaseReads()-before)/float64(letters.succeeded()), letters)
}

// BenchmarkSplits gives a fleet of one node many, and waits up to 45 s until it has 16 ranges for each.
func BenchmarkSplits(b *testing.B) {
	const limits = "\nlimits: {memory: 64MiB, cores: 1}"
	f := serve(b, "nodes: 1"+limits)
	f.seed()
	f.set(fmt.Sprint("nodes: ", *nodes, limits))
	began, ranges, want := time.Now(), 0, 16**nodes
	for ranges < want && time.Since(began) < 45*time.Second {
		time.Sleep(250 * time.Millisecond)
		status, err := rig.JSON[struct{ NodeList []struct{ Ranges int } }](f.Context(), f.Rig.CLI, "status", fleetName)
		f.Must(err)
		ranges = 0
		for _, node := range status.NodeList {
			ranges += node.Ranges
		}
	}
	fmt.Printf("%d of %d ranges after %.0f s\n", ranges, want, time.Since(began).Seconds())
}
