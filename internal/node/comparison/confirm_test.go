package comparison_test

import (
	"context"
	"crypto/rand"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"sluice.dev/sluice"
	. "sluice.dev/sluice/internal/node/nodetest"
	"sluice.dev/sluice/internal/node/sealed"
	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/host"
	"sluice.dev/sluice/internal/protocol/launch"
)

func forward(addr string) http.HandlerFunc {
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: addr})
	proxy.Transport = &http.Transport{DisableKeepAlives: true}
	return func(w http.ResponseWriter, r *http.Request) {
		Check(http.NewResponseController(w).EnableFullDuplex())
		defer r.Body.Close()
		proxy.ServeHTTP(w, r)
	}
}

// withTwins starts a process's twins, as a supervisor does.
func withTwins(th *Theatre, start func() (addr string, stop func()), own http.HandlerFunc) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("/", own)
	mux.HandleFunc(host.TwinPath, func(w http.ResponseWriter, r *http.Request) {
		addr, stop := start()
		defer stop()
		prefix := "/" + rand.Text()
		mux.Handle(prefix+"/", http.StripPrefix(prefix, forward(addr)))
		w.Header().Set(host.TwinHeader, prefix)
		Check(http.NewResponseController(w).Flush())
		select {
		case <-r.Context().Done():
		case <-th.T.Context().Done():
		}
	})
	return mux
}

// supervised is lastMoments for processes that have twins. Each process makes its own app.
func supervised(th *Theatre, old, next func() App) control.ComparisonOrder {
	run := func(app func() App) string {
		start := func() (string, func()) {
			listener := Must(net.Listen("tcp", "127.0.0.1:0"))
			ctx, stop := context.WithCancel(th.T.Context())
			go func() { Check(sealed.Serve(ctx, app(), launch.Config{Limits: th.Limits}, listener)) }()
			return listener.Addr().String(), stop
		}
		addr, _ := start()
		supervisor := httptest.NewServer(withTwins(th, start, forward(addr)))
		th.T.Cleanup(supervisor.Close)
		return supervisor.Listener.Addr().String()
	}
	return control.ComparisonOrder{For: time.Nanosecond, Extra: time.Hour, Set: control.SealedSet{Old: run(old), New: run(next), Again: run(old)}}
}

// accounts keeps each cell's entries under the cell's name.
func accounts(release string) func() App {
	return func() App {
		var cache sync.Map
		return answering(func(r *http.Request) string {
			ctx, sum := r.Context(), 0
			if r.Method == http.MethodPost {
				Must(sluice.Tx(ctx).Exec(`INSERT INTO t VALUES (?)`, sluice.Cell(ctx)))
				if release != "forgets to clear" {
					cache.Delete(sluice.Cell(ctx))
				}
				return ""
			}
			Check(sluice.Tx(ctx).QueryRow(`SELECT count(*) FROM t WHERE n = ?`, sluice.Cell(ctx)).Scan(&sum))
			var shown any = sum
			switch {
			case strings.HasSuffix(r.URL.Path, "/other"):
			case release == "in cents":
				shown = sum * 100
			case release == "caches by cell", release == "forgets to clear":
				shown, _ = cache.LoadOrStore(sluice.Cell(ctx), sum)
			case release == "caches for all":
				shown, _ = cache.LoadOrStore("", sum)
			}
			return fmt.Sprintf(`{"balance":%d}`, shown)
		})
	}
}

func TestADifferenceInACellThatTheSetHasMetIsConfirmedInFreshProcessesUnderItsOwnName(t *testing.T) {
	for release, differs := range map[string]bool{"in cents": true, "caches for all": true, "caches by cell": false} {
		t.Run(release, func(t *testing.T) {
			th := NewTheatre(t, accounts("")(), keepingSamples)
			order := supervised(th, accounts(""), accounts(release))
			// Each round has one state of each cell, so the second finds both cells met, and any cache stale.
			for round, last := range []string{"/other", "/", "/"} {
				for i, cell := range []string{"ada", "bob"} {
					for range i + 1 {
						th.Must(http.MethodPost, cell, "/", "")
					}
				}
				th.Old.Comparison.Forget(func(string) bool { return true })
				th.Must(http.MethodGet, "ada", last+"?a", "")
				th.Must(http.MethodGet, "bob", last+"?b", "")
				Eventually(t, "the requests are samples", func() bool { return len(th.Old.Comparison.SampledCells()) == 2 })
				order.Set.Old, order.Set.Again = order.Set.Again, order.Set.Old
				var want []string
				if differs && round > 0 {
					want = []string{"GET /: body.balance: value"}
				}
				if found := await(th, order, ended); !slices.Equal(spots(found), want) || found.Findings.Doubts() != nil {
					t.Errorf("round %d has found %q, and doubts %v", round, spots(found), found.Findings.Doubts())
				}
			}
		})
	}
}

func TestAReadIsRunBeforeAndAfterAWriteOfAnotherCell(t *testing.T) {
	for release, want := range map[string][]string{
		"caches by cell": nil, "forgets to clear": {"POST /: then GET /: stale"}, "in cents": {"GET /: body.balance: value"},
	} {
		t.Run(release, func(t *testing.T) {
			th := NewTheatre(t, accounts("")(), keepingSamples)
			th.Must(http.MethodPost, "ada", "/", "")
			th.Must(http.MethodPost, "bob", "/", "")
			th.Old.Comparison.Forget(func(string) bool { return true })
			th.Must(http.MethodPost, "ada", "/", "")
			th.Must(http.MethodGet, "bob", "/", "")
			Eventually(t, "the requests are samples", func() bool { return len(th.Old.Comparison.SampledCells()) == 2 })
			if found := await(th, supervised(th, accounts(""), accounts(release)), ended); !slices.Equal(spots(found), want) || found.Findings.Doubts() != nil {
				t.Errorf("it has found %q, and doubts %v", spots(found), found.Findings.Doubts())
			}
		})
	}
}
