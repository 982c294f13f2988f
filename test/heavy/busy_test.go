//go:build linux

package heavy

import (
	"flag"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"sluice.dev/sluice/internal/testkit"
)

var nodeCores = flag.Int("node-cores", 2, "limits.cores of the busy cell's node")

// BenchmarkABusyCell has 200 clients read one cell as fast as it answers, beside 50 writes a second. No two reads are alike.
// Each must see every write that was answered before it began.
func BenchmarkABusyCell(b *testing.B) {
	const clients, lasting = 200, 4 * time.Second
	f := serve(b, fmt.Sprintf("nodes: 1\nlimits: {cores: %d}", *nodeCores))
	var saved, sent atomic.Int64
	write := func() error {
		_, err := f.call(http.MethodPost, "/busy"+smallWrite)
		if err == nil {
			saved.Add(1)
		}
		return err
	}
	f.Must(write())
	node := f.holder()
	for _, work := range []string{"hashes=25000", "sleep=2"} {
		var reads tally
		read := func() error {
			least := int(saved.Load())
			last, err := f.call(http.MethodGet, fmt.Sprintf("/busy/last?%s&read=%d", work, sent.Add(1)))
			if err == nil && last < least {
				b.Errorf("a read saw %d writes, after %d were answered", last, least)
			}
			return err
		}
		before := testkit.Must(node.Usage()).CPU
		writes, took := during(func() {
			var readers sync.WaitGroup
			for range clients {
				readers.Go(func() {
					for began := time.Now(); time.Since(began) < lasting; {
						reads.time(read)
					}
				})
			}
			readers.Wait()
		}, 50, write)
		used := testkit.Must(node.Usage()).CPU - before
		fmt.Printf("%s: %.0f a second on %.1f cores; reads: %v; writes: %v\n", work, float64(reads.succeeded())/took.Seconds(), used.Seconds()/took.Seconds(), &reads, writes)
	}
}
