package admin

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/protocol/cluster"
	"sluice.dev/sluice/internal/protocol/compare"
	"sluice.dev/sluice/internal/protocol/fleet"
)

const guardedFile = "name: notes\npolicy: {secondPerson: true}\nrollout: {stages: [{percent: 50, manual: true}]}\n"

// member gives orders about "notes" with one token.
type member struct {
	*world
	as *Client
}

func (w *world) member(name string, role Role) member {
	return member{w, w.clientWith(w.token(name, role, ""))}
}

func orderOf[T any](m member, e Endpoint[Change[T], Receipt], with T, o fleet.Order) error {
	o.Seen = m.fleet("notes").Seen()
	_, err := e.Call(m.t.Context(), m.as, NewChange("notes", with).Under(o))
	return err
}

func (m member) steers(e Endpoint[Change[None], Receipt]) error {
	return orderOf(m, e, None{}, fleet.Order{Force: e == Resume})
}

func (m member) ships(text string, p Program, o fleet.Order) error {
	p.Digest = digestOf([]byte(text))
	_, err := m.bucket.Put(m.t.Context(), cluster.ProgramKey(p.Digest), []byte("compressed"), bucket.Condition{})
	m.must(err)
	return orderOf(m, Deploy, p, o)
}

func (m member) deploys(text string) error { return m.ships(text, Program{}, fleet.Order{}) }

func (m member) sets(e Endpoint[Change[fleet.Edit], Receipt], name string, o fleet.Order) error {
	return orderOf(m, e, fleet.Edit{Set: map[string]string{name: "1"}}, o)
}

func (m member) applies(text string) error {
	file, err := fleet.ParseFile([]byte(text))
	m.must(err)
	return orderOf(m, Apply, file, fleet.Order{})
}

func (m member) deletes() error { return orderOf(m, Delete, m.fleet("notes").ID, fleet.Order{}) }

// refused fails unless an order was refused with a status and some words.
func (w *world) refused(err error, status int, words string) {
	w.t.Helper()
	if statusOf(err) != status || !strings.Contains(err.Error(), words) {
		w.t.Fatalf("got %v; want status %d and %q", err, status, words)
	}
}

var totalDiffers = fleet.Comparison{Unaccepted: 1, Differences: []compare.Difference{{Route: "GET /cart", Spot: compare.Spot{Path: "body.total", Kind: compare.Type}}}}

func (w *world) holdForDifference() {
	w.progress("notes", func(p *fleet.Progress, newest int) {
		p.Rollout = fleet.Rollout{Release: newest, Comparison: new(totalDiffers)}
	})
}

func TestAFreezeRefusesEveryReleaseButARollback(t *testing.T) {
	w := newWorld(t)
	ada, boss := w.member("ada", Deployer), w.member("boss", Admin)
	w.must(ada.deploys("never served"))
	w.must(ada.deploys("live"))
	w.complete("notes")
	sale := fleet.Freeze{Reason: "the sale", Until: time.Now().Add(time.Hour)}
	w.refused(orderOf(ada, Freeze, sale, fleet.Order{}), http.StatusForbidden, "role admin")
	w.refused(orderOf(boss, Freeze, fleet.Freeze{Reason: " "}, fleet.Order{}), http.StatusBadRequest, "--reason")
	w.refused(orderOf(boss, Freeze, fleet.Freeze{Reason: "late", Until: time.Now().Add(-time.Hour)}, fleet.Order{}), http.StatusBadRequest, "past")
	w.must(orderOf(boss, Freeze, sale, fleet.Order{}))

	for _, err := range []error{
		ada.deploys("next"), boss.ships("next", Program{Options: fleet.Options{Urgent: true}}, fleet.Order{Force: true}),
		ada.sets(Env, "A", fleet.Order{}), ada.sets(Secrets, "B", fleet.Order{Urgent: true}),
		ada.applies("name: notes\nlimits: {memory: 1GiB}"), orderOf(ada, Rollback, 2, fleet.Order{}), boss.deletes(),
	} {
		w.refused(err, http.StatusConflict, "the sale")
	}
	if f := w.fleet("notes"); f.Newest().Number != 3 || len(f.Config.Env)+len(f.Config.Secrets) > 0 {
		t.Fatalf("a refused order has left %+v", f)
	}
	w.must(ada.applies("name: notes\nnodes: 3"))
	w.must(orderOf(ada, Rollback, 0, fleet.Order{}))
	w.complete("notes")
	w.refused(ada.deploys("next"), http.StatusConflict, "the sale")

	w.ahead.Store(int64(2 * time.Hour))
	w.must(ada.deploys("next"))
	w.must(orderOf(boss, Freeze, fleet.Freeze{Reason: "an incident"}, fleet.Order{}))
	w.refused(ada.steers(Unfreeze), http.StatusForbidden, "role admin")
	w.must(boss.steers(Unfreeze))
	w.must(ada.deploys("later"))
}

func TestAnAuthorCannotLetAReleasePass(t *testing.T) {
	for name, c := range map[string]struct {
		hold  func(*world)
		order func(member) error
	}{
		"accept": {(*world).holdForDifference, func(m member) error { return m.steers(Accept) }},
		"accept a path": {(*world).holdForDifference, func(m member) error {
			return orderOf(m, Accept, None{}, fleet.Order{AcceptPaths: fleet.Paths{"GET /cart=body.total"}})
		}},
		"overrule": {func(w *world) { w.condemn("errors") }, func(m member) error { return m.steers(Resume) }},
		"promote": {func(w *world) {
			w.progress("notes", func(p *fleet.Progress, newest int) { p.Rollout = fleet.Rollout{Release: newest, Passed: 1} })
		}, func(m member) error { return m.steers(Promote) }},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			w.apply(guardedFile)
			token := w.token("ada", Admin, "")
			selves := []member{{w, w.clientWith(token)}, {w, w.clientWith(w.session(token))}}
			for _, alias := range []string{"alias", "alias-of-alias"} {
				text := NewToken()
				_, err := CreateToken.Call(t.Context(), w.clientWith(token), Token{Name: alias, Role: Admin, Hash: fleet.HashToken(text), Person: "bob"})
				w.must(err)
				token, selves = text, append(selves, member{w, w.clientWith(text)})
			}
			bob, cy := w.member("bob", Deployer), w.member("cy", Deployer)
			w.must(selves[2].deploys("ada's"))
			w.must(bob.sets(Env, "A", fleet.Order{On: fleet.OnNewest}))
			c.hold(w)
			for _, author := range append(selves, bob) {
				w.refused(c.order(author), http.StatusForbidden, "is an author of release 3")
			}
			w.must(c.order(cy))
		})
	}
}

func TestAnAuthorTakesNoShortcut(t *testing.T) {
	w := newWorld(t)
	w.apply(guardedFile)
	ada, bob := w.member("ada", Admin), w.member("bob", Deployer)
	w.refused(ada.ships("a", Program{Options: fleet.Options{Urgent: true}}, fleet.Order{}), http.StatusForbidden, "--urgent")
	w.refused(ada.sets(Secrets, "A", fleet.Order{Urgent: true}), http.StatusForbidden, "--urgent")
	for words, o := range map[string]fleet.Order{"--accept": {Accept: fleet.Routes{"all"}}, "--accept-path": {AcceptPaths: fleet.Paths{"a=b"}}, "--force": {Force: true}} {
		w.refused(ada.ships("a", Program{}, o), http.StatusForbidden, words)
		w.refused(ada.sets(Env, "A", o), http.StatusForbidden, words)
	}
	w.must(ada.deploys("a"))
	w.condemn("errors")
	w.refused(ada.ships("a", Program{}, fleet.Order{Force: true}), http.StatusForbidden, "--force")
	w.must(bob.ships("a", Program{}, fleet.Order{Force: true}))

	w.must(orderOf(ada, Rollback, 0, fleet.Order{Force: true, Accept: fleet.Routes{"all"}}))
	w.refused(orderOf(ada, Rollback, 2, fleet.Order{Accept: fleet.Routes{"all"}}), http.StatusForbidden, "--accept")
	w.must(orderOf(bob, Rollback, 2, fleet.Order{}))
	w.holdForDifference()
	w.refused(ada.steers(Accept), http.StatusForbidden, "is an author")
}

func TestAReportCountsOnceSomebodyElseHasAcceptedIt(t *testing.T) {
	w := newWorld(t)
	w.apply(guardedFile)
	ada, bob := w.member("ada", Deployer), w.member("bob", Deployer)
	filer := &server{store: record.Store{Bucket: w.bucket, Clock: clock.System()}}
	id, err := filer.fileReport(t.Context(), w.fleet("notes"), dryRunShelf, &totalDiffers)
	w.must(err)
	w.refused(orderOf(bob, AcceptReport, strings.Repeat("0", 40), fleet.Order{}), http.StatusConflict, "has no report")
	w.must(orderOf(ada, AcceptReport, id, fleet.Order{}))
	w.refused(ada.ships("a", Program{AcceptReport: id}, fleet.Order{}), http.StatusForbidden, "somebody else must accept the report")
	w.must(orderOf(bob, AcceptReport, id, fleet.Order{}))
	w.must(ada.ships("a", Program{AcceptReport: id}, fleet.Order{}))
	if f := w.fleet("notes"); !f.Accepts(f.Newest())(totalDiffers.Differences[0]) {
		t.Error("the release would wait for the report's difference")
	}
	w.ahead.Store(int64(8 * 24 * time.Hour))
	w.refused(ada.ships("b", Program{AcceptReport: id}, fleet.Order{}), http.StatusForbidden, "somebody else must accept the report")
	w.must(ada.ships("b", Program{AcceptReport: w.fleet("notes").ReportOf(nil).ID}, fleet.Order{}))
}

func TestOnlyAnAdminChangesThePolicyOrWeakensTheRules(t *testing.T) {
	w := newWorld(t)
	ada, boss, chief := w.member("ada", Deployer), w.member("boss", Admin), w.member("chief", Admin)
	w.refused(ada.applies(guardedFile), http.StatusForbidden, "change policy")
	w.must(boss.applies(guardedFile))
	w.refused(ada.applies(strings.Replace(guardedFile, "true", "false", 1)), http.StatusForbidden, "change policy")
	w.must(ada.applies(guardedFile + "nodes: 2"))
	weaker := strings.Replace(guardedFile, ", manual: true", "", 1)
	w.refused(ada.applies(weaker), http.StatusForbidden, "weaken rollout.stages")
	w.refused(chief.applies(weaker+"env: {A: b}"), http.StatusForbidden, "weaken rollout.stages")
	w.must(boss.deploys("a"))
	w.refused(boss.applies(weaker), http.StatusForbidden, "weaken rollout.stages")
	w.must(chief.applies(weaker))
	w.refused(boss.deletes(), http.StatusForbidden, "without the policy first")
	w.must(boss.applies("name: notes"))
	w.must(boss.deletes())
}

func TestUnderThePolicyAPauseIsItsGivers(t *testing.T) {
	w := newWorld(t)
	w.apply(guardedFile)
	ada, bob, boss := w.member("ada", Deployer), w.member("bob", Deployer), w.member("boss", Admin)
	w.must(ada.deploys("a"))
	w.must(bob.steers(Pause))
	w.must(ada.steers(Pause))
	w.refused(ada.steers(Resume), http.StatusForbidden, "bob has paused")
	w.must(orderOf(ada, Rollback, 0, fleet.Order{}))
	if w.fleet("notes").IsHeldByPause() {
		t.Fatal("the pause holds the rollback")
	}
	w.must(ada.deploys("a"))
	if !w.fleet("notes").IsHeldByPause() {
		t.Fatal("a rollback has lifted the pause")
	}
	w.must(boss.steers(Resume))
	w.must(ada.steers(Pause))
	w.must(ada.steers(Resume))
}
