package rehearsal

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/engine"
	"sluice.dev/sluice/internal/node/command"
	"sluice.dev/sluice/internal/node/kernel"
	"sluice.dev/sluice/internal/node/question"
	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/link"
)

// Service is a node's part in rehearsals, as a holder and as a successor. It is a kernel.Sampler and a kernel.Observer.
type Service struct {
	kernel    *kernel.Live
	stage     *stage
	ask       question.Source
	blank     blankTrial
	director  director
	past      *past
	inspector inspector
	// departure is nil unless a handoff is gathering latecomers.
	departure atomic.Pointer[Departure]
	arrivals  arrivals
}

// Start tries the node's migrations on an empty database, and then waits for orders. It calls successors through client,
// and puts the questions of trials to the real cells through ask.
func Start(k *kernel.Live, client *rpc.Client, ask question.Source) *Service {
	svc := &Service{kernel: k, stage: newStage(k.Limits), ask: ask, past: newPast(k.Limits.SampleBytes)}
	svc.director.client = client
	svc.blank.start(svc)
	return svc
}

// Obey follows what an order for a report says of rehearsals, and returns what that report is to say.
func (svc *Service) Obey(order control.ReportOrder) (control.Schema, *control.Rehearsal) {
	schema, found := svc.blank.report(), svc.director.obey(svc, order.Rehearsal)
	if found != nil && len(found.Failures) > 0 {
		found.WarmUp = svc.kernel.Evidence.WarmUp()
	}
	if order.Inspect {
		svc.inspector.order(svc)
	}
	return schema, found
}

// Forget takes the names of purged cells out of the findings, and drops their waiting trials.
func (svc *Service) Forget(purged func(cell string) bool) {
	svc.past.forget(purged) // It goes first, since a stretch of sampling may be taking its samples.
	svc.director.forget(purged)
	svc.arrivals.forget(purged)
}

// BeforeHandoff rehearses the cells that were written since their turn, if an order for that stands. It fails if one of the moving cells has.
// The caller must end the Departure, even after an error.
func (svc *Service) BeforeHandoff(ctx context.Context, moves []control.Move) (*Departure, error) {
	svc.director.mu.Lock()
	v := svc.director.visit
	svc.director.mu.Unlock()
	var ranges []keyspace.Range
	for _, move := range moves {
		if v != nil && move.To.Release == v.to.Release {
			ranges = append(ranges, v.findings.ordered(move.Ranges)...)
		}
	}
	if len(ranges) == 0 {
		return nil, nil
	}
	d := v.lastLook(ctx, ranges)
	if i := slices.IndexFunc(ranges, v.findings.faulty); i >= 0 {
		return d, command.Refuse(http.StatusConflict, fmt.Errorf("a cell of range %s has failed the rehearsal of release %d", ranges[i], v.to.Release))
	}
	return d, nil
}

// Sampling reports whether requests are being sampled.
func (svc *Service) Sampling() bool { return svc.director.tap.Load() != nil }

// SamplesWrites implements kernel.Sampler.
func (svc *Service) SamplesWrites() bool {
	t := svc.director.tap.Load()
	return t != nil && t.writes
}

// ObserverOf implements kernel.Sampler.
func (svc *Service) ObserverOf(r *link.Request) kernel.Observer {
	t := svc.director.tap.Load()
	if t != nil && t.wants(r) {
		return tapped{t.sampler, r}
	}
	if t == nil && new(tap).wants(r) {
		if slice := svc.past.present(); slice != nil {
			return tapped{slice, r}
		}
	}
	return nil
}

// BeforeCommit implements kernel.Observer. It takes writes for App.Check to look at, while that is ordered, and those of a handoff's latecomers.
func (svc *Service) BeforeCommit(c *kernel.Call, txn engine.Txn, change *engine.Change) func(any, engine.Proof) {
	s, late := svc.inspector.before(txn, c.View, change), svc.departure.Load().beforeCommit(txn, change)
	if s == nil && late == nil {
		return nil
	}
	return func(any, engine.Proof) {
		if s != nil {
			svc.inspector.offer(s)
		}
		if late != nil {
			late()
		}
	}
}

// rehearsalKept is how long findings outlast their order.
const rehearsalKept = 10 * time.Minute

// director keeps a node's work in line with the last order.
type director struct {
	client *rpc.Client
	// tap is nil unless requests are being sampled.
	tap atomic.Pointer[tap]
	// waiting has the samples of the stretch that is under way, also once its tap is closed.
	waiting atomic.Pointer[sampler]

	mu       sync.Mutex
	findings *findings
	// visit is nil unless an order stands.
	visit *visit
	// lapse ends that order, and later forgets the findings.
	lapse *time.Timer
}

// obey makes order the standing one, which may be none, and returns its report.
func (d *director) obey(svc *Service, order *control.RehearsalOrder) *control.Rehearsal {
	d.mu.Lock()
	defer d.mu.Unlock()
	if v := d.visit; v != nil && (order == nil || order.To != v.to.Node || order.Round != d.findings.round) {
		d.dismiss()
	}
	if order == nil {
		return nil
	}
	if f := d.findings; f == nil || f.release != order.To.Release || f.round != order.Round {
		d.findings = newFindings(*order, f)
	}
	d.findings.follow(*order, d.visit != nil)
	if d.visit == nil {
		d.visit = startVisit(svc, d.findings, successor{order.To, d.client})
	}
	d.after(control.RehearsalLapse, d.dismiss)
	return d.findings.report()
}

// forget takes the names of purged cells out of the findings, and drops their samples.
func (d *director) forget(purged func(cell string) bool) {
	if waiting := d.waiting.Load(); waiting != nil {
		waiting.forget(purged)
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.findings != nil {
		d.findings.forget(purged)
	}
}

// dismiss ends the visit. The caller has mu.
func (d *director) dismiss() {
	d.visit.end()
	d.visit = nil
	d.after(rehearsalKept, func() { d.findings = nil })
}

// after calls f with mu, unless after is called again first. The caller has mu.
func (d *director) after(wait time.Duration, f func()) {
	if d.lapse != nil {
		d.lapse.Stop()
	}
	var timer *time.Timer
	timer = time.AfterFunc(wait, func() {
		d.mu.Lock()
		defer d.mu.Unlock()
		if d.lapse == timer {
			f()
		}
	})
	d.lapse = timer
}
