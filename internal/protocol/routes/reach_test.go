package routes

import (
	"context"
	"net"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/lease"
)

func TestALeaderHearsWhichNodesAGatewayCannotReach(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var mended atomic.Bool
		gateway, leader := &prober{failed: map[string]bool{}}, NewPublisher()
		gateway.dial = func(_ context.Context, addr string) (net.Conn, error) {
			switch {
			case addr == "sound" || mended.Load():
				conn, _ := net.Pipe()
				return conn, nil
			case addr == "cut off":
				return nil, &net.OpError{Op: "dial", Err: syscall.EHOSTUNREACH}
			}
			return nil, context.DeadlineExceeded // TCP's handshake has only small packets, and TLS's has not.
		}
		for _, name := range []string{"cut off", "losing large packets", "sound"} {
			gateway.doubt(&Hint{Route: lease.Route{Range: keyspace.Root, Node: lease.Node{Name: name, Addr: name}}, Current: t.Context()})
		}
		watchFor := func(seconds int) Reach {
			for range seconds {
				if _, err := leader.watch(t.Context(), watchOrder{leader.version, "g", gateway.unreached(), true}); err != nil {
					t.Fatal(err)
				}
			}
			return leader.Reach()
		}
		if r := watchFor(3); !slices.Equal(r.Unreached, []string{"cut off", "losing large packets"}) || r.Silent != 0 {
			t.Errorf("during the cut: %+v", r)
		}
		mended.Store(true)
		if r := watchFor(4); len(r.Unreached) > 0 {
			t.Errorf("after it: %+v", r)
		}
		time.Sleep(time.Minute)
		if r := leader.Reach(); r.Silent != time.Minute {
			t.Errorf("a minute after the last watch: %+v", r)
		}
	})
}

// A gateway calls with the cluster's credentials, and each fleet's nodes have a key of their own.
func TestANodeIsReachedOnceItHasShownAnyKey(t *testing.T) {
	node := httptest.NewTLSServer(nil)
	defer node.Close()
	gateway := prober{dial: rpc.Credentials{}.WithTLS([]byte("another")).Knock}
	if !gateway.reaches(t.Context(), node.Listener.Addr().String()) {
		t.Error("it is out of reach")
	}
}

func TestANewLeaderMissesTheGatewaysThatItExpects(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		with, without := NewPublisher(), NewPublisher()
		with.ExpectGateways(true)
		time.Sleep(time.Minute)
		if with.Reach().Silent != time.Minute || without.Reach().Silent != 0 {
			t.Errorf("with gateways %+v, and without %+v", with.Reach(), without.Reach())
		}
	})
}

func TestSilentGatewaysAreMissedForAsLongAsAnyIsListed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		leader, nodes := NewPublisher(), []lease.Node{{Name: "new"}}
		expect := func(listed bool, after, silent time.Duration) {
			t.Helper()
			time.Sleep(after)
			leader.ExpectGateways(listed)
			if r, awaited := leader.Reach(), leader.Introduce("id", nodes); r.Silent != silent || len(awaited) > 0 != (silent > 0) {
				t.Errorf("it has %+v and awaits %v, want a silence of %v", r, awaited, silent)
			}
		}
		leader.ExpectGateways(true)
		expect(false, time.Minute, time.Minute) // The only one is being restarted.
		expect(true, time.Hour, time.Hour+time.Minute)
		expect(false, 0, 0)
	})
}
