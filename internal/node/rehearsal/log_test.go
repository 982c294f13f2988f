package rehearsal_test

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"sync/atomic"
	"testing"

	"sluice.dev/sluice"
	. "sluice.dev/sluice/internal/node/nodetest"
)

// lineCounter counts the lines that are logged live, and those of rehearsals.
type lineCounter struct {
	slog.Handler
	live, rehearsed atomic.Int64
}

func (*lineCounter) Enabled(context.Context, slog.Level) bool { return true }

func (c *lineCounter) Handle(ctx context.Context, _ slog.Record) error {
	if sluice.Rehearsing(ctx) {
		c.rehearsed.Add(1)
	} else {
		c.live.Add(1)
	}
	return nil
}

func TestARehearsedRequestKeepsItsIDAndLogsNothing(t *testing.T) {
	var lines lineCounter
	var rehearsed atomic.Int64
	log := slog.New(sluice.LogHandler(&lines))
	app := Notebook(RouteTable{"GET /notes": func(w http.ResponseWriter, r *http.Request) {
		ctx := r.Context()
		if sluice.Rehearsing(ctx) && sluice.RequestID(ctx) != "" {
			rehearsed.Add(1)
		}
		log.InfoContext(ctx, "listing")
		fmt.Fprint(w, sluice.RequestID(ctx))
	}})
	th := NewTheatre(t, app)
	th.Fill(1)
	found := th.Sample(th.Start(2, app), false, 20, func(int) { th.Must(http.MethodGet, CellName(0), "/notes", "") })
	for _, route := range found.Routes {
		if route.Differed > 0 {
			t.Errorf("a request's ID counts as a difference: %+v", route)
		}
	}
	if rehearsed.Load() == 0 || lines.live.Load() == 0 || lines.rehearsed.Load() > 0 {
		t.Errorf("%d requests were rehearsed and logged %d lines, beside %d live ones", rehearsed.Load(), lines.rehearsed.Load(), lines.live.Load())
	}
}
