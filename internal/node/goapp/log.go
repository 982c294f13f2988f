package goapp

import (
	"context"
	"log/slog"
	"slices"

	"sluice.dev/sluice/internal/node/app"
)

// LogHandler implements sluice.LogHandler.
func LogHandler(next slog.Handler) slog.Handler { return logHandler{next: next} }

type logHandler struct {
	next slog.Handler
	// nest, unless nil, puts a record's fields in the groups that are open. If next had those, it would put the cell in them too, where no purge looks.
	nest func([]slog.Attr) []slog.Attr
}

func (h logHandler) Enabled(ctx context.Context, level slog.Level) bool {
	return h.next.Enabled(ctx, level)
}

func (h logHandler) Handle(ctx context.Context, r slog.Record) error {
	subject := app.SubjectOf(HostOf(ctx))
	if subject.Rehearsed {
		return nil
	}
	if h.nest != nil {
		nested := h.nest(slices.Collect(r.Attrs))
		r = slog.NewRecord(r.Time, r.Level, r.Message, r.PC)
		r.AddAttrs(nested...)
	}
	return h.next.Handle(ctx, subject.Label(r))
}

func (h logHandler) WithAttrs(attrs []slog.Attr) slog.Handler {
	if h.nest == nil {
		return logHandler{next: h.next.WithAttrs(attrs)}
	}
	return logHandler{h.next, func(later []slog.Attr) []slog.Attr { return h.nest(slices.Concat(attrs, later)) }}
}

func (h logHandler) WithGroup(name string) slog.Handler {
	return logHandler{h.next, func(members []slog.Attr) []slog.Attr {
		group := []slog.Attr{slog.GroupAttrs(name, members...)}
		if h.nest == nil {
			return group
		}
		return h.nest(group)
	}}
}
