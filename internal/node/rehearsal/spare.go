package rehearsal

import (
	"time"

	"golang.org/x/time/rate"

	"sluice.dev/sluice/internal/base/hostcpu"
)

// If a host's holders tried all that they have whenever it is idle, they would make it busy for one pulse, and leave it idle for the next.
// That is slow, and users notice it. So they fill it evenly.
const (
	// Trials beyond the budget begin on hosts of which less than roomBelow is in use, and fill them up to fillTo.
	roomBelow, fillTo = 0.6, 0.8
	// A pulse claims only claimedRoom of what is free, since the last claims of the host's other holders do not show yet.
	claimedRoom = 0.75
	// usualTrial is the processor time of a trial on both nodes. Of one that takes much longer, half is taken to be waiting.
	usualTrial = time.Millisecond
	// That is only for trials that mostly take less than quickTrial. They travel in batches, since a call costs about as much as they do.
	quickTrial, spareBatch = 5 * time.Millisecond, 8
)

// reading is what a pulse has found.
type reading struct {
	// load is the heaviest of those on this node's queue, on its host and on the successor's host.
	load, queue hostcpu.Load
	// used is the share of its processor time that is taken on the fuller of the two hosts.
	used float64
}

func (r *reading) isFull() bool {
	return r.load == hostcpu.Busy || r.queue != hostcpu.Idle || r.used == 0
}

// spareTime paces the trials beyond the budget.
type spareTime struct {
	// cores is the holder's part of its host's. With zero, nothing is paced.
	cores float64
	pace  *rate.Limiter
	last  *reading
	// quick and slow count the trials that have ended, and took adds up the times of the quick ones.
	quick, slow int
	took        time.Duration
}

func newSpareTime(cores float64) *spareTime {
	return &spareTime{cores: cores, pace: rate.NewLimiter(0, 4*spareBatch)}
}

// follow changes the pace, unless it has seen the reading before.
func (s *spareTime) follow(r *reading, now time.Time) {
	if r == s.last {
		return
	}
	s.last = r
	perSecond := float64(s.pace.Limit())
	switch {
	case r.isFull():
		perSecond /= 2
	case r.used > fillTo:
		perSecond *= fillTo
	case perSecond == 0 && r.used >= roomBelow:
	default:
		perSecond += claimedRoom * (fillTo - r.used) * s.cores / max(usualTrial, s.meanTrial()/2).Seconds()
	}
	s.pace.SetLimitAt(now, rate.Limit(perSecond))
}

// paces reports whether the trials beyond the budget are left to it. Slow ones would be fewer that way.
func (s *spareTime) paces() bool { return s.cores > 0 && s.quick >= s.slow }

// allowed returns how many trials may begin in one call. The caller tells began how many have.
func (s *spareTime) allowed(now time.Time) int {
	// Safeguard: no spare time on a busy host.
	if !s.runs() || s.pace.TokensAt(now) < spareBatch {
		return 0
	}
	return spareBatch
}

func (s *spareTime) runs() bool { return s.paces() && s.pace.Limit() > 0 && !s.last.isFull() }

func (s *spareTime) began(trials int, now time.Time) { s.pace.ReserveN(now, trials) }

func (s *spareTime) ended(trials int, took time.Duration) {
	if took < time.Duration(trials)*quickTrial {
		s.quick, s.took = s.quick+trials, s.took+took
	} else {
		s.slow += trials
	}
}

func (s *spareTime) meanTrial() time.Duration { return s.took / time.Duration(max(s.quick, 1)) }

// loadWithout is the load that the hosts would have without the paced trials. A trial's whole time counts as the processor's, so in doubt they go on.
func (s *spareTime) loadWithout() hostcpu.Load {
	if !s.runs() {
		return s.last.load
	}
	taken := float64(s.pace.Limit()) * s.meanTrial().Seconds()
	return min(s.last.load, hostcpu.LoadOf(s.last.used-taken/s.cores))
}
