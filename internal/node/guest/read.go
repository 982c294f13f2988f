package guest

import (
	"log/slog"

	"sluice.dev/sluice/internal/node/app"
	"sluice.dev/sluice/internal/node/guest/wire"
)

// frameSlack is how much a guest's frame may have beyond limits.body.
const frameSlack = 64 << 20

// read takes in the guest's frames, and serves its calls, until the guest ends or another goroutine has to take over.
// Serving them here spares each statement two changes of goroutine.
func (g *guest) read() {
	r := g.runtime
	for {
		f, err := wire.Read(g.calls, r.config.Limits.BodyBytes+frameSlack)
		if err != nil {
			_ = g.process.Leash.Close()
			said := g.output.lastWords()
			r.change(func() { g.end(ending{label: "died", line: "ended", said: said, blame: suspected}) })
			return
		}
		switch f.Type {
		case wire.Body, wire.Query, wire.More, wire.Effect, wire.Memo:
			if !g.answer(f) {
				return
			}
		case wire.Route, wire.Withheld, wire.Head, wire.Close, wire.Await, wire.Done, wire.Fail, wire.Doubt:
			g.passOn(f)
		case wire.Step:
			g.tunnel.take(g, f)
		case wire.Log:
			g.log(f)
		default:
			r.change(func() {
				if err := g.note(f); err != nil {
					g.end(ending{label: "refused", line: "was refused", said: err.Error(), blame: guilty})
				}
			})
		}
	}
}

// note takes in a frame about the guest itself. It needs Runtime.mu.
func (g *guest) note(f *wire.Frame) error {
	switch f.Type {
	case wire.Hello:
		return g.greet(f)
	case wire.Enter:
		g.entered = f.Event
	case wire.Idle:
		g.entered, g.yielded = nobody, f.Event
		g.endSpell()
	case wire.Memory:
		g.grownBytes = max(f.Int(), 0)
	case wire.Fault, wire.Late:
		g.noteFault(f)
	default:
		return wire.ErrMalformed
	}
	return f.Finish()
}

func (g *guest) noteFault(f *wire.Frame) {
	crash := readCrash(f)
	if !g.ready {
		slog.Error("the app failed to load", "error", crash, "stack", crash.Stack)
		g.end(ending{label: "died", line: "failed to load" + crash.At(), said: crash.Text})
		return
	}
	line := "the app's code failed outside any handler"
	if f.Type == wire.Late {
		line = "work was lost: the app used a cell after its handler had returned"
	}
	subject := g.readSubject(f)
	g.runtime.log(subject, slog.LevelError, line, slog.Any("error", crash), slog.String("stack", crash.Stack))
	g.runtime.fault(app.Fault{Cell: subject.Cell, Line: line + crash.At(), LostWork: !subject.Rehearsed})
}

func readCrash(f *wire.Frame) *app.Crash {
	return &app.Crash{Text: f.Text(), Stack: f.Text(), Place: f.Text()}
}

// passOn gives an event a frame that has no reply. One for an event that has been broken off is dropped.
func (g *guest) passOn(f *wire.Frame) {
	g.runtime.mu.Lock()
	e := g.events[f.Event]
	g.runtime.mu.Unlock()
	if taken := e != nil && e.take(f); !taken && f.Type == wire.Await {
		g.post(settlement(f.Event, f.Uint(), nil, errEnded))
	}
}

// answer serves a call, for whose reply the guest's thread waits. It reports false if the watchdog has freed that thread meanwhile.
func (g *guest) answer(f *wire.Frame) bool {
	r := g.runtime
	r.mu.Lock()
	e := g.events[f.Event]
	g.calling = e
	r.mu.Unlock()
	if e == nil {
		g.reply(refusal(f.Event, errEnded))
		return true
	}
	reply := e.serve(f)
	r.mu.Lock()
	stillReads := g.calling == e
	if stillReads {
		g.calling = nil
	}
	r.mu.Unlock()
	if stillReads {
		g.reply(reply)
	}
	return stillReads
}

// reply ignores a failure, since the next read fails too.
func (g *guest) reply(frame []byte) { _, _ = g.process.Replies.Write(frame) }

// eject frees the guest's thread from a statement that waits for the store. The statement goes on, so that the cell's bytes
// are at hand when its event runs again. It needs Runtime.mu.
func (g *guest) eject() {
	e := g.calling
	g.calling = nil
	e.breakOff(app.ErrAgain)
	g.runtime.reruns.Inc()
	go func() {
		g.reply(refusal(e.id, errEnded))
		g.read()
	}()
}
