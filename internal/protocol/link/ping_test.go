package link

import (
	"io"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestABusyLinkIsPingedOnlyAsFarAsEitherEndNeeds(t *testing.T) {
	const ticks = 4*mostUnpinged + 5
	for name, c := range map[string]struct {
		heardEvery time.Duration
		want       int32
	}{
		"a node that only answers pings": {time.Hour, ticks},
		"one that keeps talking":         {tick / 3, 4},
	} {
		synctest.Test(t, func(t *testing.T) {
			near, far := net.Pipe()
			l := &link{wire: newWire(near, near, uptime.Now)}
			defer l.close(io.EOF)
			l.open(1, nil)
			var pings atomic.Int32
			go func() {
				frames := frameReader{in: far}
				for f, err := frames.read(); err == nil; f, err = frames.read() {
					pings.Add(1)
					l.note(f)
				}
			}()
			l.note(frame{kind: kindPing})
			go l.watch()
			for end, talk := time.After(ticks*tick+tick/2), time.Tick(c.heardEvery); end != nil; {
				select {
				case <-talk:
					l.note(frame{kind: kindChunk})
				case <-end:
					end = nil
				}
			}
			if got := pings.Load(); got != c.want {
				t.Errorf("%s got %d pings in %d ticks, want %d", name, got, ticks, c.want)
			}
		})
	}
}
