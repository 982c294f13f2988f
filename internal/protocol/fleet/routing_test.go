package fleet

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/testkit"
)

// routedFile has a group, and leads /r/ID to cells with a prefix. Without one it has no routes.
func routedFile(prefix, more string) string {
	if prefix == "" {
		return "name: notes\ngroups: {acme: [room.acme]}"
	}
	return fmt.Sprintf("name: notes\ngroups: {acme: [room.acme]}\nroutes: [{path: '/r/{id}', cell: '%s.{id}'}%s]", prefix, more)
}

const mcpRoute = ", {path: /mcp, cell: tools}"

func (w *week) cellOf(path string) string {
	segments := strings.Split(path, "/")
	cell, _ := w.Routing().TableFor(segments).CellOf(segments)
	return cell
}

func newRoutedWeek(t *testing.T) *week {
	w := &week{t: t}
	w.do(w.apply(routedFile("room", "")))
	w.deploy("p")
	w.end()
	return w
}

// No order moves a path to another cell. Only the end of a rollout does, if that had moves to accept and no group is held.
func TestAPathChangesItsCellOnlyAtTheEndOfARolloutThatSaidSo(t *testing.T) {
	moved := 0
	for seed := range uint64(300) {
		draw, w := rand.New(rand.NewPCG(seed, 0)), newRoutedWeek(t)
		for step := range 40 {
			before, mayMove := *w, false
			next, err := w.Fleet, error(nil)
			switch draw.IntN(8) {
			case 0, 1:
				next, err = w.apply(routedFile([]string{"", "room", "hall"}[draw.IntN(3)], []string{"", mcpRoute}[draw.IntN(2)]))
			case 2:
				next = w.Deploy(fmt.Sprint("program ", step), "", Options{Urgent: true}, monday)
			case 3:
				next, err = w.Rollback(draw.IntN(w.Newest().Number+1), monday)
			case 4:
				next, err = w.Hold(Hold{Group: "acme", Until: monday.Add(time.Hour)}, monday)
			case 5:
				next, err = w.Unhold("acme", at(monday))
			case 6:
				next.Progress = w.Progress.After(1+draw.IntN(w.Newest().Number), Judged{Verdict: "bad"})
			default:
				mayMove = len(w.RouteMoves(w.Newest())) > 0 && (len(w.Holds) == 0 || w.Newest().RollbackTo != 0)
				w.end()
				next = w.Fleet
			}
			if err == nil && w.checkHeldRoutes(next) == nil {
				w.Fleet = next
			}
			for _, path := range []string{"r/acme", "mcp"} {
				was, is := before.cellOf(path), w.cellOf(path)
				if was == "" || is == "" || was == is {
					continue
				}
				if moved++; !mayMove || w.Routing().FormerRelease == before.Routing().FormerRelease {
					t.Fatalf("seed %d, step %d: /%s has gone from %q to %q, with %+v", seed, step, path, was, is, w.Routing())
				}
			}
		}
	}
	if moved < 100 {
		t.Errorf("only %d paths have moved", moved)
	}
}

func TestAHoldAndAMoveOfPathsRefuseEachOther(t *testing.T) {
	w := newRoutedWeek(t)
	hold := func() Fleet { return testkit.Must(w.Hold(Hold{Group: "acme", Until: monday.Add(time.Hour)}, monday)) }
	expect := func(next Fleet, want string) {
		t.Helper()
		if err := w.Permit(next, Actor{Admin: true}, Shortcuts{}, at(monday)); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
	free := w.Fleet
	w.Fleet = hold()
	expect(testkit.Must(w.apply(routedFile("hall", ""))), "sluice group unhold notes acme")
	expect(testkit.Must(w.apply(routedFile("room", mcpRoute))), "<nil>")
	w.Fleet = free
	w.do(w.apply(routedFile("hall", "")))
	expect(hold(), "no group can be held")
}

func TestARollbackWaitsOnlyIfPathsGetOtherCells(t *testing.T) {
	for file, waits := range map[string]bool{routedFile("hall", ""): true, routedFile("room", mcpRoute): false} {
		w := newRoutedWeek(t)
		w.do(w.apply(file))
		w.end()
		if plan := testkit.Must(w.PlanRollback(RollbackWish{})); plan.MovesPaths != waits || plan.Release().SkipsStops() == waits {
			t.Errorf("from %s: got %+v", file, plan)
		}
	}
}

// Sluice 0.6.0 let routes move while a group was held.
func TestAGroupThatIsHeldOnOtherRoutesKeepsItsPaths(t *testing.T) {
	w := newRoutedWeek(t)
	w.do(w.Hold(Hold{Group: "acme", Until: monday.Add(time.Hour)}, monday))
	w.do(w.apply(routedFile("hall", "")))
	w.end(Kept{Group: "acme", Release: 1})
	if held, other := w.cellOf("r/acme"), w.cellOf("r/ada"); held != "room.acme" || other != "hall.ada" {
		t.Errorf("the paths lead to %q and %q", held, other)
	}
}

// Whatever is held or let go after a move, and however far the cells have caught up, no path goes back to its old cell.
func TestNoHoldTakesAPathBack(t *testing.T) {
	cells, refused := []string{"acme", "ada", "bob"}, 0
	for seed := range uint64(200) {
		draw, w := rand.New(rand.NewPCG(seed, 0)), newRoutedWeek(t)
		w.do(w.Hold(Hold{Group: "acme", Until: monday.Add(time.Hour)}, monday))
		w.do(w.apply(routedFile("hall", "")))
		w.end(Kept{Group: "acme", Release: 1})
		for range 12 {
			before := *w
			next, err := w.Fleet, error(nil)
			switch draw.IntN(6) {
			case 0, 1:
				next, err = w.Hold(Hold{Group: "acme", Until: monday.Add(time.Hour)}, monday)
			case 2:
				next, err = w.Unhold("acme", at(monday))
			case 3:
				next, err = w.apply(strings.Replace(routedFile("hall", ""), "room.acme", "room."+cells[draw.IntN(len(cells))], 1))
			case 4: // The controller names the group whose cells are left behind.
				if len(w.Progress.Kept) > 0 {
					next.Progress.Kept = []Kept{{Group: map[bool]string{true: "acme"}[w.IsHeld("acme")], Release: 1}}
				}
			case 5:
				if !w.IsHeld("acme") {
					next.Progress.Kept = nil
				}
			}
			if err == nil && w.checkHeldRoutes(next) == nil {
				w.Fleet = next
			} else if refused++; len(w.Progress.Kept) == 0 {
				t.Fatalf("seed %d: an order is refused, though all cells have caught up", seed)
			}
			for _, cell := range cells {
				if was, is := before.cellOf("r/"+cell), w.cellOf("r/"+cell); was != is && (is != "hall."+cell || w.Routing().HasSameMoves(before.Routing())) {
					t.Fatalf("seed %d: a path has gone from %q to %q", seed, was, is)
				}
			}
		}
	}
	if refused < 100 {
		t.Errorf("only %d orders were refused", refused)
	}
}

func TestPathsDoNotMoveBesideAnOlderGateway(t *testing.T) {
	w := newRoutedWeek(t)
	for _, c := range []struct {
		file     string
		protocol int
		refused  bool
	}{{routedFile("hall", ""), 7, true}, {routedFile("hall", ""), 8, false}, {routedFile("room", mcpRoute), 7, false}} {
		cluster := []Process{{Role: "controller", Protocol: 7}, {Role: "gateway", Name: "g", Protocol: c.protocol}}
		if err := w.CheckGateways(testkit.Must(w.apply(c.file)), cluster); (err != nil) != c.refused {
			t.Errorf("%+v: got %v", c, err)
		}
	}
}

func TestARecordWithRoutesHasAFormatThatAGatewayWithoutThemRefuses(t *testing.T) {
	w := &week{t: t}
	for _, c := range []struct{ prefix, want string }{{"", `"format":2`}, {"room", `"format":4`}} {
		w.do(w.apply(routedFile(c.prefix, "")))
		if stored := string(testkit.Must(record.Encode(1, w.Fleet))); !strings.Contains(stored, c.want) {
			t.Errorf("got %.60s, want %s", stored, c.want)
		}
	}
}
