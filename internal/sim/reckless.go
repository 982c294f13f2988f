package sim

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/engine/nodelog"
	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/lease"
	"sluice.dev/sluice/internal/sim/remote"
	"sluice.dev/sluice/internal/sim/world"
)

// reckless stands in for the worst controller: it orders any move, fence, split, number or
// retirement at any time, and passes on exits that never happened. The promises must not depend on
// good planning, and this reaches races that a good planner seldom would.
type reckless struct {
	*simulation
	random, numbering, wills *rand.Rand
	process                  *world.Process
	started                  int
	release                  int
}

const recklessDepth = 1

func cellNames(n int) []string {
	cells := make([]string, n)
	for i := range cells {
		cells[i] = fmt.Sprint("c", i)
	}
	return cells
}

// runReckless is one seeded run of the engine under random orders and faults.
func runReckless(s *simulation) error {
	return runOrders(s, func(r *reckless, live []*node) { r.order(live, nil) })
}

// runOrders is runReckless with each order chosen by next.
func runOrders(s *simulation, next func(r *reckless, live []*node)) error {
	r := &reckless{simulation: s, random: s.Rand("reckless"), numbering: s.Rand("numbering"), wills: s.Rand("wills"), process: s.Spawn("reckless", "control"), release: 1}
	s.tuning.CheckpointSlots = pick(r.random, []uint64{2, 6, 30})
	s.keepTails()
	s.tuning.DiskBytes = pick(r.random, []int64{600, 1 << 20, 1 << 20})
	if s.Rand("flood").IntN(3) == 0 {
		// A few writes then force a checkpoint and put off compaction, and a few more are refused.
		s.tuning.CheckpointBytes, s.tuning.TailBytes = 800, 2400
	}
	if err := lease.Provision(context.Background(), s.truth(), recklessDepth); err != nil {
		return err
	}
	s.setWeather(randomWeather(r.random))
	s.marks.struck = r.raceMark
	cells, client := cellNames(5), s.Spawn("client", "client")
	go s.traffic(client, cells, recklessDepth, 60*time.Millisecond)
	chronicle := newChronicle(s, cells, recklessDepth)
	if chronicle.start(client); s.bulk {
		go chronicle.keepBulking(client)
	}

	orderGap, faultGap := pick(r.random, []time.Duration{300 * time.Millisecond, time.Second, 2 * time.Second}), 2+r.random.IntN(8)
	for s.Now() < 40*time.Second && s.oracle.err() == nil {
		for len(s.liveNodes()) < 3 {
			r.addNode()
		}
		s.Run(between(r.random, time.Millisecond, orderGap))
		if live := s.liveNodes(); len(live) > 0 {
			next(r, live)
			if r.random.IntN(faultGap) == 0 {
				// Soon after an order is when a fault does the most harm.
				s.Run(spread(r.random, 400*time.Millisecond))
				s.strike(r.random, processesOf(live))
			}
		}
	}
	s.marks.struck = nil
	s.setWeather(calm)
	s.Run(longestFault + 2*time.Second)
	client.Kill()
	if err := s.oracle.err(); err != nil {
		return err
	}
	err := r.recoverAll(cells)
	if err == nil {
		err = s.awaitTidy(recklessDepth, tidyWithin)
	}
	if err == nil {
		err = chronicle.conclude()
	}
	return errors.Join(s.oracle.err(), err)
}

func processesOf(nodes []*node) []*world.Process {
	processes := make([]*world.Process, len(nodes))
	for i, n := range nodes {
		processes[i] = n.Process
	}
	return processes
}

func (r *reckless) addNode() *node {
	r.started++
	if r.random.IntN(6) == 0 {
		r.release++
	}
	return r.startNode(fmt.Sprintf("n%02d", r.started), fmt.Sprint("h", r.random.IntN(3)), r.release)
}

// leases returns the current leases, as they will be if they lag their marks.
func (s *simulation) leases(depth int) []lease.Lease {
	leases := s.storedLeases(depth)
	for i, l := range leases {
		leases[i] = s.effective(l)
	}
	return leases
}

// storedLeases finishes no split.
func (s *simulation) storedLeases(depth int) []lease.Lease {
	var leaves []lease.Lease
	for pending := keyspace.Level(depth); len(pending) > 0; pending = pending[1:] {
		found, err := s.findLease(pending[0], pending[0].First())
		if err != nil {
			// One half of a split may not exist yet.
			found, _ = lease.Read(context.Background(), s.truth(), pending[0].Parent())
		}
		for r := found.Value.Range; r != pending[0] && pending[0].Covers(r); r = r.Parent() {
			pending = append(pending, r^1)
		}
		leaves = append(leaves, found.Value)
	}
	return leaves
}

// raceMark follows some marks at once with faults, and with orders about their giver or their heir.
func (r *reckless) raceMark(giver, heir *node) {
	if r.random.IntN(3) == 0 {
		return
	}
	r.strikeAtMark(r.random, giver, heir, func(n *node) { n.Kill() })
	for range r.random.IntN(4) {
		r.After(spread(r.random, 3*time.Second), "an order about a mark", func() {
			if live := r.liveNodes(); len(live) > 0 && r.marks.struck != nil {
				r.order(live, pick(r.random, []*node{giver, heir}))
			}
		})
	}
}

// order takes holder for that of the range that it picks. If it is nil, the true one.
func (r *reckless) order(live []*node, holder *node) {
	leases := r.leases(recklessDepth)
	l, to, agent := pick(r.random, leases), pick(r.random, live), pick(r.random, live)
	if holder == nil {
		// A controller that reads a lease may be behind its mark.
		holder = r.node(l.Holder.Name)
		if stored, err := lease.Read(context.Background(), r.truth(), l.Range); err == nil && r.random.IntN(2) == 0 {
			holder = r.node(stored.Value.Holder.Name)
		}
	}
	ranges := []keyspace.Range{l.Range}
	if r.random.IntN(2) == 0 {
		ranges = nil
		for _, other := range leases {
			ranges = append(ranges, other.Range)
		}
	}
	moves := []control.Move{{To: r.guess(to), Ranges: ranges}}
	send := func(n *node, f func(context.Context, remote.Node, control.Order) error) {
		go func() {
			ctx, cancel := clock.WithTimeout(r.process.Context(), r.process, 20*time.Second)
			defer cancel()
			_ = f(ctx, r.dial(r.process, n.Addr), control.Order{Target: n.name()}) // Any order may fail.
		}()
	}
	// Numbers come beside the other orders, since those are what they race with.
	for _, n := range r.toRenumber(holder, to) {
		release, delay := r.release, spread(r.numbering, 300*time.Millisecond)
		send(n, func(ctx context.Context, n remote.Node, o control.Order) error {
			if err := clock.Sleep(ctx, r.process, delay); err != nil {
				return err
			}
			return n.Renumber(ctx, control.RenumberOrder{Order: o, Release: release})
		})
	}
	switch choice := r.random.IntN(12); {
	case holder == nil || choice == 0:
		if holder != nil {
			to = holder
		}
		send(to, func(ctx context.Context, n remote.Node, o control.Order) error {
			return n.Acquire(ctx, control.AcquireOrder{Order: o, Ranges: ranges})
		})
	case holder.Dead() || choice <= 2 || holder.Paused() && choice <= 8:
		watch := spread(r.random, 4*time.Second) * time.Duration(r.random.IntN(2))
		if r.random.IntN(2) == 0 {
			// A node that cannot hear of its seal is the one that a read lease is for.
			r.After(watch, "deafen "+holder.name(), func() { r.deafen(holder) })
		}
		for _, fencer := range []*node{agent, to}[:1+r.random.IntN(2)] {
			send(fencer, func(ctx context.Context, n remote.Node, o control.Order) error {
				return r.fence(ctx, n, o, holder, watch, moves)
			})
		}
	case choice <= 7:
		if r.random.IntN(8) == 0 {
			moves[0].To = lease.Node{}
		}
		mayWill := r.wills.IntN(4) > 0
		send(holder, func(ctx context.Context, n remote.Node, o control.Order) error {
			if choice <= 4 {
				_ = r.dial(r.process, to.Addr).Prepare(ctx, control.PrepareOrder{Order: control.Order{Target: to.name()}, From: holder.Node, Ranges: ranges, Dir: holder.name()})
			}
			return n.Handoff(ctx, control.HandoffOrder{Order: o, Moves: moves, MayWill: mayWill})
		})
	case choice <= 9 && l.Range.Depth() < 4:
		send(holder, func(ctx context.Context, n remote.Node, o control.Order) error {
			return n.Split(ctx, control.SplitOrder{Order: o, Ranges: []keyspace.Range{l.Range}})
		})
	case choice == 10:
		send(to, func(ctx context.Context, n remote.Node, o control.Order) error { return n.Retire(ctx, o) })
	default:
		lost := pick(r.random, r.allNodes())
		send(agent, func(ctx context.Context, n remote.Node, o control.Order) error {
			return r.fence(ctx, n, o, lost, 0, nil)
		})
	}
}

// toRenumber picks the nodes that are to take the newest number, which it may raise. Takers
// mostly catch up, or few moves would get past their floors.
func (r *reckless) toRenumber(holder, taker *node) (nodes []*node) {
	if holder != nil && r.numbering.IntN(8) == 0 {
		r.release++
		return []*node{holder}
	}
	for _, n := range r.liveNodes() {
		if r.numberOf(n.Name) < r.release && r.numbering.IntN(2) == 0 || n == taker && r.numbering.IntN(8) == 0 {
			nodes = append(nodes, n)
		}
	}
	return nodes
}

// guess is a node's identity, at times with a number that it has left or has yet to take.
func (r *reckless) guess(n *node) lease.Node {
	id := r.identity(n)
	id.Release = pick(r.numbering, []int{n.Release, r.release, id.Release, id.Release, id.Release, id.Release, id.Release, id.Release})
	return id
}

// deafen keeps all word from the store from a node for a read lease. For as long again it may hear only
// of the append that it was making: its record or its next slot would tell it of a fence.
func (r *reckless) deafen(n *node) {
	r.Cut(r.store.Host, n.Host, nodelog.RoomyLease)
	usual, until, slot := r.Fate, r.Now()+2*nodelog.RoomyLease, ""
	r.Fate = func(m world.Message, random *rand.Rand) world.Fate {
		fate := usual(m, random)
		if r.Now() >= until {
			return fate
		}
		r.set(func() {
			if m.From == n.Process && m.To == r.store {
				if slot == "" && m.Verb == "PUT" && strings.HasPrefix(m.Subject, "log/"+n.Name) {
					slot = m.Subject
				}
				fate.LostReply = fate.LostReply || m.Subject != slot
			}
			// A cell with an unsaved write answers no read, stale or not.
			isWrite := m.To == n.Process && m.Verb == "request" && !strings.HasSuffix(m.Subject, " 0")
			fate.Lost = fate.Lost || isWrite && slot != ""
		})
		return fate
	}
}

func (r *reckless) fence(ctx context.Context, fencer remote.Node, o control.Order, lost *node, watch time.Duration, moves []control.Move) error {
	exited := lost.Dead() || r.Rand("wrong exit of "+lost.name()).IntN(3) == 0
	order := control.RecoverOrder{Order: o, Lost: lost.name(), Exited: exited, Moves: moves, Dir: lost.name()}
	if e, err := r.engineOf(lost); err == nil {
		// A node that has stopped gives no report, which leaves zero.
		last, _ := e.Report(ctx, control.ReportOrder{Order: control.Order{Target: lost.name()}})
		order.LogNext = last.Storage.LogNext
	}
	if watch > 0 {
		next, err := r.logHead(ctx, lost)
		if err != nil {
			return err
		}
		if err := clock.Sleep(ctx, r.process, watch); err != nil {
			return err
		}
		order.Quiet = control.Quiet{Next: next, For: watch}
	}
	err := fencer.Recover(ctx, order)
	r.oracle.unexpected(fencer.To.Name, err)
	return err
}

// logHead looks in lanes too, if there are any: a head that is too low would never spare a fencer its wait.
func (r *reckless) logHead(ctx context.Context, n *node) (uint64, error) {
	if r.relays == nil {
		return nodelog.Head(ctx, r.storeFor(r.process), n.name(), 0)
	}
	return (&nodelog.Watcher{Store: r.storeFor(r.process)}).Head(ctx, n.name(), 0)
}

// recoverAll kills every node, and has a new one with an empty disk take and read every cell.
func (r *reckless) recoverAll(cells []string) error {
	for _, n := range r.liveNodes() {
		n.Kill()
	}
	// Swaps that the dead have sent may still land.
	r.Run(30 * time.Second)
	heir := r.startNode("heir", "fresh", r.release)
	r.Run(time.Second)
	return r.await(time.Minute, func(p *world.Process) error {
		taker, order, all := r.dial(p, heir.Addr), control.Order{Target: heir.name()}, keyspace.Level(recklessDepth)
		err := taker.Acquire(p.Context(), control.AcquireOrder{Order: order, Ranges: all})
		// Heirs go first, whose logs are ahead of their leases. Then a giver's mark may name one of them again.
		for _, leases := range []func(int) []lease.Lease{r.leases, r.storedLeases, r.storedLeases} {
			var holders []string
			for _, l := range leases(recklessDepth) {
				holders = append(holders, l.Holder.Name)
			}
			slices.Sort(holders)
			for _, lost := range slices.Compact(holders) {
				if lost != "" && lost != heir.Name && err == nil {
					err = taker.Recover(p.Context(), control.RecoverOrder{Order: order, Lost: lost, Exited: true, Moves: []control.Move{{To: heir.Node, Ranges: all}}})
				}
			}
		}
		if err != nil {
			return fmt.Errorf("the fleet cannot be recovered: %w", err)
		}
		return r.readBack(p, cells, recklessDepth)
	})
}
