package controller

import (
	"context"
	"slices"
	"sync"
	"time"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/controller/copies"
	"sluice.dev/sluice/internal/controller/observe"
	"sluice.dev/sluice/internal/controller/timing"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/host"
)

// warmCopies tells hosts which of a fleet's ranges to keep copies of, as package copies decides, and learns what they have.
type warmCopies struct {
	runner *runner
	bell   clock.Bell
	// The runner's lock guards these. crowded is when several nodes were last seen to take in cells from the store.
	running bool
	crowded time.Duration
	shown   *fleet.WarmCopies

	// answers has each host's last, by its name.
	mu      sync.Mutex
	answers map[string]host.Copies
}

func newWarmCopies(r *runner) *warmCopies {
	return &warmCopies{runner: r, bell: clock.NewBell(), answers: map[string]host.Copies{}}
}

// tend starts the work, and has hosts told at once when they must leave the store to takers. The caller has the runner's lock.
func (w *warmCopies) tend() {
	r := w.runner
	// Safeguard: no warm copies of a preview.
	if !w.running && r.known.Surveyed && !r.policy.Confined {
		w.running = true
		r.term.spawn(w.run)
	}
	if r.decision.Head.StoreRequests > 0 {
		if !w.paused() {
			w.bell.Ring()
		}
		w.crowded = r.known.Now
	}
}

// paused needs the runner's lock.
func (w *warmCopies) paused() bool {
	return w.crowded != 0 && w.runner.known.Since(w.crowded) < timing.CopiesRest
}

func (w *warmCopies) run() {
	r := w.runner
	for r.ctx.Err() == nil && !r.term.record(r.name).Value.Deleted {
		w.round()
		r.term.sleep(r.ctx, timing.CopiesRound, w.bell)
	}
}

// round looks at what hosts have from before this leader, gives each its order, and publishes their answers.
func (w *warmCopies) round() {
	r := w.runner
	keepers := r.term.hosts.keepers(r.id)
	unasked := slices.DeleteFunc(slices.Clone(keepers), func(k keeper) bool {
		_, asked := w.answer(k.Name)
		return asked || !k.hasCopies
	})
	w.ask(unasked, func(keeper) host.CopyOrder { return host.CopyOrder{Look: true} })

	var world copies.World
	var budget int64
	r.note(func() {
		world, budget = w.observe(), w.budget()
	})
	world.Hosts = w.hostsOf(keepers)
	orders := copies.Assign(world)
	concerned := slices.DeleteFunc(slices.Clone(keepers), func(k keeper) bool {
		last, asked := w.answer(k.Name)
		unknown := k.hasCopies && !asked // An order would delete what it has.
		return unknown || len(last.Ranges)+len(orders[k.Name]) == 0
	})
	w.ask(concerned, func(k keeper) host.CopyOrder {
		return host.CopyOrder{Ranges: orders[k.Name], BytesPerSecond: k.Allowance.CopyPace(divideUp(budget, max(len(orders), 1)))}
	})

	world.Hosts = w.hostsOf(keepers)
	index, status := copies.IndexOf(world.Hosts), copies.Status(world)
	r.note(func() { r.known.Copies, w.shown = index, status })
}

func divideUp(bytes int64, parts int) int64 { return (bytes + int64(parts) - 1) / int64(parts) }

// budget is how many bytes a second all hosts together may fetch. The caller has the runner's lock.
func (w *warmCopies) budget() int64 {
	// Safeguard: warm copies that wait for recoveries.
	if w.paused() {
		return 0
	}
	budget, _ := w.runner.known.Record.Spec.Rollout.ByteBudget(0)
	return divideUp(budget, timing.CopiesParts)
}

// observe returns a world that lacks its hosts. The caller has the runner's lock.
func (w *warmCopies) observe() copies.World {
	o := w.runner.known
	if o.Record.Spec.NoWarmCopies {
		return copies.World{Settled: true}
	}
	zones := make(map[string]string, len(o.Hosts))
	for _, h := range o.Hosts {
		zones[h.Name] = h.Zone
	}
	atRest := o.Unknown+o.Moving+len(o.Unheld) == 0 && o.Since(o.Settled) >= timing.CopiesRound
	world := copies.World{Settled: atRest && w.runner.diagnosis.Done()}
	for _, n := range o.Nodes {
		if !n.Holds() {
			continue
		}
		world.Settled = world.Settled && !n.Gone()
		release, _ := o.Release(n.Release)
		if ranges := copies.OnDisk(n.Ranges, n.Census, int64(release.Config.Limits.Disk)); len(ranges) > 0 {
			world.Holders = append(world.Holders, copies.Holder{Host: n.Host, Zone: zones[n.Host], Ranges: ranges})
		}
	}
	return world
}

// hostsOf leaves out the hosts that are to keep no copies, and those whose copies are unknown.
func (w *warmCopies) hostsOf(keepers []keeper) (hosts []copies.Host) {
	for _, k := range keepers {
		last, asked := w.answer(k.Name)
		if !k.Drained && !k.Slow.Vacate && k.Silent < timing.CopiesAway && (asked || !k.hasCopies) {
			hosts = append(hosts, copies.Host{Name: k.Name, Zone: k.Zone, Away: silent(k.Host), Arrived: k.Arrived, Free: k.free, Copies: last})
		}
	}
	return hosts
}

func (w *warmCopies) answer(hostName string) (_ host.Copies, asked bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	last, asked := w.answers[hostName]
	return last, asked
}

// ask gives orders to those of some hosts that answer. One that fails is asked again in the next round.
func (w *warmCopies) ask(keepers []keeper, orderFor func(keeper) host.CopyOrder) {
	r := w.runner
	_ = each(slices.DeleteFunc(keepers, func(k keeper) bool { return silent(k.Host) }), allAtOnce, func(k keeper) error {
		order := orderFor(k)
		order.Order, order.FleetID = r.term.hostOrder(k.Name), r.id
		client, up := r.term.hosts.reach(k.Name)
		return r.send(func(ctx context.Context) error {
			answer, err := client.KeepCopies(ctx, order)
			if err == nil {
				w.mu.Lock()
				defer w.mu.Unlock()
				w.answers[k.Name] = answer
			}
			return err
		}, timing.HostSilent, up)
	})
}

// keeper is a host that can keep warm copies.
type keeper struct {
	observe.Host
	free int64
	// hasCopies says that it has some of the fleet in question.
	hasCopies bool
}

func (h *hostTable) keepers(fleetID string) (keepers []keeper) {
	h.mu.Lock()
	defer h.mu.Unlock()
	now := h.term.now()
	for _, m := range h.sorted {
		if space := m.state.Copies; space != nil {
			keepers = append(keepers, keeper{h.describe(m, now), space.Free, slices.Contains(space.Fleets, fleetID)})
		}
	}
	return keepers
}
