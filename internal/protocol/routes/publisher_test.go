package routes

import (
	"fmt"
	"testing"
	"time"

	"pgregory.net/rapid"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/lease"
)

type follower struct {
	*Table
	known Version
}

func newFollower(t testing.TB) *follower {
	return &follower{Table: &Table{life: t.Context(), store: record.Store{Clock: clock.System()}, views: map[string]*View{}, absent: map[string]time.Time{}}}
}

func (f *follower) catchUp(p *Publisher) Delta {
	delta := p.since(f.known)
	f.apply(delta)
	f.known = delta.Version
	return delta
}

func routeAt(r keyspace.Range, epoch uint64) lease.Route {
	return lease.Route{Range: r, Epoch: epoch, Node: lease.Node{Name: fmt.Sprint(r%1000, "-", epoch)}}
}

func TestAFollowerAgreesWithItsPublisher(test *testing.T) {
	rapid.Check(test, func(t *rapid.T) {
		p, f := NewPublisher(), newFollower(test)
		name, ids := rapid.SampledFrom([]string{"a", "b"}), 0
		t.Repeat(map[string]func(*rapid.T){
			"create": func(t *rapid.T) {
				ids++
				p.SetFleet(Fleet{Name: name.Draw(t, "fleet"), ID: fmt.Sprint(ids), Depth: 1})
			},
			"remove": func(t *rapid.T) { p.RemoveFleet(name.Draw(t, "fleet")) },
			"route": func(t *rapid.T) {
				r := keyspace.Range(rapid.Uint64Range(2, 15).Draw(t, "range"))
				id := "unknown"
				if f := p.fleets[name.Draw(t, "fleet")]; f != nil {
					id = f.ID
				}
				p.SetRoutes(id, []lease.Route{routeAt(r, rapid.Uint64Range(1, 5).Draw(t, "epoch"))})
			},
			"follow": func(t *rapid.T) {
				held := map[*Hint]func() *Hint{}
				for _, v := range f.views {
					for _, r := range keyspace.Level(3) {
						held[v.Find(r.First())] = func() *Hint { return v.Find(r.First()) }
					}
				}
				f.catchUp(p)
				for hint, find := range held {
					if find() != hint && hint.Current.Err() == nil {
						t.Fatalf("whoever waits on %v was not told of %v", hint.Route, find().Route)
					}
				}
				if len(f.views) != len(p.fleets) {
					t.Fatalf("the follower has %d fleets of %d", len(f.views), len(p.fleets))
				}
				for name, want := range p.fleets {
					for _, r := range keyspace.Level(3) {
						_, route, _ := keyspace.Lookup(want.routes, r.First(), keyspace.MaxDepth)
						if v := f.views[name]; *v.Fleet() != want.Fleet || v.Find(r.First()).Node != route.Node {
							t.Fatalf("%s, range %s: got %v, want %v", name, r, v.Find(r.First()).Route, route)
						}
					}
				}
			},
		})
	})
}

func level(depth int, epoch uint64) []lease.Route {
	var routes []lease.Route
	for _, r := range keyspace.Level(depth) {
		routes = append(routes, routeAt(r, epoch))
	}
	return routes
}

func TestADeltaHasOnlyWhatChangedUntilHistoryRunsOut(t *testing.T) {
	p, f := NewPublisher(), newFollower(t)
	p.SetFleet(Fleet{Name: "a", ID: "1", Depth: 16})
	p.SetRoutes("1", level(16, 1))
	f.catchUp(p)
	p.SetRoutes("1", append(level(16, 1), routeAt(1<<16, 2)))
	if delta := f.catchUp(p); delta.Whole || len(ungroup(delta.Fleets[0].Holdings)) != 1 {
		t.Errorf("one move made a delta of %d routes", len(ungroup(delta.Fleets[0].Holdings)))
	}
	for epoch := range uint64(3) {
		p.SetRoutes("1", level(16, 3+epoch))
	}
	if delta := f.catchUp(p); !delta.Whole || f.views["a"].Find(0).Epoch != 5 {
		t.Errorf("a follower that lagged far got to epoch %d", f.views["a"].Find(0).Epoch)
	}
}

func TestNewsOfADeletedFleetDoesNotReachItsNamesake(t *testing.T) {
	p, f := NewPublisher(), newFollower(t)
	p.SetFleet(Fleet{Name: "a", ID: "a"})
	p.SetFleet(Fleet{Name: "a", ID: "again"})
	p.SetRoutes("a", level(0, 9))
	p.SetDamaged("a", "node", true)
	p.SetRoutes("again", level(0, 1))
	if f.catchUp(p); f.views["a"].Find(0).Epoch != 1 || f.views["a"].Damaged("node") {
		t.Errorf("the new fleet has the route %v", f.views["a"].Find(0).Route)
	}
}

// BenchmarkStep times one node's move, from the publisher into a table of 65,536 ranges.
func BenchmarkStep(b *testing.B) {
	p, f := NewPublisher(), newFollower(b)
	p.SetFleet(Fleet{Name: "a", ID: "1", Depth: 16})
	routes := level(16, 1)
	p.SetRoutes("1", routes)
	f.catchUp(p)
	for b.Loop() {
		for i := range routes[:64] {
			routes[i].Epoch++
		}
		p.SetRoutes("1", routes[:64])
		f.catchUp(p)
	}
}
