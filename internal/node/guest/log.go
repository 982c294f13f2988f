package guest

import (
	"context"
	"log/slog"
	"time"

	"sluice.dev/sluice/internal/node/app"
	"sluice.dev/sluice/internal/node/guest/wire"
	"sluice.dev/sluice/internal/protocol/logs"
)

// background is the number of no event, under which a guest logs what may be any cell's.
const background = 0xffffffff

// log writes a line that an event's code has printed. The event may have ended.
func (g *guest) log(f *wire.Frame) {
	name, message, stack := f.Text(), f.Text(), f.Text()
	g.runtime.mu.Lock()
	subject := g.readSubject(f)
	g.runtime.mu.Unlock()
	var level slog.Level
	if f.Finish() != nil || level.UnmarshalText([]byte(name)) != nil {
		return
	}
	var more []slog.Attr
	if stack != "" {
		more = append(more, slog.String("stack", stack))
	}
	if f.Event == background {
		more = append(more, slog.Bool(logs.AnyCellKey, true))
	}
	g.runtime.log(subject, level, message, more...)
}

// readSubject takes the last fields of a frame whose event the node may have forgotten. It needs Runtime.mu.
func (g *guest) readSubject(f *wire.Frame) app.Subject {
	subject := app.Subject{Cell: f.Text(), Rehearsed: f.Flag()}
	if past := g.recall(f.Event); past.id == f.Event {
		return past.Subject
	}
	return subject
}

func (r *Runtime) log(subject app.Subject, level slog.Level, message string, more ...slog.Attr) {
	if subject.Rehearsed {
		return
	}
	record := slog.NewRecord(time.Now(), level, message, 0)
	record.AddAttrs(more...)
	_ = slog.NewTextHandler(r.config.Output, nil).Handle(context.Background(), subject.Label(record)) // A full disk must not stop the app.
}
