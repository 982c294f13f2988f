package routes

import (
	"fmt"
	"testing"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/lease"
)

func TestAnAtlasGivesANodeEveryRouteAndUndoesNoNewerOne(t *testing.T) {
	const depth = 10
	var routes []lease.Route
	for i, r := range keyspace.Level(depth) {
		routes = append(routes, lease.Route{Range: r, Epoch: 3, Node: lease.Node{Name: fmt.Sprint("n", i%16), Addr: fmt.Sprint("host:", i%16), Release: 2}})
	}
	p := NewPublisher()
	p.SetFleet(Fleet{Name: "notes", ID: "id", Depth: depth})
	p.SetRoutes("id", routes)
	atlas, view := p.Atlas("id"), OfOwnFleet(t.Context(), record.Store{Clock: clock.System()}, depth)
	if len(atlas) > 4*len(routes) || p.Atlas("other") != nil {
		t.Errorf("%d routes take %d bytes, and an unknown fleet's %d", len(routes), len(atlas), len(p.Atlas("other")))
	}
	if err := view.LearnAtlas(atlas[:len(atlas)-1]); err == nil {
		t.Error("an atlas that was cut short was taken")
	}
	routes[0].Epoch, routes[0].Node.Name = 4, "heir"
	view.Learn(routes[:1])
	if err := view.LearnAtlas(atlas); err != nil {
		t.Fatal(err)
	}
	for _, want := range routes {
		if got := view.Find(want.Range.First()).Route; got != want {
			t.Fatalf("the route is %+v, want %+v", got, want)
		}
	}
}
