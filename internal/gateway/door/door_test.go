package door

import (
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

const (
	// A handshake takes each, and a client waits for patience.
	each, patience = 2 * time.Millisecond, 5 * time.Second
	capacity       = int(time.Second / each)
)

type client struct {
	net.Conn
	came time.Time
}

func (*client) Close() error { return nil }

// world is a kernel and a gateway of one core, in virtual time.
type world struct {
	net.Listener
	door      *Listener
	arrived   *sync.Cond
	saturated atomic.Bool
	pause     atomic.Int64
	// quota is in cores, and others is the processor time of open connections.
	quota, others atomic.Int64

	mu          sync.Mutex
	queued      []*client
	most        int
	closed      bool
	served      int
	wasted      int
	longestWait time.Duration
}

func inWorld(t *testing.T, test func(*testing.T, *world)) {
	synctest.Test(t, func(t *testing.T) {
		w := &world{most: 4096}
		w.arrived = sync.NewCond(&w.mu)
		var spent time.Duration
		w.door = New(w, Load{
			Cores: 1, Waiting: func() int { return 0 }, Spent: func() time.Duration { return spent }, Saturated: w.saturated.Load,
			Quota: func() float64 { return float64(w.quota.Load()) }, Used: func() time.Duration { return spent + time.Duration(w.others.Load()) },
		})
		w.door.queue = w
		var serving sync.WaitGroup
		serving.Go(func() {
			for conn, err := w.door.Accept(); err == nil; conn, err = w.door.Accept() {
				w.note(w.inspect(conn))
				time.Sleep(each + time.Duration(w.pause.Swap(0)))
				spent += each
			}
		})
		test(t, w)
		_ = w.door.Close()
		serving.Wait()
	})
}

func (w *world) note(waited time.Duration, left bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.longestWait = max(w.longestWait, waited); left {
		w.wasted++
	} else {
		w.served++
	}
}

// offer returns how many were served meanwhile, and their longest wait.
func (w *world) offer(rate int, span time.Duration) (int, time.Duration) {
	const step = 10 * time.Millisecond
	w.mu.Lock()
	defer w.mu.Unlock()
	w.served, w.longestWait = 0, 0
	for range span / step {
		for range min(rate/int(time.Second/step), w.most-len(w.queued)) {
			w.queued = append(w.queued, &client{came: time.Now()})
		}
		w.arrived.Signal()
		w.mu.Unlock()
		time.Sleep(step)
		synctest.Wait() // Otherwise a client who is served at this very moment could fall between two offers' counts.
		w.mu.Lock()
	}
	return w.served, w.longestWait
}

func (w *world) Accept() (net.Conn, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for len(w.queued) == 0 && !w.closed {
		w.arrived.Wait()
	}
	if w.closed {
		return nil, net.ErrClosed
	}
	first := w.queued[0]
	w.queued = w.queued[1:]
	return first, nil
}

func (w *world) Close() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.closed = true
	w.arrived.Signal()
	return nil
}

func (w *world) length() int {
	w.mu.Lock()
	defer w.mu.Unlock()
	return len(w.queued)
}

func (w *world) limit(length int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.most = min(length, 4096)
}

func (w *world) refuse(most int) int {
	w.mu.Lock()
	defer w.mu.Unlock()
	n := max(min(most, len(w.queued)), 0)
	w.queued = w.queued[n:]
	return n
}

func (*world) inspect(conn net.Conn) (time.Duration, bool) {
	waited := time.Since(conn.(*client).came)
	return waited, waited >= patience
}

func TestAnOverloadedDoorServesTheNewestAndRecovers(t *testing.T) {
	for _, times := range []int{2, 10, 100} {
		inWorld(t, func(t *testing.T, w *world) {
			w.offer(times*capacity, 5*time.Second)
			if served, wait := w.offer(times*capacity, 10*time.Second); served < 9*capacity || wait > 2*shortWait || !w.door.RefusedWithin(time.Second) {
				t.Errorf("at %d times its capacity it served %d in 10 s, after up to %v", times, served, wait)
			}
			w.offer(capacity/2, 2*time.Second)
			// A crowd that it can serve in time is not refused again.
			refused := w.door.Refused()
			first, _ := w.offer(10*capacity, 200*time.Millisecond)
			if rest, _ := w.offer(0, 3*time.Second); first+rest < 2*capacity || w.door.Refused() > refused {
				t.Errorf("of a later crowd, %d were served and %d refused", first+rest, w.door.Refused()-refused)
			}
		})
	}
}

func TestAPauseRefusesNobodyAndThoseWhoLeftCostNothing(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.pause.Store(int64(2 * patience))
		served, _ := w.offer(100, 4*patience)
		if w.mu.Lock(); w.door.Refused() > 0 || w.wasted > 0 || served < 100*14 {
			t.Errorf("%d were served and %d refused, and %d had left before their handshake", served, w.door.Refused(), w.wasted)
		}
		w.mu.Unlock()
	})
}

func TestHandshakesGiveWayInAnOverloadButGoOn(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.saturated.Store(true)
		if served, _ := w.offer(capacity, 10*time.Second); served < 9*capacity {
			t.Errorf("with no overload, %d were served in 10 s", served)
		}
		w.offer(2*capacity, 5*time.Second)
		if served, _ := w.offer(capacity, 10*time.Second); served > 10*capacity/restFactor || served < 10*capacity/(2*restFactor) {
			t.Errorf("%d were served in 10 s, where an idle gateway serves %d", served, 10*capacity)
		}
	})
}

func TestACrowdThatIsGettingInIsNotRefused(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		first, _ := w.offer(40*capacity, 100*time.Millisecond)
		if rest, _ := w.offer(capacity/5, 10*time.Second); w.door.Refused() > 0 || first+rest < 6*capacity {
			t.Errorf("%d were served, and %d refused", first+rest, w.door.Refused())
		}
	})
}

func TestShortStallsDoNotKeepAnOverloadGoing(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.offer(2*capacity, 5*time.Second)
		var refused int64
		for i := range 20 {
			if w.pause.Store(int64(2 * shortWait)); i == 2 {
				refused = w.door.Refused()
			}
			w.offer(capacity/2, calmAfter/2)
		}
		if refused == 0 || w.door.Refused() > refused {
			t.Errorf("%d were refused in the overload, and %d more at half of the capacity", refused, w.door.Refused()-refused)
		}
	})
}

func TestUnderAQuotaHandshakesGetWhatOpenConnectionsLeave(t *testing.T) {
	const step = 10 * time.Millisecond
	for others, least := range map[time.Duration]int{0: 80, step / 2: 30, step: 4} {
		inWorld(t, func(t *testing.T, w *world) {
			w.quota.Store(1)
			w.offer(2*capacity, 5*time.Second)
			served := 0
			for range 10 * time.Second / step {
				w.others.Add(int64(others))
				some, _ := w.offer(2*capacity, step)
				served += some
			}
			if percent := 10 * served / capacity; percent < least || percent > least+15 {
				t.Errorf("beside work of %v in each %v, handshakes had %d%% of the time", others, step, percent)
			}
		})
	}
}

func TestAQueueThatShrinksByClientsWhoLeftIsAnOverload(t *testing.T) {
	for _, left := range []bool{false, true} {
		var r rule
		var now time.Time
		for queued := 4000; queued > 1000; queued-- {
			if now = now.Add(time.Millisecond); left {
				r.noteLeft()
			}
			r.noteWait(now, patience, func() int { return queued })
		}
		if r.isOverloaded(now) != left {
			t.Errorf("clients had left: %v, and it is overloaded: %v", left, !left)
		}
	}
}
