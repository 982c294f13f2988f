package main

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"sluice.dev/sluice/internal/bench/corpus/sets"
	"sluice.dev/sluice/internal/bench/corpus/sets/ledger"
	"sluice.dev/sluice/internal/bench/corpus/sets/settest"
	"sluice.dev/sluice/internal/bench/corpus/sets/web"
	"sluice.dev/sluice/sluicetest"
)

// A run is one release on a fleet of its own, with a stopped calendar. With one user, its transcript is the same each time.
type run struct {
	t       *testing.T
	fleet   *sluicetest.Fleet
	network http.Transport
	spy     settest.Spy
	cells   []string
	// rounds counts the rounds of hashing that the app has asked for.
	rounds     atomic.Int64
	transcript []string
	// want, if set, is a transcript from which the first departure ends the run.
	want []string
	stop func()
}

func start(t *testing.T, release string, sizes ...int) *run {
	env, stop, err := ledger.Set.Services()
	must(t, err)
	t.Cleanup(stop)
	r := &run{t: t}
	t.Cleanup(r.network.CloseIdleConnections)
	b, err := newBooks(release, func(name string) string { return env[name] }, &http.Client{Transport: &r.spy})
	must(t, err)
	b.now, b.leastNotice = func() time.Time { return time.Date(2026, 5, 20, 12, 0, 0, 0, time.UTC) }, 24*time.Hour
	b.stretch = func(secret, salt string, rounds int) string {
		r.rounds.Add(int64(rounds))
		return stretch(secret, salt, 1)
	}
	app, mux := b.app(), http.NewServeMux()
	mux.Handle("/", app.Handler)
	mux.Handle("POST /_migration", web.JSON(204, func(r *http.Request) (any, error) {
		return nil, web.Exec(r.Context(), addedMigration[release])
	}))
	app.Handler = mux
	r.fleet = sluicetest.New(t, app)
	for i, size := range sizes {
		r.cells = append(r.cells, fmt.Sprint("firm-", i))
		must(t, ledger.Set.Seed(t.Context(), &http.Client{Transport: &r.network}, r.fleet.URL, r.cells[i], size))
	}
	return r
}

// post sends a request that is no part of the transcript.
func (r *run) post(cell, path string) {
	must(r.t, sets.Fill(r.t.Context(), &http.Client{Transport: &r.network}, r.fleet.URL, cell, func(v *sets.Visit) {
		v.Do(http.MethodPost, path, nil, nil, http.StatusNoContent)
	}))
}

// play returns the transcript of some visits, and of the reminders that follow them.
func (r *run) play(play func(context.Context, sets.Traffic) sets.Report, visits int, want []string) []string {
	ctx, stop := context.WithCancel(r.t.Context())
	defer stop()
	r.transcript, r.want, r.stop = nil, want, stop
	play(ctx, sets.Traffic{Client: &http.Client{Transport: r}, BaseURL: r.fleet.URL, Cells: r.cells, Visits: visits})
	if ctx.Err() == nil {
		r.settle(len(r.spy.Calls("")), 48*time.Hour)
	}
	return r.transcript
}

// RoundTrip notes a request and its answer, and then the messages that it led to.
func (r *run) RoundTrip(request *http.Request) (*http.Response, error) {
	calls := len(r.spy.Calls(""))
	answer, err := r.network.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	defer answer.Body.Close()
	body, err := io.ReadAll(answer.Body)
	r.note(fmt.Sprintf("%s %s %d %s", request.Method, request.URL.RequestURI(), answer.StatusCode, body))
	if path := request.URL.Path; strings.HasSuffix(path, "/issue") || strings.HasSuffix(path, "/refund") {
		r.settle(calls, 0)
	}
	whole := *answer
	whole.Body = io.NopCloser(bytes.NewReader(body))
	return &whole, err
}

var varying = regexp.MustCompile(`\d{4}-\d\d-\d\dT[\d:.]+Z|[a-z]{3}_[0-9a-f]{16}`)

// settle lets time pass, and notes the calls to services after the first few.
func (r *run) settle(known int, d time.Duration) {
	if err := r.fleet.Advance(d); err != nil {
		r.t.Error(err)
	}
	calls := r.spy.Calls("")[known:]
	for i := range calls {
		calls[i] = varying.ReplaceAllString(calls[i], "*")
	}
	slices.Sort(calls)
	r.note("SENT " + strings.Join(calls, " "))
}

func (r *run) note(line string) {
	line = strings.TrimSpace(varying.ReplaceAllString(line, "*"))
	if n := len(r.transcript); r.want != nil && (n >= len(r.want) || r.want[n] != line) {
		r.stop()
	}
	r.transcript = append(r.transcript, line)
}

// departure returns the first lines in which two transcripts differ.
func departure(got, want []string) (is, was string) {
	for i := range min(len(got), len(want)) {
		if got[i] != want[i] {
			return got[i], want[i]
		}
	}
	if len(got) != len(want) {
		return fmt.Sprint(len(got), " lines"), fmt.Sprint(len(want), " lines")
	}
	return "", ""
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
