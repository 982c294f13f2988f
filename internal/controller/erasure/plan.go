package erasure

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"sluice.dev/sluice/internal/controller/timing"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/purge"
)

const (
	// mostPerScan bounds the intents that one scan reads, and all that are in hand for a preview, which may store anything.
	mostPerScan = 8192
	// A holder gets ordersPerNode at once, each for up to purgesPerOrder.
	purgesPerOrder, ordersPerNode = 256, 8
	// After aloneAfter failures a purge gets an order of its own, in case the fault is with another cell.
	aloneAfter = 2
)

// planner makes one decision.
type planner struct {
	*Job
	World
	Decision
	// erased has the purges that are past their first step.
	erased []*progress
	// behind has all nodes, by the time up to which they are clean.
	behind []Node
	// holders is filled when it is first needed.
	holders map[keyspace.Range]*Node
}

// Next returns what to do now, and takes its orders to be under way.
func (j *Job) Next(w World) Decision {
	j.advance(w.Now)
	j.observe(w)
	p := &planner{Job: j, World: w, behind: slices.Clone(w.Nodes)}
	slices.SortStableFunc(p.behind, func(a, b Node) int { return cmp.Compare(j.clean[a.Name], j.clean[b.Name]) })
	p.erased = slices.DeleteFunc(slices.Clone(j.purges), func(one *progress) bool { return one.erased == 0 })

	p.scan()
	if w.Surveyed {
		p.askHolders()
		p.flush()
		p.cleanUp()
		p.trimLanes()
		p.save()
	} else {
		p.NeedsHolder = len(j.purges) > 0
	}
	p.finish(p.describe())
	p.scrubReturned()
	p.Idle = len(j.purges) == 0 && !j.stirred && !p.anyRunning(func(Kind) bool { return true })
	return p.Decision
}

// order adds one unless its task has another under way, or must pause. It calls fill only then, and reports whether it has.
func (p *planner) order(kind Kind, target string, fill func(*Order)) bool {
	a := p.attempts(kind, target)
	if !a.ready(p.now) {
		return false
	}
	o := Order{Kind: kind, Target: target, Patience: a.patience(), began: p.now}
	if fill != nil {
		fill(&o)
	}
	a.running, p.Orders = true, append(p.Orders, o)
	return true
}

func (p *planner) anyRunning(counts func(Kind) bool) bool {
	for t, a := range p.tasks {
		if a.running && counts(t.kind) {
			return true
		}
	}
	return false
}

// intentsOf returns those of the purges for which wanted holds.
func intentsOf(purges []*progress, wanted func(*progress) bool) (intents []purge.Intent) {
	for _, one := range purges {
		if wanted(one) {
			intents = append(intents, one.Intent)
		}
	}
	return intents
}

func all(*progress) bool { return true }

func (p *planner) scan() {
	if !p.stirred {
		return
	}
	room := mostPerScan
	if p.Preview {
		room = max(room-len(p.purges), 0)
	}
	p.stirred = !p.order(Scan, "", func(o *Order) { o.Intents, o.Room = intentsOf(p.purges, all), room })
}

// holderOf returns the node whose lease names a purge's cell, which may be gone, or else nil.
func (p *planner) holderOf(one *progress) (keyspace.Range, *Node) {
	if p.holders == nil {
		p.holders = map[keyspace.Range]*Node{}
		for i, n := range p.Nodes {
			for _, span := range n.Ranges {
				p.holders[span] = &p.Nodes[i]
			}
		}
	}
	span, holder, _ := keyspace.Lookup(p.holders, keyspace.HashOf(one.Cell), keyspace.MaxDepth)
	return span, holder
}

func (p *planner) needsSweep(one *progress) bool {
	return one.erased != 0 && p.now >= one.landed() && one.swept < one.landed()
}

// askHolders orders erasures and sweeps, each for the purges of one range.
func (p *planner) askHolders() {
	type group struct {
		kind Kind
		span keyspace.Range
	}
	open := map[group]int{} // the position in Orders of the one that has room
	for _, one := range p.purges {
		kind := Erase
		if p.needsSweep(one) {
			kind = Sweep
		} else if one.erased != 0 && (!one.lingers || p.now < one.askAgain) {
			continue
		}
		span, holder := p.holderOf(one)
		if holder == nil || holder.State != Running {
			p.NeedsHolder = true
			continue
		}
		if !one.holder.ready(p.now) {
			continue
		}
		alone := one.holder.failures >= aloneAfter
		at, shares := open[group{kind, span}]
		if !shares || alone || len(p.Orders[at].Intents) == purgesPerOrder {
			if p.holding[holder.Name] == ordersPerNode {
				continue
			}
			p.holding[holder.Name]++
			at, p.Orders = len(p.Orders), append(p.Orders, Order{Kind: kind, Target: holder.Name, began: p.now})
		}
		if !alone {
			open[group{kind, span}] = at
		}
		o := &p.Orders[at]
		o.Intents, o.Patience = append(o.Intents, one.Intent), max(o.Patience, one.holder.patience())
		one.holder.running = true
	}
}

func (p *planner) needsLanes(one *progress) bool {
	return !p.Preview && p.now >= one.landed() && one.lanesFound < one.landed()
}

// flush lets the second round follow the look at the lanes. It then trims the logs past all the slots that the look has seen.
func (p *planner) flush() {
	var wanted time.Duration
	for _, one := range p.erased {
		if p.needsLanes(one) && p.attempts(FindLanes, "").failures == 0 {
			wanted = max(wanted, one.erased)
		} else {
			wanted = max(wanted, one.flushAfter(p.now))
		}
	}
	// Nodes that were last flushed together share one list, which may have thousands of purges.
	owed := map[time.Duration][]purge.Intent{}
	p.readLogs(p.unflushed(wanted))
	for _, n := range p.unflushed(wanted) {
		if n.State != Running {
			continue
		}
		p.order(Flush, n.Name, func(o *Order) {
			clean := p.clean[n.Name]
			if owed[clean] == nil {
				owed[clean] = intentsOf(p.erased, func(one *progress) bool { return clean < one.flushAfter(p.now) })
			}
			o.Intents = owed[clean]
		})
	}
}

// unflushed returns the nodes that have begun no flush since a time, and need one.
func (p *planner) unflushed(since time.Duration) []Node {
	count, _ := slices.BinarySearchFunc(p.behind, since, func(n Node, since time.Duration) int { return cmp.Compare(p.clean[n.Name], since) })
	return p.behind[:count]
}

// cleanUp follows a round of flushes. If a node is slow with its flush, it is done without that, and again afterwards.
func (p *planner) cleanUp() {
	var wanted time.Duration
	for _, one := range p.erased {
		after := one.cleanUpAfter(p.now)
		if len(p.unflushed(one.flushAfter(p.now))) == 0 || p.now > after+timing.SlowFlush {
			wanted = max(wanted, after)
		}
	}
	if !p.straysDeleted(wanted) {
		p.order(DeleteStrays, "", func(o *Order) { o.Nodes = p.strandedAuthors() })
	}
	for _, h := range p.Hosts {
		if scrubbed := p.attempts(Scrub, h.Name).succeeded; !h.Silent && scrubbed < wanted {
			p.order(Scrub, h.Name, func(o *Order) {
				o.Nodes = p.damagedOn(h.Name)
				o.Intents = intentsOf(p.erased, func(one *progress) bool { return scrubbed < one.cleanUpAfter(p.now) })
			})
		}
	}
}

// straysDeleted reports whether no log of an unknown node is left from before a time. Only a node that departs can leave one,
// so the listing of all logs, which has a key for each node that the fleet has ever lost, is not repeated until one does.
func (p *planner) straysDeleted(since time.Duration) bool {
	return p.attempts(DeleteStrays, "").succeeded >= min(since, max(p.Departed, p.strayed)+timing.LateWrite)
}

func (p *planner) trimLanes() {
	if p.Preview {
		return
	}
	watched := map[string]uint64{}
	var find, tidy bool
	for _, one := range p.erased {
		maps.Copy(watched, one.lanes)
		find = find || p.needsLanes(one)
		// A dead relay's lane is known only by standing still, so that wait begins with the purge's own.
		tidy = tidy || one.lanesFound < one.landed() || len(one.lanes) > 0
	}
	if find {
		p.order(FindLanes, "", nil)
	}
	if len(watched) > 0 {
		p.order(WatchLanes, "", func(o *Order) { o.Lanes = slices.Sorted(maps.Keys(watched)) })
	}
	if tidy {
		p.order(TidyLanes, "", nil)
	}
}

// finish never runs beside scrubReturned, since one adds to the hosts that are away and the other takes from them.
func (p *planner) finish(done []*progress) {
	if len(done) == 0 || p.anyRunning(func(kind Kind) bool { return kind == ScrubReturned }) {
		return
	}
	p.order(Finish, "", func(o *Order) {
		o.Intents = intentsOf(done, all)
		for _, h := range p.Hosts {
			if slices.ContainsFunc(done, func(one *progress) bool { return !p.scrubbed(h, one) }) {
				o.Away = append(o.Away, h.Name)
			}
		}
		// Safeguard: saving the nodes whose files a host that is away may have.
		if len(o.Away) > 0 {
			o.Nodes = slices.Sorted(maps.Keys(p.logs))
		}
	})
}

func (p *planner) scrubbed(h Host, one *progress) bool {
	return p.attempts(Scrub, h.Name).succeeded >= one.cleanUpAfter(p.now)
}

func (p *planner) scrubReturned() {
	for _, h := range p.Hosts {
		if !h.Silent && slices.Contains(p.Away, h.Name) && !p.attempts(Finish, "").running {
			p.order(ScrubReturned, h.Name, func(o *Order) { o.Nodes = slices.Concat(p.damagedOn(h.Name), p.Stranded) })
		}
	}
}
