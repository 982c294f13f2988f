package slowhost

import (
	"fmt"
	"math/bits"
	"slices"
	"time"

	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/host"
)

const ms = time.Millisecond

// Round is the pace at which hosts are judged.
const Round = time.Second

// Reading is what one round has shown of a host.
type Reading struct {
	Name    string
	Drained bool
	// Least and Worst are the times of its quickest and its slowest pulse. Worst may be that of one that is still under way.
	// Both are zero for a host that is silent, which is another fault.
	Least, Worst time.Duration
	// Overslept is the most by which a pulse left late. That is the fault of whoever sent it.
	Overslept time.Duration
	// Sender is what the processors did of a standby that took the reading.
	Sender Strain
	// Vitals cover the time since the round before.
	Vitals host.Vitals
	// Quota is as in host.State.
	Quota float64
	Harm  Harm
	Gain  Gain
	// Delay is as Delays returns it.
	Delay time.Duration
	Stake Stake
	// Copying says that its nodes are fetching or sending cells' files at BriskCopy or more.
	Copying bool
	// loadCounts says that its own load is no excuse.
	loadCounts bool
}

// Timed takes in one pulse.
func (r *Reading) Timed(took time.Duration) {
	if r.Worst = max(r.Worst, took); r.Least == 0 || took < r.Least {
		r.Least = took
	}
}

func (r *Reading) heard() bool { return r.Worst > 0 }

// Capacity is how many cores' time the host may use.
func (r *Reading) Capacity() float64 { return host.Capacity(r.Vitals.Cores, r.Quota) }

// ownCores is how many cores the host's own work has used.
func (r *Reading) ownCores() float64 { return share(r.Vitals.Own, r.Vitals.Sampled) }

// loaded reports whether the host's own work is enough to explain a delay. Its cells would take that with them.
func (r *Reading) loaded() bool { return 2*r.ownCores() > r.Capacity() }

// BriskCopy is the bytes a second from which a copy may explain a host's delays. A link or a disk that is failing carries less.
const BriskCopy = 1 << 20

func (r *Reading) copies() bool {
	return r.Copying || float64(r.Vitals.Fetched) >= BriskCopy*max(r.Vitals.Uptime, Round).Seconds()
}

func share(part, whole time.Duration) float64 { return float64(part) / float64(max(whole, 1)) }

// perRound scales a part of some time to the length of a round.
func perRound(part, whole time.Duration) time.Duration {
	return time.Duration(min(share(part, whole), 1) * float64(Round))
}

// symptom is one way in which a host can be slow.
type symptom struct {
	cause   fleet.SlowCause
	measure func(*Reading) time.Duration
	// A host shows the symptom if its measure is at least floor. It stands out if that is also factor times its peers' median.
	floor  time.Duration
	factor int
	// leastHarm, unless zero, says that a sound host may show the symptom too. It then names only a host whose users wait that long.
	leastHarm time.Duration
	say       func(*Reading, time.Duration) string
}

// The symptoms. The first that fits gives the cause.
const (
	diskFails = iota
	diskStalls
	coresTaken
	alwaysLate
	oftenLate
	diskLags
	symptomCount
)

var symptoms = [symptomCount]symptom{
	diskFails:  {fleet.SlowDisk, failingTime, Round, 0, 0, sayFailure},
	diskStalls: {fleet.SlowDisk, diskTime, 300 * ms, 4, 0, sayShare("its disk takes no write for %d%% of the time")},
	coresTaken: {fleet.SlowProcessor, takenTime, 600 * ms, 2, leastWait, sayShare("other work takes %d%% of its processors")},
	// Zones are a few milliseconds apart at most.
	alwaysLate: {fleet.SlowNetwork, func(r *Reading) time.Duration { return r.Least }, 20 * ms, 4, 0, sayTime("every answer takes %s or more")},
	// Linux sends a lost packet again after 200 ms.
	oftenLate: {fleet.SlowNetwork, worstTime, 150 * ms, 4, 0, sayTime("answers take up to %s")},
	diskLags:  {fleet.SlowDisk, diskTime, 100 * ms, 4, noticeable, sayShare("its disk takes no write for %d%% of the time")},
}

// hesitation is the time of a pulse from which its host is timed closely. It is no symptom: a busy virtual machine often takes
// so long, and its users lose less by that than by an emptying.
const hesitation = 50 * ms

func failingTime(r *Reading) time.Duration {
	if r.Vitals.DiskError == "" {
		return 0
	}
	return Round
}

func diskTime(r *Reading) time.Duration {
	return perRound(r.Vitals.DiskWait-r.Vitals.Stalled, r.Vitals.Uptime)
}
func takenTime(r *Reading) time.Duration { return perRound(r.Vitals.Taken, r.Vitals.Sampled) }
func worstTime(r *Reading) time.Duration { return r.Worst }

func sayFailure(r *Reading, _ time.Duration) string {
	return "its disk fails with: " + r.Vitals.DiskError
}

func sayShare(format string) func(*Reading, time.Duration) string {
	return func(_ *Reading, part time.Duration) string { return fmt.Sprintf(format, int64(100*part/Round)) }
}

func sayTime(format string) func(*Reading, time.Duration) string {
	return func(_ *Reading, took time.Duration) string { return fmt.Sprintf(format, took.Round(ms)) }
}

func (s *symptom) shownBy(r *Reading) bool { return r.heard() && s.measure(r) >= s.floor }

// standsOut reports whether a host is far worse than its peers. Measures has those of all hosts that were heard, in order.
func (s *symptom) standsOut(r *Reading, measures []time.Duration) bool {
	if s.factor == 0 || !s.shownBy(r) {
		return s.shownBy(r)
	}
	// Safeguard: a host's own load does not make it slow.
	if r.loaded() && !r.loadCounts {
		return false
	}
	// Safeguard: copying cells does not make a host slow.
	if r.copies() && s.cause != fleet.SlowProcessor {
		return false
	}
	return len(measures) > 1 && s.measure(r) >= time.Duration(s.factor)*medianOfOthers(measures, s.measure(r))
}

// medianOfOthers returns the median of some sorted values, of which own is left out. Of two in the middle it takes the greater.
func medianOfOthers[T int | time.Duration](sorted []T, own T) T {
	middle := (len(sorted) - 1) / 2
	if at, _ := slices.BinarySearch(sorted, own); at <= middle {
		middle++
	}
	if middle >= len(sorted) {
		return 0
	}
	return sorted[middle]
}

// rounds has a bit for each of the last rounds. The lowest is the latest.
type rounds uint32

const (
	// A single pause spoils three rounds at most, since a host that does not answer for PulsePatience is silent and not slow.
	shortRun, shortEnough = 5, 4
	// A fault that comes and goes needs longer to show.
	longRun, longEnough = 30, 10
	starvedEnough       = 3
)

// PulsePatience is how long a pulse is waited for.
const PulsePatience = 2 * Round

func (r rounds) then(happened bool) rounds {
	if happened {
		return r<<1 | 1
	}
	return r << 1
}

func (r rounds) inLast(count int) int { return bits.OnesCount32(uint32(r) & (1<<count - 1)) }

// persists reports whether something has happened too often for chance, and still does.
func (r rounds) persists() bool {
	// Safeguard: one pause does not make a host slow.
	return r.inLast(shortRun) >= shortEnough || r.inLast(longRun) >= longEnough && r.inLast(shortRun) > 0
}

// recurs reports whether something may be about to persist.
func (r rounds) recurs() bool { return r.inLast(shortRun) > 1 }
