package leader

import (
	"context"
	"errors"
	"fmt"
	"time"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/protocol/cluster"
)

const (
	// seekEvery is how often a controller that does not know the time looks for it.
	seekEvery = time.Second
	// widestDate is the most that a slow answer may blur the store's clock.
	widestDate = 10 * time.Second
)

// Timekeeper finds the cluster's time for a controller that has heard no leader. The time is carried or agreed, and never guessed:
// it comes from a host, or from the store's clock and the controller's if they agree, or from the one of those that an operator names.
// journal/carried-time.md has the reasons.
type Timekeeper struct {
	Calendar *clock.Calendar
	// Carried, unless nil, returns the latest time that a host has carried on from the clock of that origin, or zero.
	Carried func(ctx context.Context, origin int64) time.Time
	// Refuse, unless nil, is told each time that the time is not found.
	Refuse func(UnknownTime)
}

// UnknownTime is why a controller does not lead.
type UnknownTime struct {
	Controller string
	// Store and Own are what the two clocks read. Recorded is the last leader's time, or zero.
	Store, Own, Recorded time.Time
}

func (u UnknownTime) String() string {
	show := func(t time.Time) string { return t.UTC().Format(time.RFC3339) }
	var last string
	if !u.Recorded.IsZero() {
		last = ", the last leader's read " + show(u.Recorded)
	}
	return fmt.Sprintf("the cluster's time is unknown: the store's clock reads %s, %s's reads %s%s, and no host has carried the time. "+
		"Set the wrong clock right, or name the right one with `sluice cluster trust-clock --store` or `sluice cluster trust-clock --controller %[2]s`",
		show(u.Store), u.Controller, show(u.Own), last)
}

// findTime reports whether the calendar is set. If it cannot be, findTime rests before it returns.
func (k Timekeeper) findTime(ctx context.Context, s record.Store, name string, recorded clock.Reading) (known bool, _ error) {
	if !k.Calendar.Read().At.IsZero() {
		return true, nil
	}
	if recorded.Origin != 0 && k.Carried != nil {
		// The calendar need not be right yet. If this time has missed a pause, the two other clocks take it forward.
		if carried := k.Carried(ctx, recorded.Origin); !carried.IsZero() {
			k.Calendar.Resume(recorded, carried)
			return true, nil
		}
	}
	var word record.Record[trustedClock]
	store, err := bucket.Dated(ctx, s.Clock, func(ctx context.Context) (err error) {
		word, err = readWord(ctx, s)
		return err
	})
	if err != nil {
		return false, err
	}
	if store.To.Sub(store.From) > widestDate {
		return false, nil
	}
	wall := k.Calendar.Wall()
	if now, ok := clock.Agreed(recorded, store, wall); ok {
		k.Calendar.Resume(recorded, now)
		return true, nil
	}
	if now := word.Value.choose(name, store.From, wall); word.Revision != 0 && word.Value.Recorded.Equal(recorded.At) && !now.IsZero() {
		k.Calendar.Resume(recorded, now)
		return true, s.Delete(ctx, []string{cluster.TrustedClockKey})
	}
	if k.Refuse != nil {
		k.Refuse(UnknownTime{Controller: name, Store: store.From, Own: wall, Recorded: recorded.At})
	}
	return false, clock.Sleep(ctx, s.Clock, seekEvery)
}

// trustedClock is an operator's word on which clock is right. The controller that acts on it deletes it.
type trustedClock struct {
	// Controller names the one whose clock is right. It is empty for the store's.
	Controller string `json:"controller,omitempty"`
	// Recorded is the time in the leader's record. The word counts for nothing once another leader has changed that.
	Recorded time.Time `json:"recorded,omitzero"`
}

// choose returns zero to a controller that the word is not for.
func (w trustedClock) choose(self string, store, wall time.Time) time.Time {
	switch w.Controller {
	case "":
		return store
	case self:
		return wall
	}
	return time.Time{}
}

// readWord takes a corrupt word for none.
func readWord(ctx context.Context, s record.Store) (record.Record[trustedClock], error) {
	word, err := record.Read[trustedClock](ctx, s, cluster.TrustedClockKey)
	if errors.Is(err, bucket.ErrNotFound) || errors.Is(err, record.ErrDamaged) {
		return record.Record[trustedClock]{}, nil
	}
	return word, err
}

// ErrNobodyWaits is for a word that no controller has acted on.
var ErrNobodyWaits = errors.New("no such controller is waiting for the time, so nothing was changed")

// TrustClock has a controller that is waiting for the time take it from its own clock, or from the store's if no controller is named.
// It returns once one has, or withdraws the word after patience.
func TrustClock(ctx context.Context, s record.Store, controller string, patience time.Duration) error {
	found, err := record.Read[seat](ctx, s, cluster.LeaderKey)
	if err != nil && !errors.Is(err, bucket.ErrNotFound) && !errors.Is(err, record.ErrDamaged) {
		return err
	}
	withdraw := func() error { return s.Delete(ctx, []string{cluster.TrustedClockKey}) }
	if err := withdraw(); err != nil {
		return err
	}
	word := trustedClock{Controller: controller, Recorded: found.Value.Clock.At}
	if _, err := record.Swap(ctx, s, cluster.TrustedClockKey, record.Record[trustedClock]{}, word); err != nil {
		return err
	}
	for began := s.Clock.Now(); s.Clock.Now()-began < patience; {
		if err := clock.Sleep(ctx, s.Clock, readEvery); err != nil {
			return err
		}
		if left, err := readWord(ctx, s); err != nil || left.Revision == 0 {
			return err
		}
	}
	return errors.Join(ErrNobodyWaits, withdraw())
}
