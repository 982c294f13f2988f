package sim

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/host"
	"sluice.dev/sluice/internal/sim/world"
)

// hearsay is all that has passed between one controller and the nodes of the watched fleet. From that and from the
// leases, it judges whether the controller has fresh evidence. It shares no code and no constant with the controller.
// Its instants are on the controller's clock.
type hearsay struct {
	process *world.Process
	// judging is held while a claim is judged, and from judging an order until it has begun. The two are sent at the same instant.
	judging sync.Mutex

	mu      sync.Mutex
	reports map[string]heardReport
	// answers has what each node last answered a roll call from.
	answers map[string]heardReport
	holds   map[string][]control.Held
	// underWay counts the orders that may be moving ranges, and ended those that have ended. Some have been under way since busySince.
	underWay, ended int
	busySince       time.Duration
	// givenUp has the nodes that it has had fenced or killed.
	givenUp map[string]bool
	// lagged has when a holder of each release was last heard to be a second behind with saving.
	lagged map[int]time.Duration
}

type heardReport struct {
	control.Report
	asked time.Duration
	// ended is hearsay.ended when it was asked for.
	ended int
}

func newHearsay(p *world.Process) *hearsay {
	return &hearsay{
		process: p, reports: map[string]heardReport{}, holds: map[string][]control.Held{}, lagged: map[int]time.Duration{}, givenUp: map[string]bool{},
		answers: map[string]heardReport{},
	}
}

func (h *hearsay) set(change func()) {
	h.mu.Lock()
	defer h.mu.Unlock()
	change()
}

// begin notes an order that may move ranges. The caller passes its outcome through end.
func (h *hearsay) begin() (end func(error) error) {
	h.set(func() {
		if h.underWay == 0 {
			h.busySince = h.process.Now()
		}
		h.underWay++
	})
	return func(err error) error {
		h.set(func() { h.underWay, h.ended = h.underWay-1, h.ended+1 })
		return err
	}
}

func (h *hearsay) giveUp(names ...string) {
	h.set(func() {
		for _, name := range names {
			h.givenUp[name] = true
		}
	})
}

// hostAudit is a host as a controller sees it.
type hostAudit struct {
	host.Host
	cluster *controlled
	heard   *hearsay
}

func (a hostAudit) Kill(ctx context.Context, o host.NodeOrder) error {
	a.heard.giveUp(o.Node)
	return a.Host.Kill(ctx, o)
}

func isUnsettled(r control.Report) bool {
	s := r.Storage
	return s.Restoring+s.Moving+s.Abandoned > 0 || s.Damage != ""
}

func lags(r control.Report) bool {
	return r.Storage.LogLag >= time.Second || r.Storage.LeaseLag >= 3*time.Second
}

// excusesLag reports whether the newest release is a rollback, and the older release of one of the holders has lagged within ten seconds. The caller has mu.
func (h *hearsay) excusesLag(f fleet.Fleet, holders []string) bool {
	return f.Newest().RollbackTo != 0 && slices.ContainsFunc(holders, func(name string) bool {
		release := h.reports[name].Release
		at, lagged := h.lagged[release]
		return lagged && release < f.Newest().Number && h.process.Now()-at <= 10*time.Second
	})
}

// objection objects to a step unless every earlier order has ended, and each of some nodes has given a good report within 2 s, which was
// asked for or confirmed at a roll call since then. The orders of a wide step are given at one instant. So many nodes may be restoring. The caller has mu.
func (h *hearsay) objection(nodes []string, lagExcused bool, mayRestore int) error {
	now := h.process.Now()
	if h.underWay > 0 && h.busySince != now {
		return errors.New("an earlier order was under way")
	}
	bad := func(r heardReport) bool { return isUnsettled(r.Report) || lags(r.Report) && !lagExcused }
	for _, name := range nodes {
		r, reported := h.reports[name]
		if r.Storage.Restoring > 0 && mayRestore > 0 {
			r.Storage.Restoring, mayRestore = 0, mayRestore-1
		}
		a, answered := h.answers[name]
		confirmed := answered && a.ended == h.ended && !bad(a) && a.Storage.RangesVersion == r.Storage.RangesVersion && a.Release == r.Release
		if !reported || r.ended != h.ended && !confirmed || bad(r) || now-r.asked > 2*time.Second {
			return fmt.Errorf("%q had given no good report since the last order", name)
		}
	}
	return nil
}
