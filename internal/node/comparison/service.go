package comparison

import (
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/engine"
	"sluice.dev/sluice/internal/node/kernel"
	"sluice.dev/sluice/internal/node/question"
	"sluice.dev/sluice/internal/node/reply"
	"sluice.dev/sluice/internal/node/request"
	"sluice.dev/sluice/internal/node/sealed"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/compare"
	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/evidence"
	"sluice.dev/sluice/internal/protocol/link"
)

// These name the routes that are no handler's.
const (
	admitRoute      = compare.AdmitRoute
	timerRoute      = compare.TimerRoute
	migrationsRoute = compare.MigrationsRoute
)

// Service keeps a node's standing sample, and compares releases on it when the controller says so. It is a kernel.Sampler.
type Service struct {
	kernel  *kernel.Live
	client  *rpc.Client
	samples samples
	doubts  doubts
	offers  *offers
	// examples counts those that have been made.
	examples atomic.Uint64
	// Store is the fleet's own part of it. It is set before the first order.
	Store record.Store
	// Ask puts the questions of trials to the real cells. It is set before the first order.
	Ask question.Source

	mu sync.Mutex
	// round is the last, or nil.
	round *round
	// hasStored says that the samples may include the stored ones of that round.
	hasStored bool
	// purges has those within purgeShadow of the last.
	purges []purge
}

// New returns a Service that calls sealed processes through client.
func New(k *kernel.Live, client *rpc.Client) *Service {
	return &Service{kernel: k, client: client, samples: samples{maxBytes: k.Limits.SampleBytes}, offers: newOffers()}
}

// Obey makes order the standing one, which may be none, and returns its report. An order for another set starts afresh.
func (svc *Service) Obey(order *control.ComparisonOrder) *control.Comparison {
	svc.mu.Lock()
	defer svc.mu.Unlock()
	last := svc.round
	if last != nil && (order == nil || order.Set != last.order.Set) {
		last.stop()
	}
	if order == nil {
		svc.doubts.drop(doubt.isOld)
		if svc.hasStored {
			svc.hasStored = false
			svc.samples.setStored(nil)
		}
		return nil
	}
	if last == nil || order.Set != last.order.Set || last.cutShort() {
		svc.hasStored = true
		svc.samples.setStored(order.Stored)
		svc.round = startRound(svc, *order, last)
	}
	svc.round.share(order.Shapes)
	return svc.round.report()
}

// Forget drops the samples that have something of purged cells. It returns once no round has one in hand, and none is being uploaded.
// The leader sees to the stored ones.
func (svc *Service) Forget(purged func(cell string) bool) {
	svc.mu.Lock()
	defer svc.mu.Unlock()
	if svc.round != nil {
		svc.round.stop()
		<-svc.round.ended
	}
	svc.purges = append(slices.DeleteFunc(svc.purges, purge.isOld), purge{time.Now(), purged})
	touched := func(s *sample) bool { return slices.ContainsFunc(s.cells(), purged) }
	svc.samples.drop(touched)
	svc.doubts.drop(func(d doubt) bool { return slices.ContainsFunc(d.example.cells, purged) })
	svc.offers.withdraw(touched)
}

// SamplesWrites implements kernel.Sampler.
func (svc *Service) SamplesWrites() bool { return true }

// ObserverOf implements kernel.Sampler.
func (svc *Service) ObserverOf(r *link.Request) kernel.Observer {
	if !isKept(r) {
		return nil
	}
	return observer{&svc.samples, r}
}

// Rejected takes a request that App.Admit has answered itself. The status is 0 for a retry, whose client gets no answer of the app's.
func (svc *Service) Rejected(r *link.Request, status int) {
	served := compare.EndingOf(status)
	if status == 0 || served == compare.Fails || !isKept(r) {
		return
	}
	svc.samples.offer(sample{
		route: admitRoute + " " + svc.guessedRoute(r), served: served,
		trial: sealed.Trial{Task: sealed.Admit, Cell: r.Cell, Request: r, Patience: patienceAfter(0)},
	})
}

// guessedRoute names a request's route after its path, as the evidence does if no router has named it.
func (svc *Service) guessedRoute(r *link.Request) string {
	call := evidence.Call{Method: r.Method, Path: pathOf(r), Mount: r.Mount, Vocabulary: svc.kernel.Vocabulary}
	return call.RouteName()
}

// pathOf returns a request's path within its cell.
func pathOf(r *link.Request) string {
	_, target := request.SplitURI(r)
	path, _, _ := strings.Cut(target, "?")
	return path
}

// patienceAfter is how long a trial may take whose event took so long when it was real.
func patienceAfter(took time.Duration) time.Duration { return kernel.StuckAfter + 10*took }

// observer sees one job. A job without a request is a timer's.
type observer struct {
	samples *samples
	request *link.Request
}

// BeforeCommit keeps the cell as it was before a job in which the app has succeeded.
func (o observer) BeforeCommit(c *kernel.Call, txn engine.Txn, change *engine.Change) func(any, engine.Proof) {
	v := c.View
	failed := !v.AppSucceeded()
	if failed && !o.keepsFailure(c) {
		return nil
	}
	image, ok := txn.Image()
	if !ok {
		return nil
	}
	wrote := change != nil && change.Origin.Maker == cellops.ByApp && change.Origin.Impact >= cellops.DataChanged
	return func(result any, proof engine.Proof) {
		if failed && !isFailure(result) {
			return
		}
		s := sample{route: v.Event.Kind, image: image, proof: proof, served: compare.Succeeds, wrote: wrote, heard: v.Heard()}
		s.trial = sealed.Trial{Task: sealed.Replay, Cell: c.Cell, Request: o.request, Caller: sealed.Caller{Name: c.Caller}, Patience: patienceAfter(v.AppTime())}
		if a, _ := result.(reply.Answer); request.IsClients(o.request) {
			s.route, s.served, s.answerBytes = v.Conduct.Route(), compare.EndingOf(a.Status), len(a.Body)
		}
		o.samples.offer(s)
	}
}
