package cli

import (
	"context"
	"errors"
	"testing"

	"sluice.dev/sluice/internal/controller/admin"
	"sluice.dev/sluice/internal/protocol/fleet"
)

func TestAWaitThatIsCutShortClaimsOnlyWhatItKnows(t *testing.T) {
	interrupted, cancel := context.WithCancel(t.Context())
	cancel()
	cutShort := func(ctx context.Context, w waiting, err error) admin.Ending {
		return w.ended(w.until(ctx, session{Client: &admin.Client{}}, func() string { return "" }, func(ctx context.Context) error {
			<-ctx.Done()
			return err
		})).Ending
	}
	unanswered := errors.New("no answer")
	if got := cutShort(t.Context(), waiting{timeout: 1}, unanswered); got != admin.EndingTimeout {
		t.Errorf("a timeout ends with %q", got)
	}
	if got := cutShort(t.Context(), waiting{timeout: 1}, admin.EndingVerdict.Because(errors.New("bad"))); got != admin.EndingVerdict {
		t.Errorf("a verdict at the moment of the timeout ends with %q", got)
	}
	if got := cutShort(interrupted, waiting{wait: true}, unanswered); got != "" {
		t.Errorf("an interrupt ends with %q", got)
	}
}

func TestTheEndingOfAMigration(t *testing.T) {
	for state, want := range map[fleet.MigrationState]admin.Ending{
		fleet.MigrationDone: admin.EndingCompleted, fleet.MigrationFailed: admin.EndingVerdict,
		fleet.MigrationCancelled: admin.EndingSuperseded, fleet.MigrationStopped: admin.EndingSuperseded,
	} {
		if got := admin.EndingOf(migrationError("notes", fleet.MigrationJob{State: state})); got != want {
			t.Errorf("%s ends with %q, want %q", state, got, want)
		}
	}
}
