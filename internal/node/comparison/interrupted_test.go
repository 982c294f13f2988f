package comparison_test

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"sluice.dev/sluice"
	. "sluice.dev/sluice/internal/node/nodetest"
	"sluice.dev/sluice/internal/node/sealed"
	"sluice.dev/sluice/internal/protocol/compare"
	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/launch"
	"sluice.dev/sluice/internal/protocol/link"
)

func ended(found *control.Comparison) bool { return !found.Comparing }

// intercept returns another address of a process. A call fails there unless passes says otherwise.
func intercept(t *testing.T, addr string, passes func(path string) bool) string {
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: addr})
	proxy.Transport = new(http.Transport)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !passes(r.URL.Path) {
			w.WriteHeader(http.StatusBadGateway)
			return
		}
		Check(http.NewResponseController(w).EnableFullDuplex())
		defer r.Body.Close()
		proxy.ServeHTTP(w, r)
	}))
	t.Cleanup(server.Close)
	return server.Listener.Addr().String()
}

// lastMoments returns an order whose time is over, so that the round does only what it must.
func lastMoments(th *Theatre, old, next App) control.ComparisonOrder {
	start := func(app App) string {
		listener := Must(net.Listen("tcp", "127.0.0.1:0"))
		go func() { Check(sealed.Serve(th.T.Context(), app, launch.Config{Limits: th.Limits}, listener)) }()
		return listener.Addr().String()
	}
	return control.ComparisonOrder{For: time.Nanosecond, Extra: time.Hour, Set: control.SealedSet{Old: start(old), New: start(next), Again: start(old)}}
}

func answering(body func(*http.Request) string) App {
	return App{
		Migrations: []string{`CREATE TABLE t (n)`},
		Handler:    http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { fmt.Fprint(w, body(r)) }),
	}
}

func keepingSamples(l *launch.Limits) { l.SampleBytes = 32 << 20 }

func withOneSample(t *testing.T, app App) *Theatre {
	th := NewTheatre(t, app, keepingSamples)
	for range 2 { // The first request finds no cell, and its trials would run twice.
		th.Old.Comparison.Forget(func(string) bool { return true })
		th.Must(http.MethodPut, "ada", "/", "")
		Eventually(t, "the request is a sample", func() bool { return th.Old.Comparison.SampledCells()["ada"] })
	}
	return th
}

func TestARoutesFirstRequestThatComesAsARoundEndsLeavesNothingUntried(t *testing.T) {
	th := NewTheatre(t, new(process).app(), keepingSamples)
	send(th, "POST", "ada", "/orders", "owner")
	send(th, "GET", "ada", "/summary", "guest")
	order, _ := orderFor(th, "", "")
	order.For, order.Extra = time.Nanosecond, time.Hour
	var tried, refused atomic.Bool
	order.Set.New = intercept(t, order.Set.New, func(path string) bool {
		if tried.CompareAndSwap(false, path == "/try"); tried.Load() && path == "/leftovers" {
			refused.Store(send(th, "POST", "ada", "/orders", "guest")[:3] == "403")
		}
		return true
	})
	if untried, _ := await(th, order, ended).Untried(); len(untried) > 0 || !refused.Load() {
		t.Errorf("with an hour left, it had no time for %q; the request was refused: %v", untried, refused.Load())
	}
}

func TestATrialThatIsCutOffDoesNotUseUpItsRoutesTurnInTheSet(t *testing.T) {
	app := answering(func(*http.Request) string { return "1" })
	th := withOneSample(t, app)
	order := lastMoments(th, app, app)
	failing := order
	failing.Set.New = intercept(t, order.Set.New, func(path string) bool { return path != "/try" })
	await(th, failing, func(found *control.Comparison) bool { return found.Broken })
	if untried, _ := await(th, order, ended).Untried(); len(untried) > 0 {
		t.Errorf("nobody has tried %q", untried)
	}
}

func TestALaterRoundSettlesADoubtWhoseRepeatsWereCutOff(t *testing.T) {
	for oddRuns, want := range map[int64][]string{1: nil, 1000: {"PUT /: body.n: value"}} {
		t.Run(fmt.Sprint(oddRuns), func(t *testing.T) {
			var runs atomic.Int64
			old := answering(func(*http.Request) string { return `{"n":false}` })
			next := answering(func(*http.Request) string { return fmt.Sprintf(`{"n":%v}`, runs.Add(1) <= oddRuns) })
			th := withOneSample(t, old)
			first := lastMoments(th, old, next)
			first.Set.New = intercept(t, first.Set.New, func(string) bool { return runs.Load() == 0 })
			sum := await(th, first, ended)
			if len(sum.Findings.Doubts()) != 1 {
				t.Fatalf("the first round doubts %v", sum.Findings.Doubts())
			}
			second := lastMoments(th, old, next)
			second.Earlier = sum.Findings.ToGoOn()
			sum.Findings.Add(await(th, second, ended).Findings)
			if got := spots(sum); !slices.Equal(got, want) || sum.Findings.Doubts() != nil {
				t.Errorf("it has found %q, and still doubts %v", got, sum.Findings.Doubts())
			}
			if th.Old.Comparison.Forget(func(string) bool { return true }); th.Old.Comparison.SampledCells()["ada"] {
				t.Error("the sample has outlasted its cell's purge")
			}
		})
	}
}

// Its client is told that the outcome is unknown, so it has no status.
func TestARetryThatAdmitRejectsIsNoSample(t *testing.T) {
	th := NewTheatre(t, new(process).app(), keepingSamples)
	got := th.Do(&link.Request{Cell: "ada", Method: "POST", URI: "/ada/orders", Header: http.Header{}, Retried: true})
	if !strings.Contains(got, "rejects the request with 403") || th.Old.Comparison.SampledCells()["ada"] {
		t.Errorf("it got %q, and the sample has %v", got, th.Old.Comparison.SampledCells())
	}
}

func TestASampleThatDifferedIsTriedByTheNextComparisonThoughOthersHaveTakenItsPlace(t *testing.T) {
	old := answering(func(*http.Request) string { return `{"n":1}` })
	next := answering(func(r *http.Request) string {
		if string(Must(io.ReadAll(r.Body))) == "old" {
			return `{"n":2}`
		}
		return `{"n":1}`
	})
	th := NewTheatre(t, old, keepingSamples)
	th.Must(http.MethodPut, "ada", "/", "old")
	Eventually(t, "the request is a sample", func() bool { return th.Old.Comparison.SampledCells()["ada"] })
	for _, c := range []struct {
		name    string
		release App
		differs bool
	}{{"the first", next, true}, {"the same again", next, true}, {"its fix", old, false}, {"the first after a dry run of its fix", next, true}} {
		found := await(th, lastMoments(th, old, c.release), ended)
		if untried, _ := found.Untried(); (len(spots(found)) > 0) != c.differs || len(untried) > 0 {
			t.Errorf("%s has found %q, and has not tried %q", c.name, spots(found), untried)
		}
		for i := range 8 {
			th.Must(http.MethodPut, fmt.Sprint("cell", i), "/", "new")
		}
	}
}

func TestAMigrationThatDifferedIsTriedOnThatCellAgainAsItIsNow(t *testing.T) {
	old := answering(func(r *http.Request) string {
		if statement := string(Must(io.ReadAll(r.Body))); statement != "" {
			Must(sluice.Tx(r.Context()).Exec(statement))
		}
		return ""
	})
	next := old
	next.Migrations = []string{old.Migrations[0], `DELETE FROM t WHERE n = 1`}
	th := NewTheatre(t, old, keepingSamples)
	th.Must(http.MethodPut, "ada", "/", `INSERT INTO t VALUES (1)`)
	differs := func() bool {
		th.Old.Comparison.DropSamples()
		return spots(await(th, lastMoments(th, old, next), ended)) != nil
	}
	if !differs() {
		t.Fatal("the row that it deletes was not missed")
	}
	for i := range 70 { // Among so many, a round does not choose the smallest cell.
		th.Must(http.MethodPut, CellName(i), "/", `INSERT INTO t VALUES (randomblob(20000))`)
	}
	if !differs() {
		t.Error("among other cells, the row was not missed")
	}
	if th.Must(http.MethodPut, "ada", "/", `DELETE FROM t`); differs() {
		t.Error("a row that has gone was missed")
	}
}

func TestAnEventThatWaitsToRepeatACallEndsItsTrialAndWhatItSentIsCompared(t *testing.T) {
	charging := func(cents int) App {
		return answering(func(r *http.Request) string {
			call := Must(http.NewRequestWithContext(r.Context(), http.MethodPost, "http://localhost/charges", strings.NewReader(fmt.Sprintf(`{"cents":%d}`, cents))))
			if answer, err := unconnected.Do(call); err == nil {
				answer.Body.Close()
			}
			<-r.Context().Done() // Its pause before the next attempt outlasts any trial.
			return ""
		})
	}
	th := withOneSample(t, answering(saying("")))
	found := await(th, lastMoments(th, charging(500), charging(5)), ended)
	if !slices.Equal(spots(found), []string{"PUT /: call.body.cents: value"}) || !slices.Equal(found.Findings.Gaps(), []compare.Gap{{Route: "PUT /", Why: compare.NeedsNetwork}}) {
		t.Errorf("it has found %q, with the gaps %v", spots(found), found.Findings.Gaps())
	}
}
