// Package resend shortens the waits that a lost packet causes between Sluice's own processes.
//
// Linux waits 200 ms before it sends a packet again, and a second if that was a connection's first. Those waits suit the internet.
// In a cluster a round trip takes a few milliseconds, and each step of a rollout waits for every host. journal/lost-packets.md has the figures.
package resend

import (
	"context"
	"net"
	"sync/atomic"
	"syscall"
	"time"
)

// The least waits before a packet is sent again. TCP adds the time of a round trip.
const (
	// Soon is the least that every Linux takes, which is two ticks of its clock. Both ends should have it, since it also bounds how long each delays an acknowledgement.
	Soon = 20 * time.Millisecond
	// Usual is Linux's own.
	Usual = 200 * time.Millisecond
)

// After sets that wait for a connection, or for all that a listener accepts. It has no effect before Linux 6.15.
func After(wait time.Duration, socket any) {
	if s, ok := socket.(syscall.Conn); ok {
		if raw, err := s.SyscallConn(); err == nil {
			setWait(raw, wait)
		}
	}
}

// Dial is a net.Dialer's DialContext, for a connection that resends Soon. While the first attempt has no answer, it makes two more beside that.
func Dial(ctx context.Context, network, addr string) (net.Conn, error) {
	dialer := net.Dialer{Control: func(_, _ string, raw syscall.RawConn) error {
		setWait(raw, Soon)
		return nil
	}}
	return race(ctx, func(ctx context.Context) (net.Conn, error) { return dialer.DialContext(ctx, network, addr) })
}

// Each further attempt lasts until the next would begin, so the dials to a lost zone do not take three times the descriptors.
const secondAttempt, attemptTime = 50 * time.Millisecond, 100 * time.Millisecond

// race returns the first connection that an attempt makes, or the error of the first attempt.
func race(ctx context.Context, dial func(context.Context) (net.Conn, error)) (net.Conn, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var winner atomic.Pointer[net.Conn]
	attempt := func(ctx context.Context) error {
		conn, err := dial(ctx)
		if err == nil && winner.CompareAndSwap(nil, &conn) {
			cancel()
		} else if err == nil {
			_ = conn.Close() // Nothing was sent on it.
		}
		return err
	}
	further := func() {
		ctx, cancel := context.WithTimeout(ctx, attemptTime)
		defer cancel()
		_ = attempt(ctx) // The first attempt goes on.
	}
	defer time.AfterFunc(secondAttempt, further).Stop()
	defer time.AfterFunc(secondAttempt+attemptTime, further).Stop()
	if err := attempt(ctx); winner.CompareAndSwap(nil, new(net.Conn)) {
		return nil, err
	}
	return *winner.Load(), nil
}
