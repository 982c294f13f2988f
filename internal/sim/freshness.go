package sim

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/host"
	"sluice.dev/sluice/internal/sim/world"
)

// hearsay is all that has passed between one controller and the nodes and hosts of the watched fleet. From that and
// from the leases, it judges whether the controller has fresh evidence. It shares no code and no constant with the controller.
// Its instants are on the controller's clock.
type hearsay struct {
	process *world.Process
	// judging is held while a claim is judged, and from judging an order until it has begun. The two are sent at the same instant.
	judging sync.Mutex

	mu      sync.Mutex
	reports map[string]heardReport
	holds   map[string][]control.Held
	// parties has each node's last order that could move its ranges.
	parties map[string]*sentOrder
	// underWay counts such orders, and ended those that have ended.
	underWay, ended int
	// retired has the nodes that were told to retire, and exited those whose exit a host has reported. lastExit is the last of the others.
	retired, exited map[string]bool
	// givenUp has those that it has had fenced. It asks them nothing more, so their last reports are no evidence.
	givenUp  map[string]bool
	lastExit time.Duration
	// lagged has when a holder of each release was last heard to be a second behind with saving.
	lagged map[int]time.Duration
	// lastStep is the record's rollout as it was at the controller's last order for it.
	lastStep fleet.Rollout
	// rolled counts the steps that had only rolling evidence.
	rolled int
}

type heardReport struct {
	control.Report
	asked time.Duration
	// ended is hearsay.ended when it was asked for.
	ended int
}

type sentOrder struct {
	// ended is hearsay.ended just after it, or zero while it is under way.
	ended     int
	succeeded bool
	// reported has the parties that held a report back until they had done their part.
	reported []string
}

func newHearsay(p *world.Process) *hearsay {
	return &hearsay{
		process: p, reports: map[string]heardReport{}, holds: map[string][]control.Held{}, parties: map[string]*sentOrder{},
		retired: map[string]bool{}, exited: map[string]bool{}, lagged: map[int]time.Duration{}, givenUp: map[string]bool{},
	}
}

func (h *hearsay) set(change func()) {
	h.mu.Lock()
	defer h.mu.Unlock()
	change()
}

// begin notes an order that may move the ranges of some nodes. The caller passes its outcome through end.
func (h *hearsay) begin(parties ...string) (end func(error) error) {
	o := &sentOrder{}
	h.set(func() {
		h.underWay++
		for _, name := range parties {
			h.parties[name] = o
		}
	})
	return func(err error) error {
		h.set(func() {
			h.underWay, h.ended = h.underWay-1, h.ended+1
			o.ended, o.succeeded = h.ended, err == nil
		})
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
	heard *hearsay
}

func (a hostAudit) Watch(ctx context.Context, o host.WatchOrder) (host.State, error) {
	state, err := a.Host.Watch(ctx, o)
	h := a.heard
	h.set(func() {
		for _, p := range state.Processes {
			if name := p.Node.Name; p.Exited && p.FleetID == fleetID && !h.exited[name] {
				h.exited[name] = true
				if !h.retired[name] && p.Node.Release > 0 && h.reports[name].Finishing == 0 {
					h.lastExit = h.process.Now()
				}
			}
		}
	})
	return state, err
}

func (a hostAudit) Kill(ctx context.Context, o host.NodeOrder) error {
	a.heard.giveUp(o.Node)
	return a.Host.Kill(ctx, o)
}

// movesSince counts the orders that have ended since a node's report was asked for, and reports whether the node
// has reported since its own last order. A report that the node held back until an order had succeeded comes with that order's answer.
func (h *hearsay) movesSince(name string) (moves int, afterOwnOrder bool) {
	r, own := h.reports[name], h.parties[name]
	switch {
	case own == nil || own.ended != 0 && r.ended >= own.ended:
		return h.ended - r.ended, true
	case own.succeeded && slices.Contains(own.reported, name):
		return h.ended - own.ended, true
	}
	return h.ended - r.ended, false
}

func looksBad(r control.Report) bool { return isUnsettled(r) || lags(r) }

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

// usual objects unless each of some nodes has given a good report since the last order, and within 2 s. The caller has mu.
func (h *hearsay) usual(nodes []string, lagExcused bool) error {
	for _, name := range nodes {
		r, reported := h.reports[name]
		bad := isUnsettled(r.Report) || lags(r.Report) && !lagExcused
		if moves, own := h.movesSince(name); !reported || moves > 0 || !own || bad || h.process.Now()-r.asked > 2*time.Second {
			return fmt.Errorf("%q had given no good report since the last order", name)
		}
	}
	return nil
}

// rolling objects unless a step meets every condition for rolling evidence. F has its claim, if that has been made. The caller has mu.
func (h *hearsay) rolling(f fleet.Fleet, purpose fleet.Purpose, holders []string) error {
	switch rollout := f.Progress.Rollout; {
	case purpose != fleet.ForRollout:
		return errors.New("it is no rollout's")
	case rollout.Passed == 0 && !f.Newest().SkipsStops():
		return errors.New("it is in the canary")
	case h.lastStep.Release != rollout.Release || h.lastStep.Passed != rollout.Passed:
		return errors.New("it is the first since a stop")
	}
	for _, name := range slices.Sorted(maps.Keys(h.reports)) {
		_, afterOwnOrder := h.movesSince(name)
		switch r := h.reports[name]; {
		// A party that has not been heard of for so long has been given up, and every holder has been asked since.
		case h.exited[name], h.retired[name], h.givenUp[name], !slices.Contains(holders, name) && h.process.Now()-r.asked > 1500*time.Millisecond:
		case !afterOwnOrder:
			return fmt.Errorf("%s had not reported since its own order", name)
		case looksBad(r.Report):
			return fmt.Errorf("the last report of %s was bad", name)
		}
	}
	for _, name := range holders {
		r, reported := h.reports[name]
		switch moves, _ := h.movesSince(name); {
		case !reported, h.exited[name], h.givenUp[name]:
			return fmt.Errorf("%q had not reported, or was lost", name)
		case h.process.Now()-r.asked > 250*time.Millisecond:
			return fmt.Errorf("the report of %s was %s old", name, h.process.Now()-r.asked)
		case 20*moves > len(holders):
			return fmt.Errorf("%d of %d nodes had moved since %s was asked", moves, len(holders), name)
		case r.asked < h.lastExit:
			return fmt.Errorf("an exit had been reported since %s was asked", name)
		}
	}
	return nil
}
