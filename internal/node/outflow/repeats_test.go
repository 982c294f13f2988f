package outflow_test

import (
	"context"
	"io"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	. "sluice.dev/sluice/internal/node/nodetest"
	"sluice.dev/sluice/internal/node/outflow"
	"sluice.dev/sluice/internal/protocol/launch"
)

// slowAnswers is a consumer that takes a second to say that it has taken a POST.
type slowAnswers struct{ *rig }

func (s slowAnswers) RoundTrip(post *http.Request) (*http.Response, error) {
	defer time.Sleep(time.Second)
	return s.rig.RoundTrip(post)
}

func TestAGapLeavesOnlyOnceItStandsForNoFurtherRefusal(t *testing.T) {
	inRig(t, func(_ *testing.T, r *rig) {
		r.Outflow.Consumer.Transport = slowAnswers{r}
		r.Expect(r.Script("a", "emit "+strings.Repeat("x", 150_000), "emit refused"), "200 true")
		r.expect(time.Second/2, "a", "A1:xxxxxxxx")
		r.Expect(r.Script("a", "emit refused"), "200 true")
		r.expect(time.Second, "a", "A1:xxxxxxxx A2:gap")
		r.run("a", "emit later")
		r.expect(5*time.Second, "a", "A1:xxxxxxxx A2:gap A3:later")
	}, func(l *launch.Limits) { l.CellBytes = 512 << 10 })
}

func TestALongEntryThatIsRefusedHoldsUpOnlyItsCell(t *testing.T) {
	inRig(t, func(_ *testing.T, r *rig) {
		r.answer(http.StatusRequestEntityTooLarge, "long")
		for i := range 20 {
			r.Attempt(r.Script(CellName(i), "emit beside"))
		}
		time.Sleep(50 * time.Millisecond)
		r.run("bad", "emit before", "emit long"+strings.Repeat("x", 1<<20-100))
		r.expect(5*time.Second, "bad", "A1:before")
		for i := range 20 {
			r.expect(0, CellName(i), "A1:beside")
		}
	})
}

func TestASilentHTTP2ConnectionIsGivenUp(t *testing.T) {
	inRig(t, func(t *testing.T, r *rig) {
		var dials atomic.Int32
		transport := &http.Transport{Protocols: new(http.Protocols), DialContext: func(context.Context, string, string) (net.Conn, error) {
			near, far := net.Pipe()
			dials.Add(1)
			context.AfterFunc(t.Context(), func() { far.Close() })
			go func() { _, _ = io.Copy(io.Discard, far) }()
			return near, nil
		}}
		transport.Protocols.SetUnencryptedHTTP2(true)
		r.Outflow.Consumer.Transport = outflow.WithPings(transport)
		r.run("a", "emit one")
		if time.Sleep(35 * time.Second); dials.Load() < 2 {
			t.Error("the repeat took the connection that is dead")
		}
	})
}
