package e2e

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	ratelimit "golang.org/x/time/rate"

	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/bench/testcluster"
	protocol "sluice.dev/sluice/internal/protocol/fleet"
)

func greedy(t *testing.T, wants string) string {
	return testcluster.Program(t, "./test/e2e/testdata/greedy", "-X main.wants="+wants)
}

// counters adds to the counters of many cells at a steady rate, however long the answers take.
type counters struct {
	// sent and added count, for each cell, the requests that may have taken effect and those that did.
	sent, added [cells]atomic.Int64
	// failed counts the requests that were not acknowledged, and slow those that took over a second.
	failed, slow atomic.Int64
	stop         func()
}

func countAt(c *testcluster.Cluster, perSecond int) *counters {
	ctx, cancel := context.WithCancel(context.Background())
	client, all := &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: perSecond}}, &counters{}
	var requests sync.WaitGroup
	add := func(cell int) {
		request, _ := http.NewRequestWithContext(ctx, http.MethodPost, fmt.Sprintf("http://%s/user-%d/count", c.Rig.Gateway, cell), nil)
		request.Host = fleet + ".localhost"
		all.sent[cell].Add(1)
		late := time.AfterFunc(time.Second, func() { all.slow.Add(1) })
		defer late.Stop()
		response, err := client.Do(request)
		if err != nil || response.StatusCode != http.StatusOK {
			all.failed.Add(1)
		}
		if err != nil {
			return
		}
		defer response.Body.Close()
		_, _ = io.Copy(io.Discard, response.Body) // The status says enough.
		switch response.StatusCode {
		case http.StatusOK:
			all.added[cell].Add(1)
		case http.StatusServiceUnavailable:
			all.sent[cell].Add(-1)
		}
	}
	requests.Go(func() {
		pace := ratelimit.NewLimiter(ratelimit.Limit(perSecond), perSecond/10)
		for i := 0; pace.Wait(ctx) == nil; i++ {
			requests.Go(func() { add(i % cells) })
		}
	})
	all.stop = func() {
		cancel()
		requests.Wait()
		client.CloseIdleConnections()
	}
	return all
}

// verify ends the traffic, and checks that each counter has every addition that was acknowledged and none that was refused.
func (all *counters) verify(t *testing.T, c *testcluster.Cluster) {
	t.Helper()
	all.stop()
	for cell := range cells {
		var count int64
		answer := c.Do(post(fmt.Sprintf("/user-%d/count", cell), "", nil))
		if _, err := fmt.Sscan(answer.Body, &count); err != nil || count-1 < all.added[cell].Load() || count-1 > all.sent[cell].Load() {
			t.Fatalf("cell %d answers %d %q after %d to %d additions", cell, answer.Status, answer.Body, all.added[cell].Load(), all.sent[cell].Load())
		}
	}
}

func awaitStatus(c *testcluster.Cluster, done func(protocol.Status) bool) protocol.Status {
	return testcluster.Await(c, func() (protocol.Status, error) {
		return rig.JSON[protocol.Status](c.Context(), c.Rig.CLI, "status", fleet)
	}, done)
}

// Two nodes of one core can do 167 writes a second of the new release, and get 300.
func TestAReleaseThatNeedsMoreProcessorThanTheFleetHasIsJudgedBad(t *testing.T) {
	t.Parallel()
	modest, hungry := greedy(t, "little"), greedy(t, "processor")
	c := testcluster.Start(t, rig.Options{Hosts: 2})
	c.Apply(fmt.Sprintf("name: %s\nnodes: 2\nlimits: {cores: 1}\nrollout: {watch: 2s, rehearse: 1s}\n", fleet))
	c.Run("deploy", fleet, modest, "--wait")
	traffic := countAt(c, 300)
	defer traffic.stop()

	out, err := c.Rig.Run(c.Context(), "deploy", fleet, hungry, "--wait")
	if err == nil || !strings.Contains(err.Error(), "refusals: ") {
		t.Errorf("the deploy ended with %v:\n%s", err, out)
		time.Sleep(8 * time.Second)
	}
	s := awaitStatus(c, func(protocol.Status) bool { return true })
	t.Logf("%.0f%% moved. %s. %s: %q", 100*s.Moved, s.Verdict, s.Health, s.Problems)
	if !strings.HasPrefix(s.Verdict, "refusals: ") || s.Moved == 1 {
		t.Errorf("%.0f%% of the cells have moved, and the verdict is %q", 100*s.Moved, s.Verdict)
	}
	if s.Health != protocol.Degraded || !strings.Contains(fmt.Sprint(s.Problems), "recent requests were refused") {
		t.Errorf("the fleet is %s: %q", s.Health, s.Problems)
	}

	c.Run("rollback", fleet, "--wait")
	awaitStatus(c, func(s protocol.Status) bool { return s.Health == protocol.Healthy })
	traffic.verify(t, c)
}

// narrowLink passes connections on to an address, and lets through so many bytes a second towards it, of all together.
func narrowLink(t *testing.T, to string, bytesPerSecond int) (addr string) {
	const chunk = 32 << 10
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	pace := ratelimit.NewLimiter(ratelimit.Limit(bytesPerSecond), 8*chunk)
	pass := func(caller net.Conn) {
		defer caller.Close()
		callee, err := net.Dial("tcp", to)
		if err != nil {
			return
		}
		defer callee.Close()
		go func() {
			defer caller.Close()
			_, _ = io.Copy(caller, callee) // Either side may hang up.
		}()
		for buffer := make([]byte, chunk); ; {
			n, err := caller.Read(buffer)
			if err != nil || pace.WaitN(t.Context(), n) != nil {
				return
			}
			if _, err := callee.Write(buffer[:n]); err != nil {
				return
			}
		}
	}
	go func() {
		for caller, err := listener.Accept(); err == nil; caller, err = listener.Accept() {
			go pass(caller)
		}
	}()
	return listener.Addr().String()
}

// The release writes 75 MB a second, each twice, to a store that takes 40.
func TestARollbackFromAReleaseThatFloodsTheStoreIsQuick(t *testing.T) {
	t.Parallel()
	modest, flooding := greedy(t, "little"), greedy(t, "store")
	s := testcluster.NewSite(t, testcluster.SiteOptions{})
	store := s.Add("store", "s1", "--latency", "10ms")
	s.Add("supervisor", "h1")
	s.Add("supervisor", "h2")
	s.Add("gateway", "g1")
	s.Add("controller", "c1")
	machines := s.Machines
	s.Machines = machines[1:] // The cluster is to know the store only by the link.
	s.Must(s.Init("--tls=false", "--store", narrowLink(t, store.Addr(), 40e6)))
	s.Machines = machines
	store.Start()
	s.Join(machines[1:]...)
	c := s.Cluster
	c.Apply(fmt.Sprintf("name: %s\nnodes: 4\nlimits: {memory: 256MiB, cores: 1}\nrollout: {watch: 0s, rehearse: 0s}\n", fleet))
	c.Run("deploy", fleet, modest, "--wait")
	c.Run("deploy", fleet, flooding, "--wait")
	traffic := countAt(c, 150)
	defer traffic.stop()
	awaitStatus(c, func(s protocol.Status) bool { return strings.HasPrefix(s.Reason, "logs_keeping_up") })
	time.Sleep(5 * time.Second)

	began := time.Now()
	c.Run("rollback", fleet)
	var last string
	awaitStatus(c, func(s protocol.Status) bool {
		if now := fmt.Sprintf("%.0f%% %s", 100*s.Moved, s.Reason); now != last {
			t.Logf("%.1f s: %s", time.Since(began).Seconds(), now)
			last = now
		}
		return s.Release == 3 && s.Moved == 1
	})
	if took := time.Since(began); took > 5*time.Second {
		t.Errorf("the rollback took %s:\n%s", took, c.Run("events", fleet))
	}
	traffic.verify(t, c)
}
