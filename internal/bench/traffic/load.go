package traffic

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
	"syscall"
	"time"

	"sluice.dev/sluice/internal/bench/check"
)

const (
	noteBytes  = 100
	retryPause = 200 * time.Millisecond
	// maxRetries keeps all of a write's attempts within the ten minutes for which its key is remembered.
	maxRetries = 8
)

var inFlight = make(chan struct{}, maxInFlight())

// maxInFlight keeps a process within its descriptors, of which subscribers need some. A request that waits for its turn is late, and timed so.
func maxInFlight() int {
	files := syscall.Rlimit{Cur: 1024}
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files) // The usual limit stands in.
	return int(min(files.Cur, 100_000) * 3 / 5)
}

// Load is open-loop traffic: requests are sent when they are due, however many are unanswered.
// Cells' popularity follows Zipf's law with exponent 0.9, and the hot set moves every few seconds.
type Load struct {
	// Rate is in requests a second, over all shares.
	Rate float64 `json:"rate"`
	// Writes is the fraction of requests that write.
	Writes float64 `json:"writes"`
	// Keyed is the fraction of writes that carry an Idempotency-Key. These are
	// retried if they fail, and one in eight is repeated although it succeeded.
	Keyed float64 `json:"keyed"`
	// SubscribeEvery so many cells has a WebSocket subscriber, unless it is zero.
	SubscribeEvery int `json:"subscribeEvery"`
	// Gateways, unless zero, is how many of the target's get the load.
	Gateways int `json:"gateways"`
	// Failover leaves out a gateway while it fails its health check, as a load balancer would.
	Failover bool `json:"failover,omitempty"`
	// With a Day, the rate rises from a twentieth of Rate to all of it and falls again in that time.
	Day time.Duration `json:"day"`
	// WorkingSet, if it has cells, takes the place of the hot set. It is for the agents app.
	WorkingSet WorkingSet `json:"workingSet,omitzero"`
	// Seed decides when requests are due and which cells they go to. Texts are always fresh.
	Seed uint64 `json:"seed"`
}

// Standard is the usual mix of requests, without subscribers.
func Standard(rate float64) Load {
	return Load{Rate: rate, Writes: 0.25, Keyed: 0.1, Seed: rand.Uint64()}
}

func (l Load) rateAt(t time.Duration) float64 {
	if l.Day == 0 {
		return l.Rate
	}
	daylight := math.Sin(math.Pi * min(t.Seconds()/l.Day.Seconds(), 1))
	return l.Rate * (0.05 + 0.95*daylight*daylight)
}

// Start opens the subscribers' sockets and then sends load in the background.
// Stop returns once every request has ended and the subscribers have caught
// up, or have failed to. If ctx ends first, requests are abandoned as unknown.
func (c *Client) Start(ctx context.Context, load Load) (stop func(), err error) {
	if load.Rate <= 0 || c.target.Cells <= 0 || len(c.pools) == 0 {
		return nil, errors.New("traffic needs a rate, cells and a gateway")
	}
	if load.Gateways < 0 || load.Gateways > len(c.pools) {
		return nil, fmt.Errorf("the load is for %d gateways, and there are %d", load.Gateways, len(c.pools))
	}
	c.inUse.Store(uint64(load.Gateways))
	unsubscribe, err := c.subscribe(ctx, load.SubscribeEvery)
	if err != nil {
		c.inUse.Store(0)
		return nil, err
	}
	stopChecks := func() {}
	if load.Failover {
		stopChecks = c.checkHealth(ctx)
	}
	sending, stopSending := context.WithCancel(ctx)
	var requests sync.WaitGroup
	requests.Go(func() {
		begin, s := Now(), newSchedule(load, c.target.Cells)
		for sending.Err() == nil {
			a := s.next()
			if due := begin.Add(a.at); !c.target.owns(a.cell) {
				// A share that has none of the cells must not race through the schedule.
				if ahead := due.Sub(Now()); ahead > time.Second {
					sleep(sending, ahead-time.Second/2)
				}
			} else if sleepUntil(sending, due) {
				requests.Go(func() { c.send(ctx, sending, due, a, load) })
			}
		}
	})
	return sync.OnceFunc(func() {
		stopSending()
		requests.Wait()
		unsubscribe()
		c.inUse.Store(0)
		stopChecks()
	}), nil
}

func (c *Client) send(ctx, sending context.Context, due check.Time, a arrival, load Load) {
	keyed, drifts := rand.Float64() < load.Keyed, load.WorkingSet.Cells > 0
	cold := drifts && (a.recall || c.warmth.isCold(a.cell, due))
	noted := func(answer Answer) check.Outcome {
		if drifts {
			c.warmth.note(answer.Op)
		}
		return answer.Outcome
	}
	inFlight <- struct{}{}
	defer func() { <-inFlight }()
	if !a.write {
		op, query := c.newest(due, a.cell), ""
		if op.Cold = cold; a.recall {
			query = fmt.Sprint("&recall=", rand.Uint32())
		}
		noted(c.read(ctx, op, query))
		return
	}
	op := check.Op{Due: due, Cell: a.cell, Write: newWriteID(), Cold: cold}
	for range maxRetries {
		outcome := noted(c.write(ctx, op, noteBytes, keyed))
		again := outcome == check.Refused || outcome == check.Unknown || rand.N(8) == 0
		if !keyed || !again || !sleep(sending, retryPause) {
			return
		}
		op.Due = Now()
	}
}

// sleepUntil reports whether the time came before ctx ended. The runtime's
// timers fire up to a millisecond late, which is more than a read takes.
func sleepUntil(ctx context.Context, t check.Time) bool {
	const slack = 2 * time.Millisecond
	if d := t.Sub(Now()); d > 2*slack && !sleep(ctx, d-slack) {
		return false
	}
	for d := t.Sub(Now()); d > 0; d = t.Sub(Now()) {
		nap(d)
	}
	return true
}
