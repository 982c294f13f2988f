package fleet

import (
	"fmt"
	"slices"
	"time"

	"sluice.dev/sluice/internal/base/clock"
)

// This file has the deploy that waits for the rollout under way, and all else that the record goes through with no order.

// Queued is a deploy that waits. A later one takes its place. A verdict, a rollback or a deploy that does not queue drops it.
type Queued struct {
	// Release has no number, and of its Config only the assets, until it starts. Its Created is when it was queued.
	Release Release `json:"release"`
	// Reported is as in Order.
	Reported []Acceptance `json:"reported,omitempty"`
}

// QueueStatus describes it.
type QueueStatus struct {
	// Request is the id of the call that queued it. Its release will have that as QueuedAs.
	Request string    `json:"request"`
	Digest  string    `json:"digest"`
	Cause   string    `json:"cause"`
	By      string    `json:"by,omitempty"`
	Since   time.Time `json:"since"`
	Provenance
	// Reason says what it waits for.
	Reason string `json:"reason"`
}

// Queue takes the release that a deploy has just added to f out of next, and has it wait. It returns next if there is nothing
// to wait for. A rollout that has a verdict will not end, and the deploy is likely its fix.
func (o Order) Queue(f, next Fleet, request string, now clock.Reading) Fleet {
	newest, made := f.Newest(), next.Newest()
	underWay := newest.Number != 0 && !f.RolloutEnded() && f.Verdict(newest) == ""
	if made.Number == newest.Number || !underWay && f.FrozenAt(now) == nil {
		return next
	}
	made.Number, made.Config, made.QueuedAs = 0, Config{Assets: made.Config.Assets}, request
	f.Queued = &Queued{Release: made, Reported: o.Reported}
	return f
}

// OwnReleaseWaits says why the controller may make no release by itself now, or is empty.
func (f Fleet) OwnReleaseWaits(now clock.Reading) string {
	switch newest := f.Newest(); {
	case f.FrozenAt(now) != nil:
		return "the fleet is frozen"
	case newest.Number != 0 && !f.RolloutEnded() && f.Verdict(newest) == "":
		return fmt.Sprintf("release %d is rolling out", newest.Number)
	case f.Verdict(newest) != "" && f.Queued == nil: // What is queued has come after the verdict.
		return fmt.Sprintf("release %d was judged bad", newest.Number)
	}
	return ""
}

// QueueStatus is nil if no deploy waits.
func (f Fleet) QueueStatus(now clock.Reading) *QueueStatus {
	if f.Queued == nil {
		return nil
	}
	r := f.Queued.Release
	return &QueueStatus{Request: r.QueuedAs, Digest: r.Digest, Cause: r.Cause, By: r.By, Since: r.Created, Provenance: r.Provenance, Reason: f.OwnReleaseWaits(now)}
}

// Upkeep ends the holds that are over, and makes the release that is due: the queued one, or else the one that ends a hold.
// Restoring says that a restore of the fleet may be under way.
func (f Fleet) Upkeep(now clock.Reading, restoring bool) (_ Fleet, changed bool) {
	holds, newest, queued := len(f.Holds), f.Newest().Number, f.Queued
	if f.Deleted {
		return f, false
	}
	// A restore may have waited for days for the group, and would then undo those days with nobody watching.
	f = f.withoutHolds(func(h Hold) bool { return !now.At.Before(h.End(now.Jumps)) && !restoring })
	if queued != nil && f.OwnReleaseWaits(now) == "" {
		f = f.startQueued(now.At)
	} else {
		f = f.caughtUp(now)
	}
	return f, len(f.Holds) != holds || f.Newest().Number != newest || f.Queued != queued
}

// startQueued drops a deploy that would be refused with the present settings.
func (f Fleet) startQueued(now time.Time) Fleet {
	q := *f.Queued
	f.Queued = nil
	// On a refusal, Release returns the fleet as it was.
	f, _ = Order{Force: q.Release.Forced, Reported: q.Reported}.Release(f, func(f Fleet) (Fleet, error) {
		f.Config.Assets = q.Release.Config.Assets
		return f.addProgram(q.Release, now), nil
	})
	return f
}

// droppedByVerdict returns the fleet without its queued deploy, if it has a verdict that earlier progress lacked.
func (f Fleet) droppedByVerdict(earlier Progress) Fleet {
	for _, s := range f.Progress.States {
		if s.Verdict != "" && earlier.Verdict(s.Release) == "" {
			f.Queued = nil
		}
	}
	return f
}

// Programs returns the digests that the store must keep for the fleet. Archives of assets are among them.
func (f Fleet) Programs() (digests []string) {
	for _, r := range f.Releases {
		digests = append(digests, r.Digest, r.Config.Assets)
	}
	if f.Queued != nil {
		digests = append(digests, f.Queued.Release.Digest, f.Queued.Release.Config.Assets)
	}
	return slices.DeleteFunc(digests, func(digest string) bool { return digest == "" })
}
