package comparison_test

import (
	"context"
	"crypto/rand"
	"encoding/gob"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"sluice.dev/sluice"
	"sluice.dev/sluice/internal/base/rpc"
	. "sluice.dev/sluice/internal/node/nodetest"
	"sluice.dev/sluice/internal/node/sealed"
	"sluice.dev/sluice/internal/protocol/compare"
	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/host"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/launch"
	"sluice.dev/sluice/internal/protocol/link"
	"sluice.dev/sluice/internal/testkit"
)

// process is one of a shop's. Its network is a flag and a counter.
type process struct {
	release    string
	cut        atomic.Bool
	reachedOut atomic.Int64
	hasKeys    atomic.Bool
	// orders has the number of each cell's, in a release that keeps that in memory. ended ends its goroutines.
	orders sync.Map
	kept   sync.Map
	ended  <-chan struct{}
}

// unconnected has the default transport's hook, and reaches nothing.
var unconnected = func() *http.Client {
	sealed.WatchDefaultTransport()
	transport := http.DefaultTransport.(*http.Transport).Clone()
	transport.DialContext = func(context.Context, string, string) (net.Conn, error) {
		return nil, errors.New("the network is unreachable")
	}
	return &http.Client{Transport: transport}
}()

func (p *process) is(release string) bool { return strings.Contains(p.release, release) }

func (p *process) callOut() error {
	if !p.cut.Load() {
		return nil
	}
	p.reachedOut.Add(1)
	return errors.New("the network is unreachable")
}

func (p *process) pick(release, its, others string) string {
	if p.is(release) {
		return its
	}
	return others
}

func (p *process) admit(w http.ResponseWriter, r *http.Request) (string, bool) {
	if p.is("stalls-at-first") && !p.cut.Load() {
		<-r.Context().Done()
		return "", false
	}
	if (!p.hasKeys.Load() || p.is("keys-uncached")) && p.callOut() != nil {
		w.WriteHeader(http.StatusServiceUnavailable)
		return "", false
	}
	p.hasKeys.Store(true)
	role := r.Header.Get("Role")
	return role, role == "owner" || r.Method == http.MethodGet || p.is("guests-write")
}

func (p *process) order(w http.ResponseWriter, r *http.Request) {
	ctx, id := r.Context(), rand.Text()
	Must(sluice.Tx(ctx).Exec(`INSERT INTO orders (id, total, buyer, at) VALUES (?, `+p.pick("wrong-total", "6", "5")+`, ?, ?)`, id, sluice.Caller(ctx), time.Now().UnixMicro()))
	if p.is("new-column") {
		Must(sluice.Tx(ctx).Exec(`UPDATE orders SET note = 'new'`))
	}
	Check(sluice.SetTimer(ctx, "cleanup:"+id, time.Now().Add(time.Hour), nil))
	Check(sluice.Mail(ctx, "ledger", []byte(p.pick("letter-adds", `{"amount":5,"currency":"EUR"}`, `{"amount":5}`))))
	if p.is("undoes-a-letter") {
		Must(sluice.Tx(ctx).Exec(`SAVEPOINT draft`))
		Check(sluice.Mail(ctx, "ledger", []byte(`{"amount":1}`)))
		Must(sluice.Tx(ctx).Exec(`ROLLBACK TO draft`))
	}
	if p.is("leaks") {
		go func() { <-p.ended }()
	}
	sluice.Go(ctx, p.charge)
	fmt.Fprintf(w, `{"id":%q,"at":%q,"count":%d}`, id, time.Now().Format(time.RFC3339Nano), p.countOrder(ctx))
}

func (p *process) countOrder(ctx context.Context) (count int) {
	Check(sluice.Tx(ctx).QueryRow(`SELECT count(*) FROM orders`).Scan(&count))
	if before, ok := p.orders.Load(sluice.Cell(ctx)); ok && p.is("adds-a-cache") {
		count = before.(int) + 1
	}
	p.orders.Store(sluice.Cell(ctx), count)
	return count
}

func (p *process) charge(ctx context.Context) {
	var cents int
	err := sluice.Transact(ctx, func(ctx context.Context) error {
		return sluice.Tx(ctx).QueryRow(`SELECT count(*) * ` + p.pick("undercharges", "5", "500") + ` FROM orders`).Scan(&cents)
	})
	if err != nil {
		return
	}
	body := strings.NewReader(fmt.Sprintf(`{"cents":%d}`, cents))
	if answer, err := unconnected.Do(Must(http.NewRequestWithContext(ctx, http.MethodPost, "http://localhost/charges", body))); err == nil {
		answer.Body.Close()
	}
}

func (p *process) summary(w http.ResponseWriter, r *http.Request) {
	var total, many int
	Check(sluice.Tx(r.Context()).QueryRow(`SELECT total(total) FROM orders`).Scan(&total))
	if p.is("slow-query") {
		Check(sluice.Tx(r.Context()).QueryRow(`WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i+1 FROM n LIMIT 2000) SELECT count(*) FROM n`).Scan(&many))
	}
	if p.is("hoards") || p.is("caches-much") {
		p.kept.Store(p.pick("hoards", rand.Text(), sluice.Cell(r.Context())), make([]byte, 1<<20))
	}
	if p.is("calls-out") {
		_ = p.callOut()
	}
	fmt.Fprintf(w, `{%q:%d,"visits":{%q:%s}}`, p.pick("renamed", "sum", "total"), total, r.Header.Get("Friend"), p.pick("miscounts", "2", "1"))
}

func (p *process) app() App {
	mux := http.NewServeMux()
	mux.HandleFunc("POST /orders", p.order)
	mux.HandleFunc("GET /summary", p.summary)
	mux.HandleFunc("/", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, p.pick("other-page", "goodbye", "hello")) })
	mux.HandleFunc("GET /rates", func(w http.ResponseWriter, _ *http.Request) {
		if p.callOut() != nil {
			w.WriteHeader(http.StatusBadGateway)
		}
	})
	app := App{
		Migrations: []string{`CREATE TABLE orders (id TEXT PRIMARY KEY, total, buyer, at)`},
		Handler:    mux, Admit: p.admit,
		OnTimer: func(ctx context.Context, _ string, _ []byte) error {
			_, err := sluice.Tx(ctx).Exec(`DELETE FROM orders WHERE ` + p.pick("overprunes", "1", "0"))
			return err
		},
		OnMail: func(_ context.Context, _ string, letter []byte) error {
			decoder := json.NewDecoder(strings.NewReader(string(letter)))
			if !p.is("letter-adds") {
				decoder.DisallowUnknownFields()
			}
			return decoder.Decode(new(struct{ Amount int }))
		},
	}
	for release, migration := range map[string]string{
		"new-column":    `ALTER TABLE orders ADD COLUMN note`,
		"unused-column": `ALTER TABLE orders ADD COLUMN spare`,
		"large":         `CREATE TABLE ballast AS SELECT randomblob(5000000) AS bytes`,
		"drops-column":  `ALTER TABLE orders DROP COLUMN buyer`,
		"backfill":      `UPDATE orders SET buyer = NULL`,
	} {
		if p.is(release) {
			app.Migrations = append(app.Migrations, migration)
		}
	}
	return app
}

// seal runs a release behind a proxy that does what a supervisor does.
func seal(th *Theatre, release string) (addr string, stop func()) {
	p, listener := &process{release: release}, Must(net.Listen("tcp", "127.0.0.1:0"))
	ctx, stop := context.WithCancel(th.T.Context())
	p.ended = ctx.Done()
	go func() { Check(sealed.Serve(ctx, p.app(), launch.Config{Limits: th.Limits}, listener)) }()
	transport := new(http.Transport)
	supervisor := httptest.NewServer(withTwins(th, func() (string, func()) { return seal(th, release) }, func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/weigh" && !p.is("weighed") { // That collects the whole test's garbage twice, which a starved machine takes long over.
			_ = gob.NewEncoder(w).Encode(compare.Weight{})
			return
		}
		if !strings.HasPrefix(r.URL.Path, host.OpenPrefix) && !p.cut.Load() {
			closing := Must(http.NewRequestWithContext(ctx, http.MethodPost, "http://"+listener.Addr().String()+host.ClosingPath, http.NoBody))
			if answer, err := transport.RoundTrip(closing); err == nil {
				answer.Body.Close()
			}
			p.cut.Store(true)
		}
		before, proxy := p.reachedOut.Load(), httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: listener.Addr().String()})
		proxy.Transport, proxy.ModifyResponse = transport, func(answer *http.Response) error {
			answer.Header.Set(host.ReachedOutHeader, fmt.Sprint(p.reachedOut.Load()-before))
			return nil
		}
		// Otherwise the server closes the request's body as the answer begins, and a late read of that body cuts the answer short.
		Check(http.NewResponseController(w).EnableFullDuplex())
		defer r.Body.Close()
		proxy.ServeHTTP(w, r)
	}))
	th.T.Cleanup(supervisor.Close)
	return supervisor.Listener.Addr().String(), stop
}

func send(th *Theatre, method, cell, path, role string) string {
	return th.Do(&link.Request{Cell: cell, Method: method, URI: "/" + cell + path, Header: http.Header{"Role": {role}, "Friend": {"lovelace"}}})
}

// quietShop has had a few requests, and gets no more.
func quietShop(t *testing.T, release string) *Theatre {
	th := NewTheatre(t, (&process{release: release}).app(), func(l *launch.Limits) { l.SampleBytes = 32 << 20 })
	for _, cell := range []string{"ada", "bob"} {
		for _, r := range [][4]string{
			{"POST", "/orders", "owner", "200"}, {"GET", "/summary", "guest", "200"}, {"GET", "/rates", "guest", "200"}, {"POST", "/orders", "guest", "403"},
			{"GET", "/" + cell + "-lovelace", "guest", "200"},
		} {
			if got := send(th, r[0], cell, r[1], r[2]); !strings.HasPrefix(got, r[3]) {
				t.Fatalf("%v: %s", r, got)
			}
		}
	}
	return th
}

func orderFor(th *Theatre, old, next string) (_ control.ComparisonOrder, stopNew func()) {
	order := control.ComparisonOrder{For: time.Hour, Ranges: EveryCell}
	order.Set.Old, _ = seal(th, old)
	order.Set.Again, _ = seal(th, old)
	order.Set.New, stopNew = seal(th, next)
	return order, stopNew
}

func await(th *Theatre, order control.ComparisonOrder, done func(*control.Comparison) bool) (found *control.Comparison) {
	th.T.Helper()
	defer func() { th.T.Log(string(Must(json.Marshal(found)))) }()
	Eventually(th.T, "the comparison has got far enough", func() bool {
		found = th.Old.Comparison.Obey(&order)
		return done(found)
	})
	return found
}

// everyRouteTried is true once each of a quiet shop's routes has had both its samples, and no difference is in doubt.
func everyRouteTried(found *control.Comparison) bool {
	for _, name := range []string{"POST /orders", "GET /summary", "GET /rates", "Admit POST /orders", "OnTimer cleanup"} {
		route := found.Findings[name]
		if route == nil || route.Compared+route.Skipped[compare.NeedsNetwork] < 2 {
			return false
		}
	}
	return true
}

func spots(found *control.Comparison) (all []string) {
	for _, d := range found.Findings.Differences() {
		all = append(all, fmt.Sprint(d.Route, ": ", d.Path, ": ", d.Kind))
	}
	return all
}

func TestAQuietFleetsStandingSampleShowsWhatDiffers(t *testing.T) {
	for release, want := range map[string][]string{
		"same":            nil,
		"new-column":      nil,
		"adds-a-cache":    nil,
		"undoes-a-letter": nil,
		"undercharges":    {"POST /orders: tasks.call.body.cents: value"},
		"other-page":      {"GET /*: body.words: missing"},
		"renamed":         {"GET /summary: body.total: missing"},
		"miscounts":       {"GET /summary: body.visits.*: value"},
		"slow-query":      {"GET /summary: sqlite.steps: more work"},
		"calls-out":       {"GET /summary: network: calls out"},
		"wrong-total":     {"POST /orders: rows.orders.written[].total: value"},
		"letter-adds":     {"POST /orders: then OnMail: no way back"},
		"guests-write":    {"Admit POST /orders: status: lets in"},
		"keys-uncached":   {"Admit: network: calls out", "Admit POST /orders: network: calls out"},
		"overprunes":      {"OnTimer cleanup: rows.orders.removed: length"},
		"backfill":        {"Migrations: rows.orders.removed: length", "Migrations: rows.orders.written: length"},
	} {
		t.Run(release, func(t *testing.T) {
			th := quietShop(t, "")
			order, _ := orderFor(th, "", release)
			found := await(th, order, func(found *control.Comparison) bool { return everyRouteTried(found) && len(spots(found)) >= len(want) })
			if got := spots(found); !slices.Equal(got, want) {
				t.Errorf("got %q, want %q", got, want)
			}
			if want := []compare.Gap{{Route: "GET /rates", Why: compare.NeedsNetwork}}; !slices.Equal(found.Findings.Gaps(), want) {
				t.Errorf("the gaps are %v", found.Findings.Gaps())
			}
			if said := string(Must(json.Marshal(found))); strings.Contains(said, "lovelace") || strings.Contains(said, "ada") {
				t.Errorf("the findings have a user's data: %s", said)
			}
			if got := send(th, "GET", "ada", "/summary", "guest"); !strings.HasPrefix(got, `200 {"total":5,`) {
				t.Errorf("the real cell has changed: %s", got)
			}
		})
	}
}

func TestAnAdmitThatAlwaysNeedsTheNetworkVoidsOnlyItself(t *testing.T) {
	th := quietShop(t, "keys-uncached")
	order, _ := orderFor(th, "keys-uncached", "keys-uncached wrong-total")
	found := await(th, order, func(found *control.Comparison) bool { return everyRouteTried(found) && spots(found) != nil })
	if got, want := spots(found), []string{"POST /orders: rows.orders.written[].total: value"}; !slices.Equal(got, want) {
		t.Errorf("got %q", got)
	}
	if !slices.Contains(found.Findings.Gaps(), compare.Gap{Route: "Admit", Why: compare.NeedsNetwork}) {
		t.Errorf("the gaps are %v", found.Findings.Gaps())
	}
}

func TestTheTimersOfCellsThatHadNoRequestAreTried(t *testing.T) {
	th := quietShop(t, "")
	Check(th.HandOff(th.Start(1, new(process).app())))
	order, _ := orderFor(th, "", "overprunes")
	found := await(th, order, func(found *control.Comparison) bool { return spots(found) != nil })
	if got, want := spots(found), []string{"OnTimer cleanup: rows.orders.removed: length"}; !slices.Equal(got, want) {
		t.Errorf("got %q", got)
	}
}

func TestSamplesGoToACellsNextHolderUnlessThatHasJustPurgedIt(t *testing.T) {
	th := quietShop(t, "")
	purged, next := th.Start(1, new(process).app()), th.Start(1, new(process).app())
	purged.Comparison.Forget(func(cell string) bool { return cell == "ada" })
	next.Comparison.Forget(func(cell string) bool { return cell == "carol" })
	if th.Old.Comparison.Bequeath(t.Context(), control.Move{To: purged.Identity, Ranges: EveryCell}); purged.Comparison.SampledCells()["ada"] {
		t.Error("samples came after a purge")
	}
	Check(th.HandOff(next))
	order, _ := orderFor(th, "", "renamed")
	Eventually(t, "the samples have come", func() bool { return len(next.Comparison.SampledCells()) > 0 })
	found := await(th, order, func(found *control.Comparison) bool { return spots(found) != nil })
	if got, want := spots(found), []string{"GET /summary: body.total: missing"}; !slices.Equal(got, want) {
		t.Errorf("got %q", got)
	}
}

func TestARouteWithNoSampleIsNamed(t *testing.T) {
	th := quietShop(t, "")
	th.Old.Comparison.Forget(func(string) bool { return true })
	order, _ := orderFor(th, "", "")
	order.For = time.Millisecond
	found := await(th, order, func(found *control.Comparison) bool { return !found.Comparing })
	if !slices.Contains(found.Findings.Gaps(), compare.Gap{Route: "GET /summary", Why: compare.NoSample}) {
		t.Errorf("the gaps are %v", found.Findings.Gaps())
	}
}

func TestARoundSaysWhichRoutesItStillOwesATrial(t *testing.T) {
	th := quietShop(t, "")
	order, _ := orderFor(th, "", "")
	silent := Must(net.Listen("tcp", "127.0.0.1:0"))
	defer silent.Close()
	order.Set.New = silent.Addr().String()
	found := await(th, order, func(found *control.Comparison) bool { return found.Began })
	if !slices.Contains(found.Owed, "GET /summary") {
		t.Errorf("with a process that has not started, it owes %v", found.Owed)
	}
	order, _ = orderFor(th, "", "renamed")
	order.For, order.Extra = time.Nanosecond, time.Hour
	found = await(th, order, func(found *control.Comparison) bool { return !found.Comparing })
	if len(found.Owed) > 0 || !found.Findings.HasTried("OnTimer cleanup") || found.Findings.Doubts() != nil || spots(found) == nil {
		t.Errorf("with extra time, it owes %v, doubts %v, and has found %q", found.Owed, found.Findings.Doubts(), spots(found))
	}
}

func TestAPurgeTakesNoFindingsFromARound(t *testing.T) {
	th := quietShop(t, "")
	order, _ := orderFor(th, "", "renamed")
	await(th, order, func(found *control.Comparison) bool { return spots(found) != nil })
	th.Old.Comparison.Forget(func(string) bool { return true })
	if found := th.Old.Comparison.Obey(&order); spots(found) == nil || len(found.Owed) > 0 {
		t.Errorf("it has found %q, and owes %q", spots(found), found.Owed)
	}
}

func TestARoundThatGoesOnGivesItsLastMomentsToRoutesThatAreNotSettled(t *testing.T) {
	th := quietShop(t, "")
	order, _ := orderFor(th, "", "")
	order.For, order.Extra, order.Settled = time.Nanosecond, time.Hour, []string{"GET /summary"}
	order.Shapes = await(th, lastMoments(th, new(process).app(), new(process).app()), ended).Shapes
	found := await(th, order, func(found *control.Comparison) bool { return !found.Comparing })
	if found.Findings.HasTried("GET /summary") || !found.Findings.HasTried("POST /orders") {
		t.Error("it has tried the wrong routes")
	}
}

// Each round runs the samples again. Its processes stay, so a later one counts what an earlier one had no time to.
func TestGoroutinesThatOnlyTheNewReleaseLeavesBehindAreADifference(t *testing.T) {
	testkit.Slow(t)
	th := quietShop(t, "")
	for i := range 2 * compare.Repeats {
		send(th, "POST", "ada", fmt.Sprint("/orders?p", i), "owner")
	}
	order, _ := orderFor(th, "", "leaks")
	order.For = 3 * time.Second
	sum := control.Comparison{Findings: compare.Findings{}}
	for round := 0; round < 10 && spots(&sum) == nil; round++ {
		order.Set.Old, order.Set.Again = order.Set.Again, order.Set.Old
		sum.Findings.Add(await(th, order, func(found *control.Comparison) bool { return !found.Comparing }).Findings)
	}
	if got, want := spots(&sum), []string{"POST /orders: goroutines: left behind"}; !slices.Equal(got, want) {
		t.Errorf("got %q", got)
	}
}

// A round weighs a route only once, and a goroutine of the test's own can void that.
func TestMemoryThatEachEventKeepsIsADifferenceAndACacheIsNone(t *testing.T) {
	testkit.Slow(t)
	th := quietShop(t, "")
	round := func(old, next string) []string {
		order, _ := orderFor(th, old+" weighed", next+" weighed")
		return spots(await(th, order, everyRouteTried))
	}
	if got := slices.Concat(round("", "caches-much"), round("hoards", "hoards")); got != nil {
		t.Errorf("got %q", got)
	}
	var got []string
	for i := 0; i < 20 && got == nil; i++ {
		got = round("", "hoards")
	}
	if !slices.Equal(got, []string{"GET /summary: memory: left behind"}) {
		t.Errorf("got %q", got)
	}
}

func TestAProcessThatStalledAsItFetchedItsKeysIsNoDifference(t *testing.T) {
	testkit.Slow(t)
	th := NewTheatre(t, new(process).app(), func(l *launch.Limits) { l.SampleBytes = 32 << 20 })
	send(th, "POST", "ada", "/orders", "owner")
	send(th, "GET", "ada", "/summary", "guest")
	order, _ := orderFor(th, "", "stalls-at-first")
	found := await(th, order, func(found *control.Comparison) bool { return found.Findings["GET /summary"] != nil })
	if spots(found) != nil || !slices.Contains(found.Findings.Gaps(), compare.Gap{Route: "Admit", Why: compare.NeedsNetwork}) {
		t.Errorf("got %q, and the gaps %v", spots(found), found.Findings.Gaps())
	}
}

func TestALargeCellIsCompared(t *testing.T) {
	testkit.Slow(t)
	th := NewTheatre(t, (&process{release: "large"}).app(), func(l *launch.Limits) { l.SampleBytes = 32 << 20 })
	send(th, "POST", "ada", "/orders", "owner")
	send(th, "GET", "ada", "/summary", "guest")
	order, _ := orderFor(th, "large", "large renamed")
	await(th, order, func(found *control.Comparison) bool {
		route := found.Findings["GET /summary"]
		return route != nil && route.Compared > 0
	})
}

// The cells have yet to get the old release's last migration, which the new release lacks.
func TestACellThatLagsBehindTheOldReleaseIsNoDifference(t *testing.T) {
	th := quietShop(t, "")
	order, _ := orderFor(th, "unused-column", "")
	if found := await(th, order, everyRouteTried); spots(found) != nil {
		t.Errorf("got %q", spots(found))
	}
}

func TestARoundEndsAndTheNextHasTheSameSample(t *testing.T) {
	th := quietShop(t, "")
	first, _ := orderFor(th, "", "")
	await(th, first, everyRouteTried)
	second, _ := orderFor(th, "", "renamed")
	await(th, second, func(found *control.Comparison) bool { return spots(found) != nil })
	brief, _ := orderFor(th, "", "")
	brief.For = time.Millisecond
	if found := await(th, brief, func(found *control.Comparison) bool { return !found.Comparing }); spots(found) != nil {
		t.Errorf("an earlier round's findings are left: %v", spots(found))
	}
}

func TestAProcessThatEndsBreaksTheRoundAndIsNoDifference(t *testing.T) {
	th := quietShop(t, "")
	order, stopNew := orderFor(th, "", "")
	stopNew()
	client := rpc.NewClient(TheatreCredentials)
	defer client.Close()
	Eventually(t, "the process has ended", func() bool {
		return sealed.Process{Client: client, Addr: order.Set.New}.AwaitStart(t.Context()) != nil
	})
	if found := await(th, order, func(found *control.Comparison) bool { return !found.Comparing }); !found.Broken || !found.Began || spots(found) != nil {
		t.Errorf("got %+v", found)
	}
}

func TestAPurgeEmptiesTheSampleOfItsCell(t *testing.T) {
	th := quietShop(t, "")
	order, _ := orderFor(th, "", "")
	await(th, order, everyRouteTried)
	if cells := th.Old.Comparison.SampledCells(); !cells["ada"] || !cells["bob"] {
		t.Fatalf("the sample has %v", cells)
	}
	Check(th.Old.Purger.FlushErased(t.Context(), []keyspace.Hash{keyspace.HashOf("ada")}))
	if cells := th.Old.Comparison.SampledCells(); cells["ada"] || !cells["bob"] {
		t.Errorf("the sample has %v", cells)
	}
}

func TestANodeKeepsNoSampleUnlessItIsToldTo(t *testing.T) {
	th := NewTheatre(t, new(process).app())
	send(th, "POST", "ada", "/orders", "owner")
	send(th, "POST", "ada", "/orders", "guest")
	if cells := th.Old.Comparison.SampledCells(); len(cells) > 0 {
		t.Errorf("the sample has %v", cells)
	}
}

func TestRoutesForWhichNoTimeIsLeftAreNamed(t *testing.T) {
	th := quietShop(t, "")
	order, _ := orderFor(th, "", "")
	order.For = -time.Minute
	found := await(th, order, func(found *control.Comparison) bool { return !found.Comparing })
	if !slices.Contains(found.Findings.Gaps(), compare.Gap{Route: "GET /summary", Why: compare.NoTime}) {
		t.Errorf("the gaps are %v", found.Findings.Gaps())
	}
}

func TestASampleWhoseCellHasGoneLeavesItsRoutesTrialToAnother(t *testing.T) {
	th := quietShop(t, "")
	th.Old.Comparison.OfferLostTimer("GET /summary", "ada")
	for range 8 { // Sorts take their turns at random.
		order, _ := orderFor(th, "", "")
		order.For, order.Extra, order.Settled = time.Nanosecond, time.Hour, []string{"POST /orders", "GET /rates", "OnMail", "Migrations"}
		if found := await(th, order, func(found *control.Comparison) bool { return !found.Comparing }); !found.Findings.HasTried("GET /summary") {
			t.Fatal("the route was not tried")
		}
	}
}

func TestAMigrationIsTriedOnEachCellOfASmallFleet(t *testing.T) {
	th := NewTheatre(t, new(process).app(), func(l *launch.Limits) { l.SampleBytes = 32 << 20 })
	for i := range 20 {
		send(th, "GET", fmt.Sprint("idle-", i), "/summary", "guest")
	}
	send(th, "POST", "ada", "/orders", "owner")
	th.Old.Comparison.Forget(func(string) bool { return true })
	order, _ := orderFor(th, "", "backfill")
	order.Ranges = nil
	await(th, order, func(found *control.Comparison) bool {
		return slices.Contains(spots(found), "Migrations: rows.orders.removed: length")
	})
}

func TestAProcessLosesTheNetworkWhileAnotherIsStillStarting(t *testing.T) {
	th := quietShop(t, "")
	order, _ := orderFor(th, "", "")
	silent := Must(net.Listen("tcp", "127.0.0.1:0"))
	defer silent.Close()
	order.Set.New = silent.Addr().String()
	th.Old.Comparison.Obey(&order)
	client := rpc.NewClient(TheatreCredentials)
	defer client.Close()
	again := sealed.Process{Client: client, Addr: order.Set.Again}
	Eventually(t, "the old release's network is shut", func() bool {
		turn := Must(again.AwaitTurn(t.Context()))
		Check(again.Yield(t.Context(), turn))
		return !turn.Open
	})
}

func TestADroppedColumnIsADifference(t *testing.T) {
	th := quietShop(t, "")
	th.Old.Comparison.Forget(func(string) bool { return true })
	order, _ := orderFor(th, "", "drops-column")
	await(th, order, func(found *control.Comparison) bool {
		return slices.Contains(spots(found), "Migrations: rows.orders.buyer: missing")
	})
}

func TestARouteThatHasHadOnlyLargeBodiesIsHandedOnToo(t *testing.T) {
	th := NewTheatre(t, new(process).app(), func(l *launch.Limits) { l.SampleBytes = 32 << 20 })
	th.Do(&link.Request{Cell: "ada", Method: "POST", URI: "/ada/orders", Header: http.Header{"Role": {"owner"}}, Body: make([]byte, 200<<10)})
	next := th.Start(1, new(process).app())
	Eventually(t, "the request is a sample", func() bool { return th.Old.Comparison.SampledCells()["ada"] })
	if th.Old.Comparison.Bequeath(t.Context(), control.Move{To: next.Identity, Ranges: EveryCell}); !next.Comparison.SampledCells()["ada"] {
		t.Error("the sample stayed behind")
	}
}
