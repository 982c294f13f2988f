package e2e

import (
	"context"
	"crypto/rand"
	"flag"
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/bench/testcluster"
)

var largeMB = flag.Int("large-mb", 0, "run the tests of large commits, with a cell of so many `MB`. They need a machine that is not overloaded")

const pictureBytes = 8e6

func album(t *testing.T, backfill string) string {
	t.Helper()
	if *largeMB == 0 {
		t.Skip("it needs -large-mb")
	}
	return testcluster.Program(t, "./test/e2e/testdata/album", "-X main.backfill="+backfill)
}

func noise(size int) string {
	data := make([]byte, size)
	rand.Read(data)
	return string(data)
}

func peakMiB(c *testcluster.Cluster, node rig.Process) uint64 {
	process, err := procfs.NewProc(node.PID)
	c.Must(err)
	status, err := process.NewStatus()
	c.Must(err)
	return status.VmHWM >> 20
}

// withLargeCell returns a cluster of one node whose cell "large" has yet to be backfilled, and how many pictures that has.
func withLargeCell(t *testing.T) (c *testcluster.Cluster, pictures int) {
	plain, backfills := album(t, ""), album(t, "yes")
	c = testcluster.Start(t, rig.Options{Hosts: 2, Args: []string{"--store-s3-like"}})
	c.Apply(fmt.Sprintf("name: %s\nnodes: 1\nrollout: {watch: 0s, rehearse: 0s}\n", fleet))
	c.Run("deploy", fleet, plain, "--wait")
	for ; pictures*pictureBytes < *largeMB*1e6; pictures++ {
		awaitOK(c, post("/large/pictures", noise(pictureBytes), nil))
	}
	c.Run("deploy", fleet, backfills, "--wait")
	return c, pictures
}

func wantBackfilledOnce(t *testing.T, c *testcluster.Cluster, pictures int) {
	t.Helper()
	if edits := awaitOK(c, get("/large/edits")); edits != strconv.Itoa(pictures) {
		t.Errorf("%d pictures have had %s edits", pictures, edits)
	}
}

func TestABackfillOfALargeCellFailsNoOtherRequest(t *testing.T) {
	c, pictures := withLargeCell(t)
	node := c.AwaitProcess(func(p rig.Process) bool { return p.Role == "node" && p.Release == 2 })
	traffic := countAt(c, 100)
	defer traffic.stop()
	time.Sleep(3 * time.Second)
	first := c.Do(get("/large/edits"))
	time.Sleep(5 * time.Second)
	failed, slow := traffic.failed.Load(), traffic.slow.Load()
	t.Logf("the backfill got %d; %d other requests failed, and %d took over a second", first.Status, failed, slow)
	if now := c.AwaitProcess(servingNode); now.Name != node.Name || first.Status != http.StatusOK || failed+slow > 0 {
		t.Errorf("%s is on %s:\n%s", fleet, now.Name, c.Run("events", fleet))
	}
	wantBackfilledOnce(t, c, pictures)
	traffic.verify(t, c)
}

// Each node gets a little further with the backfill than the last, until one saves it.
func TestABackfillWhoseNodesAreKilledTakesEffectOnce(t *testing.T) {
	c, pictures := withLargeCell(t)
	traffic := countAt(c, 100)
	defer traffic.stop()
	var killed string
	for life, done := time.Second, false; !done; life *= 2 {
		node := c.AwaitProcess(func(p rig.Process) bool { return servingNode(p) && p.Name != killed })
		ctx, cancel := context.WithTimeout(c.Context(), life)
		var statuses []int
		for !done && ctx.Err() == nil {
			statuses = append(statuses, statusOf(ctx, c, get("/large/edits")))
			done = slices.Contains(statuses, http.StatusOK)
		}
		cancel()
		c.Must(node.Signal(syscall.SIGKILL))
		killed = node.Name
		t.Logf("%s was killed after up to %s, and its requests got %v", killed, life, statuses)
	}
	wantBackfilledOnce(t, c, pictures)
	traffic.verify(t, c)
}

func TestTheLastReleasesLargeCommitsAreRecoveredAndMerged(t *testing.T) {
	ours, released := album(t, ""), appOfLastRelease(t, "album")
	c := testcluster.Start(t, rig.Options{Hosts: 2, Args: []string{"--store-s3-like"}})
	c.Apply(fmt.Sprintf("name: %s\nnodes: 1\nrollout: {watch: 0s, rehearse: 0s}\n", fleet))
	c.Run("deploy", fleet, released, "--wait")
	traffic := countAt(c, 100)
	defer traffic.stop()
	var sent []string
	upload := func() {
		for _, size := range []int{10, pictureBytes, 10, pictureBytes, pictureBytes, 10} {
			sent = append(sent, noise(size))
			awaitOK(c, post("/large/pictures", sent[len(sent)-1], http.Header{"Idempotency-Key": {strconv.Itoa(len(sent))}}))
		}
	}
	wantAll := func() {
		for i, want := range sent {
			if awaitOK(c, get(fmt.Sprint("/large/pictures/", i+1))) != want {
				t.Fatalf("picture %d has changed", i+1)
			}
		}
	}
	upload()
	c.Must(c.AwaitProcess(servingNode).Signal(syscall.SIGKILL))
	upload()
	c.Run("deploy", fleet, ours, "--wait")
	wantAll()
	upload()
	c.Must(c.AwaitProcess(func(p rig.Process) bool { return servingNode(p) && p.Release == 2 }).Signal(syscall.SIGKILL))
	upload()
	time.Sleep(15 * time.Second) // That leaves time to merge the packs of both versions.
	wantAll()
	if history := c.Run("cell", "history", fleet, "large"); !regexp.MustCompile(`(?m)^2\s`).MatchString(history) {
		t.Errorf("the history lacks release 2:\n%s", history)
	}
	traffic.verify(t, c)
}

// awaitOK repeats a request until it gets 200, and returns the answer's body.
func awaitOK(c *testcluster.Cluster, r testcluster.Request) string {
	send := func() (testcluster.Answer, error) { return c.Do(r), nil }
	return testcluster.Await(c, send, func(a testcluster.Answer) bool { return a.Status == http.StatusOK }).Body
}

// statusOf returns zero if there is no answer.
func statusOf(ctx context.Context, c *testcluster.Cluster, r testcluster.Request) int {
	request, _ := http.NewRequestWithContext(ctx, r.Method, "http://"+c.Rig.Gateway+r.Path, strings.NewReader(r.Body))
	request.Host = fleet + ".localhost"
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return 0
	}
	response.Body.Close()
	return response.StatusCode
}

// Not every flood meets this target yet: journal/upload-memory.md has the figures.
func TestAFloodOfUploadsKeepsASmallNodeWithinItsMemory(t *testing.T) {
	for name, sizes := range map[string][]int{"8MB": {pictureBytes}, "1MB": {1e6}, "mixed": {pictureBytes, 3e6, 1e6, 2e5}} {
		t.Run(name, func(t *testing.T) {
			program := album(t, "")
			c := testcluster.Start(t, rig.Options{Hosts: 1, Args: []string{"--store-s3-like"}})
			c.Apply(fmt.Sprintf("name: %s\nnodes: 1\nlimits: {memory: 256MiB}\n", fleet))
			c.Run("deploy", fleet, program, "--wait")
			node := c.AwaitProcess(role("node"))
			traffic := countAt(c, 100)
			defer traffic.stop()
			var uploaders sync.WaitGroup
			var saved, savedBytes, refused atomic.Int64
			for i := range 32 {
				uploaders.Go(func() {
					size := sizes[i%len(sizes)]
					for upload := post(fmt.Sprintf("/uploader-%d/pictures", i), noise(size), nil); savedBytes.Load() < int64(*largeMB)*2e6; {
						if statusOf(t.Context(), c, upload) == http.StatusOK {
							saved.Add(1)
							savedBytes.Add(int64(size))
						} else {
							refused.Add(1)
							time.Sleep(100 * time.Millisecond)
						}
					}
				})
			}
			uploaders.Wait()
			failed, peak := traffic.failed.Load(), peakMiB(c, node)
			t.Logf("%d uploads were saved and %d refused, %d small writes failed, and the node peaked at %d MiB", saved.Load(), refused.Load(), failed, peak)
			if failed > 0 || peak > 256 {
				t.Error("no small write may fail, and the node has 256 MiB")
			}
			awaitOK(c, post("/largest/pictures", noise(64<<20), nil))
			t.Logf("with an upload of limits.body, it peaked at %d MiB", peakMiB(c, node))
			traffic.verify(t, c)
		})
	}
}
