package resend

import (
	"context"
	"errors"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// outcome is how one attempt to connect ends, unless it is given up first.
type outcome struct {
	after time.Duration
	err   error
}

func TestALostFirstPacketDelaysAConnectionLittle(t *testing.T) {
	const ms = time.Millisecond
	lost, refused := outcome{after: time.Second}, errors.New("refused")
	for name, c := range map[string]struct {
		attempts []outcome
		want     outcome
	}{
		"none is lost":               {[]outcome{{after: ms}}, outcome{after: ms}},
		"one is lost":                {[]outcome{lost, {after: ms}}, outcome{after: 51 * ms}},
		"two are lost":               {[]outcome{lost, lost, {after: ms}}, outcome{after: 151 * ms}},
		"the host is far":            {[]outcome{{after: 80 * ms}, {after: 80 * ms}}, outcome{after: 80 * ms}},
		"the port is closed":         {[]outcome{{ms, refused}}, outcome{ms, refused}},
		"only the further ones fail": {[]outcome{lost, {0, refused}, {0, refused}}, lost},
	} {
		synctest.Test(t, func(t *testing.T) {
			var made atomic.Int64
			began := time.Now()
			conn, err := race(t.Context(), func(ctx context.Context) (net.Conn, error) {
				o := c.attempts[made.Add(1)-1]
				select {
				case <-ctx.Done():
					return nil, ctx.Err()
				case <-time.After(o.after):
					conn, _ := net.Pipe()
					return conn, o.err
				}
			})
			if got := (outcome{time.Since(began), err}); got != c.want || (conn == nil) != (err != nil) {
				t.Errorf("%s: got %v and %v, want %v", name, conn, got, c.want)
			}
			time.Sleep(time.Minute)
			if int(made.Load()) != len(c.attempts) {
				t.Errorf("%s: %d attempts were made", name, made.Load())
			}
		})
	}
}

func TestAConnectionThatComesTooLateIsClosed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		peers := make(chan net.Conn, 2)
		kept, _ := race(t.Context(), func(context.Context) (net.Conn, error) {
			conn, peer := net.Pipe()
			peers <- peer
			time.Sleep(80 * time.Millisecond)
			return conn, nil
		})
		defer kept.Close()
		<-peers
		if _, err := (<-peers).Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
			t.Errorf("its peer reads %v", err)
		}
	})
}
