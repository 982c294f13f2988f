package sluice

import (
	"context"
	"log/slog"

	"sluice.dev/sluice/internal/node/goapp"
)

// RequestID returns the Sluice-Request of the request that the work goes back to. A socket's messages have that of its handshake.
// Timers, mail and tasks' results have none if their cell has moved since they were asked for, so use it only to tell people where to look.
func RequestID(ctx context.Context) string { return host(ctx).Cause().Request.String() }

// LogHandler adds the fields cell and request to each record that is logged with a context from Sluice, as by
// [slog.InfoContext], and drops the records of rehearsals. [Main] does that for the default logger, so this is for an app that has its own.
func LogHandler(next slog.Handler) slog.Handler { return goapp.LogHandler(next) }
