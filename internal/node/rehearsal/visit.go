package rehearsal

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"sluice.dev/sluice/internal/base/backoff"
	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/hostcpu"
	"sluice.dev/sluice/internal/node/app"
	"sluice.dev/sluice/internal/node/redact"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/keyspace"
)

const (
	// A successor is asked every pulse whether it is still there, and has pulsePatience to answer.
	pulse         = 250 * time.Millisecond
	pulsePatience = 3 * time.Second
	slowestPulse  = 8 * pulse
	// orderTick is how often work that is under way looks for a new sample.
	orderTick = 20 * time.Millisecond
	// A sleep can last milliseconds longer than was asked, so rests are saved up until they come to shortestRest.
	shortestRest = 5 * time.Millisecond
	// A holder makes no second runs while this many still linger. It has real requests to serve.
	maxLingeringReruns = 4
)

var revisit = backoff.Policy{First: 50 * time.Millisecond, Most: time.Second}

// visit is a holder's work with one successor.
type visit struct {
	service  *Service
	findings *findings
	to       successor
	// rollback is as in the order.
	rollback bool
	ctx      context.Context
	end      context.CancelFunc
	// known is nil while the successor is out of reach.
	known atomic.Pointer[introduction]
	// reading is the last pulse's.
	reading atomic.Pointer[reading]
	// restOwed adds up rests that were too short to take, in nanoseconds.
	restOwed atomic.Int64
	// doubting has a value while a failure is being looked into.
	doubting chan struct{}
}

func startVisit(svc *Service, f *findings, to successor) *visit {
	v := &visit{service: svc, findings: f, to: to, doubting: make(chan struct{}, 1)}
	f.with(func() { v.rollback = f.order.Rollback })
	v.ctx, v.end = context.WithCancel(svc.kernel.Context())
	go func() {
		// The last visit's calls may be slow to learn that its successor died, and their suspects must be retried first.
		f.visiting.Lock()
		defer f.visiting.Unlock()
		for failures := 1; ; failures++ {
			err := v.work()
			v.known.Store(nil)
			if v.ctx.Err() != nil {
				return
			}
			f.with(func() { f.obstacle = redact.OneLine(fmt.Sprintf("%s cannot rehearse: %v", to.Name, err)) })
			_ = v.sleep(v.ctx, revisit.After(min(failures, 64)))
		}
	}()
	return v
}

func (v *visit) sleep(ctx context.Context, d time.Duration) error {
	return clock.Sleep(ctx, clock.System(), d)
}

// idle waits for the next pulse, or for a change of the order.
func (v *visit) idle(ctx context.Context, reordered <-chan struct{}) error {
	c := clock.System()
	return clock.Wait(ctx, c, clock.Beat(c, pulse), reordered)
}

// work goes on until the visit ends or the successor fails to answer.
func (v *visit) work() error {
	if err := v.greet(v.ctx, hostcpu.Idle); err != nil {
		return err
	}
	v.findings.with(func() { v.findings.obstacle = "" })
	group, ctx := errgroup.WithContext(v.ctx)
	group.Go(func() (err error) {
		for busyFor := time.Duration(0); err == nil; {
			rest := pulseAfter(busyFor)
			err = v.takePulse(ctx, rest)
			if busyFor += rest; v.load() != hostcpu.Busy {
				busyFor = 0
			}
		}
		return err
	})
	group.Go(func() error {
		if err := v.retrySuspects(ctx); err != nil {
			return err
		}
		group.Go(func() error { return v.scan(ctx) })
		group.Go(func() error { return v.sample(ctx) })
		return nil
	})
	return group.Wait()
}

// pulseAfter is the time between greetings on hosts that have been busy for so long. Every holder there sends them, so they add to the load.
func pulseAfter(busyFor time.Duration) time.Duration {
	return min(max((busyFor/2).Truncate(pulse), pulse), slowestPulse)
}

// takePulse waits for about so long, and then greets the successor again.
func (v *visit) takePulse(ctx context.Context, wait time.Duration) error {
	began, waited := time.Now(), v.service.kernel.Scheduler.Gate.Waited()
	rest := wait - pulse + clock.Beat(clock.System(), pulse)
	if rest < pulse/2 { // So short a span says little of the queue.
		rest += pulse
	}
	if err := v.sleep(ctx, rest); err != nil {
		return err
	}
	return v.greet(ctx, queueLoad(v.service.kernel.Scheduler.Gate.Waited()-waited, time.Since(began)))
}

// queueLoad judges a node by what its requests' waits for it have added up to in a span of time.
func queueLoad(waited, span time.Duration) hostcpu.Load {
	switch {
	case waited >= span: // On average a request was waiting all the time.
		return hostcpu.Busy
	case waited >= span/10:
		return hostcpu.Moderate
	}
	return hostcpu.Idle
}

// load is the heaviest of those on this node's queue, on its host and on the successor's host.
func (v *visit) load() hostcpu.Load {
	if last := v.reading.Load(); last != nil {
		return last.load
	}
	return hostcpu.Moderate
}

// greet learns how the successor is.
func (v *visit) greet(ctx context.Context, queue hostcpu.Load) error {
	known, err := v.to.introduce(ctx, pulsePatience)
	if err == nil {
		stage := v.service.stage
		load := max(queue, stage.hostLoad(), known.load())
		v.reading.Store(&reading{load: load, queue: queue, used: max(stage.hostUsed(), known.Used)})
		v.known.Store(&known)
	}
	return err
}

// retrySuspects runs, one at a time, what was running when an earlier successor died.
func (v *visit) retrySuspects(ctx context.Context) error {
	f := v.findings
	for _, s := range f.suspected() {
		results, err := v.to.try(ctx, s.trial)
		switch {
		case errors.Is(err, errDied):
			crash := result{Fault: control.FaultCrash, Cause: crashCause}
			// The controller may end the visit as soon as it hears of the death.
			f.note(s, rule(crash, v.rerun(v.service.kernel.Context(), s.trial, crash)), crash)
		case err != nil:
			return err
		default:
			err = v.settle(ctx, s, results[0])
		}
		f.noteRetry(s)
		if err != nil {
			return err
		}
	}
	return nil
}

// rehearse has the successor try samples in turn, and notes what came of each.
func (v *visit) rehearse(ctx context.Context, samples ...*sample) error {
	trials := make([]trial, len(samples))
	for i, s := range samples {
		s.Image.Tail = s.Image.Tail.Merged()
		trials[i] = s.trial
	}
	results, err := v.to.try(ctx, trials...)
	if errors.Is(err, errDied) {
		v.findings.suspect(samples[len(results)])
	}
	for i, r := range results {
		if err := v.settle(ctx, samples[i], r); err != nil {
			return err
		}
	}
	return err
}

func (v *visit) settle(ctx context.Context, s *sample, first result) (err error) {
	r := passed
	s.first = first
	s.first.Answers = nil // The sample outlasts a purge of the cells that gave them.
	switch {
	case first.Void:
		r = v.ruleVoid(ctx, s)
	case first.Fault != "":
		r, err = v.doubt(ctx, s, first)
		if errors.Is(err, errDied) {
			v.findings.suspect(s)
		}
	case s.Request != nil && (first.Status != s.status || s.sum != 0 && first.Sum != s.sum):
		r = differed
	}
	err = cmp.Or(err, context.Cause(ctx))
	if err == nil {
		v.findings.note(s, r, first)
	}
	return err
}

// maxVoids is how many fresh images of a cell come to nothing before the holder looks whether it can read that cell itself.
const maxVoids = 2

func (v *visit) ruleVoid(ctx context.Context, s *sample) ruling {
	var voids uint8
	v.findings.with(func() { voids = v.findings.cells[s.Image.Info.Name].voids })
	if s.hasEvent() || voids < maxVoids {
		return void
	}
	// A lost object is in the node's report by now, which pauses the rollout if it is news.
	if v.damageOf(ctx, s.Image.Info.Name) == nil {
		return void
	}
	return excused
}

// damageOf says why no release could open a cell, or is nil. It takes a new image, since the packs of an older one may have been replaced.
func (v *visit) damageOf(ctx context.Context, name string) error {
	var ordered []keyspace.Range
	v.findings.with(func() { ordered = v.findings.order.Ranges })
	i := slices.IndexFunc(ordered, func(r keyspace.Range) bool { return r.Contains(keyspace.HashOf(name)) })
	if i < 0 {
		return nil
	}
	e := v.service.kernel.Engine
	images, err := e.Images(ctx, ordered[i], func(cell cellops.Info) bool { return cell.Name == name })
	if err == nil && len(images) == 1 {
		return v.service.perform(ctx, e, trial{Image: images[0], Unchecked: true}).damage
	}
	return nil
}

// compare runs one release or the other, at random, for as long as the new one fails and the old one succeeds.
// Each function returns failed if its run went that way. Noise that does not depend on the release cannot foresee the coin, so
// whatever its pattern it lasts for 24 runs once in 16 million times. Slow runs get fewer.
func compare(pick func(int) int, old, next func() (ruling, error)) (ruling, error) {
	const longDoubt = 20 * time.Second
	var runs [2]int
	var spent time.Duration
	for began := time.Now(); ; {
		side := pick(2)
		if spent > longDoubt {
			side = slices.Index(runs[:], 0) // Only the one that has not run is missing.
		}
		if r, err := [...]func() (ruling, error){old, next}[side](); r != failed || err != nil {
			return r, err
		}
		runs[side]++
		all := runs[0] + runs[1]
		spent = time.Since(began)
		if min(runs[0], runs[1]) > 0 && (all >= 24 || all >= 14 && spent > 5*time.Second || spent > longDoubt) {
			return failed, nil
		}
	}
}

// doubt tells a fault of the release from noise. It looks into one failure at a time, since the holder has real work.
func (v *visit) doubt(ctx context.Context, s *sample, first result) (ruling, error) {
	select {
	case v.doubting <- struct{}{}:
		defer func() { <-v.doubting }()
	case <-ctx.Done():
		return void, context.Cause(ctx)
	}
	if s.hasEvent() && v.findings.condemned(s.Route) {
		return void, nil
	}
	t := s.trial
	t.Again, t.Answers = true, first.Answers
	if first.Fault == control.FaultMigration || first.Fault == control.FaultSize { // SQL depends on nothing but the cell.
		return rule(first, v.rerun(ctx, t, first)), nil
	}
	r, err := compare(rand.IntN, func() (ruling, error) { return v.runOld(ctx, t, first) }, func() (ruling, error) { return v.runNew(ctx, t) })
	if err == nil && r == excused && t.hasEvent() && first.Fault != control.FaultHang { // A hang would use up their time at once.
		err = v.runAtRandom(ctx, t, first)
	}
	return r, err
}

func (v *visit) runNew(ctx context.Context, t trial) (ruling, error) {
	results, err := v.to.try(ctx, t)
	switch {
	case err != nil || results[0].Void:
		return void, err
	case results[0].Fault == "":
		return excused, nil
	}
	return failed, nil
}

// runOld asks how things stood before the release. If the old one has no Check, the new Check looks at the cell without the new migrations.
func (v *visit) runOld(ctx context.Context, t trial, failure result) (ruling, error) {
	known := v.known.Load()
	if t.hasEvent() || failure.Phase != checking || v.service.kernel.App.Has(app.OnCheck) || known == nil {
		return rule(failure, v.rerun(ctx, t, failure)), nil
	}
	t.Spare = known.Migrations - len(v.service.kernel.App.Migrations)
	if t.Spare <= 0 {
		return excused, nil
	}
	results, err := v.to.try(ctx, t)
	switch {
	case err != nil || results[0].Void:
		return void, err
	// Any other failure may only be that of a Check that needs the new schema.
	case results[0].Cause == failure.Cause, results[0].Fault != "" && results[0].Phase == migrating:
		return excused, nil
	}
	return failed, nil
}

// rerun is the old release's second run. It goes only as far as the new one got, and so never into a Check that may have crashed that.
func (v *visit) rerun(ctx context.Context, t trial, failure result) result {
	if v.service.stage.copies.Lingering() >= maxLingeringReruns {
		return result{Void: true}
	}
	t.Unchecked, t.Runs = failure.Phase != checking, failure.Phase == replaying
	return v.service.perform(ctx, v.service.kernel.Engine, t)
}

// rule weighs a failure of the new release against the old one's second run.
func rule(failure, old result) ruling {
	switch {
	case old.Void:
		return void
	case old.Fault == "", old.Fault == control.FaultSize && failure.Fault != control.FaultSize: // Such a cell can still be read.
		return failed
	}
	return excused
}

// giveWay returns a function that rests after a piece of work, for longer the more that real requests have waited meanwhile.
func (v *visit) giveWay(ctx context.Context) func(least float64) error {
	began, waited := time.Now(), v.service.kernel.Scheduler.Gate.Waited()
	return func(least float64) error {
		rest := restAfter(time.Since(began), v.service.kernel.Scheduler.Gate.Waited()-waited, least)
		if time.Duration(v.restOwed.Add(int64(rest))) < shortestRest {
			return context.Cause(ctx)
		}
		return v.sleep(ctx, time.Duration(v.restOwed.Swap(0)))
	}
}

// restAfter is at least a share of the time worked. It is bounded, so that the work goes on under any load.
func restAfter(worked, othersWaited time.Duration, least float64) time.Duration {
	return min(max(time.Duration(least*float64(worked)), 4*othersWaited), 8*worked, 2*time.Second)
}
