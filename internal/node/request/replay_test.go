package request_test

import (
	"bytes"
	"context"
	"encoding/hex"
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/node"
	"sluice.dev/sluice/internal/node/celldb/answerdb"
	"sluice.dev/sluice/internal/node/kernel"
	. "sluice.dev/sluice/internal/node/nodetest"
	"sluice.dev/sluice/internal/node/reply"
	"sluice.dev/sluice/internal/node/request"
	"sluice.dev/sluice/internal/node/sched"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/launch"
	"sluice.dev/sluice/internal/protocol/lease"
	"sluice.dev/sluice/internal/protocol/link"
	"sluice.dev/sluice/internal/testkit"
)

func with(r *link.Request, name, value string) *link.Request {
	r.Header.Set(name, value)
	return r
}

func get(r *link.Request) *link.Request {
	r.Method = http.MethodGet
	return r
}

// skippable puts a node on the same engine whose cells age by what is added to the result.
func skippable(w *World, adjust ...func(*launch.Config)) *atomic.Int64 {
	skipped := new(atomic.Int64)
	w.Close()
	config := launch.Config{Node: lease.Node{Name: w.Kernel.Name}, Dir: w.T.TempDir(), Limits: w.Limits}
	for _, f := range adjust {
		f(&config)
	}
	w.Node = Must(node.New(w.App, hasty{w.Kernel.Engine, skipped}, config))
	w.T.Cleanup(w.Close)
	return skipped
}

// guarded is a counter that first answers with the status in a request's Deny field, or in denial, without writing.
func guarded(denial *atomic.Int64) App {
	app := Counter(nil)
	count := app.Handler
	app.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		code := int(denial.Load())
		_, _ = fmt.Sscan(r.Header.Get("Deny"), &code)
		if code == 0 {
			count.ServeHTTP(w, r)
			return
		}
		if script := r.Header.Get("Script"); script != "" {
			_, _ = From(r.Context()).Tx.Exec(script)
		}
		w.WriteHeader(code)
	})
	return app
}

func TestAKeyIsNotReplayedToOtherCredentials(t *testing.T) {
	w := NewWorld(t, Counter(nil))
	for _, name := range []string{
		"X-Api-Key", "Apikey", "X-Auth-Token", "Private-Token", "X-Session-Id", "X-Client-Secret", "Cf-Access-Jwt-Assertion", "X-Forwarded-User",
		"X-Forwarded-Email", "X-Amzn-Oidc-Data", "X-Forwarded-Client-Cert", "X-Ms-Client-Principal", "X-Tenant-Id", "X-Signature", "Ocp-Apim-Subscription-Key",
	} {
		send := func(value string) *link.Request { return with(Keyed(w.Request(name, "/"), "k"), name, value) }
		w.Expect(send("alice"), "200 n=1.")
		w.Expect(send("bob"), "422 ")
		w.Expect(Keyed(w.Request(name, "/"), "k"), "422 ")
		again := send("alice")
		for _, varying := range []string{"User-Agent", "X-Request-Id", "Traceparent", "X-Forwarded-For", "Sec-Fetch-User", "X-Retry-Count", "Date"} {
			with(again, varying, "new")
		}
		w.Expect(again, "200 n=1.")
	}
}

func TestADeniedRequestDoesNotUseUpItsKey(t *testing.T) {
	var denial atomic.Int64
	w := NewWorld(t, guarded(&denial))
	w.Expect(w.Request("a", "/"), "200 n=1.")
	for i, code := range []string{"401", "403"} {
		before := w.Commits("a")
		w.Expect(with(with(Keyed(w.Request("a", "/"), code), "Authorization", "stale"), "Deny", code), code)
		if w.Commits("a") != before {
			t.Errorf("a %s was stored", code)
		}
		w.Expect(with(Keyed(w.Request("a", "/"), code), "Authorization", "fresh"), fmt.Sprintf("200 n=%d.", i+2))
	}
	// Any other answer stands, and so does a denial that wrote.
	for code, script := range map[int64]string{409: "", 401: "UPDATE counter SET n = n + 10"} {
		for _, now := range []int64{code, 0} {
			denial.Store(now)
			w.Expect(with(Keyed(w.Request("a", "/"), fmt.Sprint("stands", code)), "Script", script), fmt.Sprint(code))
		}
	}
	w.Expect(w.Request("a", "/read"), "200 n=13.")
}

func TestARejectionMakesNoCell(t *testing.T) {
	var denial atomic.Int64
	w := NewWorld(t, guarded(&denial))
	w.Expect(w.Request("deleted", "/"), "200 n=1.")
	Check(w.Operator.Delete(t.Context(), cellops.Deletion{Cell: "deleted"}))
	for _, cell := range []string{"new", "deleted"} {
		before := w.Commits(cell)
		for _, script := range []string{"", "DELETE FROM counter WHERE n = 7", "INSERT INTO counter (rowid) VALUES (2), (1)"} {
			for _, code := range []string{"400", "401", "404"} {
				w.Expect(with(with(w.Request(cell, "/"), "Deny", code), "Script", script), code)
				w.Expect(with(with(Keyed(w.Request(cell, "/"), "k"), "Deny", code), "Script", script), code)
			}
		}
		if w.Commits(cell) != before {
			t.Errorf("the %s cell stored something", cell)
		}
		// These must be remembered for a while, and still make no cell.
		w.Expect(Retried(with(w.Request(cell, "/"), "Deny", "404")), "404")
		denial.Store(http.StatusBadGateway)
		w.Expect(Keyed(w.Request(cell, "/"), "failed"), "502")
		denial.Store(0)
		w.Expect(Retried(Keyed(w.Request(cell, "/"), "failed")), "502")
	}
	if cells := Must(w.Operator.List(t.Context(), cellops.Filter{})).Cells; len(cells) != 0 {
		t.Errorf("the list has %+v", cells)
	}
	if traffic := w.Traffic(); traffic.Errors != 2 {
		t.Errorf("%d count as errors, want the two 502s", traffic.Errors)
	}
	w.Expect(Keyed(w.Request("new", "/"), "k"), "200 n=1.")
	for _, script := range []string{"UPDATE counter SET n = 5", "CREATE TABLE other (v)"} {
		w.Expect(with(with(w.Request(script, "/"), "Deny", "404"), "Script", script), "404")
		if kernel.IsEmpty(w.Info(script)) {
			t.Errorf("%s was not kept", script)
		}
	}
}

// The client has been told that the request did nothing, so an attempt that is still on its way must do nothing.
func TestAnAnswerThatIsNotKeptStillStopsLateAttempts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var denial atomic.Int64
		w := NewWorld(t, guarded(&denial))
		w.Expect(w.Request("old", "/"), "200 n=1.")
		for _, cell := range []string{"old", "new"} {
			for _, late := range []*link.Request{w.Request(cell, "/"), Keyed(w.Request(cell, "/"), "k"), get(w.Request(cell, "/"))} {
				denial.Store(http.StatusUnauthorized)
				w.Expect(Retried(late), "401 ")
				w.Expect(Retried(late), "401 ")
				denial.Store(0)
				w.Expect(late, "504 ")
				w.Expect(Retried(late), "504 ")
			}
		}
		w.Expect(w.Request("old", "/read"), "200 n=1.")
		time.Sleep(2 * link.IDLifetime)
		if info := w.Info("new"); info.Bytes != 0 {
			t.Errorf("the cell that was never made has %+v", info)
		}
	})
}

func TestARetryIsNotToldThatItsBodyHadNoEffect(t *testing.T) {
	w := NewWorld(t, Counter(nil))
	r := w.Request("a", "/")
	r.Body = make([]byte, 1000)
	w.Expect(r, "200 n=1.")
	w.Limits.BodyBytes = 999
	w.RollOut()
	w.Expect(Retried(r), "refused: the request's body is over")
}

func long(bytes int) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) { w.Write(make([]byte, bytes)) }
}

func TestAReadStoresNoBody(t *testing.T) {
	w := NewWorld(t, Counter(map[string]http.HandlerFunc{"/read": long(512 << 10)}))
	w.Expect(w.Request("a", "/"), "200 n=1.")
	for i := range 10 {
		w.Expect(get(Keyed(w.Request("a", "/read"), fmt.Sprint("get", i))), "200 ")
		w.Expect(Retried(get(w.Request("a", "/read"))), "200 ")
	}
	if size := w.Info("a").Bytes; size > 32<<10 {
		t.Errorf("reads grew the cell to %d bytes", size)
	}
	before := w.Commits("a")
	if again := w.Expect(get(Keyed(w.Request("a", "/read"), "get0")), "200 "); len(again.Body) < 512<<10 || w.Commits("a") != before {
		t.Errorf("a repeated read got %d bytes, or wrote", len(again.Body))
	}
	w.Expect(Keyed(w.Request("a", "/"), "get0"), "422 ")
	// One that writes is no read, whatever its method.
	w.Expect(get(Keyed(w.Request("a", "/"), "wrote")), "200 n=2.")
	w.Expect(get(Keyed(w.Request("a", "/"), "wrote")), "200 n=2.")
}

func TestPostsThatOnlyReadAreReplayedButCannotFillTheirCell(t *testing.T) {
	const limit = 16 << 20
	w := NewWorld(t, Counter(map[string]http.HandlerFunc{"/read": long(512 << 10)}), func(l *launch.Limits) { l.CellBytes = limit })
	for i := range 40 {
		w.Expect(Keyed(w.Request("a", "/read"), fmt.Sprint(i)), "200 ")
	}
	if size := w.Info("a").Bytes; size > limit/8 {
		t.Errorf("searches grew the cell to %d bytes", size)
	}
	w.Expect(w.Request("a", "/"), "200 n=1.")
	for key, want := range map[string]string{"0": "n=0.", "39": "n=1."} {
		if body := w.Expect(Keyed(w.Request("a", "/read"), key), "200 ").Body; !bytes.HasSuffix(body, []byte(want)) {
			t.Errorf("search %s again does not end with %s", key, want)
		}
	}
}

func TestExpiredAnswersMakeRoomForAWrite(t *testing.T) {
	w := NewWorld(t, Counter(map[string]http.HandlerFunc{"/long": long(700), "/grow": func(_ http.ResponseWriter, r *http.Request) {
		Must(From(r.Context()).Tx.Exec(`CREATE TABLE IF NOT EXISTS large (v); INSERT INTO large VALUES (zeroblob(7e6))`))
	}}), func(l *launch.Limits) { l.CellBytes = 8 << 20 })
	skipped := skippable(w)
	for i := range 2000 { // Brief records of writes give way only by expiring.
		w.Expect(Keyed(w.Request("a", "/long"), fmt.Sprint(i)), "200 ")
	}
	w.Expect(w.Request("a", "/grow"), "507 ")
	skipped.Add(int64(reply.KeyLifetime + 2*time.Second))
	w.Expect(w.Request("a", "/grow"), "200 n=2001.")
	w.Expect(w.Request("a", "/grow"), "507 ")
	if traffic := w.Traffic(); traffic.Requests != 2003 || traffic.Errors != 2 {
		t.Errorf("reported %d errors in %d requests, want 2 in 2003", traffic.Errors, traffic.Requests)
	}
}

// records counts a cell's recorded answers, expired or not.
func records(w *World, cell string) string {
	return string(Must(w.Operator.Query(w.T.Context(), cellops.Target{Cell: cell, SQL: `SELECT count(*) FROM _sluice_requests`})).Rows[0][0])
}

func TestExpiredAnswersLeaveAnIdleCell(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var fired atomic.Int64
		app := Counter(map[string]http.HandlerFunc{"/long": long(900 << 10), "/timer": func(_ http.ResponseWriter, r *http.Request) { SetTimer(r.Context(), time.Second) }})
		app.OnTimer = func(ctx context.Context, _ string, _ []byte) error {
			if fired.Add(1) == 1 {
				SetTimer(ctx, 14*time.Minute)
			}
			return nil
		}
		w := NewWorld(t, app)
		for i := range 130 {
			w.Expect(w.Request("many", "/"), "200 ")
			if i < 12 {
				w.Expect(Keyed(w.Request("long", "/long"), fmt.Sprint(i)), "200 ")
			}
		}
		w.Expect(w.Request("long", "/timer"), "200 ")
		w.Expect(w.Request("light", "/"), "200 ")
		time.Sleep(9 * time.Minute)
		if w.RollOut(); !bytes.HasSuffix(w.Expect(Keyed(w.Request("long", "/long"), "0"), "200 ").Body, []byte("n=1.")) {
			t.Error("an answer went too early")
		}
		time.Sleep(4 * time.Minute)
		if got := fmt.Sprint(records(w, "many"), " ", records(w, "long"), " ", w.Commits("light")); got != "0 0 1" {
			t.Errorf("the records of two cells, and the commits of one that has few, are %s", got)
		}
		if time.Sleep(2 * time.Minute); fired.Load() != 2 || len(w.Due(1<<62)) != 0 {
			t.Errorf("%d timers fired, and %v are still to be woken", fired.Load(), w.Due(1<<62))
		}
	})
}

// The wall clock runs on and the cell does not age. A node cannot tell that from a clock that jumps within the key's ten minutes.
func TestAKeyOutlastsAWallClockThatJumps(t *testing.T) {
	testkit.Slow(t)
	synctest.Test(t, func(t *testing.T) {
		w := NewWorld(t, Counter(nil))
		skipped := skippable(w)
		w.Expect(Keyed(w.Request("a", "/"), "job"), "200 n=1.")
		skipped.Add(-int64(2 * request.PreviewKeyLifetime))
		time.Sleep(2 * request.PreviewKeyLifetime)
		w.Expect(Keyed(w.Request("a", "/"), "job"), "200 n=1.")
		time.Sleep(reply.KeyLifetime + time.Minute)
		w.Expect(Keyed(w.Request("a", "/"), "job"), "200 n=2.")
	})
}

// A cell does not age while no node holds it.
func TestAKeyDoesNotLastForDaysInAPreviewThatSleeps(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := NewWorld(t, Counter(nil))
		skipped := skippable(w, func(c *launch.Config) { c.Confined = true })
		standStill := func(d time.Duration) {
			skipped.Add(-int64(d))
			time.Sleep(d)
		}
		w.Expect(Keyed(w.Request("a", "/"), "job"), "200 n=1.")
		standStill(40 * time.Minute) // The next holder's clock may be half an hour ahead.
		w.Expect(Keyed(w.Request("a", "/"), "job"), "200 n=1.")
		standStill(21 * time.Minute)
		w.Expect(Keyed(w.Request("a", "/"), "job"), "200 n=2.")
		w.Expect(Keyed(w.Request("a", "/"), "job"), "200 n=2.")
	})
}

func TestOneWrongClockEndsNoKeyOfAPreview(t *testing.T) {
	testkit.Slow(t)
	const off = 2 * time.Hour
	// In each case the node's clock goes on by off. These are how far the gateway's is ahead of it, before and after.
	for name, ahead := range map[string][2]time.Duration{"the first node is behind": {off, 0}, "the second node is ahead": {0, -off}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				w := NewWorld(t, Counter(nil))
				skipped := skippable(w, func(c *launch.Config) { c.Confined = true })
				send := func(ahead time.Duration, want string) {
					r := Keyed(w.Request("a", "/"), "job")
					r.SenderWall = time.Now().Add(ahead)
					w.Expect(r, want)
				}
				send(ahead[0], "200 n=1.")
				skipped.Add(-int64(off))
				time.Sleep(off)
				send(ahead[1], "200 n=1.")
				skipped.Add(-int64(off))
				time.Sleep(off)
				send(ahead[1], "200 n=2.")
			})
		})
	}
}

// The node and the gateway share a machine, whose clock is behind until it is set right.
func TestOneSlowMachineEndsNoKeyOfAPreview(t *testing.T) {
	testkit.Slow(t)
	const off = 2 * time.Hour
	synctest.Test(t, func(t *testing.T) {
		w := NewWorld(t, Counter(nil))
		skipped := skippable(w, func(c *launch.Config) { c.Confined = true })
		send := func() {
			r := Keyed(w.Request("a", "/"), "job")
			r.SenderWall = time.Now()
			w.Expect(r, "200 n=1.")
		}
		w.Kernel.Calendar.Follow(clock.Reading{At: time.Now().Add(off)})
		send()
		skipped.Add(-int64(off))
		time.Sleep(off)
		send()
	})
}

func TestAJumpOfAllClocksEndsNoKeyOfAPreview(t *testing.T) {
	testkit.Slow(t)
	synctest.Test(t, func(t *testing.T) {
		const off = 61 * time.Minute
		w, before := NewWorld(t, Counter(nil)), time.Now()
		skipped := skippable(w, func(c *launch.Config) { c.Confined = true })
		w.Expect(Keyed(w.Request("a", "/"), "job"), "200 n=1.")
		skipped.Add(-int64(off))
		time.Sleep(off)
		w.Kernel.Calendar.Follow(clock.Reading{At: time.Now(), Jumps: &clock.Jumps{Seconds: [][2]int64{{before.Unix(), time.Now().Unix()}}}})
		w.Expect(Keyed(w.Request("a", "/"), "job"), "200 n=1.")
	})
}

func TestAKeyRecordedInTheFirstFormatIsReplayed(t *testing.T) {
	w := NewWorld(t, Counter(nil))
	name, record := Must(hex.DecodeString("6b33e16bc480019ee4a86b6fb0c02650da")), Must(hex.DecodeString("01016e0131026964104b00d2377be6e5a2d6474dc15c293b99c90105666972737401410162"))
	Must(kernel.Transact(t.Context(), w.Kernel, sched.Request, "a", kernel.Job[bool]{Run: func(c *kernel.Call) (bool, error) {
		return true, answerdb.Of(c.DB).Remember(name, record, c.View.Now(), reply.KeyLifetime)
	}}))
	w.Expect(with(with(Keyed(w.Request("a", "/"), "k"), "Authorization", "alice"), "Cookie", "a=b"), "201 first")
}
