package comparison_test

import (
	"context"
	"crypto/rand"
	"fmt"
	"net"
	"net/http"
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
)

// asker asks the cell "team" in Admit and twice in its handler. Each answer has a number that no other has.
func asker(release string) App {
	p, answers := &process{release: release}, new(atomic.Int64)
	ask := func(ctx context.Context, what string) []byte { return Must(sluice.Ask(ctx, "team", []byte(what))) }
	mux := http.NewServeMux()
	mux.HandleFunc("PUT /{$}", func(http.ResponseWriter, *http.Request) {})
	mux.HandleFunc("POST /edit", func(w http.ResponseWriter, r *http.Request) {
		role, plan := ask(r.Context(), "role"), ask(r.Context(), "plan")
		if p.is("asks-more") {
			ask(r.Context(), "quota")
		} else if p.is("mixes-up") {
			role = plan
		}
		fmt.Fprintf(w, `{"role":%s,"plan":%s}`, role, plan)
	})
	return App{
		Migrations: []string{`CREATE TABLE t (n)`}, Handler: mux,
		Admit: func(_ http.ResponseWriter, r *http.Request) (string, bool) {
			return "", r.Method == http.MethodPut || len(ask(r.Context(), "member")) > 0
		},
		OnAsk: func(context.Context, string, []byte) ([]byte, error) {
			return fmt.Appendf(nil, `{"may":%s,"n":%d}`, p.pick("lets-all", "true", "false"), map[bool]int64{true: answers.Add(1)}[p.is("live")]), nil
		},
	}
}

func TestAnAppThatAsksInEveryHandlerIsCompared(t *testing.T) {
	for release, want := range map[string][]string{
		"same":      nil,
		"asks-more": nil,
		"mixes-up":  {"POST /edit: body.role.n: value"},
		"lets-all":  {"OnAsk: body.may: value"},
	} {
		t.Run(release, func(t *testing.T) {
			th := NewTheatre(t, asker("live"), func(l *launch.Limits) { l.SampleBytes = 32 << 20 })
			th.Must(http.MethodPut, "team", "/", "")
			for _, cell := range []string{"ada", "bob"} {
				th.Must(http.MethodPost, cell, "/edit", "")
			}
			start := func(release string) string {
				listener := Must(net.Listen("tcp", "127.0.0.1:0"))
				go func() { Check(sealed.Serve(t.Context(), asker(release), launch.Config{Limits: th.Limits}, listener)) }()
				return listener.Addr().String()
			}
			order := control.ComparisonOrder{For: time.Hour, Ranges: EveryCell}
			order.Set.Old, order.Set.New, order.Set.Again = start(""), start(release), start("")
			found := await(th, order, func(found *control.Comparison) bool {
				return len(spots(found)) >= len(want) && !slices.ContainsFunc(strings.Split("POST /edit,Admit,OnAsk", ","), func(route string) bool {
					return found.Findings[route] == nil || found.Findings[route].Compared == 0
				})
			})
			if got := spots(found); !slices.Equal(got, want) {
				t.Errorf("got %q, want %q", got, want)
			}
		})
	}
}

// datedAsker asks some questions, in other words each time, and gives the last one's answer.
func datedAsker(onAsk func(context.Context), questions ...string) App {
	return App{
		Migrations: []string{`CREATE TABLE t (n)`},
		Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.Method != http.MethodPost {
				return
			}
			var answer []byte
			for _, q := range questions {
				answer = Must(sluice.Ask(r.Context(), "team", []byte(strings.ReplaceAll(q, "NOW", "0"+rand.Text()))))
				if !strings.HasPrefix(q, string(answer)) && !strings.Contains(q, "NOW") {
					panic("that is another question's answer")
				}
			}
			fmt.Fprint(w, string(answer))
		}),
		OnAsk: func(ctx context.Context, _ string, q []byte) ([]byte, error) {
			onAsk(ctx)
			return []byte(strings.Fields(string(q))[0]), nil
		},
	}
}

func TestEachRunPutsItsOwnDatedQuestionAsARehearsal(t *testing.T) {
	for name, c := range map[string]struct {
		questions []string
		spots     int
		tried     bool
		mostPut   int64
	}{
		"same":                        {[]string{"price NOW"}, 0, true, 10},
		"added":                       {[]string{"shelf", "price NOW"}, 0, true, 10},
		"wrong":                       {[]string{"stock NOW"}, 1, true, 10 * compare.Repeats},
		"two":                         {[]string{"stock NOW", "price NOW"}, 0, true, 10},
		"two, and the wrong one last": {[]string{"price NOW", "stock NOW"}, 1, true, 10 * compare.Repeats},
		"two alike":                   {[]string{"price 1 NOW", "price 2 NOW"}, 0, true, 10},
		"too much":                    {slices.Repeat([]string{"price NOW" + strings.Repeat("x", 1e6)}, 12), 0, false, 32}, // The padding soon fills the transcript.
	} {
		t.Run(name, func(t *testing.T) {
			var asked [2]atomic.Int64
			count := func(ctx context.Context) { asked[map[bool]int{true: 1}[sluice.Rehearsing(ctx)]].Add(1) }
			th := NewTheatre(t, datedAsker(count, "price NOW"), func(l *launch.Limits) { l.SampleBytes = 32 << 20 })
			th.Must(http.MethodPut, "team", "/", "")
			th.Must(http.MethodPost, "ada", "/", "")
			start := func(questions ...string) string {
				listener, app := Must(net.Listen("tcp", "127.0.0.1:0")), datedAsker(func(context.Context) {}, questions...)
				go func() { Check(sealed.Serve(t.Context(), app, launch.Config{Limits: th.Limits}, listener)) }()
				return listener.Addr().String()
			}
			set := control.SealedSet{Old: start("price NOW"), New: start(c.questions...), Again: start("price NOW")}
			found := await(th, control.ComparisonOrder{For: time.Nanosecond, Extra: time.Hour, Set: set}, func(found *control.Comparison) bool { return !found.Comparing })
			if len(spots(found)) != c.spots || asked[0].Load() != 1 || asked[1].Load() > c.mostPut || found.Findings.HasTried("POST /") != c.tried {
				t.Errorf("it found %q, with %d real questions and %d rehearsed", spots(found), asked[0].Load(), asked[1].Load())
			}
			if !c.tried {
				if want := (compare.Gap{Route: "POST /", Why: compare.AsksTooMuch}); !slices.Contains(found.Findings.Gaps(), want) {
					t.Errorf("no gap says that %s", want.Why)
				}
			}
		})
	}
}
