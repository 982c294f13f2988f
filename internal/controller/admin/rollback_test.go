package admin

import (
	"context"
	"net/http"
	"slices"
	"strings"
	"testing"

	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/migration"
)

// TryRollback fails every trial, so a rollback that is made has had none.
func (fakeController) TryRollback(context.Context, string, fleet.RollbackPlan) (fleet.RollbackTrial, error) {
	return fleet.RollbackTrial{Failure: "no such column: legacy"}, nil
}

func TestTheAPIRefusesARollbackThatFailsItsTrialUnlessItIsForced(t *testing.T) {
	w := newWorld(t)
	w.deploy(fleet.Options{})
	w.progress("notes", func(p *fleet.Progress, newest int) {
		p.Migrations, p.MigrationCounts = p.Migrations.With(newest, migration.List{Scripts: []migration.Digest{1, 2}}), map[int]int{1: 1}
	})
	order := w.seen()
	if _, err := send(w, Rollback, 0)(order); statusOf(err) != http.StatusConflict || !strings.Contains(err.Error(), "legacy") || w.fleet("notes").Newest().Number != 2 {
		t.Fatalf("got %v, and the releases %+v", err, w.fleet("notes").Releases)
	}
	order.Force = true
	if receipt, err := send(w, Rollback, 0)(order); err != nil || receipt.Release != 3 || receipt.Trial != nil {
		t.Errorf("with force: %+v, %v", receipt, err)
	}
}

func TestTheDashboardOffersTheProgramWhenOnlySecretsHaveChangedSince(t *testing.T) {
	w := newWorld(t)
	w.apply("name: notes\nenv: {MODE: new}")
	w.complete("notes")
	_, err := send(w, Secrets, fleet.Edit{Set: map[string]string{"KEY": "fresh"}})(w.seen())
	w.must(err)
	w.complete("notes")
	d := describe(caller{}, w.fleet("notes"))
	if want := []string{"The program stays.", "Settings that go back: MODE.", "Secrets that stay as they are now: KEY."}; d.RollbackTarget != 1 || !slices.Equal(d.RollbackChanges, want) {
		t.Errorf("it offers release %d: %q", d.RollbackTarget, d.RollbackChanges)
	}
}

func TestAnUncountedUndoNamesTheReleasesUnlessThereIsNoHistory(t *testing.T) {
	w := newWorld(t)
	w.apply("name: notes\nenv: {MODE: new}")
	w.complete("notes")
	receipt, err := send(w, Rollback, 0)(w.seen())
	w.must(err)
	query := UndoQuery{Ref: Ref{"notes"}, Rollback: receipt.Release, Uncounted: true}
	if undo, err := PlanUndo.Call(t.Context(), w.client, query); err != nil || undo.Cells != nil || undo.Scope.BeforeRelease != 2 || undo.Scope.Through != 2 {
		t.Errorf("got %+v, %v", undo, err)
	}
	w.apply("name: notes\nhistory: 0s")
	if _, err := PlanUndo.Call(t.Context(), w.client, query); err == nil || !strings.Contains(err.Error(), "keeps none") {
		t.Errorf("with no history: %v", err)
	}
}
