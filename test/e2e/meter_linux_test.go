package e2e

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coder/websocket"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/bench/testcluster"
)

func meter(t *testing.T, version string) string {
	return testcluster.Program(t, "./test/e2e/testdata/meter", "-X main.version="+version)
}

// startMeter starts a fleet of three nodes, with more lines for its fleet file.
func startMeter(t *testing.T, program, settings string) *testcluster.Cluster {
	c := testcluster.Start(t, rig.Options{Hosts: 3, StoreLatency: 10 * time.Millisecond})
	c.Apply(fmt.Sprintf("name: %s\nnodes: 3\nrollout: {watch: 0s, rehearse: 0s}\n%s", fleet, settings))
	c.Run("deploy", fleet, program, "--wait")
	return c
}

// readMeter tries until a node answers.
func readMeter(c *testcluster.Cluster, cell string) string {
	return testcluster.Await(c, func() (testcluster.Answer, error) { return c.Do(get("/" + cell + "/read")), nil },
		func(a testcluster.Answer) bool { return a.Status == http.StatusOK }).Body
}

// Each client opens a socket to a new cell, sends 20 messages and closes. Meanwhile a node hangs, and then dies with the gateway.
func TestACleanCloseMeansSavedWhenANodeHangsAndTheGatewayDies(t *testing.T) {
	t.Parallel()
	const clients, messages = 32, 20
	c := startMeter(t, meter(t, "v1"), "")
	var (
		group sync.WaitGroup
		cells atomic.Int64
		mu    sync.Mutex
		clean []string
		other int
	)
	visit := func(ctx context.Context, cell string) {
		conn, _, err := websocket.Dial(ctx, "ws://"+c.Rig.Gateway+"/"+cell+"/live", &websocket.DialOptions{Host: fleet + ".localhost"}) //nolint:bodyclose // The connection owns it.
		if err != nil {
			time.Sleep(50 * time.Millisecond)
			return
		}
		time.Sleep(100 * time.Millisecond) // Most faults then find the socket open, and its messages unsent.
		for i := 0; i < messages && err == nil; i++ {
			err = conn.Write(ctx, websocket.MessageText, []byte("one"))
		}
		closing := conn.Close(websocket.StatusNormalClosure, "")
		mu.Lock()
		defer mu.Unlock()
		if err == nil && closing == nil {
			clean = append(clean, cell)
		} else {
			other++
		}
	}
	ctx, stop := context.WithCancel(t.Context())
	defer group.Wait()
	defer stop()
	for range clients {
		group.Go(func() {
			for ctx.Err() == nil {
				visit(t.Context(), fmt.Sprint("cell-", cells.Add(1)))
			}
		})
	}
	for range 2 {
		begun := cells.Load()
		testcluster.Await(c, func() (int64, error) { return cells.Load(), nil }, func(n int64) bool { return n > begun+5*clients })
		node, gateway := c.AwaitProcess(servingNode), c.AwaitProcess(role("gateway"))
		testcluster.Pause(node)
		time.Sleep(700 * time.Millisecond)
		c.Must(gateway.Kill(c.Context()))
		c.Must(node.Kill(c.Context()))
		c.AwaitProcess(successorOf(gateway))
		c.Await(fleet, rig.Status.Ready)
	}
	stop()
	group.Wait()
	unsaved := 0
	for _, cell := range clean {
		if readMeter(c, cell) != strconv.Itoa(messages) {
			unsaved++
		}
	}
	t.Logf("%d sockets closed cleanly, and %d did not", len(clean), other)
	if unsaved > 0 || len(clean) < clients {
		t.Errorf("%d of %d sockets that closed cleanly lost messages", unsaved, len(clean))
	}
}

func TestNoTaskIsLostInARolloutOfCellsThatSlowHandlersKeepBusy(t *testing.T) {
	t.Parallel()
	const busy, share, handler = 60, 0.9, 3 * time.Second
	dir, next := t.TempDir(), meter(t, "v2")
	c := startMeter(t, meter(t, "v1"), fmt.Sprintf("env: {DIR: %q}\nlimits: {grace: 5m}\n", dir))
	var clients sync.WaitGroup
	ctx, stop := context.WithCancel(t.Context())
	defer clients.Wait()
	defer stop()
	for cell := range busy {
		c.Do(post(fmt.Sprint("/", cell, "/start"), "", nil))
		random := rand.New(rand.NewPCG(uint64(cell), 1))
		clients.Go(func() {
			for clock.Sleep(ctx, clock.System(), time.Duration(random.ExpFloat64()/share*float64(handler))) == nil {
				clients.Go(func() { c.Do(post(fmt.Sprint("/", cell, "/slow"), "", nil)) })
			}
		})
	}
	time.Sleep(15 * time.Second) // The judge must have seen that the old release is as slow.
	deployed := background(c, "deploy", fleet, next, "--wait")
	c.Await(fleet, func(s rig.Status) bool { return strings.Contains(s.Reason, "to finish its tasks") })
	time.Sleep(40 * time.Second)
	c.Must(os.WriteFile(filepath.Join(dir, "go"), nil, 0o600))
	deployed()
	stop()
	lost := 0
	for cell := range busy {
		ended := func(state string) bool { return state != "0" }
		if testcluster.Await(c, func() (string, error) { return readMeter(c, strconv.Itoa(cell)), nil }, ended) != "0 done" {
			lost++
		}
	}
	if lost > 0 {
		t.Errorf("%d of %d tasks were lost", lost, busy)
	}
}

func TestLongErrorsLeaveACellWithinItsLimitAndWritable(t *testing.T) {
	t.Parallel()
	const limit, writers = 16 << 20, 4
	c := startMeter(t, meter(t, "v1"), "limits: {cell: 16MiB}\n")
	send := func(path string, key int) testcluster.Answer {
		return c.Do(post("/a"+path, "", http.Header{"Idempotency-Key": {fmt.Sprint(path, key)}}))
	}
	send("/add", 0)
	for _, replayed := range []string{"", "true"} {
		var clients sync.WaitGroup
		for first := range writers {
			clients.Go(func() {
				for key := first; key < 100; key += writers {
					a, want := send("/conflict", key), http.StatusConflict
					if replayed != "" && a.Header.Get("Sluice-Error") != "" { // Sluice's own 409 would mean a success.
						want = http.StatusGatewayTimeout
					}
					if a.Status != want || a.Header.Get("Sluice-Replayed") != replayed {
						t.Errorf("conflict %d got %d, %v", key, a.Status, a.Header)
					}
					if key >= 14 {
						continue
					}
					if a := send("/grow", key); a.Status != http.StatusOK {
						t.Errorf("write %d got %d %s", key, a.Status, a.Body)
					}
				}
			})
		}
		clients.Wait()
	}
	var cell struct{ Bytes int }
	c.Must(json.Unmarshal([]byte(c.Run("cell", "inspect", fleet, "a", "--json")), &cell))
	if cell.Bytes < 14_000_000 || cell.Bytes > limit {
		t.Errorf("the cell has %d bytes", cell.Bytes)
	}
}
