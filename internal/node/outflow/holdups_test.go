package outflow_test

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/engine"
	. "sluice.dev/sluice/internal/node/nodetest"
	"sluice.dev/sluice/internal/protocol/launch"
)

// hangs is a consumer that never answers a POST which has a word, until it is mended.
type hangs struct {
	*rig
	word   string
	mended atomic.Bool
}

func (h *hangs) RoundTrip(post *http.Request) (*http.Response, error) {
	body := Must(io.ReadAll(post.Body))
	if bytes.Contains(body, []byte(h.word)) && !h.mended.Load() {
		<-post.Context().Done()
		return nil, post.Context().Err()
	}
	post.Body = io.NopCloser(bytes.NewReader(body))
	return h.rig.RoundTrip(post)
}

func TestAnEntryOnWhichTheConsumerHangsHoldsUpOnlyItsCell(t *testing.T) {
	inRig(t, func(_ *testing.T, r *rig) {
		consumer := &hangs{rig: r, word: "poison"}
		r.Outflow.Consumer.Transport = consumer
		r.Attempt(r.Script("bad", "emit poison"))
		time.Sleep(10 * time.Millisecond)
		for i := range 100 {
			r.Attempt(r.Script(CellName(i), "emit beside"))
		}
		time.Sleep(33 * time.Second)
		for i := range 100 {
			r.expect(0, CellName(i), "A1:beside")
		}
		consumer.mended.Store(true)
		r.expect(30*time.Second, "bad", "A1:poison")
	})
}

func TestAConsumerThatHasHungOnEverythingGetsSharedPostsOnceItIsBack(t *testing.T) {
	inRig(t, func(t *testing.T, r *rig) {
		const cells = 600
		consumer := &hangs{rig: r, word: "waits"}
		r.Outflow.Consumer.Transport = consumer
		for i := range cells {
			r.Attempt(r.Script(CellName(i), "emit waits"))
			time.Sleep(200 * time.Millisecond)
		}
		consumer.mended.Store(true)
		time.Sleep(35 * time.Second)
		if posts, entries := r.counts(); entries != cells || posts > cells/10 {
			t.Errorf("%d POSTs have brought %d entries", posts, entries)
		}
	})
}

// slowSnapshots is an engine that takes 8 s to begin a read of the cell "slow".
type slowSnapshots struct {
	engine.Engine
	t *testing.T
}

func (e slowSnapshots) Snapshot(ctx context.Context, cell string) (engine.Snapshot, error) {
	if cell == "slow" {
		_ = clock.Sleep(e.t.Context(), clock.System(), 8*time.Second)
	}
	return e.Engine.Snapshot(ctx, cell)
}

func TestACellThatIsSlowToReadHoldsUpOnlyItself(t *testing.T) {
	inRig(t, func(t *testing.T, r *rig) {
		r.Wrap = func(e engine.Engine) engine.Engine { return slowSnapshots{e, t} }
		r.RollOut()
		r.connect()
		r.run("slow", "emit one")
		r.run("a", "emit one")
		r.expect(time.Second/2, "a", "A1:one")
		r.run("slow", "emit two")
		r.expect(20*time.Second, "slow", "A1:one A2:two")
	})
}

func TestAPreviewRefusesNoEntry(t *testing.T) {
	InWorld(t, emitter(), func(_ *testing.T, w *World) {
		synctest.Wait() // The node reads its program as it starts.
		w.Kernel.Confined, w.Outflow.Consumer.OfPreview = true, true
		large := "emit " + strings.Repeat("x", 150_000)
		w.Expect(w.Script("a", large, large, large), "200 .")
	}, func(l *launch.Limits) { l.CellBytes = 1 << 20 })
}

func TestAFleetWithoutAConsumerKeepsUpWithABusyCell(t *testing.T) {
	inRig(t, func(_ *testing.T, r *rig) {
		for range 30 {
			r.tell("")
			r.run("a", "emit "+strings.Repeat("x", 300_000))
			time.Sleep(time.Second)
		}
	}, func(l *launch.Limits) { l.CellBytes = 8 << 20 })
}
