package observe

import (
	"cmp"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"time"

	"sluice.dev/sluice/internal/protocol/fleet"
)

// Narrate tells what happened between two revisions of a record.
func Narrate(before, after fleet.Fleet) []fleet.Event {
	var events []fleet.Event
	newest, was, is := after.Newest(), before.Progress, after.Progress
	tellOf := func(release int, happened bool, kind, format string, args ...any) {
		if happened {
			events = append(events, fleet.Event{Kind: kind, Release: release, Message: fmt.Sprintf(format, args...)})
		}
	}
	tell := func(happened bool, kind, format string, args ...any) {
		tellOf(newest.Number, happened, kind, format, args...)
	}
	if was.Rollout.Release != is.Rollout.Release {
		was.Rollout = fleet.Rollout{}
	}
	rollout := is.Rollout
	for _, r := range after.Releases {
		if r.Number > before.Newest().Number {
			message := fmt.Sprintf("release %d: %s%s", r.Number, r.Cause, r.Suffix())
			events = append(events, fleet.Event{Kind: "release", Release: r.Number, Message: message, Provenance: r.Provenance})
		}
	}
	tellOf(rollout.Release, !reflect.DeepEqual(rollout.Held, was.Rollout.Held), "held", "release %d is held: %s", rollout.Release, rollout.Held.Reason)
	events = append(events, narrateGroups(before, after)...)
	tell(after.Paused && !before.Paused, "pause", "an operator paused the rollout")
	tell(!after.Paused && before.Paused, "resume", "the rollout is no longer paused")
	sameStops := slices.Equal(after.Spec.Rollout.Stages, before.Spec.Rollout.Stages) // Otherwise they have been counted again.
	tell(sameStops && after.Promoted > before.Promoted, "promote", "an operator promoted release %d", newest.Number)
	if after.AwaitsAcceptance() && was.State(newest.Number).Standing != fleet.Waiting {
		tell(true, "differs", "release %d waits for a person: %v", newest.Number, rollout.Comparison)
	}
	tell(rollout.Pardons > was.Rollout.Pardons, "pardon", "an operator overruled the verdict on release %d", rollout.Release)
	tell(is.Size != was.Size, "size", "the size is now %d nodes: %s", is.Size, is.SizeReason)
	tell(sameStops && rollout.Passed > was.Rollout.Passed, "stop-passed", "release %d has passed stop %d", rollout.Release, rollout.Passed)
	if is.Claim != nil && !reflect.DeepEqual(is.Claim, was.Claim) {
		tell(true, "step", "the gate is open; %s moves %s (%s)", is.Claim.Purpose, describe(is.Claim), is.Claim.Why)
	}
	for _, s := range is.States {
		switch judged, _ := after.Release(s.Release); {
		case s.Verdict == "", was.Verdict(s.Release) != "":
		case s.Release == newest.Number:
			tell(true, "verdict", "release %d is bad: %s", s.Release, s.Verdict)
		default: // The verdict on the newest release may tell of it.
			tellOf(s.Release, judged.Digest != newest.Digest || is.Verdict(newest.Number) == "", "verdict", "release %d, which is being replaced, is bad: %s", s.Release, s.Verdict)
		}
	}
	tellOf(rollout.Release, !rollout.Ended.IsZero() && was.Rollout.Ended.IsZero(), "complete",
		"release %d is on every cell%s, after %d steps in %s", rollout.Release, butHeld(after), rollout.Steps, rollout.Ended.Sub(rollout.Began).Round(time.Millisecond))
	tell(is.Asleep && !was.Asleep, "sleep", "asleep until its next request")
	tell(!is.Asleep && was.Asleep, "wake", "waking")
	tell(after.Deleted && !before.Deleted, "delete", "deleting the fleet")
	return events
}

func describe(claim *fleet.Claim) string {
	parts := make([]string, len(claim.Transfers))
	for i, t := range claim.Transfers {
		what := "all cells"
		if len(t.Ranges) > 0 {
			what = fmt.Sprintf("%d ranges", len(t.Ranges))
		}
		parts[i] = fmt.Sprintf("%s from %s to %s", what, t.From, cmp.Or(t.To, "the store"))
	}
	return strings.Join(parts, ", ")
}
