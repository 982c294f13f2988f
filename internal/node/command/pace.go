package command

import (
	"cmp"
	"context"
	"runtime"
	"slices"
	"time"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/engine"
	"sluice.dev/sluice/internal/node/sched"
)

// A node migrates or mails all of its cells in rounds: it works, waits until that is saved, and rests. journal/fleet-migrate.md works these numbers out.
const (
	// A round's work ends after roundWork, or once it has written roundBytes. So that much is all that a user's write can queue behind.
	roundWork  = 20 * time.Millisecond
	roundBytes = 128 << 10
	// A round lasts calmStretch times as long as its work, or busyStretch times if requests need the processor.
	calmStretch, busyStretch = 4, 20
	// mostPacedBytes a second leave the node's checkpoints time for what its users write.
	mostPacedBytes = 8 << 20
	// A store that takes longer than slowSaving is given twice the excess to recover.
	slowSaving = 150 * time.Millisecond
	// longestRest keeps one large cell, or one outage of the store, from holding up the rest for minutes.
	longestRest = 30 * time.Second
)

// paceRound is what a round has cost.
type paceRound struct {
	// rested is for how long the node rested before it.
	rested, work, saving time.Duration
	bytes                int64
	// busy says that requests have been waiting for the node's processor, or that its host has little time to spare.
	busy bool
}

// rest returns how long to wait before the next round.
func (r paceRound) rest(bytesPerSecond int64) time.Duration {
	forProcessor := calmStretch * r.work
	if r.busy {
		forProcessor = busyStretch * r.work
	}
	forBytes := time.Duration(float64(r.bytes) / float64(min(max(bytesPerSecond, 1), mostPacedBytes)) * float64(time.Second))
	forStore := 2 * max(r.saving-slowSaving, 0)
	return min(max(max(forProcessor, forBytes)-r.work-r.saving, forStore), longestRest)
}

// storeShare is the part of its byte budget that a node uses. A byte that is committed is written many times over, to the lane, a tail,
// packs and history, so the store may bear far less than the budget. Only the time that saving takes shows how much.
//
// It grows by a fixed amount each second and falls by a ratio, so nodes that share a store come to equal parts. The job ends with its slowest node.
type storeShare struct {
	part float64
	// savings has the times of the rounds since the last median was taken.
	savings [medianRounds]time.Duration
	rounds  int
	// usual is the least median so far, and strained is what the last one showed.
	usual    time.Duration
	strained bool
}

const (
	firstPart, leastPart = 1.0 / 16, 1.0 / 64
	// The part grows slowly, because the store's share of the work comes seconds after the commit.
	partPerSecond = 1.0 / 64
	strainedRatio = 0.7
	// One slow round says nothing, since an idle store has a long tail too. So strain is judged by the median of so many.
	medianRounds = 13
	// The store is strained once that is so many times the usual, and this much longer.
	strainRatio, strainSlack = 2, 5 * time.Millisecond
)

// of returns the bytes a second that the node may write, given its budget. The part is of what it could
// otherwise write, or halving a large budget would change nothing.
func (s storeShare) of(budget int64) int64 {
	return int64(s.part * float64(min(budget, mostPacedBytes)))
}

// after returns the share that follows a round.
func (s storeShare) after(r paceRound) storeShare {
	if !s.strained {
		s.part = min(s.part+partPerSecond*min(r.rested+r.work+r.saving, time.Second).Seconds(), 1)
	}
	s.savings[s.rounds] = r.saving
	s.rounds++
	if s.rounds < medianRounds {
		return s
	}
	slices.Sort(s.savings[:])
	median := s.savings[medianRounds/2]
	s.rounds, s.usual = 0, min(cmp.Or(s.usual, median), median)
	s.strained = median > strainRatio*s.usual+strainSlack
	if s.strained {
		s.part = max(s.part*strainedRatio, leastPart)
	}
	return s
}

// Pace measures the rounds of a job that writes to many cells, and sleeps between them. It is for one caller at a time.
type Pace struct {
	*sched.Pressure
	share storeShare
	// These are of the round that is under way.
	rested time.Duration
	began  time.Time
	// suspended is when the job last stopped for want of cells.
	suspended time.Time
	bytes     int64
	proofs    []engine.Proof
}

// NewPace begins the first round.
func NewPace(g *sched.Gate) *Pace {
	now := time.Now()
	return &Pace{Pressure: sched.NewPressure(g), share: storeShare{part: firstPart}, began: now, suspended: now}
}

// Suspend keeps the time until Resume from counting as work.
func (p *Pace) Suspend() { p.suspended = time.Now() }

// Resume follows Suspend or NewPace.
func (p *Pace) Resume() { p.began = p.began.Add(time.Since(p.suspended)) }

// After is called after each cell. The proof is nil if the cell has failed.
func (p *Pace) After(ctx context.Context, written int64, proof engine.Proof, bytesPerSecond int64) {
	p.bytes += written
	if proof != nil {
		p.proofs = append(p.proofs, proof)
	}
	work := time.Since(p.began)
	if work < roundWork && p.bytes < roundBytes {
		runtime.Gosched()
		return
	}
	for _, proof := range p.proofs {
		_ = proof.Wait(ctx) // A commit that is lost shows in the next holder's listing.
	}
	round := paceRound{rested: p.rested, work: work, saving: time.Since(p.began) - work, bytes: p.bytes, busy: p.IsBusy()}
	if len(p.proofs) > 0 && p.bytes > 0 {
		p.share = p.share.after(round)
	}
	p.rested = round.rest(p.share.of(bytesPerSecond))
	_ = clock.Sleep(ctx, clock.System(), p.rested) // The caller checks the context.
	p.began, p.bytes, p.proofs = time.Now(), 0, p.proofs[:0]
}
