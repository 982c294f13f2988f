package admin

import (
	"context"
	"fmt"

	"sluice.dev/sluice/internal/protocol/cluster"
	"sluice.dev/sluice/internal/protocol/rekey"
)

// CheckKeyring names the processes that lack a version of the cluster file. Once none does, the next may be written.
const CheckKeyring Endpoint[Keyring, rekey.Survey] = "/v1/keyring"

// Keyring stands for a version of the cluster file.
type Keyring struct {
	cluster.Keyring
	// Before says that no step has been taken yet.
	Before bool `json:"before,omitempty"`
}

func (k Keyring) detail() string {
	if k.Before {
		return "begins"
	}
	return fmt.Sprintf("has taken step %d of %d", k.Step, cluster.Settled)
}

func (s *server) mountRotation() {
	serve(s, CheckKeyring, changes(Admin, "cluster rotate"), func(ctx context.Context, want Keyring) (rekey.Survey, error) {
		// The leader tries the store's new key as its own file has it, so it must have that file before it asks.
		had := s.Cluster.Keyring()
		survey, err := rekey.Ask(ctx, s.Cluster, s.store, want.Keyring)
		switch {
		case err != nil:
			return survey, tryAgain(err.Error())
		case len(survey.Laggards) > 0:
			deedOf(ctx).settled = true // Nothing has happened yet.
			return survey, nil
		case had != want.Keyring:
			return survey, tryAgain("the leader has only just read that version of the cluster file")
		}
		if want.Step == cluster.Settled && !want.Before {
			if err := s.Controller.Rekey(ctx); err != nil {
				return survey, tryAgain(err.Error())
			}
		}
		return survey, s.Cluster.Reclaim(ctx, s.store)
	})
}
