package outflow_test

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/engine"
	. "sluice.dev/sluice/internal/node/nodetest"
	"sluice.dev/sluice/internal/protocol/feed"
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

// dawdles is a consumer that takes its time over a POST of so many entries, and may then answer 503.
type dawdles struct {
	*rig
	over func(entries int) (_ time.Duration, fails bool)
}

func (d dawdles) RoundTrip(post *http.Request) (*http.Response, error) {
	body := Must(io.ReadAll(post.Body))
	took, fails := d.over(len(Must(feed.Decode(body))))
	if err := clock.Sleep(post.Context(), clock.System(), took); err != nil {
		return nil, err
	}
	if fails {
		return &http.Response{StatusCode: http.StatusServiceUnavailable, Body: http.NoBody}, nil
	}
	post.Body = io.NopCloser(bytes.NewReader(body))
	return d.rig.RoundTrip(post)
}

func TestASlowConsumerCatchesUpAfterAFailure(t *testing.T) {
	for name, c := range map[string]struct{ outage, toFail, toTake, within time.Duration }{
		"a short outage":         {8 * time.Second, 0, 2500 * time.Millisecond, 30 * time.Second},
		"one slow failure":       {time.Second, 2500 * time.Millisecond, time.Second / 2, 20 * time.Second},
		"one POST that is lost":  {time.Second, time.Hour, time.Second / 2, 45 * time.Second},
		"a long and slow outage": {10 * time.Minute, 2500 * time.Millisecond, time.Second / 2, 20 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			inRig(t, func(t *testing.T, r *rig) {
				const cells = 200
				back := time.Now().Add(c.outage)
				r.Outflow.Consumer.Transport = dawdles{r, func(int) (time.Duration, bool) {
					if time.Now().Before(back) {
						return c.toFail, true
					}
					return c.toTake, false
				}}
				for i := range cells {
					r.Attempt(r.Script(CellName(i), "emit waits"))
				}
				time.Sleep(c.outage + c.within)
				if posts, entries := r.counts(); entries != cells {
					t.Errorf("%d POSTs have brought %d entries", posts, entries)
				}
			})
		})
	}
}

func TestAPostThatIsTooLongForItsTimeIsMadeSmaller(t *testing.T) {
	inRig(t, func(t *testing.T, r *rig) {
		r.Outflow.Consumer.Transport = dawdles{r, func(entries int) (time.Duration, bool) { return time.Duration(entries) * time.Second, false }}
		r.run("a", slices.Repeat([]string{"emit one"}, 40)...)
		time.Sleep(3 * time.Minute)
		if _, entries := r.counts(); entries != 40 {
			t.Errorf("%d entries have come", entries)
		}
	})
}

func TestASecondEntryOnWhichTheConsumerHangsHoldsUpOnlyItsCell(t *testing.T) {
	inRig(t, func(_ *testing.T, r *rig) {
		r.Outflow.Consumer.Transport = &hangs{rig: r, word: "poison"}
		r.run("first", "emit poison")
		time.Sleep(40 * time.Second)
		for i := range 40 {
			r.Attempt(r.Script(CellName(i), "emit beside"))
			if time.Sleep(time.Millisecond); i == 20 {
				r.Attempt(r.Script("second", "emit poison"))
			}
		}
		time.Sleep(35 * time.Second)
		for i := range 40 {
			r.expect(0, CellName(i), "A1:beside")
		}
	})
}

func TestAConsumerThatWorksOnOnePostAtATimeCatchesUp(t *testing.T) {
	for name, c := range map[string]struct{ outage, toFail, within time.Duration }{
		"a short outage":       {8 * time.Second, 0, 90 * time.Second},
		"one slow failure":     {time.Second, 2500 * time.Millisecond, 4 * time.Minute},
		"an outage that hangs": {5 * time.Minute, time.Hour, 4 * time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			inRig(t, func(t *testing.T, r *rig) {
				const cells = 500
				var mu sync.Mutex
				back := time.Now().Add(c.outage)
				free := back
				r.Outflow.Consumer.Transport = dawdles{r, func(int) (time.Duration, bool) {
					mu.Lock()
					defer mu.Unlock()
					if time.Now().Before(back) {
						return c.toFail, true
					}
					// It also works on a POST that the node has given up.
					took := max(time.Until(free), 0) + 6*time.Second
					free = time.Now().Add(took)
					return took, false
				}}
				for i := range cells {
					r.Attempt(r.Script(CellName(i), "emit waits"))
				}
				time.Sleep(c.outage + c.within)
				if posts, entries := r.counts(); entries != cells {
					t.Errorf("%d POSTs have brought %d entries", posts, entries)
				}
			})
		})
	}
}
