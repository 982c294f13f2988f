package gateway

import (
	"bytes"
	"context"
	"log/slog"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/logs"
	"sluice.dev/sluice/internal/protocol/tracing"
)

// A gateway keeps so many of the latest failures of each fleet and of each preview.
const keptFailures, keptPreviewFailures = 10_000, 100

// failure is a request that the gateway has answered with an error of its own. It has the hash of its cell, and neither the name
// nor the path, so a purge need not reach a gateway.
type failure struct {
	at     time.Time
	cause  tracing.Cause
	cell   keyspace.Hash
	status int
	reason string
}

// record is the failure's line. It names the cell only if that is given.
func (f failure) record(fleet, cell string) slog.Record {
	level, message := slog.LevelInfo, logs.RefusedByGateway // The client is at fault.
	if f.status >= http.StatusInternalServerError {
		level, message = slog.LevelError, "the gateway failed a request"
	}
	r := slog.NewRecord(f.at, level, message, 0)
	if cell != "" {
		r.AddAttrs(slog.String(logs.CellKey, cell))
	}
	r.AddAttrs(append(f.cause.AppendAttrs(nil), slog.String("fleet", fleet), slog.Int("status", f.status), slog.String("error", f.reason))...)
	return r
}

// failures is a ring of one fleet's latest. Its zero value is ready.
type failures struct {
	mu   sync.Mutex
	kept []failure
	// oldest is the next to be overwritten.
	oldest int
}

func (fs *failures) add(f failure, most int) {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	if len(fs.kept) < most {
		fs.kept = append(fs.kept, f)
		return
	}
	fs.kept[fs.oldest], fs.oldest = f, (fs.oldest+1)%len(fs.kept)
}

// all returns a copy, oldest first.
func (fs *failures) all() []failure {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	return slices.Concat(fs.kept[fs.oldest:], fs.kept[:fs.oldest])
}

// noteFailure keeps a failure for searches, and logs it unless there is a flood.
func (g *Gateway) noteFailure(x *exchange) {
	f := failure{at: time.Now(), cause: x.cause(), cell: keyspace.HashOf(x.cell), status: x.status}
	// The copies let go of the request's and the answer's heads.
	f.cause.Alias = strings.Clone(f.cause.Alias)
	f.reason = strings.Clone(strings.ReplaceAll(x.field(headerError), strconv.Quote(x.cell), `"..."`))
	if t := x.tenant; t != nil && t.view.Fleet().Preview {
		t.failures.add(f, keptPreviewFailures)
	} else if t != nil {
		t.failures.add(f, keptFailures)
	}
	if record := f.record(x.fleet, ""); g.log.Enabled(g.life, record.Level) && g.flood.Admit(g.log, record.Level, record.Message) {
		_ = g.log.Handler().Handle(g.life, record) // Package slog drops this error too.
	}
}

// search answers `sluice logs`.
func (g *Gateway) search(ctx context.Context, o logs.Order) (found logs.Found, _ error) {
	var line bytes.Buffer
	format, cell := slog.NewTextHandler(&line, nil), keyspace.HashOf(o.Cell)
	for _, value := range g.tenants.Range {
		t := value.(*tenant)
		if t.view.Fleet().ID != o.FleetID {
			continue
		}
		var entries []logs.Entry
		for _, f := range t.failures.all() {
			if f.at.Before(o.Since) || o.Cell != "" && f.cell != cell {
				continue
			}
			line.Reset()
			if err := format.Handle(ctx, f.record(t.view.Fleet().Name, o.Cell)); err != nil {
				return found, err
			}
			if text := strings.TrimSuffix(line.String(), "\n"); o.Matches(text) {
				entries = append(entries, logs.Entry{Time: f.at, Line: text})
			}
		}
		found.Merge(logs.Found{Entries: entries}, o.Lines)
	}
	return found, nil
}
