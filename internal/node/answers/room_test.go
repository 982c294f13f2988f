package answers_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"sluice.dev/sluice/internal/node/celldb/socketdb"
	"sluice.dev/sluice/internal/node/delivery"
	. "sluice.dev/sluice/internal/node/nodetest"
	"sluice.dev/sluice/internal/node/reply"
	"sluice.dev/sluice/internal/protocol/launch"
	"sluice.dev/sluice/internal/protocol/link"
	"sluice.dev/sluice/internal/testkit"
)

const smallCell = 8 << 20

func withSmallCells(l *launch.Limits) { l.CellBytes, l.BodyBytes = smallCell, 2<<20 }

// talkative is a counter whose /say answers with the status and the length in its query, and writes if that has write.
// Its /grow stores the number of bytes in its query.
func talkative(ran *atomic.Int64) App {
	app := Counter(map[string]http.HandlerFunc{"/grow": func(_ http.ResponseWriter, r *http.Request) {
		Must(From(r.Context()).Tx.Exec(`CREATE TABLE IF NOT EXISTS large (v); INSERT INTO large VALUES (zeroblob(` + r.URL.RawQuery + `))`))
	}})
	others := app.Handler
	app.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/say" {
			others.ServeHTTP(w, r)
			return
		}
		if ran.Add(1); r.URL.Query().Has("write") {
			Add(r.Context())
		}
		w.WriteHeader(Must(strconv.Atoi(r.FormValue("status"))))
		fmt.Fprint(w, strings.Repeat("x", Must(strconv.Atoi(r.FormValue("bytes")))))
	})
	return app
}

func says(w *World, key int, query string) *link.Request {
	return Keyed(w.Request("a", "/say?"+query), strconv.Itoa(key))
}

func expectWithinLimit(w *World, cell string) {
	w.T.Helper()
	if size := w.Info(cell).Bytes; size > w.Limits.CellBytes {
		w.T.Errorf("the cell has %d bytes, and its limit is %d", size, w.Limits.CellBytes)
	}
}

func TestRecordedAnswersNeitherOverfillNorLockACell(t *testing.T) {
	for _, c := range []struct {
		status, bytes, requests int
		write                   bool
	}{
		{409, 1 << 20, 100, false}, {500, 1 << 20, 100, false}, {201, 1 << 20, 100, true}, {409, 1 << 20, 100, true},
		{409, 15_000, 1000, false}, {200, 15_000, 1000, false}, {201, 15_000, 1000, true},
	} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			InWorld(t, talkative(new(atomic.Int64)), func(t *testing.T, w *World) {
				query, count := fmt.Sprintf("status=%d&bytes=%d", c.status, c.bytes), 2
				if c.write {
					query, count = query+"&write", count+c.requests
				}
				w.Expect(w.Request("a", "/"), "200 n=1.")
				for i := range c.requests {
					if got := w.Expect(says(w, i, query), strconv.Itoa(c.status)); len(got.Body) != c.bytes {
						t.Fatalf("first answer %d has %d bytes", i, len(got.Body))
					}
				}
				expectWithinLimit(w, "a")
				w.Expect(Keyed(w.Request("a", "/grow?7000000"), "grow"), fmt.Sprintf("200 n=%d.", count))
				expectWithinLimit(w, "a")

				// A repeat gets the whole answer, or its status and the reason why not. Sluice's own 409 would mean a success.
				shortened := c.status
				if shortened == http.StatusConflict {
					shortened = http.StatusGatewayTimeout
				}
				for i := 0; i < c.requests; i += c.requests / 50 {
					got := <-w.Attempt(says(w, i, query))
					whole := got.Status == c.status && len(got.Body) == c.bytes
					if !whole && (got.Status != shortened || got.Header.Get("Sluice-Error") == "" || got.Header.Get("Sluice-Replayed") == "") {
						t.Fatalf("repeat %d got %.100s, %v", i, Describe(got), got.Header)
					}
				}
				w.Expect(w.Request("a", "/read"), fmt.Sprintf("200 n=%d.", count))
				w.Expect(Keyed(w.Request("a", "/grow?7000000"), "grow"), fmt.Sprintf("200 n=%d.", count))
			}, withSmallCells)
		})
	}
}

func TestAWriteThatCouldNeverFitCostsNoAnswer(t *testing.T) {
	var ran atomic.Int64
	w := NewWorld(t, talkative(&ran), withSmallCells)
	const query = "status=201&bytes=1000000&write"
	w.Expect(says(w, 0, query), "201 x")
	w.Expect(w.Request("a", "/grow?9000000"), "507 ")
	if w.Expect(says(w, 0, query), "201 x"); ran.Load() != 1 {
		t.Errorf("the request ran %d times", ran.Load())
	}
}

func TestAnErrorThatIsTooLongToKeepStillStands(t *testing.T) {
	var ran atomic.Int64
	w := NewWorld(t, talkative(&ran), withSmallCells)
	w.Expect(w.Request("a", "/"), "200 ")
	for range 2 {
		for i := range 100 {
			w.Expect(says(w, i, "status=502&bytes=1000000"), "502 ")
		}
	}
	if w.Expect(says(w, 99, "status=200&bytes=1"), "422 "); ran.Load() != 100 {
		t.Errorf("100 requests ran %d times", ran.Load())
	}
}

// However many requests fail, and whatever needs their room, none of them runs again. A failure that cannot be recorded is not given.
func TestAFloodOfErrorsNeitherLocksACellNorLetsAFailedRequestRunAgain(t *testing.T) {
	testkit.Slow(t)
	const requests, query = 12_000, "status=500&bytes=700"
	var ran atomic.Int64
	InWorld(t, talkative(&ran), func(t *testing.T, w *World) {
		w.Expect(w.Request("a", "/"), "200 n=1.")
		var failed []int
		for i := range requests {
			got := <-w.Attempt(says(w, i, query))
			if got.Status == http.StatusInternalServerError {
				failed = append(failed, i)
			} else if got.Outcome != link.Refused || len(failed) < requests/2 {
				t.Fatalf("request %d got %.100s", i, Describe(got))
			}
		}
		expectWithinLimit(w, "a")
		w.Expect(Keyed(w.Request("a", "/grow?900000"), "grow"), "200 n=2.")
		<-w.Attempt(w.Request("a", "/grow?3000000"))
		before := ran.Load()
		for _, i := range failed {
			w.Expect(says(w, i, query), "500 x")
		}
		if again := ran.Load() - before; again > 0 {
			t.Errorf("%d of %d requests that had failed ran again", again, len(failed))
		}
		time.Sleep(reply.KeyLifetime + 2*time.Second)
		w.Expect(w.Request("a", "/grow?7000000"), "200 n=3.")
	}, withSmallCells)
}

// 507 would tell the client that the write can never fit, and would stand under its key.
func TestAWriteThatOnlyRecordedFailuresKeepOutIsRefusedUntilTheyExpire(t *testing.T) {
	InWorld(t, talkative(new(atomic.Int64)), func(t *testing.T, w *World) {
		w.Expect(w.Request("a", "/"), "200 n=1.")
		for i := range 2000 {
			w.Expect(says(w, i, "status=409&bytes=700"), "409 x")
		}
		grow := func() *link.Request { return Keyed(w.Request("a", "/grow?7000000"), "grow") }
		time.Sleep(reply.KeyLifetime / 2)
		if got := <-w.Attempt(grow()); got.Outcome != link.Refused {
			t.Errorf("the write got %.100s", Describe(got))
		}
		w.Expect(w.Request("a", "/grow?9000000"), "507 ")
		time.Sleep(reply.KeyLifetime/2 + 2*time.Second)
		w.Expect(grow(), "200 n=2.")
	}, withSmallCells)
}

func TestAnErrorStandsInACellThatItsOwnDataFills(t *testing.T) {
	var ran atomic.Int64
	w := NewWorld(t, talkative(&ran), withSmallCells)
	w.Expect(w.Request("a", "/grow?8000000"), "200 ")
	for range 2 {
		for i := range 200 {
			w.Expect(says(w, i, "status=500&bytes=100"), "500 x")
		}
	}
	if ran.Load() != 200 {
		t.Errorf("200 requests ran %d times", ran.Load())
	}
}

// Its client sent no key, and expects a first answer.
func TestAGatewaysRetryIsToldOfAnUnknownOutcomeIfTheAnswerWasNotKept(t *testing.T) {
	w := NewWorld(t, talkative(new(atomic.Int64)), withSmallCells)
	w.Expect(w.Request("a", "/grow?7000000"), "200 n=1.")
	r := w.Request("a", "/say?status=201&bytes=2000000&write")
	w.Expect(r, "201 x")
	expectWithinLimit(w, "a")
	w.Expect(Retried(r), "504 ")
	w.Expect(w.Request("a", "/read"), "200 n=2.")
}

func TestResultsThatTheAppCannotTakeDoNotFillTheirCell(t *testing.T) {
	const tasks = 20
	var mended atomic.Bool
	app := Starter(func(context.Context) ([]byte, error) { return make([]byte, delivery.MaxPayloadBytes), nil })
	app.OnResult = func(ctx context.Context, _ string, result []byte, failure error) error {
		if !mended.Load() {
			return errors.New("not yet")
		}
		Note(ctx, fmt.Sprint(len(result), " ", failure))
		return nil
	}
	InWorld(t, app, func(t *testing.T, w *World) {
		for range tasks {
			w.Expect(w.Request("a", "/start"), "200")
		}
		time.Sleep(10 * time.Second)
		expectWithinLimit(w, "a")
		w.Expect(w.Script("a", `CREATE TABLE large AS SELECT zeroblob(5000000)`), "200")
		mended.Store(true)
		w.ExpectLog(time.Minute, "a", strings.TrimSpace(strings.Repeat("1048576 <nil> ", tasks)))
	}, withSmallCells)
}

func TestAStalledClientsBacklogGivesWayToAWrite(t *testing.T) {
	app := talkative(new(atomic.Int64))
	others := app.Handler
	app.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch r.URL.Path {
		case "/accept":
			Accept(w, r)
		case "/broadcast":
			Check(socketdb.OutboxOf(From(r.Context()).DB).Send(socketdb.Message{Data: make([]byte, 100_000)}))
		default:
			others.ServeHTTP(w, r)
		}
	})
	w := NewWorld(t, app, withSmallCells)
	w.Open("a", "stalled")
	for range 35 {
		w.Expect(w.Request("a", "/broadcast"), "200")
	}
	w.Expect(w.Request("a", "/grow?9000000"), "507 ")
	if got := w.Expect(w.Poll("a", "stalled", 0), "200 "); len(got.Messages) == 0 {
		t.Error("a write that could never fit cost the client its messages")
	}
	w.Expect(w.Request("a", "/grow?7000000"), "200 ")
	expectWithinLimit(w, "a")
	w.RollOut() // The old node may still have the first messages in memory.
	w.Expect(w.Poll("a", "stalled", 0), "410 ")
}

func TestARepeatIsRedirectedToItsWriteInAFullCell(t *testing.T) {
	for _, bytes := range []int{700, 15_000} {
		w := NewWorld(t, talkative(new(atomic.Int64)), func(l *launch.Limits) { l.CellBytes = 1 << 20 })
		redirect, keys := fmt.Sprint("status=307&bytes=", bytes), 20
		for i := range keys {
			w.Expect(says(w, i, redirect), "307 x")
			w.Expect(says(w, i, "status=201&bytes=1&write"), "201 x")
		}
		for i := range 300 {
			w.Expect(says(w, keys+i, "status=200&bytes=700"), "200 x")
		}
		w.Expect(w.Request("a", "/grow?900000"), "200 n=21.")
		for i := range keys {
			w.Expect(says(w, i, redirect), "307 x")
			w.Expect(says(w, i, "status=201&bytes=1&write"), "201 x")
		}
		w.Expect(w.Request("a", "/read"), "200 n=21.")
	}
}

func TestAFloodOfRedirectsDoesNotLockACell(t *testing.T) {
	InWorld(t, talkative(new(atomic.Int64)), func(t *testing.T, w *World) {
		for i := 0; (<-w.Attempt(says(w, i, "status=307&bytes=700"))).Outcome != link.Refused; i++ {
			if i == 3000 {
				t.Fatal("a redirect is given that the cell cannot have recorded")
			}
		}
		w.Expect(Keyed(w.Request("a", "/grow?50000"), "grow"), "200 n=1.")
		expectWithinLimit(w, "a")
	}, func(l *launch.Limits) { l.CellBytes = 1 << 20 })
}
