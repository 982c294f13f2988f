package app

import (
	"log/slog"
	"slices"

	"sluice.dev/sluice/internal/protocol/logs"
	"sluice.dev/sluice/internal/protocol/tracing"
)

// Subject is what the lines are about that the app logs during an event. Its zero value is no event.
type Subject struct {
	Cell  string
	Cause tracing.Cause
	// Rehearsed lines are dropped: they may quote a user's request, and tell of things that never happened.
	Rehearsed bool
}

// SubjectOf takes an event's host, or nil.
func SubjectOf(h Host) Subject {
	if h == nil {
		return Subject{}
	}
	cause := h.Cause()
	return Subject{h.Cell(), cause, cause.Rehearsed || h.Rehearsing()}
}

// Label returns a record whose first fields name the cell and the request. It does not repeat those that the app has given.
func (s Subject) Label(r slog.Record) slog.Record {
	if s.Cell == "" {
		return r
	}
	own := s.Cause.AppendAttrs([]slog.Attr{slog.String(logs.CellKey, s.Cell)})
	labelled := slog.NewRecord(r.Time, r.Level, r.Message, r.PC)
	labelled.AddAttrs(own...)
	for attr := range r.Attrs {
		if attr.Value.Kind() != slog.KindString || !slices.ContainsFunc(own, attr.Equal) {
			labelled.AddAttrs(attr)
		}
	}
	return labelled
}
