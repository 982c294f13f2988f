package redact

import (
	"context"
	"log/slog"
)

// Log returns a logger whose messages name no cell: a purge cannot rewrite what journald has.
func Log(to *slog.Logger) *slog.Logger { return slog.New(handler{to.Handler()}) }

type handler struct{ slog.Handler }

func (h handler) Handle(ctx context.Context, r slog.Record) error {
	r.Message = NamelessText(r.Message)
	return h.Handler.Handle(ctx, r)
}

func (h handler) WithAttrs(attrs []slog.Attr) slog.Handler {
	return handler{h.Handler.WithAttrs(attrs)}
}

func (h handler) WithGroup(name string) slog.Handler { return handler{h.Handler.WithGroup(name)} }
