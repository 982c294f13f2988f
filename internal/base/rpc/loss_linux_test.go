package rpc

import (
	"context"
	"net"
	"net/http"
	"net/http/httptrace"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"sluice.dev/sluice/internal/base/resend"
)

// resendWait is zero on a kernel that has no such setting.
func resendWait(conn any) (wait time.Duration) {
	raw, _ := conn.(syscall.Conn).SyscallConn()
	_ = raw.Control(func(fd uintptr) {
		micros, _ := unix.GetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_RTO_MIN_US)
		wait = time.Duration(micros) * time.Microsecond
	})
	return wait
}

func TestBothEndsResendSoonUnlessTheCallTimesTheNetwork(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	usual, credentials, mux := resendWait(listener), Credentials{Token: "token"}, http.NewServeMux()
	Handle(mux, "/wait", func(ctx context.Context, timed bool) (time.Duration, error) {
		if timed {
			ShowLoss(ctx)
		}
		return resendWait(ctx.Value(connKey{})), nil
	})
	go func() { _ = Serve(t.Context(), listener, credentials, mux) }()
	for timed, client := range map[bool]*Client{false: NewClient(credentials), true: NewTimingClient(credentials)} {
		var callers time.Duration
		ctx := httptrace.WithClientTrace(t.Context(), &httptrace.ClientTrace{GotConn: func(c httptrace.GotConnInfo) { callers = resendWait(c.Conn) }})
		servers, err := Call[time.Duration](ctx, client, listener.Addr().String(), "/wait", timed)
		if client.Close(); err != nil || timed && min(callers, servers) < min(usual, resend.Usual) || !timed && max(callers, servers) > resend.Soon {
			t.Errorf("that the call is timed is %t: its caller waits %s, and its server %s (%v)", timed, callers, servers, err)
		}
	}
}
