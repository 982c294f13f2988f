package admin

import (
	"net/http"
	"slices"
	"strings"
	"testing"

	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/migration"
	"sluice.dev/sluice/internal/testkit"
)

// deployAnother makes a release of a program that the fleet has not had.
func (w *world) deployAnother() {
	w.edit(func() {
		w.fleets["notes"] = w.fleets["notes"].Deploy("another", "deploy", fleet.Options{}, w.fleets["notes"].Created)
	})
}

func waysToChangeSettings(w *world) map[string]func(fleet.Order) (Receipt, error) {
	return map[string]func(fleet.Order) (Receipt, error){
		"apply":  send(w, Apply, testkit.Must(fleet.ParseFile([]byte("name: notes\nenv: {A: b}")))),
		"env":    send(w, Env, fleet.Edit{Set: map[string]string{"A": "b"}}),
		"secret": send(w, Secrets, fleet.Edit{Set: map[string]string{"A": "b"}}),
	}
}

func TestAChangeOfSettingsGetsOnlyTheProgramThatItsAuthorChose(t *testing.T) {
	for _, way := range []string{"apply", "env", "secret"} {
		for _, on := range []fleet.On{fleet.OnLive, fleet.OnNewest} {
			w := newWorld(t)
			change := waysToChangeSettings(w)[way]
			w.deployAnother()
			if _, err := change(fleet.Order{Force: true}); statusOf(err) != http.StatusConflict || w.fleet("notes").Newest().Number != 2 {
				t.Fatalf("%s without a choice: %v", way, err)
			}
			receipt := testkit.Must(change(fleet.Order{On: on, Urgent: true}))
			f := w.fleet("notes")
			made, want := f.Newest(), map[fleet.On]string{fleet.OnLive: w.program, fleet.OnNewest: "another"}[on]
			if receipt.Release != made.Number || made.Digest != want || !made.Urgent || made.SkipsStops() || len(made.Config.Env)+len(made.Config.Secrets) != 1 {
				t.Errorf("%s on %s made %+v", way, on, made)
			}
			if rolledBack := slices.ContainsFunc(f.Releases, func(r fleet.Release) bool { return r.RollbackTo == 1 && r.By == RootName }); rolledBack != (on == fleet.OnLive) {
				t.Errorf("%s on %s: the releases are %+v", way, on, f.Releases)
			}
			if again := testkit.Must(change(fleet.Order{On: on})); !again.Unchanged {
				t.Errorf("%s on %s: a repeat made release %d", way, on, again.Release)
			}
		}
	}
}

func TestAFileThatChangesNoSettingRollsNothingBack(t *testing.T) {
	for _, on := range []fleet.On{"", fleet.OnLive} {
		w := newWorld(t)
		w.deployAnother()
		testkit.Must(send(w, Apply, testkit.Must(fleet.ParseFile([]byte("name: notes\nnodes: 3"))))(fleet.Order{On: on}))
		if f := w.fleet("notes"); f.Newest().Number != 2 || f.Spec.Nodes.Min != 3 {
			t.Errorf("on %q: the fleet has %+v and %+v", on, f.Releases, f.Spec.Nodes)
		}
	}
}

func TestAChangeForTheLiveProgramBringsNoReplacedSecretBack(t *testing.T) {
	w := newWorld(t)
	w.deployAnother()
	setKey := func(value string, on fleet.On) error {
		_, err := send(w, Secrets, fleet.Edit{Set: map[string]string{"KEY": value}})(fleet.Order{On: on})
		return err
	}
	w.must(setKey("new", fleet.OnNewest))
	for way, change := range waysToChangeSettings(w) {
		if _, err := change(fleet.Order{On: fleet.OnLive}); statusOf(err) != http.StatusConflict || !strings.Contains(err.Error(), "KEY") || w.fleet("notes").Newest().Number != 3 {
			t.Errorf("%s: %v", way, err)
		}
	}
	w.must(setKey("new", fleet.OnLive))
}

func TestAChangeForTheLiveProgramHasARollbacksTrial(t *testing.T) {
	for _, way := range []string{"apply", "env", "secret"} {
		w := newWorld(t)
		change := waysToChangeSettings(w)[way]
		w.deployAnother()
		w.progress("notes", func(p *fleet.Progress, newest int) {
			p.Migrations, p.MigrationCounts = p.Migrations.With(newest, migration.List{Scripts: []migration.Digest{1, 2}}), map[int]int{1: 1}
		})
		if _, err := change(fleet.Order{On: fleet.OnLive}); statusOf(err) != http.StatusConflict || !strings.Contains(err.Error(), "legacy") || w.fleet("notes").Newest().Number != 2 {
			t.Fatalf("%s: %v", way, err)
		}
		if receipt, err := change(fleet.Order{On: fleet.OnLive, Force: true}); err != nil || receipt.Program != w.program {
			t.Errorf("%s by force: %+v, %v", way, receipt, err)
		}
	}
}

func TestOnlyAnAdminEndsAnAdminsPause(t *testing.T) {
	w := newWorld(t)
	deployer := w.clientWith(w.token("ci", Deployer, ""))
	steer := func(c *Client, e Endpoint[Change[None], Receipt]) error {
		_, err := e.Call(t.Context(), c, NewChange("notes", None{}).Under(w.seen()))
		return err
	}
	expect := func(when string, paused, held bool) {
		t.Helper()
		if f := w.fleet("notes"); f.Paused != paused || f.IsHeldByPause() != held {
			t.Fatalf("%s: paused is %v, and held is %v", when, f.Paused, f.IsHeldByPause())
		}
	}
	w.must(steer(w.client, Pause))
	w.must(steer(deployer, Pause))
	if err := steer(deployer, Resume); statusOf(err) != http.StatusForbidden {
		t.Errorf("a deployer's resume: %v", err)
	}
	w.deployAnother()
	testkit.Must(Rollback.Call(t.Context(), deployer, NewChange("notes", 0).Under(w.seen())))
	expect("after a deployer's rollback", true, false)
	w.deployAnother()
	expect("after the next deploy", true, true)
	testkit.Must(Rollback.Call(t.Context(), deployer, NewChange("notes", 2).Under(w.seen())))
	expect("after a rollback to a release that was held", true, true)
	testkit.Must(waysToChangeSettings(w)["env"](fleet.Order{On: fleet.OnLive}))
	expect("after a change for the live program", true, true)
	w.must(steer(w.client, Resume))
	expect("after an admin's resume", false, false)

	w.must(steer(deployer, Pause))
	w.must(steer(deployer, Resume))
	w.must(steer(w.client, Pause))
	testkit.Must(send(w, Rollback, 1)(w.seen()))
	expect("after an admin's rollback", false, false)
}
