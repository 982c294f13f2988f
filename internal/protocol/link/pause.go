package link

import (
	"context"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"sluice.dev/sluice/internal/base/proc"
)

// A hypervisor's pause can stop all the clocks of a node's machine, and then only another machine's can show it.
// So each request says what its node's clock must read by now, at the least. No delay can make that too high.
// A node whose clock reads less has lost time: it says so to its engine, and sets the link's clock forward.
// A gateway on the node's own machine has lost the same time. It asks package standstill, and passes on that package's doubts.

// leastPause is the least loss of time that a node acts on. Smaller ones add up until it does. It is well within a fencer's margin.
const leastPause = 25 * time.Millisecond

// wireClock gives the readings that one end of a link sends.
type wireClock struct {
	own func() time.Duration
	// gained is how far it has been set forward, which only a node does. Each link has its own, so that no gateway's clock moves another's.
	gained atomic.Int64
	// dispelled is the latest of the gateway's doubts after which the node has renewed its lease.
	dispelled atomic.Int64
}

func (c *wireClock) now() time.Duration { return c.own() + time.Duration(c.gained.Load()) }

// catchUp returns how far the clock was behind the reading that a request expects, or zero. Only the link's reader may call it.
func (c *wireClock) catchUp(expected time.Duration) time.Duration {
	lost := expected - c.now()
	if expected == 0 || lost < leastPause {
		return 0
	}
	c.gained.Add(int64(lost))
	return lost
}

// deadline converts a moment on this clock to the process's own.
func (c *wireClock) deadline(at time.Duration) Deadline {
	return Deadline(max(at-time.Duration(c.gained.Load()), 1))
}

// firstDoubt is what a new link adds to the readings that it expects. It has seen no earlier reading, so it goes by
// the wall clocks, each as of the handshake's end. If they agree, the result is only the time that the node's reply took.
// A node's clock that is ahead counts too, since it may have been further ahead before a pause.
func firstDoubt(own, node time.Time) time.Duration {
	return min(own.Sub(node).Abs(), dialTime+time.Second)
}

// dispel returns once the node's lease has been renewed since a doubt came. A doubt costs each link one renewal.
func (c *wireClock) dispel(ctx context.Context, doubt time.Duration, renew func(context.Context) error) error {
	if int64(doubt) <= c.dispelled.Load() {
		return nil
	}
	err := renew(ctx)
	if err == nil {
		c.dispelled.Store(int64(doubt)) // If that replaces a later doubt, the cost is one more renewal.
	}
	return err
}

// machineHeader is in a node's handshake. It is empty if the node cannot tell its machine, as a confined one may not.
const machineHeader = "Sluice-Machine"

var thisMachine = sync.OnceValue(proc.Machine)

// isNear reports whether a node may be on the given machine.
func isNear(handshake http.Header, machine string) bool {
	named := handshake.Get(machineHeader)
	return named == machine || named == "" || machine == ""
}
