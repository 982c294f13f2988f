package overwrite_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"sluice.dev/sluice/internal/node/celldb/answerdb"
	"sluice.dev/sluice/internal/node/kernel"
	. "sluice.dev/sluice/internal/node/nodetest"
	"sluice.dev/sluice/internal/node/overwrite"
	"sluice.dev/sluice/internal/node/reply"
	"sluice.dev/sluice/internal/node/sched"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/link"
	"sluice.dev/sluice/internal/protocol/purge"
	"sluice.dev/sluice/internal/testkit"
)

func deleteCell(w *World) { Check(w.Operator.Delete(w.T.Context(), cellops.Deletion{Cell: "a"})) }

// importCell replaces the cell a with a new one that has counted to 1.
func importCell(w *World) {
	export := httptest.NewRecorder()
	Check(w.Operator.Export(export, httptest.NewRequestWithContext(w.T.Context(), http.MethodPost, "/?cell=model", nil)))
	file := export.Body.Bytes()
	Check(w.Overwrite("a", io.NewSectionReader(bytes.NewReader(file), 0, int64(len(file))), 0, func(bool) error { return nil }))
}

func TestKeysOutlastAnOverwriteForTheirOwnLifetime(t *testing.T) {
	for name, replace := range map[string]func(*World, cellops.Point){
		"delete":  func(w *World, _ cellops.Point) { deleteCell(w) },
		"import":  func(w *World, _ cellops.Point) { importCell(w) },
		"restore": func(w *World, then cellops.Point) { w.RestoreCell("a", then) },
	} {
		t.Run(name, func(t *testing.T) {
			InWorld(t, Counter(nil), func(t *testing.T, w *World) {
				w.Expect(w.Request("model", "/"), "200 n=1.")
				w.Expect(w.Request("a", "/"), "200 n=1.")
				then := Moment()
				keyed := func(path string) *link.Request { return Keyed(w.Request("a", path), "k") }
				exec := func() error { return Second(w.Statement("a", `UPDATE counter SET n = n + 100`, "ticket")) }
				w.Expect(keyed("/"), "200 n=2.")
				Check(exec())
				for range 2 { // A second overwrite neither ends a key nor renews it.
					w.Expect(w.Request("a", "/"), "200 ")
					replace(w, then)
					time.Sleep(5 * time.Minute)
					before := Describe(w.Expect(w.Request("a", "/read"), "200 "))
					if w.Expect(keyed("/"), "200 n=2.").Header.Get("Sluice-Replayed") != "true" {
						t.Error("the repeat ran")
					}
					w.Expect(keyed("/other"), "422 ")
					ExpectRefusal(t, exec(), http.StatusConflict, "deleted or replaced since")
					w.Expect(w.Request("a", "/read"), before)
				}
				time.Sleep(reply.KeyLifetime - 10*time.Minute + 5*time.Second)
				w.Expect(keyed("/other"), "200 ")
			})
		})
	}
}

func long(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, strings.Repeat("x", 300<<10)) }

func TestADeletedCellKeepsOnlyItsNewestAnswers(t *testing.T) {
	InWorld(t, Counter(map[string]http.HandlerFunc{"/long": long}), func(t *testing.T, w *World) {
		const count = 12
		for i := range count {
			w.Expect(Keyed(w.Request("a", "/long"), fmt.Sprint(i)), "200 xxx")
		}
		deleteCell(w)
		w.Expect(Keyed(w.Request("a", "/long"), "0"), "409 a request with this Idempotency-Key has run")
		w.Expect(Keyed(w.Request("a", "/long"), fmt.Sprint(count-1)), "200 xxx")
		if size := w.BytesOf("a"); size > 5<<19 {
			t.Errorf("the deleted cell has %d bytes", size)
		}
		time.Sleep(reply.KeyLifetime + 2*link.IDLifetime)
		if size := w.BytesOf("a"); size != 0 {
			t.Errorf("once its keys have expired, the deleted cell has %d bytes", size)
		}
	})
}

func TestAnUploadsLongerKeyDoesNotMakeItsAnswerNewer(t *testing.T) {
	for name, replace := range map[string]func(*World, cellops.Point){
		"delete":  func(w *World, _ cellops.Point) { deleteCell(w) },
		"restore": func(w *World, then cellops.Point) { w.RestoreCell("a", then) },
	} {
		t.Run(name, func(t *testing.T) {
			InWorld(t, Counter(map[string]http.HandlerFunc{"/long": long}), func(_ *testing.T, w *World) {
				upload := func(key int) *link.Request {
					r := Keyed(w.Request("a", "/long"), fmt.Sprint(key))
					r.Body = make([]byte, 3*link.PieceBytes)
					return r
				}
				w.Expect(w.Request("a", "/"), "200 ")
				then := Moment()
				for key := range 8 {
					w.Expect(upload(key), "200 xxx")
				}
				for round := range 2 { // The order outlasts an overwrite.
					w.Expect(Keyed(w.Request("a", "/long"), fmt.Sprint("new", round)), "200 xxx")
					replace(w, then)
					w.Expect(Keyed(w.Request("a", "/long"), fmt.Sprint("new", round)), "200 xxx")
					w.Expect(Keyed(w.Request("a", "/long"), "new0"), "200 xxx")
					w.Expect(upload(7), "200 xxx")
					w.Expect(upload(0), "409 ")
				}
			})
		})
	}
}

func failing(w http.ResponseWriter, _ *http.Request) {
	http.Error(w, strings.Repeat("x", 300<<10), http.StatusBadGateway)
}

func TestAnAnswerThatIsNotKeptStillTellsAFailureAndItsRequest(t *testing.T) {
	InWorld(t, Counter(map[string]http.HandlerFunc{"/long": long, "/fail": failing}), func(t *testing.T, w *World) {
		w.Expect(Keyed(w.Request("a", "/long"), "paid"), "200 xxx")
		w.Expect(Keyed(w.Request("a", "/fail"), "unpaid"), "502 xxx")
		for i := range 8 {
			w.Expect(Keyed(w.Request("a", "/long"), fmt.Sprint(i)), "200 xxx")
		}
		for range 2 {
			w.Expect(w.Request("a", "/"), "200 ")
			deleteCell(w)
			w.Expect(Keyed(w.Request("a", "/fail"), "unpaid"), "502 a request with this Idempotency-Key got 502")
			w.Expect(Keyed(w.Request("a", "/long"), "paid"), "409 a request with this Idempotency-Key has run")
			w.Expect(Retried(Keyed(w.Request("a", "/long"), "paid")), "504 ")
			w.Expect(Retried(Keyed(w.Request("a", "/fail"), "unpaid")), "504 ")
			w.Expect(Keyed(w.Request("a", "/"), "paid"), "422 ")
		}
	})
}

func TestARetryOfAFailureWhoseCellWasPurgedGets504(t *testing.T) {
	InWorld(t, Counter(map[string]http.HandlerFunc{"/fail": failing}), func(t *testing.T, w *World) {
		w.Expect(w.Request("a", "/"), "200 ")
		first := Keyed(w.Request("a", "/fail"), "unpaid")
		w.Expect(first, "502 xxx")
		nothing := overwrite.Content{File: overwrite.NoFile(), Purge: purge.NewID()}
		Check(w.Features.Overwriter.Transact(t.Context(), w.Kernel, sched.Request, "a", nothing, overwrite.UnlessEmpty(true)))
		w.Expect(Retried(first), "504 ")
		w.Expect(Keyed(w.Request("a", "/fail"), "unpaid"), "502 a request with this Idempotency-Key got 502")
	})
}

func TestNoRepeatRunsInACellThatLostItsRecordsToDamage(t *testing.T) {
	InWorld(t, Counter(nil), func(_ *testing.T, w *World) {
		keyed := func() *link.Request { return Keyed(w.Request("a", "/"), "k") }
		plain := w.Request("a", "/")
		w.Expect(plain, "200 n=1.")
		w.Expect(keyed(), "200 n=2.")
		w.Damage("a")
		deleteCell(w)

		w.Expect(Retried(plain), "504 ")
		w.Expect(keyed(), "504 ")
		if size := w.BytesOf("a"); size%2 == 0 {
			w.T.Errorf("the deleted cell is back, with %d bytes", size)
		}
		w.Expect(w.Request("a", "/"), "200 n=1.")
		w.Expect(Keyed(w.Request("a", "/read"), "another"), "200 n=1.")
		time.Sleep(10 * time.Minute)
		w.Expect(keyed(), "504 ")
		time.Sleep(reply.KeyLifetime - 10*time.Minute + 5*time.Second)
		w.Expect(keyed(), "200 n=2.")
	})
}

func TestAnOperatorsKeyDoesNotRunAgainInACellThatLostItsRecordsToDamage(t *testing.T) {
	InWorld(t, Counter(nil), func(t *testing.T, w *World) {
		exec := func(key string, mayRepeat bool) error {
			return Second(w.Operator.Exec(t.Context(), cellops.Statement{Target: cellops.Target{Cell: "a", SQL: `CREATE TABLE ` + key + ` (x)`}, Key: key, MayRepeat: mayRepeat}))
		}
		remove := func() error {
			nothing := overwrite.Content{File: overwrite.NoFile(), Key: "gone", MayRepeat: true, Receipt: reply.Overwritten}
			return (&overwrite.Writer{RestoreIsOver: func(int64) bool { return true }}).Transact(t.Context(), w.Kernel, sched.Request, "a", nothing, overwrite.UnlessEmpty(true))
		}
		w.Expect(w.Request("model", "/"), "200 n=1.")
		w.Expect(w.Request("a", "/"), "200 n=1.")
		Check(remove())
		w.Expect(w.Request("a", "/"), "200 n=1.")
		Check(exec("first", true))
		w.Damage("a")
		ExpectRefusal(t, remove(), http.StatusConflict, "without --key")

		importCell(w)
		ExpectRefusal(t, exec("first", true), http.StatusConflict, "without --key")
		ExpectRefusal(t, remove(), http.StatusConflict, "without --key")
		Check(exec("repair", false))
		Check(exec("repair", true))
		time.Sleep(reply.KeyLifetime + 5*time.Second)
		Check(exec("first", true))
	})
}

func TestADeletedCellThatIsReplacedTakesNewKeys(t *testing.T) {
	InWorld(t, Counter(nil), func(_ *testing.T, w *World) {
		w.Expect(w.Request("a", "/"), "200 n=1.")
		then := Moment()
		deleteCell(w)
		Check(w.Overwrite("a", overwrite.NoFile(), 0, func(bool) error { return nil }))
		w.RestoreCell("a", then)
		w.Expect(Keyed(w.Request("a", "/"), "k"), "200 n=2.")
	})
}

func TestACellWithVeryManyKeysCanBeDeleted(t *testing.T) {
	testkit.Slow(t)
	w := NewWorld(t, Counter(map[string]http.HandlerFunc{"/long": long}))
	oldest := func() *link.Request { return Keyed(w.Request("a", "/long"), "oldest") }
	w.Expect(oldest(), "200 xxx")
	const rounds, each = 10, 10_000
	for round := range uint64(rounds) {
		Must(kernel.Transact(t.Context(), w.Kernel, sched.Request, "a", kernel.Job[bool]{Run: func(c *kernel.Call) (_ bool, err error) {
			record := reply.Answer{Status: http.StatusOK, Body: make([]byte, 900), RequestID: "id", Digest: "digest"}.Encode()
			for i := range uint64(each) {
				n := 1000 + round*each + i
				err = errors.Join(err, answerdb.Of(c.DB).Remember(fmt.Append(nil, reply.KeyPrefix, n), record, answerdb.Moment{Age: c.View.Age(), Commit: c.View.Info().Commit + 1}, reply.KeyLifetime+time.Duration(i+1)*time.Second))
			}
			return true, err
		}}))
	}
	deleteCell(w)
	if size := w.BytesOf("a"); size > 16<<20 {
		t.Errorf("the deleted cell has %d bytes", size)
	}
	w.Expect(oldest(), "409 a request with this Idempotency-Key has run")
}
