package fleet

import (
	"fmt"
	"strings"
	"time"
	"unicode/utf8"

	"sluice.dev/sluice/internal/base/clock"
)

// Freeze refuses new releases. A rollout that has begun goes on, and a rollback to a sound release passes.
type Freeze struct {
	Reason string    `json:"reason"`
	By     string    `json:"by,omitempty"`
	Since  time.Time `json:"since,omitzero"`
	// Until is zero for a freeze that lasts until it is lifted.
	Until time.Time `json:"until,omitzero"`
}

const maxReasonRunes = 200

func (z Freeze) String() string {
	if z.Until.IsZero() {
		return fmt.Sprintf("frozen by %s: %s", z.By, z.Reason)
	}
	return fmt.Sprintf("frozen by %s until %s: %s", z.By, z.Until.UTC().Format(time.RFC3339), z.Reason)
}

// FrozenAt returns the freeze that stands at a time, or nil. The jumps of the cluster's clock put off its Until.
func (f Fleet) FrozenAt(now clock.Reading) *Freeze {
	if f.Freeze == nil {
		return nil
	}
	z := *f.Freeze
	if z.Until = endAcrossJumps(z.Since, z.Until, now.Jumps); !z.Until.IsZero() && !now.At.Before(z.Until) {
		return nil
	}
	return &z
}

// Frozen returns the fleet with a freeze in the place of any other.
func (f Fleet) Frozen(z Freeze) (Fleet, error) {
	switch standing := f.FrozenAt(clock.Reading{At: z.Since}); {
	case f.Parent != "":
		return f, invalid("%s is a preview, which cannot be frozen", f.Name)
	case strings.TrimSpace(z.Reason) == "" || utf8.RuneCountInString(z.Reason) > maxReasonRunes:
		return f, invalid("a freeze needs a --reason of up to %d characters", maxReasonRunes)
	case !z.Until.IsZero() && !z.Until.After(z.Since):
		return f, invalid("--until is past: the cluster's clock reads %s", z.Since.Format(time.RFC3339))
	case standing == nil || standing.Reason != z.Reason || !standing.Until.Equal(z.Until):
		f.Freeze = &z
	}
	return f, nil
}

// Unfrozen lifts a freeze.
func (f Fleet) Unfrozen() Fleet {
	f.Freeze = nil
	return f
}

// checkFreeze refuses what a freeze forbids. A rollback that does not skip its stops is a deploy under another name.
func (f Fleet) checkFreeze(next Fleet, now clock.Reading) error {
	z, made := f.FrozenAt(now), next.Newest()
	switch {
	case z == nil:
	case next.Deleted:
		return conflict("%s is %v. To delete it, run `sluice unfreeze %[1]s` first", f.Name, z)
	case made.Number == f.Newest().Number:
	case made.RollbackTo == 0:
		return conflict("%s is %v. Nothing was changed. A rollback still passes, and an admin can run `sluice unfreeze %[1]s`", f.Name, z)
	case !made.SkipsStops():
		return conflict("%s is %v. Going back to release %d would be watched as a deploy is, so name a sound release with --to, or have an admin run `sluice unfreeze %[1]s`",
			f.Name, z, made.RollbackTo)
	}
	return nil
}
