package controller

import "sluice.dev/sluice/internal/protocol/fleet"

// keepUp saves what fleet.Upkeep makes of the record, if that changes it. It is part of every pass.
func (r *runner) keepUp() {
	restoring := r.restorer.MayBeRestoring()
	if _, due := r.known.Record.Upkeep(r.known.Present(), restoring); !due || r.keepingUp || !r.known.Surveyed {
		return
	}
	r.keepingUp = true
	r.term.spawn(func() {
		err := r.amend(r.ctx, func(f fleet.Fleet) (fleet.Fleet, error) {
			f, _ = f.Upkeep(r.term.config.Calendar.Present(), restoring)
			return f, nil
		})
		r.saved(err, "cannot end a hold or start a queued release")
		r.learn(func() { r.keepingUp = false })
	})
}
