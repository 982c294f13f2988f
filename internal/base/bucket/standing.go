package bucket

import (
	"context"
	"encoding/json"
	"net/http"

	"sluice.dev/sluice/internal/base/bucket/wire"
)

// AcceptLoss is the advice for a store that lacks writes.
const AcceptLoss = "Bring back the store's data, or give up what it lacks with `sluice store accept --loss`"

// Standings returns that of each store process. It returns none for a store that has no such call, as S3 has not. It makes one attempt.
func (c Config) Standings(ctx context.Context) ([]wire.Standing, error) {
	admin, err := OpenAdmin(c)
	if err != nil {
		return nil, err
	}
	admin.client.quiet = true
	replies, err := admin.Call(ctx, http.MethodGet, wire.StandingPath, nil)
	if r := rejectionOf(err); r != nil && !transient(r.status, r.Code) || isFinal(err) && err != nil {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	standings := make([]wire.Standing, len(replies))
	for i, reply := range replies {
		if err := json.Unmarshal(reply, &standings[i]); err != nil {
			return nil, err
		}
	}
	return standings, nil
}

// Accept makes one attempt to give each store process a person's word. Standings shows when that has taken effect.
func (c Config) Accept(ctx context.Context, a wire.Acceptance) error {
	admin, err := OpenAdmin(c)
	if err != nil {
		return err
	}
	body, err := json.Marshal(a)
	if err == nil {
		_, err = admin.Call(ctx, http.MethodPost, wire.AcceptPath, body)
	}
	return err
}

// RevokeSession makes one attempt to have each store process refuse the calls that have a SessionToken, even those that are on their way.
// It is only for a store whose Standings have RevokesSessions.
func (c Config) RevokeSession(ctx context.Context, token string) error {
	admin, err := OpenAdmin(c)
	if err == nil {
		_, err = admin.Call(ctx, http.MethodPost, wire.RevokePath, []byte(token))
	}
	return err
}
