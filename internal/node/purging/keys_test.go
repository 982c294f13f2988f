package purging_test

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"sluice.dev/sluice/internal/base/bucket"
	. "sluice.dev/sluice/internal/node/nodetest"
	"sluice.dev/sluice/internal/node/reply"
	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/lease"
	"sluice.dev/sluice/internal/protocol/link"
	"sluice.dev/sluice/internal/protocol/purge"
	"sluice.dev/sluice/internal/testkit"
)

func TestAPurgedCellsKeysOutlastItsName(t *testing.T) {
	testkit.Slow(t)
	InWorld(t, Counter(nil), func(t *testing.T, w *World) {
		keyed := func(cell string) *link.Request { return Keyed(w.Request(cell, "/"), "k") }
		exec := func(cell string) error { return Second(w.Statement(cell, `UPDATE counter SET n = 100`, "ticket")) }
		for _, cell := range []string{"reused", "gone"} {
			first := keyed(cell)
			w.Expect(first, "200 n=1.")
			Check(exec(cell))
			Check(w.Purger.BeginPurge(t.Context(), purge.Intent{ID: purge.NewID(), Cell: cell}))
			w.PurgeRound()
			w.Expect(keyed(cell), "409 a request with this Idempotency-Key has run")
			w.Expect(Retried(first), "504 ")
		}
		w.Expect(w.Request("reused", "/"), "200 n=1.")
		time.Sleep(2 * link.IDLifetime)
		if w.PurgeRound() || w.BytesOf("gone") != 0 {
			t.Error("the keys hold the name back")
		}
		w.Expect(keyed("gone"), "409 ")
		if w.RollOut(); w.BytesOf("gone") != 0 {
			t.Error("a repeat has brought the name back")
		}
		time.Sleep(8 * time.Minute)
		w.Expect(keyed("gone"), "409 ")
		w.Expect(Retried(keyed("gone")), "504 ")
		w.Expect(Keyed(w.Request("gone", "/"), "another"), "200 n=1.")
		w.Expect(keyed("gone"), "409 ")
		ExpectRefusal(t, exec("gone"), http.StatusConflict, "deleted or replaced since")
		w.Expect(keyed("reused"), "409 ")
		ExpectRefusal(t, exec("reused"), http.StatusConflict, "deleted or replaced since")
		w.Expect(w.Request("reused", "/read"), "200 n=1.")
		time.Sleep(2 * time.Minute)
		w.Expect(keyed("gone"), "200 n=2.")
		time.Sleep(time.Hour)
		if files := Must(purge.KeyFiles(t.Context(), w.Purger.Store)); len(files) != 0 {
			t.Errorf("%d files of keys are left", len(files))
		}
	})
}

func TestTheRepeatOfAFailureStillFailsAfterAPurge(t *testing.T) {
	fail := func(w http.ResponseWriter, _ *http.Request) { http.Error(w, "a secret", http.StatusBadGateway) }
	InWorld(t, Counter(map[string]http.HandlerFunc{"/fail": fail}), func(t *testing.T, w *World) {
		w.Expect(w.Request("gone", "/"), "200 n=1.")
		w.Expect(Keyed(w.Request("gone", "/fail"), "k"), "502 a secret")
		Check(w.Purger.BeginPurge(t.Context(), purge.Intent{ID: purge.NewID(), Cell: "gone"}))
		for _, lingers := range []bool{true, false} {
			if w.PurgeRound() != lingers {
				t.Fatalf("the name lingers: %t", !lingers)
			}
			w.Expect(Keyed(w.Request("gone", "/fail"), "k"), "502 a request with this Idempotency-Key got 502")
			time.Sleep(2 * link.IDLifetime)
		}
		w.ExpectGone("a secret")
	})
}

// countingKeyReads counts the reads of files of keys.
type countingKeyReads struct {
	bucket.Bucket
	reads atomic.Int32
}

func (c *countingKeyReads) Get(ctx context.Context, key string) (bucket.Object, error) {
	if strings.HasPrefix(key, "purged-keys/") {
		c.reads.Add(1)
	}
	return c.Bucket.Get(ctx, key)
}

func TestAPurgedCellThatIsUsedAgainDoesNotReadItsKeysForEachRequest(t *testing.T) {
	InWorld(t, Counter(nil), func(t *testing.T, w *World) {
		store := &countingKeyReads{Bucket: w.Store}
		w.Purger.Store.Bucket = store
		expectEach := func(prefix, want string) {
			for i := range 10 {
				w.Expect(Keyed(w.Request("a", "/"), fmt.Sprint(prefix, i)), want)
			}
		}
		expectEach("old", "200 ")
		time.Sleep(2 * link.IDLifetime)
		Check(w.Purger.BeginPurge(t.Context(), purge.Intent{ID: purge.NewID(), Cell: "a"}))
		w.PurgeRound()
		for _, rest := range []time.Duration{3 * time.Minute, 8 * time.Minute} { // An idle cell's keys are freed, and read again.
			before := store.reads.Load()
			expectEach(rest.String(), "200 ")
			expectEach("old", "409 ")
			if reads := store.reads.Load() - before; reads != 1 {
				t.Errorf("20 requests read the keys %d times", reads)
			}
			time.Sleep(rest)
		}
		before := store.reads.Load()
		if expectEach("old", "200 "); store.reads.Load() != before {
			t.Error("keys that have ended were read")
		}
	})
}

func TestDamagedKeysOfAPurgedCellStopOnlyItsKeyedWrites(t *testing.T) {
	t.Run("corrupt", func(t *testing.T) {
		testDamagedKeys(t, func(w *World, key string) {
			Must(w.Store.Put(w.T.Context(), key, []byte("corrupt"), bucket.Condition{}))
		})
	})
	t.Run("lost", func(t *testing.T) {
		testDamagedKeys(t, func(w *World, key string) { Check(w.Store.Delete(w.T.Context(), key)) })
	})
}

func TestAPurgedCellsNextHolderNoticesThatAnObjectOfItsKeysIsLost(t *testing.T) {
	for lost, want := range []string{"504 ", "409 "} {
		t.Run(want, func(t *testing.T) {
			InWorld(t, Counter(nil), func(t *testing.T, w *World) {
				w.Expect(Keyed(w.Request("a", "/"), "k"), "200 n=1.")
				time.Sleep(2 * link.IDLifetime)
				Check(w.Purger.BeginPurge(t.Context(), purge.Intent{ID: purge.NewID(), Cell: "a"}))
				w.PurgeRound()
				objects := Must(w.Store.List(t.Context(), "purged-keys/", ""))
				Check(w.Store.Delete(t.Context(), objects[min(lost, len(objects)-1)].Key))
				w.RollOut()
				w.Expect(Keyed(w.Request("a", "/"), "k"), want)
				time.Sleep(time.Hour + 2*time.Minute)
				if left := Must(w.Store.List(t.Context(), "purged-keys/", "")); len(left) != 0 {
					t.Errorf("%v is left", left)
				}
			})
		})
	}
}

func testDamagedKeys(t *testing.T, damage func(w *World, key string)) {
	InWorld(t, Counter(nil), func(t *testing.T, w *World) {
		keyed := func(path string) *link.Request { return Keyed(w.Request("a", path), path) }
		w.Expect(keyed("/"), "200 n=1.")
		time.Sleep(2 * link.IDLifetime)
		Check(w.Purger.BeginPurge(t.Context(), purge.Intent{ID: purge.NewID(), Cell: "a"}))
		w.PurgeRound()
		damage(w, Must(w.Store.List(t.Context(), "purged-keys/", ""))[0].Key)
		w.Expect(keyed("/"), "504 ")
		w.Expect(w.Request("a", "/"), "200 n=1.")
		w.Expect(keyed("/read"), "200 n=1.")
		Must(w.Statement("a", `UPDATE counter SET n = 10`, "ticket"))
		time.Sleep(10 * time.Minute)
		w.Expect(keyed("/"), "504 ")
		time.Sleep(2 * time.Minute)
		w.Expect(keyed("/"), "200 n=11.")
	})
}

func TestANodeThatGainsARangeLearnsOfThePurgesSinceItLastLooked(t *testing.T) {
	InWorld(t, Counter(nil), func(t *testing.T, w *World) {
		first, back := w.Node, lease.Node{Name: w.Kernel.Name, Addr: "in process 0", Release: 1}
		w.Expect(Keyed(w.Request("gone", "/"), "k"), "200 n=1.")
		Check(first.Handoff(t.Context(), control.HandoffOrder{Order: control.Order{Target: back.Name}, Moves: w.Start(1)}))
		time.Sleep(2 * link.IDLifetime)
		Check(w.Purger.BeginPurge(t.Context(), purge.Intent{ID: purge.NewID(), Cell: "gone"}))
		if w.PurgeRound() || w.BytesOf("gone") != 0 {
			t.Fatal("the name is still there")
		}
		Check(w.Handoff(t.Context(), control.HandoffOrder{Order: control.Order{Target: w.Kernel.Name}, Moves: []control.Move{{To: back, Ranges: EveryCell}}}))
		w.Node = first
		w.Expect(Keyed(w.Request("gone", "/"), "k"), "409 ")
	})
}

func TestAKeyHoldsAPurgedNameBackOnlyWhileItsRequestCanBeRetried(t *testing.T) {
	InWorld(t, Counter(nil), func(t *testing.T, w *World) {
		w.Expect(Keyed(w.Request("old", "/"), "k"), "200 n=1.")
		time.Sleep(link.IDLifetime + 2*time.Second)
		w.Expect(Keyed(w.Request("recent", "/"), "k"), "200 n=1.")
		time.Sleep(link.IDLifetime - 5*time.Second)
		for _, cell := range []string{"old", "recent"} {
			Check(w.Purger.BeginPurge(t.Context(), purge.Intent{ID: purge.NewID(), Cell: cell}))
		}
		w.PurgeRound()
		if old, recent := w.BytesOf("old"), w.BytesOf("recent"); old != 0 || recent == 0 {
			t.Errorf("the cell with an old key has %d bytes, and that with a recent one %d", old, recent)
		}
	})
}

func TestALongUploadsKeyOutlastsAPurgeAndDoesNotHoldItsName(t *testing.T) {
	InWorld(t, Counter(nil), func(t *testing.T, w *World) {
		upload := func() *link.Request {
			r := Keyed(w.Request("a", "/"), "k")
			r.Body = make([]byte, 7*link.PieceBytes)
			return r
		}
		w.Expect(upload(), "200 n=1.")
		Check(w.Purger.BeginPurge(t.Context(), purge.Intent{ID: purge.NewID(), Cell: "a"}))
		w.PurgeRound()
		time.Sleep(2 * link.IDLifetime)
		if w.PurgeRound() || w.BytesOf("a") != 0 {
			t.Error("the key holds the name back")
		}
		time.Sleep(8*time.Minute + 7*link.PieceTime)
		w.Expect(upload(), "409 ")
	})
}

func TestALongUploadThatPurgesItsCellHoldsTheNameNoLonger(t *testing.T) {
	InWorld(t, Closable(), func(t *testing.T, w *World) {
		w.Confide("a", "secret")
		r := Keyed(w.Request("a", "/purge"), "k")
		r.Body = []byte(strings.Repeat(" ", 7*link.PieceBytes))
		w.Expect(r, "200")
		w.PurgeRound()
		time.Sleep(reply.KeyLifetime + 5*time.Second)
		if w.PurgeRound() || w.BytesOf("a") != 0 {
			t.Error("the answer holds the name back")
		}
	})
}
