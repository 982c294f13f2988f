package controller

import (
	"slices"
	"time"

	"sluice.dev/sluice/internal/controller/audit"
	"sluice.dev/sluice/internal/protocol/fleet"
)

const expireTrailEvery = time.Hour

func (t *term) trail() audit.Trail { return audit.Trail{Store: t.store} }

func (t *term) expireTrail() {
	for t.sleep(t.ctx, expireTrailEvery, nil) {
		if err := t.trail().Expire(t.ctx, t.config.Calendar.Now()); err != nil && t.ctx.Err() == nil {
			t.config.Log.Error("cannot delete the oldest part of the audit trail", "error", err)
		}
	}
}

// audit adds this leader's new events to the audit trail. keep does that before it stores them,
// so the trail has every call that the stored events have, and a later leader copies any order that both lack.
func (j *journal) audit(events []fleet.Event) error {
	t := j.term
	fresh := slices.DeleteFunc(slices.Clone(events), func(e fleet.Event) bool { return e.Seq <= max(j.audited, t.Epoch<<32) })
	err := t.trail().Add(j.ctx, audit.EntriesOf(j.name, j.id, fresh))
	if err == nil && len(fresh) > 0 {
		j.audited = fresh[len(fresh)-1].Seq
	}
	return err
}
