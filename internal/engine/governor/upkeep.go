package governor

import (
	"container/list"
	"context"
	"sync"
	"time"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/clock"
)

const (
	// firstUpkeep jobs may be under way at first. Doubling from there settles a usual node's leases in four rounds.
	firstUpkeep, mostUpkeep = 4, 256
	// A job is late if it takes twice as long as the quickest, and lateSlack more.
	lateSlack = 100 * time.Millisecond
	// For waryAfter a cut, each round of jobs lets only one more be under way.
	waryAfter = 3 * time.Second
	// strainedRest follows each of upkeep's writes while the store is strained.
	strainedRest = 100 * time.Millisecond
	// Work that yields to a strained store still has the first openTime of each openEvery. Logs would otherwise never be trimmed.
	openTime, openEvery = time.Second, 10 * time.Second
)

// upkeep gives writes that no user waits for what the appends leave of the store. Each prompt job lets one more be
// under way. A late one, or a strained store, halves their number, down to one at a time with rests.
type upkeep struct {
	clock    clock.Clock
	strained func() bool
	gate     turnstile

	mu   sync.Mutex
	room float64
	// jobs has those under way, each with the time by which its bytes should have been sent.
	jobs list.List
	// quickest is zero until a job has ended. Room was last halved at cutAt, and all this holds until keptUntil.
	quickest, cutAt, keptUntil time.Duration
}

func (u *upkeep) pass(ctx context.Context, bytes int64, work func() error) error {
	u.begin()
	place, err := u.gate.enter(ctx)
	if err != nil {
		return err
	}
	sending, began := time.Duration(bytes)*bucket.SlowestByte, u.clock.Now()
	u.mu.Lock()
	job := u.jobs.PushBack(began + sending)
	u.mu.Unlock()
	leave := sync.OnceFunc(func() {
		u.mu.Lock()
		u.jobs.Remove(job)
		u.mu.Unlock()
		place()
	})
	defer u.clock.AfterFunc(placeKept+sending, leave)()
	if err = work(); u.ended(began, u.strained()) {
		u.clock.AfterFunc(strainedRest, leave)
	} else {
		leave()
	}
	return err
}

func (u *upkeep) begin() {
	strained := u.strained()
	u.mu.Lock()
	defer u.mu.Unlock()
	now := u.clock.Now()
	if u.room == 0 || now >= u.keptUntil {
		if u.room, u.quickest, u.cutAt = firstUpkeep, 0, now-waryAfter; strained {
			u.room, u.cutAt = 1, now
		}
		u.gate.allow(int(u.room))
	}
	u.keptUntil = now + paceKept
}

// ended takes in a job that is still listed, and reports whether a rest is to follow. It goes by the oldest
// job under way. If only a part of the store has a queue, the jobs that end first would tell nothing of it.
func (u *upkeep) ended(began time.Duration, strained bool) (rest bool) {
	u.mu.Lock()
	defer u.mu.Unlock()
	now := u.clock.Now()
	took, oldest := max(now-began, 1), time.Duration(0)
	if first := u.jobs.Front(); first != nil {
		sent, _ := first.Value.(time.Duration)
		oldest = now - sent
	}
	late := strained || u.quickest > 0 && oldest > 2*u.quickest+lateSlack
	if rest = late && u.room < 2; u.quickest == 0 || rest { // A job that ran alone has met no queue of this node's making.
		u.quickest = took
	}
	switch {
	case !late && now < u.cutAt+waryAfter:
		u.room = min(u.room+1/u.room, mostUpkeep)
	case !late && oldest <= 2*took:
		u.room = min(u.room+1, mostUpkeep)
	// Safeguard: upkeep that slows down when appends do.
	case late && began >= u.cutAt:
		u.room, u.cutAt = max(u.room/2, 1), now
	}
	u.quickest, u.keptUntil = min(u.quickest, took), now+paceKept
	u.gate.allow(int(u.room))
	return rest
}
