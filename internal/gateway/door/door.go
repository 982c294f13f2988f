// Package door decides when a gateway takes a new connection of TLS, whose handshake costs it as much as ten requests.
//
// Connections wait in the kernel, where they cost nothing, and are taken only as fast as their handshakes can begin. A crowd waits
// in order. Once that takes too long and the queue does not shrink, the gateway is overloaded. Only the newest are then served, so that no time goes to clients who are
// about to leave, and they get only the processor time that open connections leave, or a sixteenth. journal/gateway-spikes.md has the figures.
package door

import (
	"net"
	"runtime"
	"sync/atomic"
	"time"
)

const (
	// tick is how often a closed door looks again, and waitingEach is how many handshakes keep a core busy for longer.
	tick, waitingEach = time.Millisecond, 8
	// While other work waits for the processor in an overload, handshakes rest for restFactor times what they have used, and longestRest at a time.
	// They look again every restTick.
	restFactor, longestRest, restTick = 15, 100 * time.Millisecond, 10 * time.Millisecond
	// Refusals rest too, for refusalRest times what refuseAtOnce of them have taken.
	refusalRest, refuseAtOnce = 7, 32
	// newest is how many connections are never refused.
	newest = 16
	// shortQueue bounds the kernel's queue in an overload, so that it stays fresh. Further clients get no answer, and soon try again.
	shortQueue, longestQueue = 256, 1<<31 - 1
)

// Load is what a door must know of its process.
type Load struct {
	Cores int
	// Waiting counts the handshakes that wait for a turn. Spent adds up the time that all have had.
	Waiting func() int
	Spent   func() time.Duration
	// Saturated reports whether there is work waiting for every core.
	Saturated func() bool
	// Quota is how many cores' time the process may use, or zero for all. Used adds up what it has.
	Quota func() float64
	Used  func() time.Duration
}

// queue is the kernel's, of a listener.
type queue interface {
	length() int
	limit(int)
	// refuse closes the oldest connections, and returns how many.
	refuse(most int) int
	// inspect returns how long a connection that was just accepted has waited, and whether its client has left.
	inspect(net.Conn) (waited time.Duration, left bool)
}

// Listener is a door. Only one goroutine may call Accept.
type Listener struct {
	net.Listener
	load        Load
	queue       queue
	closed      atomic.Bool
	refused     atomic.Int64
	lastRefusal atomic.Pointer[time.Time]

	rule      rule
	quota     quota
	accepts   uint
	shortened bool
	// paid is the handshakes' time that has been rested for, or forgiven.
	paid        time.Duration
	nextRefusal time.Time
}

// New puts a door before a listener of TCP.
func New(inner net.Listener, load Load) *Listener {
	return &Listener{Listener: inner, load: load, queue: kernelQueue{inner}}
}

// Refused counts the connections that were turned away.
func (l *Listener) Refused() int64 { return l.refused.Load() }

// RefusedWithin reports whether the last of them was that recent.
func (l *Listener) RefusedWithin(span time.Duration) bool {
	last := l.lastRefusal.Load()
	return last != nil && time.Since(*last) < span
}

// Accept returns a connection whose client is still there.
func (l *Listener) Accept() (net.Conn, error) {
	if l.accepts++; l.accepts%waitingEach == 0 || l.shortened {
		runtime.Gosched() // A connection counts as waiting only once its goroutine has run.
	}
	l.giveWay()
	for !l.closed.Load() && l.load.Waiting() >= waitingEach*l.load.Cores {
		l.shed()
		time.Sleep(tick)
	}
	for {
		l.shed()
		conn, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		waited, left := l.queue.inspect(conn)
		if left {
			l.rule.noteLeft()
		}
		if l.rule.noteWait(time.Now(), waited, l.queue.length); !left {
			return conn, nil
		}
		_ = conn.Close() // Nothing has been read from it.
	}
}

// Close leaves the queue at its full length, since the next process may inherit it.
func (l *Listener) Close() error {
	if l.closed.Store(true); l.Refused() > 0 {
		l.queue.limit(longestQueue)
	}
	return l.Listener.Close()
}

// giveWay lets other work have the processor in an overload, for as long as there is such work.
func (l *Listener) giveWay() {
	owed := l.load.Spent() - l.paid
	l.paid += owed
	rest := min(restFactor*owed/time.Duration(l.load.Cores), longestRest)
	// Safeguard: handshakes rest only while the processor is in use.
	for ; rest > 0 && !l.closed.Load() && l.rule.isOverloaded(time.Now()) && l.isBusy(); rest -= restTick {
		l.shed()
		time.Sleep(min(rest, restTick))
	}
}

func (l *Listener) isBusy() bool {
	return l.quota.isUsedUp(time.Now(), l.load) || l.load.Saturated()
}

// shed refuses some of the oldest connections, if the rule says so.
func (l *Listener) shed() {
	now := time.Now()
	// Safeguard: an overload ends once nobody waits.
	if l.shortened && l.queue.length() == 0 {
		l.rule = rule{}
	}
	if l.shortened && !l.rule.isOverloaded(now) {
		l.shortened = false
		l.queue.limit(longestQueue)
	}
	if !l.rule.refuses(now) || now.Before(l.nextRefusal) {
		return
	}
	excess := l.queue.length() - newest
	if excess <= refuseAtOnce {
		l.rule.noteFresh()
	}
	refused := l.queue.refuse(min(excess, refuseAtOnce))
	if refused == 0 {
		return
	}
	if !l.shortened {
		l.shortened = true
		l.queue.limit(shortQueue)
	}
	l.rule.noteRefusal(now)
	l.refused.Add(int64(refused))
	l.lastRefusal.Store(new(now))
	l.nextRefusal = now.Add(min((1+refusalRest)*time.Since(now), longestRest))
}
