package admin

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"sluice.dev/sluice/internal/protocol/fleet"
)

const groupedFile = `name: notes
policy: {secondPerson: true}
groups: {staff: [a], beta: [b], acme: [c, d], rest: [e]}
rollout: {stages: [{group: staff, manual: true}, {group: beta}]}`

// groupedWorld has a release of ada's at its first stage.
func groupedWorld(t *testing.T) (w *world, ada, bob member) {
	w = newWorld(t)
	w.apply(groupedFile)
	ada, bob = w.member("ada", Deployer), w.member("bob", Deployer)
	w.must(ada.deploys("ada's"))
	return w, ada, bob
}

func TestAnAuthorCannotBringCellsAheadOfAManualStage(t *testing.T) {
	w, ada, _ := groupedWorld(t)
	for _, edit := range [][2]string{
		{"staff: [a]", "staff: [a, customer]"},
		{"staff: [a]", "staff: [customer]"},
		{"stages: [", "stages: [{group: rest}, "},
		{"{group: staff, manual: true}, {group: beta}", "{group: beta}, {group: staff, manual: true}"},
	} {
		w.refused(ada.applies(strings.Replace(groupedFile, edit[0], edit[1], 1)), http.StatusForbidden, "would weaken")
	}
	w.must(ada.applies(strings.Replace(groupedFile, "rest: [e]", "rest: [f, g]", 1)))
}

func TestAHoldBelongsToWhoeverGaveIt(t *testing.T) {
	w, ada, bob := groupedWorld(t)
	holds := func(m member, lasts time.Duration) error {
		return orderOf(m, HoldGroup, fleet.Hold{Group: "acme", Until: time.Now().Add(lasts), Person: "ada"}, fleet.Order{})
	}
	w.must(holds(bob, time.Hour))
	for _, err := range []error{
		orderOf(ada, UnholdGroup, "acme", fleet.Order{}), holds(ada, time.Minute), holds(ada, 2*time.Hour),
		ada.applies(strings.Replace(groupedFile, "[c, d]", "[c]", 1)),
	} {
		w.refused(err, http.StatusForbidden, "bob holds the group acme")
	}
	w.must(ada.applies(strings.Replace(groupedFile, "[c, d]", "[c, d, f]", 1)))
	w.must(orderOf(ada, Rollback, 0, fleet.Order{}))
	w.must(orderOf(bob, UnholdGroup, "acme", fleet.Order{}))
	w.must(holds(bob, time.Hour))
	w.must(orderOf(w.member("boss", Admin), UnholdGroup, "acme", fleet.Order{}))
}

func TestASecondPersonCanHurryAHotfix(t *testing.T) {
	w, ada, bob := groupedWorld(t)
	urgent := Program{Options: fleet.Options{Urgent: true}}
	withSetting := urgent
	withSetting.Env = map[string]string{"A": "1"}
	for _, err := range []error{
		ada.ships("ada's", urgent, fleet.Order{}), bob.ships("bob's", urgent, fleet.Order{}), bob.ships("ada's", withSetting, fleet.Order{}),
		bob.sets(Env, "A", fleet.Order{Urgent: true, On: fleet.OnNewest}),
	} {
		w.refused(err, http.StatusForbidden, "--urgent")
	}
	w.must(bob.ships("ada's", urgent, fleet.Order{Join: true}))
	if !w.fleet("notes").Newest().Urgent {
		t.Error("the release stops at its stages")
	}
}

func TestAQueuedDeploysFilesMayOnlyRepeatWhatTheFleetHas(t *testing.T) {
	w := newWorld(t)
	ada := w.member("ada", Deployer)
	w.progress("notes", func(p *fleet.Progress, newest int) { p.Rollout = fleet.Rollout{Release: newest, Ended: time.Now()} })
	queues := func(text, setting, secret string) error {
		files := fleet.Alongside{Env: map[string]string{"A": setting}, Secrets: map[string]string{"B": secret}}
		return ada.ships(text, Program{Queue: true, Alongside: files}, fleet.Order{})
	}
	w.must(queues("has nothing to wait for", "1", "1"))
	w.refused(queues("next", "2", "1"), http.StatusConflict, "import those first")
	w.refused(queues("next", "1", "2"), http.StatusConflict, "import those first")
	w.must(queues("next", "1", "1"))
	if f := w.fleet("notes"); f.Queued == nil || f.Newest().Number != 2 || f.Config.Env["A"] != "1" {
		t.Errorf("the fleet is %+v", f)
	}
}
