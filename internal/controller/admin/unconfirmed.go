package admin

import (
	"context"
	"errors"
	"net/http"
	"time"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/protocol/fleet"
)

// A leader that has lost the store cannot tell an outage from having been replaced, and then its memory lacks what its
// successor has done. It still shows what it knows, but it gives no answer that a client would take for the last word.

// confirmationCheck is how often a change that has been made looks whether the leader is confirmed again.
const confirmationCheck = 20 * time.Millisecond

// unlessOutdated has the client ask again in place of a refusal that may rest on outdated memory. Call it after that memory was read.
func (s *server) unlessOutdated(err error) error {
	refusal, refused := errors.AsType[*rpc.Error](err)
	if !refused || refusal.Status >= http.StatusInternalServerError || s.Controller.Confirmed() {
		return err
	}
	return outdated{tryAgain("the controller has lost touch with the store, so this may be out of date: " + refusal.Message), refusal}
}

// outdated is the answer that takes the place of a refusal.
type outdated struct {
	error
	refusal *rpc.Error
}

func (o outdated) Unwrap() error { return o.error }

// denial returns the refusal behind an outdated answer if it was for who the caller is, and otherwise err.
// That caller has been told why, and need not ask again, so the audit trail must have it now.
func denial(err error) error {
	if o, ok := errors.AsType[outdated](err); ok && (o.refusal.Status == http.StatusUnauthorized || o.refusal.Status == http.StatusForbidden) {
		return o.refusal
	}
	return err
}

// confirmChange returns nil once any later leader is sure to find a change that is in the store.
// One that has taken over already may have read the store before the change, so the client must repeat the call there.
func (s *server) confirmChange(ctx context.Context) error {
	for !s.Controller.Confirmed() {
		if !s.leading() {
			return fleet.ErrNotLeader
		}
		if err := clock.Sleep(ctx, clock.System(), confirmationCheck); err != nil {
			return err
		}
	}
	return nil
}
