// Package notify decides what a fleet's receivers are told, and words it.
//
// A notice is saved in the fleet's record by the very swap that it tells of, so no change of leader can lose it. The leader
// then copies it to an Outbox, which is a record of its own. So a receiver that is dead makes no step's swap larger or later.
package notify

import (
	"fmt"
	"slices"
	"time"

	"sluice.dev/sluice/internal/controller/observe"
	"sluice.dev/sluice/internal/controller/redact"
	"sluice.dev/sluice/internal/protocol/evidence"
	"sluice.dev/sluice/internal/protocol/fleet"
)

const (
	// mostFresh is reached only if the store takes the fleet's record and refuses its outbox, for dozens of rollouts.
	mostFresh      = 100
	longestMessage = 1000
)

// kinds has the notice for each kind of event that has one.
var kinds = map[string]string{
	"release": fleet.NoticeStart, "verdict": fleet.NoticeVerdict, "complete": fleet.NoticeEnd,
	"pause": fleet.NoticeHold, "differs": fleet.NoticeHold, "held": fleet.NoticeHold,
}

// Record returns after, with a notice of each thing that has happened since before. It drops the notices up to taken, which the outbox has saved.
func Record(before, after fleet.Fleet, taken uint64, now time.Time) fleet.Fleet {
	if len(after.Spec.Notify) == 0 || after.Parent != "" {
		after.Notices.Fresh = nil
		return after
	}
	notices := after.Notices
	notices.Fresh = slices.DeleteFunc(slices.Clone(notices.Fresh), func(n fleet.Notice) bool { return n.Seq <= taken })
	for _, e := range append(overtakenEnd(before, after), observe.Narrate(before, after)...) {
		release, _ := after.Release(e.Release)
		kind := kinds[e.Kind]
		if kind == fleet.NoticeStart && release.RollbackTo != 0 {
			kind = fleet.NoticeRollback
		}
		if kind == "" {
			continue
		}
		// The time keeps the numbers rising if the record is put back from an older copy.
		notices.Last = max(notices.Last+1, uint64(now.UnixMilli()))
		notices.Fresh = append(notices.Fresh, fleet.Notice{
			Seq: notices.Last, Time: now.UTC(), Kind: kind, Release: e.Release, By: release.By, Provenance: release.Provenance,
			Message: evidence.Printable(redact.NamelessText(e.Message), longestMessage),
		})
	}
	if notices.Fresh = notices.Fresh[max(len(notices.Fresh)-mostFresh, 0):]; len(notices.Fresh) == 0 {
		notices.Fresh = nil
	}
	after.Notices = notices
	return after
}

// overtakenEnd tells of a release that has reached every cell, if the next one comes before its old nodes are gone. Its rollout then never ends.
func overtakenEnd(before, after fleet.Fleet) []fleet.Event {
	release, was := before.Newest().Number, before.Progress
	unended := was.Rollout.Release == release && was.Rollout.Ended.IsZero()
	if after.Newest().Number <= release || !unended || !was.Reached(release) || was.Verdict(release) != "" {
		return nil
	}
	return []fleet.Event{{Kind: "complete", Release: release, Message: fmt.Sprintf("release %d has rolled out, after %d steps", release, was.Rollout.Steps)}}
}
