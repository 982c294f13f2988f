package admin

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"sluice.dev/sluice/internal/protocol/fleet"
)

// showInTurn has each status of the fleet go through the next of some edits. The last stays.
func (w *world) showInTurn(edits ...func(*fleet.Status)) {
	w.edit(func() {
		w.embellish = func(s *fleet.Status) {
			edits[0](s)
			if len(edits) > 1 {
				edits, w.version = edits[1:], w.version+1
			}
		}
	})
}

func TestTheWaitForACatchUpLooksAtTheGroup(t *testing.T) {
	w := newWorld(t)
	stands := func(newest int, done bool, group int) func(*fleet.Status) {
		return func(s *fleet.Status) {
			s.Release, s.Done, s.Groups = newest, done, []fleet.GroupStatus{{Name: "acme", Cells: 1, Releases: []int{group}}}
		}
	}
	w.showInTurn(stands(2, false, 1), stands(2, true, 1), stands(3, false, 1), stands(3, false, 3))
	if release, err := w.client.AwaitCatchUp(t.Context(), Receipt{Fleet: "notes"}, "acme"); release != 3 || err != nil {
		t.Errorf("the wait goes on with release %d: %v", release, err)
	}
}

func TestTheWaitForAHoldEndsOnceItIsInForce(t *testing.T) {
	w := newWorld(t)
	stands := func(awaits string, release int) func(*fleet.Status) {
		return func(s *fleet.Status) {
			s.Groups = []fleet.GroupStatus{{Name: "acme", Hold: &fleet.Hold{}, HoldAwaits: awaits, Releases: []int{release}}}
		}
	}
	w.showInTurn(stands("cells are on the move", 1), stands("", 2))
	if group, err := w.client.AwaitHold(t.Context(), Receipt{Fleet: "notes"}, "acme"); err != nil || group.Releases[0] != 2 {
		t.Errorf("the group is %+v: %v", group, err)
	}
}

func TestADashboardsLinkGoesByTheClustersClock(t *testing.T) {
	w := newWorld(t)
	w.ahead.Store(int64(-9 * 24 * time.Hour)) // The leader's own clock is nine days ahead.
	link := w.session(w.token("bob", Viewer, ""))
	for _, c := range []struct {
		passes time.Duration
		want   int
	}{{11 * time.Hour, http.StatusOK}, {2 * time.Hour, http.StatusUnauthorized}} {
		w.ahead.Add(int64(c.passes))
		if got := w.knock(link, string(Status), "notes"); got != c.want {
			t.Errorf("after another %s the link gets %d", c.passes, got)
		}
	}
}

func TestTheDashboardSaysWhoseRollbackEndsAPause(t *testing.T) {
	w := newWorld(t)
	w.must(w.member("ada", Deployer).deploys("ada's"))
	_, err := Pause.Call(t.Context(), w.client, NewChange("notes", None{}).Under(w.seen()))
	w.must(err)
	for client, ends := range map[*Client]bool{w.client: true, w.clientWith(w.token("bob", Deployer, "")): false} {
		d, err := Describe.Call(t.Context(), client, Ref{"notes"})
		if w.must(err); slices.Contains(d.RollbackChanges, "The pause ends.") != ends {
			t.Errorf("the dialog says %q", d.RollbackChanges)
		}
	}
}
