package rehearsal

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"sluice.dev/sluice/internal/base/hostcpu"
	"sluice.dev/sluice/internal/engine"
	"sluice.dev/sluice/internal/engine/patch"
	"sluice.dev/sluice/internal/protocol/control"
)

const (
	// sampleLanes is how many calls with samples a holder has in flight.
	sampleLanes = 16
	// It sends at most sampleRate in a second, or busySampleRate while its host or its successor's is busy.
	sampleRate, busySampleRate = 400, 100
	// A sample whose cell has more than this outside its packs is dropped.
	maxSampleTail = 8 << 20
	// A cell of up to maxCarriedBytes travels with its sample. A successor may have to read a larger one from the store.
	maxCarriedBytes = 512 << 10
	// enoughCells is how many cells are tried even on a busy host. So many miss a fault in 3% of
	// the cells once in ten thousand times. One holder of many has less to do: one of enoughParts of its budget.
	enoughCells, enoughParts = 300, 4
	// sampleOvertime is how long after its time a holder still begins trials, if it has not tried enough cells.
	sampleOvertime = 500 * time.Millisecond
	// freeShapes is how many new shapes of path are tried outside the budget.
	freeShapes = 2 * maxShapes
)

// sample rehearses requests whenever the order has time left for that, until ctx ends.
func (v *visit) sample(ctx context.Context) (err error) {
	for f := v.findings; err == nil; {
		reordered := f.nextOrder()
		order, sampled := f.sampleOrder()
		switch {
		case sampled >= order.Requests:
		case v.known.Load().Vacant:
			err = v.sampleStretch(ctx, order)
			continue
		default:
			f.with(func() { f.obstacle = v.to.Name + " holds cells, so it cannot rehearse requests" })
		}
		err = v.idle(ctx, reordered)
	}
	return err
}

// sampleOrder returns the standing order, and how much of its time for requests earlier stretches have had.
func (f *findings) sampleOrder() (control.RehearsalOrder, time.Duration) {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.order, f.sampled
}

// spending counts the trials that a stretch of sampling has begun, but for those that only idle hosts allow.
type spending struct {
	// budgeted counts those that the budget pays for, and shapes those of a new shape that it does not.
	budgeted, shapes int
	// cells counts those of a cell that was new to their route.
	cells int
}

func (s *spending) add(kind novelty) {
	switch {
	case kind == newStatus:
	case kind == newShape && s.shapes < freeShapes:
		s.shapes++
	default:
		s.budgeted++
	}
	if kind <= newCell {
		s.cells++
	}
}

// next takes the sample that is to have a trial so long after the sampling began, or returns nil.
// Between idle hosts, one that is cheap and tells something new needs no budget: only many trials find a fault in a few cells.
func (s *spending) next(from *sampler, order control.RehearsalOrder, elapsed time.Duration, load hostcpu.Load) *sample {
	least := s.worthTrying(order, elapsed, load == hostcpu.Busy)
	if taken := from.take(func(waiting *sample) bool { return waiting.novelty <= least }); taken != nil {
		s.add(taken.novelty)
		return taken
	}
	if load != hostcpu.Idle || elapsed >= order.Requests {
		return nil
	}
	return from.take(isCheapAndNew)
}

func isCheapAndNew(s *sample) bool { return s.novelty <= newInput && isCarried(s.Image) }

// worthTrying returns the least novel sample that the budget allows a trial, so long after the sampling began.
// A route's first sample always may, so that neither a small budget nor a busy host hides a rare route.
func (s spending) worthTrying(order control.RehearsalOrder, elapsed time.Duration, busy bool) novelty {
	enough, affordable := enoughCells, true
	if order.Budget > 0 {
		enough = min(enoughCells, order.Budget/enoughParts+1)
		affordable = float64(s.budgeted) < float64(order.Budget)*min(elapsed.Seconds()/order.Requests.Seconds(), 1)
	}
	switch {
	case elapsed >= order.Requests+sampleOvertime:
		return newStatus
	case affordable && elapsed < order.Requests && !busy:
		return repeat
	// A fleet may have too few cells to make enough trials. Those of one cell do not count towards the case below.
	case affordable && elapsed < order.Requests && s.budgeted < enough:
		return newInput
	case affordable && s.cells < enough:
		return newCell
	case s.shapes < freeShapes:
		return newShape
	}
	return newStatus
}

// sampling is one stretch of it.
type sampling struct {
	*visit
	sampler      *sampler
	clock        sampleClock
	spare        *spareTime
	tried, voids atomic.Int64
}

// sampleStretch counts its time only if the successor has stayed to the end, and has run most
// of the samples. One that stalls, or cannot read the copies, would otherwise pass untried.
func (v *visit) sampleStretch(ctx context.Context, order control.RehearsalOrder) error {
	s, d := &sampling{visit: v, sampler: newSampler(), spare: newSpareTime(order.Cores)}, &v.service.director
	open := &tap{s.sampler, order.Writes}
	d.waiting.Store(s.sampler)
	defer d.waiting.CompareAndSwap(s.sampler, nil)
	d.tap.Store(open)
	s.clock.past = v.service.past.moveTo(s.sampler, order.Past)
	closeTap := func() {
		if d.tap.CompareAndSwap(open, nil) {
			v.service.past.resume()
		}
	}
	defer closeTap()

	trials, trialsCtx := errgroup.WithContext(ctx)
	var length time.Duration
	trials.Go(func() (err error) {
		length, err = s.dispatch(trialsCtx, trials, closeTap)
		return err
	})
	if err := trials.Wait(); err != nil || s.voids.Load() > s.tried.Load() {
		return err
	}
	// The last greeting may be slowestPulse old, and no trial may have been in flight since.
	if _, err := v.to.introduce(ctx, pulsePatience); err != nil {
		return err
	}
	v.findings.with(func() { v.findings.sampled += length })
	return nil
}

// dispatch begins trials until the order's time is up and those in flight have ended. It returns for how long samples were taken.
// It picks a sample only when that can begin at once, so that a more novel one never waits behind it.
func (s *sampling) dispatch(ctx context.Context, trials *errgroup.Group, timeIsUp func()) (length time.Duration, _ error) {
	began, pace := time.Now(), rate.NewLimiter(sampleRate, sampleLanes)
	var spent spending
	type call struct {
		trials int
		took   time.Duration
	}
	inFlight, ended, over := 0, make(chan call, sampleLanes), false
	for {
		order, before := s.findings.sampleOrder()
		order.Requests -= before
		s.spare.follow(s.reading.Load(), time.Now())
		load := s.spare.loadWithout()
		s.clock.advance(time.Since(began), order.Requests, load)
		elapsed := s.clock.elapsed(order.Requests)
		if !over && s.clock.isUp(order.Requests) {
			length, over = max(elapsed, order.Requests), true
			timeIsUp()
		}
		wait := orderTick
		if over {
			order.Requests = length
		} else {
			wait = min(wait, order.Requests-elapsed)
		}

		var next []*sample
		if inFlight < sampleLanes {
			next = s.next(&spent, order, elapsed, load)
		}
		if len(next) > 0 {
			pace.SetLimit(samplePace(load) * rate.Limit(s.clock.speed(order.Requests, load)))
			if err := pace.WaitN(ctx, len(next)); err != nil {
				return 0, err
			}
			inFlight++
			trials.Go(func() error {
				defer func(began time.Time) { ended <- call{len(next), time.Since(began)} }(time.Now())
				return s.try(ctx, next)
			})
			continue
		}
		if over && inFlight == 0 && (!s.clock.awaitsIdleHosts(length) || !s.sampler.has(isCheapAndNew)) {
			return length, context.Cause(ctx)
		}
		select {
		case c := <-ended:
			inFlight--
			s.spare.ended(c.trials, c.took)
		case <-time.After(wait):
		case <-ctx.Done():
			return 0, context.Cause(ctx)
		}
	}
}

// next takes the samples of the next call.
func (s *sampling) next(spent *spending, order control.RehearsalOrder, elapsed time.Duration, load hostcpu.Load) (batch []*sample) {
	if s.spare.paces() { // Only the spare time lets trials go beyond the budget.
		load = max(load, hostcpu.Moderate)
	}
	if one := spent.next(s.sampler, order, elapsed, load); one != nil {
		return []*sample{one}
	}
	now := time.Now()
	for most := s.spare.allowed(now); len(batch) < most && elapsed < order.Requests; {
		more := s.sampler.take(isCheapAndNew)
		if more == nil {
			break
		}
		batch = append(batch, more)
	}
	s.spare.began(len(batch), now)
	return batch
}

func samplePace(load hostcpu.Load) rate.Limit {
	if load == hostcpu.Busy {
		return busySampleRate
	}
	return sampleRate
}

func (s *sampling) try(ctx context.Context, batch []*sample) error {
	var ready []*sample
	for _, next := range batch {
		defer s.sampler.done(next)
		if s.prepare(ctx, next) {
			ready = append(ready, next)
		}
	}
	if len(ready) == 0 {
		return context.Cause(ctx)
	}
	if err := s.rehearse(ctx, ready...); err != nil {
		return err
	}
	for _, next := range ready {
		if next.first.Void {
			s.voids.Add(1)
		} else {
			s.tried.Add(1)
		}
	}
	return nil
}

// prepare makes a sample ready to leave the node. It reports false for one that is to have no trial.
func (s *sampling) prepare(ctx context.Context, next *sample) bool {
	if s.findings.condemned(next.Route) || next.imageless && !s.giveImage(ctx, next) || next.proof.Wait(ctx) != nil {
		return false
	}
	next.Image.Tail = next.Image.Tail.Merged()
	if next.Image.Tail.Bytes() > maxSampleTail {
		return false
	}
	if isCarried(next.Image) {
		next.Image = s.carrying(ctx, next.Image)
	}
	return true
}

// giveImage gives a sample its cell as that is now. It reports false if the cell has gone, or is kept busy.
func (s *sampling) giveImage(ctx context.Context, to *sample) bool {
	ctx, cancel := context.WithTimeout(ctx, pulsePatience)
	defer cancel()
	var err error
	to.Image, to.proof, err = s.service.kernel.Glance(ctx, to.Image.Info.Name)
	return err == nil
}

func isCarried(image engine.Image) bool { return image.Info.Bytes <= maxCarriedBytes }

// carrying returns an image that has all the cell's bytes in its tail. The holder has just read them for the request,
// while a successor has only the files of the one holder that it is to replace.
func (s *sampling) carrying(ctx context.Context, image engine.Image) engine.Image {
	if len(image.Pieces) == 0 || image.Info.Bytes == 0 {
		return image
	}
	whole := make([]byte, image.Info.Bytes)
	if _, err := s.service.kernel.Engine.Open(ctx, image).ReadAt(whole, 0); err != nil {
		return image // The successor may fare better. If not, the trial is void.
	}
	image.Pieces, image.Tail = nil, engine.Tail{{Size: image.Info.Bytes, Extents: []patch.Extent{{Data: whole}}}}
	return image
}
