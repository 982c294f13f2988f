package kernel_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"testing"
	"time"

	"sluice.dev/sluice"
	"sluice.dev/sluice/internal/node/celldb/timerdb"
	. "sluice.dev/sluice/internal/node/nodetest"
	"sluice.dev/sluice/internal/protocol/evidence"
	"sluice.dev/sluice/internal/testkit"
)

func TestEvidenceTellsRoutesAndKindsOfWorkApart(t *testing.T) {
	t.Parallel()
	mux := http.NewServeMux()
	mux.HandleFunc("POST /status/{code}", func(w http.ResponseWriter, r *http.Request) { w.WriteHeader(Must(strconv.Atoi(r.PathValue("code")))) })
	mux.HandleFunc("/named/", func(_ http.ResponseWriter, r *http.Request) { From(r.Context()).SetRoute("named") })
	mux.HandleFunc("/later", func(_ http.ResponseWriter, r *http.Request) {
		Check(timerdb.Of(From(r.Context()).DB).Set(timerdb.Timer{Name: "a user's name", Due: 1}))
		From(r.Context()).Go(func(ctx context.Context) {
			_ = sluice.Transact(ctx, func(context.Context) error { return errors.New("no such column") })
			panic("the task broke")
		})
	})
	failures := 0
	w := NewWorld(t, App{Handler: mux, OnTimer: func(context.Context, string, []byte) error {
		if failures++; failures == 1 {
			return errors.New("the timer broke")
		}
		return nil
	}})
	for _, path := range []string{"/status/200", "/status/200", "/status/404", "/status/503", "/named/7", "/later", "/nowhere"} {
		<-w.Attempt(w.Request("a", path))
	}
	w.ExpectSeries("requests", 7, 1, 2)
	w.ExpectSeries("requests to named", 1, 0, 0)
	for line, s := range map[string]evidence.Series{
		"the app answered 503":                   w.ExpectSeries("requests to POST /status/{code}", 4, 1, 1),
		"the timer broke":                        w.ExpectSeries("timers", 2, 1, 0),
		"no such column":                         w.ExpectSeries("tasks in Transact", 1, 1, 0),
		"a handler panicked at conduct_test.go:": w.ExpectSeries("tasks in Go", 1, 1, 0),
	} {
		if e := s.Examples[evidence.Failed]; !strings.HasPrefix(e.Line, line) || e.Cells[0] != "a" {
			t.Errorf("%s: %+v", s.Key, e)
		}
	}
}

func TestEvidenceQuotesNothingOfARequest(t *testing.T) {
	t.Parallel()
	w := NewWorld(t, Counter(map[string]http.HandlerFunc{"/panic": func(_ http.ResponseWriter, r *http.Request) {
		panic(fmt.Sprint("cannot parse ", r.FormValue("q"), " or ", r.Header.Get("Authorization"), " or ", string(Must(io.ReadAll(r.Body)))))
	}}))
	r := w.Request("a", "/panic?q=query%2Dword")
	r.Header.Set("Authorization", "Bearer header-word")
	r.Body = []byte("body-word")
	w.Expect(r, "500")
	if line := w.Series()["requests to POST /panic"].Examples[evidence.Failed].Line; !strings.HasSuffix(line, ": cannot parse … or … … or …") {
		t.Error(line)
	}
}

func TestAHandlerThatHangsCountsAtOnceAndOnlyOnce(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	hold, mux := NewHoldUp(t), http.NewServeMux()
	mux.HandleFunc("POST /wait/{who}", func(w http.ResponseWriter, r *http.Request) {
		if r.PathValue("who") == "long" {
			hold.Serve(w, r)
		}
	})
	w := NewWorld(t, App{Handler: mux})
	w.Expect(w.Request("a", "/wait/briefly"), "200")
	done := w.Attempt(w.Request("a", "/wait/long"))
	if s := w.ExpectSeries("requests to POST /wait/{who}", 2, 1, 0); s.Hung != 1 || s.Stuck != 1 {
		t.Errorf("%+v", s)
	}
	hold.Release()
	w.ExpectFrom(done, "200")
	if s := w.ExpectSeries("requests to POST /wait/{who}", 2, 1, 0); s.Stuck != 0 {
		t.Errorf("%+v", s)
	}
}

func TestEvidenceHasWhatNeverReachesAHandler(t *testing.T) {
	t.Parallel()
	app := Counter(map[string]http.HandlerFunc{"/timer": func(_ http.ResponseWriter, r *http.Request) {
		Check(timerdb.Of(From(r.Context()).DB).Set(timerdb.Timer{Name: "t", Due: time.Now().UnixMilli()}))
	}})
	app.Admit = func(_ http.ResponseWriter, r *http.Request) (string, bool) { return "", r.URL.Path != "/private" }
	w := NewWorld(t, app)
	w.Expect(w.Request("a", "/private"), "403")
	w.Expect(w.Request("a", "/timer"), "200")
	w.ExpectSeries("requests", 2, 0, 1)
	Eventually(t, "a timer finds no OnTimer", func() bool { return w.Series()["timers"].Faults[evidence.Rejected].Hits > 0 })
}

func TestARedirectByAdmitIsARejection(t *testing.T) {
	t.Parallel()
	app := Counter(nil)
	app.Admit = func(w http.ResponseWriter, r *http.Request) (string, bool) {
		http.Redirect(w, r, "/sign-in", http.StatusFound)
		return "", false
	}
	w := NewWorld(t, app)
	w.Expect(w.Request("a", "/"), "302")
	w.ExpectSeries("requests", 1, 0, 1)
}

func TestARouteThatIsNamedAfterItsPathHasNoWordOfAUsers(t *testing.T) {
	t.Parallel()
	w := NewWorld(t, App{Handler: http.HandlerFunc(func(http.ResponseWriter, *http.Request) {})})
	w.Expect(w.Request("a", "/timesheets/7"), "200")
	for _, name := range []string{"ALICE", "TIM", "MARK"} { // In lower case they would be this program's words.
		w.Expect(w.Request("a", "/"+strings.ToLower(name)+"/profile"), "200")
	}
	w.ExpectSeries("requests", 4, 0, 0)
	for _, word := range []string{"timesheets", "*#49", "*#e8", "*#63"} {
		w.ExpectSeries("requests to POST /"+word+"/", 1, 0, 0)
	}
}
