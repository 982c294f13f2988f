package controller

import (
	"net/http"
	"slices"
	"time"

	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/controller/audit"
)

const (
	expireTrailEvery = time.Hour
	entriesInBatch   = 1000
	// Commands on a fleet's cells are refused while mostUnaudited calls wait for the trail. They cannot keep an order out.
	mostUnaudited = 4 * entriesInBatch
)

var errTrailBehind = &rpc.Error{Status: http.StatusServiceUnavailable, Message: "too many calls are waiting for their entries in the audit trail"}

func (t *term) trail() audit.Trail { return audit.Trail{Store: t.store} }

func (t *term) expireTrail() {
	for t.sleep(t.ctx, expireTrailEvery, nil) {
		withoutJumps := t.config.Calendar.Present().Ago(audit.Retention).Add(audit.Retention)
		if err := t.trail().Expire(t.ctx, withoutJumps); err != nil && t.ctx.Err() == nil {
			t.config.Log.Error("cannot delete the oldest part of the audit trail", "error", err)
		}
	}
}

// audit adds the calls so far to the audit trail. keep does that before it stores their events, so the trail
// has every call whose event counts as saved, and a later leader copies any order that both lack.
func (j *journal) audit() error {
	j.mu.Lock()
	waiting := j.unaudited
	j.mu.Unlock()
	for batch := range slices.Chunk(waiting, entriesInBatch) {
		if err := j.term.trail().Add(j.ctx, batch); err != nil {
			return err
		}
		j.mu.Lock()
		j.unaudited = slices.Clone(j.unaudited[len(batch):])
		j.mu.Unlock()
	}
	return nil
}
