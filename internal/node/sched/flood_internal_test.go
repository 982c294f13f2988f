package sched

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// oneCore is a node that serves 200 requests a second, in virtual time.
type oneCore struct {
	gate     *Gate
	requests sync.WaitGroup
	// stall is held while the node stands still.
	stall chan struct{}

	mu              sync.Mutex
	served, refused int
	longest         time.Duration
}

const eachRequest = 5 * time.Millisecond

func onOneCore(t *testing.T, test func(*testing.T, *oneCore)) {
	synctest.Test(t, func(t *testing.T) {
		n := &oneCore{gate: NewGate(2), stall: make(chan struct{}, 1)}
		n.gate.few = 2
		test(t, n)
		n.requests.Wait()
		time.Sleep(time.Second) // The gate's watcher ends a tick after its last waiter.
	})
}

func (n *oneCore) compute(span time.Duration) {
	n.stall <- struct{}{}
	time.Sleep(span)
	<-n.stall
}

func (n *oneCore) request() {
	arrived := time.Now()
	err := n.gate.arrive(arrived)
	if err == nil {
		err = n.gate.Enter(context.Background(), arrived)
	}
	if err == nil {
		n.compute(eachRequest)
		n.gate.Leave()
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.longest = max(n.longest, time.Since(arrived)); err == nil {
		n.served++
	} else {
		n.refused++
	}
}

// offer sends so many times the node's capacity, and counts the requests that end meanwhile.
func (n *oneCore) offer(times float64, span time.Duration) (served, refused int, longest time.Duration) {
	for end := time.Now().Add(span); time.Now().Before(end); time.Sleep(time.Duration(float64(eachRequest) / times)) {
		n.requests.Go(n.request)
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	defer func() { n.served, n.refused, n.longest = 0, 0, 0 }()
	return n.served, n.refused, n.longest
}

func TestAFloodedNodeServesQuicklyAndRefusesTheRestAtOnce(t *testing.T) {
	for _, times := range []float64{2, 10} {
		onOneCore(t, func(t *testing.T, n *oneCore) {
			n.offer(times, 4*time.Second)
			if served, _, longest := n.offer(times, 5*time.Second); served < 950 || longest > 150*time.Millisecond {
				t.Errorf("at %v times its capacity it served %d of 1000, and a request took %v", times, served, longest)
			}
			n.offer(.5, time.Second)
			go n.compute(800 * time.Millisecond)
			if _, refused, _ := n.offer(.9, 15*time.Second); refused > 0 {
				t.Errorf("after the flood, a short stall had %d requests refused", refused)
			}
		})
	}
}

func TestTheBacklogOfAFailoverIsNoFlood(t *testing.T) {
	onOneCore(t, func(t *testing.T, n *oneCore) {
		n.offer(2, 4*time.Second)
		n.gate.CatchUp()
		n.offer(.5, 100*time.Millisecond)
		_, first, _ := n.offer(10, 400*time.Millisecond)
		if _, later, _ := n.offer(.5, 10*time.Second); first+later > 0 {
			t.Errorf("%d requests were refused", first+later)
		}
	})
}

func TestShortStallsDoNotKeepAFloodGoing(t *testing.T) {
	onOneCore(t, func(t *testing.T, n *oneCore) {
		n.offer(2, 4*time.Second)
		later := 0
		for i := range 50 {
			n.requests.Go(func() { n.compute(180 * time.Millisecond) })
			if _, refused, _ := n.offer(.5, 400*time.Millisecond); i >= 5 {
				later += refused
			}
		}
		if later > 0 {
			t.Errorf("at half of its capacity, it refused %d requests from 2 to 20 s after the flood", later)
		}
	})
}
