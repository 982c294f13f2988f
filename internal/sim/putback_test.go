package sim

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/relay"
	"sluice.dev/sluice/internal/sim/world"
)

func init() {
	const after = "TestNoWriteIsAcknowledgedAfterAnUnguardedStoreIsPutBack"
	for _, m := range []struct {
		removal
		test string
	}{
		{removal{"waiting for the check beside an append", "b.needsCheck && b.number >= w.checks.passed", "false"}, "TestAWriteWaitsForItsCheck"},
		{removal{"a relay's check beside each slot", "return l.lookout.check(ctx, l.lookout.sight())", "return nil"}, after},
		{removal{"a node's own check when it leaves a lane", "r != nil && want.within(r.Lane)", "r != nil"}, after},
		{removal{"looking for a slot from before the last check", "l.findSlot(ctx, s, want.proved)", "nil"}, "TestASlotThatLandsAfterALossDoesNotHideIt"},
		{removal{"a check before a large commit", "b.journal.Kept()", "nil"}, "TestNoLargeCommitIsAcknowledgedAfterAnUnguardedStoreIsPutBack"},
	} {
		mutants, scripted[m.safeguard] = append(mutants, m.removal), m.test
	}
}

// unguarded is a seeded run on a store like S3, where every append has a check beside it.
func unguarded(run func(*simulation) error) func(*simulation) error {
	return func(s *simulation) error {
		s.unguarded = true
		return run(s)
	}
}

// playUnguarded plays scene on a store like S3, with no relay, one and two. No node changes its record by a trim.
func playUnguarded(t *testing.T, scene func(*script)) {
	for _, chosen := range [][]string{nil, oneRelay, twoRelays} {
		t.Run(fmt.Sprint(len(chosen), " relays"), func(t *testing.T) {
			playTuned(t, func(s *simulation) {
				smallLog(s)
				s.unguarded, s.tuning.CheckpointSlots, s.tuning.LaneTrim = true, 1000, time.Minute
				s.withRelays(relay.DefaultTuning(), "r0", "r1")
			}, func(s *script) {
				s.choose(s.a, chosen...)
				s.Run(time.Second)
				s.writeMany(s.a, 3)
				scene(s)
			})
		})
	}
}

// expectRefused fails unless a write ends with an error, and its node stops for the right reason.
func (s *script) expectRefused(write pending) {
	s.t.Helper()
	if err := s.wait(write); err == nil {
		s.t.Error("a write that came after the loss was acknowledged")
	}
	if cause := context.Cause(s.a.engine.Context()); !errors.Is(cause, bucket.ErrBehind) {
		s.t.Errorf("the node's engine ended with %v", cause)
	}
}

func TestNoWriteIsAcknowledgedAfterAnUnguardedStoreIsPutBack(t *testing.T) {
	for name, prepare := range losses {
		for _, lacks := range []int{1, 2, 40} {
			t.Run(fmt.Sprint(name, ", less ", lacks, " writes"), func(t *testing.T) {
				playUnguarded(t, func(s *script) {
					lose := prepare(s)
					s.writeMany(s.a, lacks)
					s.oracle.damageIsExpected = true
					lose()
					s.expectRefused(s.write(s.a))
				})
			})
		}
	}
}

func TestNoLargeCommitIsAcknowledgedAfterAnUnguardedStoreIsPutBack(t *testing.T) {
	playUnguarded(t, func(s *script) {
		lose := losses["put back from a backup"](s)
		s.writeMany(s.a, 1)
		s.oracle.damageIsExpected = true
		lose()
		_, large := secret("after")
		s.expectRefused(s.commitLater(s.a, "y", large))
	})
}

func TestASlotThatLandsAfterALossDoesNotHideIt(t *testing.T) {
	playTuned(t, func(s *simulation) { s.unguarded, s.tuning.CheckpointSlots = true, 1000 }, func(s *script) {
		lose := losses["put back from a backup"](s)
		s.writeMany(s.a, 1)
		s.oracle.damageIsExpected = true
		prompt := s.while(s.a.Process, "PUT", "log/", func(f *world.Fate) { f.There += 200 * time.Millisecond })
		underWay := s.write(s.a)
		s.Run(100 * time.Millisecond)
		lose()
		prompt()
		s.must(s.wait(underWay))
		s.expectRefused(s.write(s.a))
	})
}

func TestAWriteWaitsForItsCheck(t *testing.T) {
	playUnguarded(t, func(s *script) {
		until := s.Now() + time.Second
		s.rules = append(s.rules, func(m world.Message, f *world.Fate) { f.Lost = f.Lost || m.Verb == "GET" && s.Now() < until })
		if s.must(s.wait(s.write(s.a))); s.Now() < until {
			s.t.Error("a write was acknowledged while nothing could be read")
		}
	})
}

func TestACheckAddsNoRoundTripAndIsSentAgainIfItIsLate(t *testing.T) {
	const trip = 40 * time.Millisecond
	playTuned(t, func(s *simulation) { s.unguarded, s.tuning.CheckpointSlots = true, 1000 }, func(s *script) {
		s.while(s.a.Process, "PUT", "", func(f *world.Fate) { f.There, f.Back = trip/2, trip/2 })
		s.while(s.a.Process, "GET", "", func(f *world.Fate) { f.There, f.Back = trip/2, trip/2 })
		s.writeMany(s.a, 40)
		alone := s.timedWrite(s.a)
		s.once(s.a, "GET", "log/", lost)
		if late := s.timedWrite(s.a); alone >= 2*trip || late >= 5*trip {
			t.Errorf("a write took %v, and %v when its check was lost", alone, late)
		}
	})
}

func TestANodeMakesNoChecksOfItsOwnWhileItStaysInALane(t *testing.T) {
	playTuned(t, func(s *simulation) {
		s.unguarded, s.tuning.CheckpointSlots, s.tuning.LaneTrim = true, 1000, time.Minute
		s.withRelays(relay.DefaultTuning(), "r0")
	}, func(s *script) {
		s.choose(s.a, oneRelay...)
		s.Run(time.Second)
		s.writeMany(s.a, 3)
		before := s.count(s.a, "GET", "lanes/")
		if s.writeMany(s.a, 20); s.count(s.a, "GET", "lanes/") > before {
			t.Error("the node reads its lane")
		}
	})
}

func TestChecksStopNoNodeOfAStoreThatLosesNothing(t *testing.T) {
	playTuned(t, func(s *simulation) {
		s.unguarded, s.tuning.LaneTrim = true, 300*time.Millisecond
		hasty := relay.DefaultTuning()
		hasty.Upkeep, hasty.Stuck = 50*time.Millisecond, 100*time.Millisecond
		s.withRelays(hasty, "r0", "r1")
	}, func(s *script) {
		// Each check is so slow that its slots are rightly deleted meanwhile.
		s.rules = append(s.rules, func(m world.Message, f *world.Fate) {
			if matches(m, nil, "GET", "log/") || matches(m, nil, "GET", "lanes/") {
				f.There += 400 * time.Millisecond
			}
		})
		for _, chosen := range [][]string{nil, oneRelay, {"r1"}, nil, twoRelays} {
			s.choose(s.a, chosen...)
			s.writeMany(s.a, 10)
		}
		s.expect(s.a, 50)
	})
}
