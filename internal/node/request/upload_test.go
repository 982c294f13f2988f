package request_test

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	. "sluice.dev/sluice/internal/node/nodetest"
	"sluice.dev/sluice/internal/node/reply"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/link"
)

const (
	uploadPieces = 7
	// slowestUpload is how long a gateway waits for so many pieces and a byte.
	slowestUpload = (uploadPieces + 1) * link.PieceTime
)

func upload(w *World, path, key string) *link.Request {
	r := Keyed(w.Request("a", path), key)
	r.Body = make([]byte, uploadPieces*link.PieceBytes+1)
	return r
}

func TestAWritesKeyOutlastsTheSlowestUploadOfItsRepeat(t *testing.T) {
	InWorld(t, Counter(nil), func(_ *testing.T, w *World) {
		w.Expect(upload(w, "/", "k"), "200 n=1.")
		time.Sleep(10*time.Minute + slowestUpload)
		w.Expect(w.Request("a", "/"), "200 n=2.") // A write is when expired answers are dropped.
		w.Expect(upload(w, "/", "k"), "200 n=1.")
		time.Sleep(time.Minute)
		w.Expect(upload(w, "/", "k"), "200 n=3.")
	})
}

func TestAnUploadWithoutEffectKeepsItsKeyNoLonger(t *testing.T) {
	InWorld(t, Counter(nil), func(_ *testing.T, w *World) {
		w.Expect(w.Request("a", "/"), "200 n=1.")
		w.Expect(upload(w, "/read", "k"), "200 n=1.")
		w.Expect(upload(w, "/", "k"), "422 ")
		time.Sleep(reply.KeyLifetime + 5*time.Second)
		w.Expect(upload(w, "/", "k"), "200 n=2.")
	})
}

// slowly has a request's upload take so long, with the looks that its gateway makes. meanwhile runs after the first.
func slowly(w *World, r *link.Request, took time.Duration, meanwhile ...func()) *link.Request {
	const first, every = 20 * time.Second, 5 * time.Minute
	time.Sleep(first)
	for left := took - first; left > 0; left -= every {
		r.CarryKeyRecords(w.Expect(link.NewKeyLook(r.Cell, r.Header.Get("Idempotency-Key"), r.KeyRecords()), "200 ").Body)
		for ; len(meanwhile) > 0; meanwhile = meanwhile[1:] {
			meanwhile[0]()
		}
		time.Sleep(min(left, every))
	}
	return r
}

// crawl is longer than any key here lasts.
const crawl = 2 * time.Hour

func TestARepeatIsSavedOnceHoweverSlowItsUpload(t *testing.T) {
	for name, before := range map[string]func(*World){
		"in any fleet": func(*World) {},
		"in a preview": func(w *World) { w.Kernel.Confined = true },
	} {
		t.Run(name, func(t *testing.T) {
			InWorld(t, Counter(nil), func(t *testing.T, w *World) {
				synctest.Wait() // The node's own work reads the kernel as it starts.
				before(w)
				w.Expect(upload(w, "/", "k"), "200 n=1.")
				time.Sleep(10 * time.Minute)
				if w.Expect(slowly(w, upload(w, "/", "k"), crawl), "200 n=1.").Header.Get("Sluice-Replayed") != "true" {
					t.Error("the answer is not marked")
				}
				w.Expect(slowly(w, upload(w, "/", "k"), time.Minute), "200 n=2.") // A look renews nothing.
				w.Expect(slowly(w, upload(w, "/other", "k"), crawl), "422 ")
			})
		})
	}
}

func TestASlowUploadThatItsRepeatOvertakesIsSavedOnce(t *testing.T) {
	InWorld(t, Counter(nil), func(_ *testing.T, w *World) {
		overtake := func() { w.Expect(upload(w, "/", "k"), "200 n=1.") }
		w.Expect(slowly(w, upload(w, "/", "k"), crawl, overtake, w.RollOut), "200 n=1.")
	})
}

func TestALongAnswerIsCarriedInBrief(t *testing.T) {
	long := func(w http.ResponseWriter, _ *http.Request) {
		w.WriteHeader(http.StatusCreated)
		Must(w.Write(make([]byte, link.MaxKeyRecordBytes)))
	}
	InWorld(t, Counter(map[string]http.HandlerFunc{"/long": long}), func(_ *testing.T, w *World) {
		w.Expect(upload(w, "/long", "k"), "201 \x00")
		w.Expect(slowly(w, upload(w, "/long", "k"), time.Minute), "201 \x00")
		w.Expect(slowly(w, upload(w, "/long", "k"), crawl), "201 the request has run")
		w.Expect(w.Request("a", "/read"), "200 n=1.")
	})
}

func purgeCell(_ http.ResponseWriter, r *http.Request) { Check(From(r.Context()).Delete(true)) }

func TestASlowRepeatDoesNotRunInAPurgedCell(t *testing.T) {
	for name, first := range map[string]bool{"purged before the repeat": true, "purged during it": false} {
		t.Run(name, func(t *testing.T) {
			InWorld(t, Counter(map[string]http.HandlerFunc{"/purge": purgeCell}), func(_ *testing.T, w *World) {
				w.Expect(upload(w, "/", "k"), "200 n=1.")
				purge := func() {
					w.Expect(w.Request("a", "/purge"), "200 ")
					for w.PurgeRound() {
						time.Sleep(time.Minute)
					}
				}
				if first {
					purge()
					purge = func() {}
				}
				w.Expect(slowly(w, upload(w, "/", "k"), crawl, purge), "409 ")
				w.Expect(w.Request("a", "/read"), "200 n=0.")
			})
		})
	}
}

func TestTheSlowRepeatOfAPurgeDoesNotPurgeAgain(t *testing.T) {
	InWorld(t, Counter(map[string]http.HandlerFunc{"/purge": purgeCell}), func(_ *testing.T, w *World) {
		w.Expect(upload(w, "/purge", "k"), "200 n=1.")
		w.Expect(w.Request("a", "/"), "200 n=1.")
		time.Sleep(10 * time.Minute)
		w.Expect(slowly(w, upload(w, "/purge", "k"), slowestUpload), "200 n=1.")
		w.Expect(w.Request("a", "/read"), "200 n=1.")
	})
}

func TestASlowRepeatDoesNotRunInACellThatLostItsKey(t *testing.T) {
	InWorld(t, Counter(nil), func(t *testing.T, w *World) {
		w.Expect(upload(w, "/", "k"), "200 n=1.")
		w.Damage("a")
		Check(w.Operator.Delete(t.Context(), cellops.Deletion{Cell: "a"}))
		time.Sleep(10 * time.Minute)
		w.Expect(slowly(w, upload(w, "/", "k"), crawl), "504 ")
		w.Expect(w.Request("a", "/read"), "200 n=0.")
	})
}

func TestASlowRepeatIsRedirectedOnlyWhileItsWriteIsKnown(t *testing.T) {
	app := Counter(nil)
	count := app.Handler
	app.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/old" {
			http.Redirect(w, r, "/", http.StatusTemporaryRedirect)
		} else {
			count.ServeHTTP(w, r)
		}
	})
	for name, c := range map[string]struct {
		writesTo string
		took     time.Duration
		want     string
	}{
		"the redirect lasts":             {"b", time.Minute, "307 "},
		"the write outlasts it":          {"a", 12 * time.Minute, "307 "},
		"both have ended":                {"a", crawl, "409 "},
		"the write went to another cell": {"b", 12 * time.Minute, "504 "},
	} {
		t.Run(name, func(t *testing.T) {
			InWorld(t, app, func(_ *testing.T, w *World) {
				write := func() *link.Request {
					r := upload(w, "/", "k")
					r.Cell, r.URI = c.writesTo, "/"+c.writesTo+"/"
					return r
				}
				w.Expect(w.Request("a", "/read"), "200 ")
				w.Expect(upload(w, "/old", "k"), "307 ")
				w.Expect(write(), "200 n=1.")
				if w.Expect(slowly(w, upload(w, "/old", "k"), c.took), c.want).Status == http.StatusTemporaryRedirect {
					w.Expect(slowly(w, write(), c.took), "200 n=1.")
				}
				w.Expect(w.Request(c.writesTo, "/read"), "200 n=1.")
			})
		})
	}
}

func TestARepeatInAnotherCellGetsTheAnswerOfAFirstTryThatWasStillRunning(t *testing.T) {
	app := Counter(nil)
	counter := app.Handler
	app.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		time.Sleep(time.Second)
		counter.ServeHTTP(w, r)
	})
	InWorld(t, app, func(_ *testing.T, w *World) {
		w.Expect(w.Request("a", "/"), "200 n=1.")
		first, repeat := Keyed(w.Request("a", "/"), "k"), Keyed(w.Request("a", "/"), "k")
		answered := w.Attempt(first)
		synctest.Wait()
		repeat.Cell = "b"
		repeat.CarryKeyRecords(w.Expect(link.NewKeyLook("a", "k", nil).Behind(), "200 ").Body)
		w.Expect(repeat, "200 n=2.")
		<-answered
	})
}
