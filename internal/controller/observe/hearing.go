package observe

import (
	"slices"
	"time"

	"sluice.dev/sluice/internal/controller/judge"
	"sluice.dev/sluice/internal/controller/timing"
	"sluice.dev/sluice/internal/protocol/fleet"
)

// minute is the incumbent's time on trial. Time in which nobody leads is no part of it.
type minute struct {
	// earlier is the part that earlier leaders judged, and began is when this one could begin.
	earlier time.Duration
	began   time.Time
}

// JudgedUntil returns when the incumbent's minute ends, or zero if it is not on trial.
func (o *Fleet) JudgedUntil() time.Time { return o.JudgedFor(timing.Aftercare) }

// JudgedFor returns when leaders together will have judged the incumbent for so long, or zero if it is not on trial.
func (o *Fleet) JudgedFor(span time.Duration) time.Time {
	if o.Incumbent == nil || o.Record.Progress.State(o.Incumbent.New).Standing != fleet.OnTrial {
		return time.Time{}
	}
	// Safeguard: a new leader's own look at a release on trial.
	return o.minute.began.Add(max(span-o.minute.earlier, timing.OwnLook))
}

// noteHearings renews Hearings once they are old.
func (o *Fleet) noteHearings() {
	if !o.Surveyed {
		o.Hearings, o.hearingsNoted = o.Record.Progress.Hearings, o.Now
	}
	if o.hearingsNoted != 0 && o.Since(o.hearingsNoted) < timing.SaveHearings {
		return
	}
	o.Hearings, o.hearingsNoted = nil, o.Now
	if !o.JudgedUntil().IsZero() {
		h := o.Incumbent.Hearing()
		h.Judged = o.minute.earlier + o.Wall.Sub(o.minute.began)
		o.Hearings = append(o.Hearings, h)
	}
	if t := o.Trial; t != nil && t != o.Incumbent && !o.Confined {
		o.Hearings = append(o.Hearings, t.Hearing())
	}
	o.Hearings = slices.DeleteFunc(o.Hearings, fleet.Hearing.IsEmpty)
}

// takeUp gives a trial what earlier leaders have saved of it, and returns how much of its minute the release has had.
func (o *Fleet) takeUp(t *judge.Trial) time.Duration {
	if o.Surveyed { // The hearings are this leader's own.
		return 0
	}
	return t.Resume(o.Record.Progress.Hearings, o.Now)
}
