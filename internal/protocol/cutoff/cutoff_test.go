package cutoff

import (
	"context"
	"log/slog"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/testkit"
)

func gatewaysOf(notes []Note) (names []string) {
	for _, n := range notes {
		names = append(names, n.Gateway)
	}
	return names
}

func TestOnlyAFaultOfItsOwnCountsAgainstAGateway(t *testing.T) {
	a, b := Note{Gateway: "a", Tried: []string{"dead", "live"}}, Note{Gateway: "b", Tried: []string{"live"}}
	for name, c := range map[string]struct {
		notes     []Note
		following map[string][]string
		want      []string
	}{
		"another serves":              {[]Note{a}, map[string][]string{"a": {"live"}, "b": {"dead"}}, []string{"a"}},
		"it does not hear the leader": {[]Note{a}, map[string][]string{"b": nil}, []string{"a"}},
		"two of three are cut off":    {[]Note{a, b}, map[string][]string{"c": nil}, []string{"a", "b"}},
		"all are cut off":             {[]Note{a, b}, map[string][]string{"a": nil, "b": nil}, nil},
		"the other has yet to notice": {[]Note{a}, map[string][]string{"b": {"live"}}, nil},
		"it is the only one":          {[]Note{a}, map[string][]string{"a": nil}, nil},
		"the nodes are dead":          {[]Note{{Gateway: "a", Tried: []string{"dead"}}}, map[string][]string{"b": nil}, nil},
	} {
		if got := gatewaysOf(Alone(c.notes, func(node string) bool { return node == "live" }, c.following)); !slices.Equal(got, c.want) {
			t.Errorf("%s: %v are alone, want %v", name, got, c.want)
		}
	}
}

type fakeRoutes struct{ cut, used atomic.Bool }

func (r *fakeRoutes) TakeUse() bool { return r.used.Swap(false) }

func (*fakeRoutes) Following() bool { return false }

func (r *fakeRoutes) TryNodes(context.Context) []string {
	if r.cut.Load() {
		return []string{"node"}
	}
	return nil
}

type silentBucket struct{ bucket.Bucket }

func (silentBucket) Put(ctx context.Context, _ string, _ []byte, _ bucket.Condition) (string, error) {
	<-ctx.Done()
	return "", ctx.Err()
}

func runGateway(ctx context.Context, objects bucket.Bucket) (*Gateway, *fakeRoutes) {
	routes := &fakeRoutes{}
	g := &Gateway{Name: "g", Store: record.Store{Bucket: objects, Clock: clock.System()}, Routes: routes, Log: slog.New(slog.DiscardHandler)}
	go g.Run(ctx)
	return g, routes
}

func TestAGatewayIsUnreadyOnlyByTheAnswerToItsPresentTrouble(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, routes := runGateway(t.Context(), bucket.NewMemory())
		leader := Leader{Store: g.Store}
		expect := func(when string, answer bool, wantNotes int, wantReady bool) {
			t.Helper()
			var notes []Note
			for range 4 {
				time.Sleep(Pace)
				synctest.Wait() // The gateway wakes at the same instant, and takes its turn first.
				var err error
				if notes, err = leader.Notes(t.Context()); answer {
					err = leader.Answer(t.Context(), notes)
				}
				if err != nil {
					t.Fatal(err)
				}
			}
			if err := g.Ready(); len(notes) != wantNotes || wantReady != (err == nil) {
				t.Errorf("%s, the notes are %v and its readiness is %v", when, notes, err)
			}
		}
		expect("at first", true, 0, true)
		routes.cut.Store(true)
		expect("in a cut", true, 1, false)
		routes.cut.Store(false)
		expect("after it", false, 0, true)
		routes.cut.Store(true)
		expect("in a second cut that has no answer", false, 1, true)
	})
}

func TestAGatewayThatReachesNothingIsUnready(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, routes := runGateway(t.Context(), silentBucket{bucket.NewMemory()})
		routes.cut.Store(true)
		if time.Sleep(2 * storePatience); g.Ready() == nil {
			t.Error("it is ready")
		}
	})
}

func TestADeadGatewaysNoteIsIgnoredAndDeleted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		leader := Leader{Store: record.Store{Bucket: bucket.NewMemory(), Clock: clock.System()}}
		if err := overwrite(t.Context(), leader.Store, notesPrefix+"g", 1, Note{Gateway: "g"}); err != nil {
			t.Fatal(err)
		}
		for range 2 * storePatience / Pace {
			time.Sleep(Pace)
			if notes, err := leader.Notes(t.Context()); len(notes) > 0 || err != nil {
				t.Fatalf("the notes are %v, %v", notes, err)
			}
		}
		if left, err := leader.Store.List(t.Context(), notesPrefix, ""); len(left)+len(leader.InUse()) > 0 || err != nil {
			t.Errorf("the store has %v, %v, and %v are in use", left, err, leader.InUse())
		}
	})
}

func TestAGatewayIsUnusedOnlyWhileItIsUnreadyAndNoUserComes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, routes := runGateway(t.Context(), bucket.NewMemory())
		leader := Leader{Store: g.Store}
		routes.cut.Store(true)
		for _, phase := range []struct {
			name                string
			alone, used, unused bool
		}{{"ready", false, false, false}, {"in use", true, true, false}, {"left alone", true, false, true}, {"in use again", true, true, false}} {
			var notes []Note
			for range 2 * unusedAfter / Pace {
				if time.Sleep(Pace); phase.used {
					routes.used.Store(true)
				}
				synctest.Wait()
				if notes = testkit.Must(leader.Notes(t.Context())); phase.alone && leader.Answer(t.Context(), notes) != nil {
					t.Fatal("the leader cannot answer")
				}
			}
			if len(notes) != 1 || notes[0].Unused != phase.unused {
				t.Errorf("%s, the notes are %+v", phase.name, notes)
			}
		}
	})
}

func TestAGatewayInUseIsFailingUnlessItsComplaintsAreHeard(t *testing.T) {
	got := Failing([]string{"alone", "heard", "silent"}, []Note{{Gateway: "alone"}, {Gateway: "unused"}}, map[string][]string{"alone": nil, "heard": nil})
	if !slices.Equal(got, []string{"alone", "silent"}) {
		t.Errorf("%v are failing", got)
	}
}
