package sim

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/engine"
	"sluice.dev/sluice/internal/engine/nodelog"
	"sluice.dev/sluice/internal/engine/pack"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/relay"
	"sluice.dev/sluice/internal/sim/world"
	"sluice.dev/sluice/internal/testkit"
)

var storeRate = flag.Int("store-rate", 4000, "the requests a second that a store with a queue serves")

// crowd sends requests as gateways do: it holds each until its range's lease names a node that can be reached.
// The oracle would be too slow for so many.
type crowd struct {
	*testbed
	cells  []string
	routes map[keyspace.Range]*node
	// The simulation's mu guards the rest.
	lost    []*node
	adrift  map[keyspace.Range]bool
	pending []crowdRequest
	// unanswered counts the requests that are pending or under way, by when they were due.
	unanswered map[time.Duration]int
	// held is the longest wait for a range that was adrift, and others that for the rest.
	held, others time.Duration
}

type crowdRequest struct {
	request
	span  keyspace.Range
	due   time.Duration
	tried bool
}

const crowdBeat = 20 * time.Millisecond

func newCrowd(b *testbed, cells int) *crowd {
	return &crowd{testbed: b, cells: cellNames(cells), routes: map[keyspace.Range]*node{}, adrift: map[keyspace.Range]bool{}, unanswered: map[time.Duration]int{}}
}

func (c *crowd) ask(cell string, id uint64) crowdRequest {
	due := c.Now()
	c.set(func() { c.unanswered[due]++ })
	return crowdRequest{request: request{cell: cell, id: id}, span: keyspace.At(keyspace.HashOf(cell), c.depth), due: due}
}

// stillWaiting is for how long the oldest request that has no answer has waited.
func (c *crowd) stillWaiting() (longest time.Duration) {
	now := c.Now()
	c.set(func() {
		for due, requests := range c.unanswered {
			if requests > 0 {
				longest = max(longest, now-due)
			}
		}
	})
	return longest
}

// run sends so many requests a second until its process is killed. A quarter write, and some cells get many.
func (c *crowd) run(p *world.Process, perSecond int) {
	for random := c.Rand("crowd"); clock.Sleep(p.Context(), p, crowdBeat) == nil; {
		var due []crowdRequest
		c.set(func() { due, c.pending = c.pending, nil })
		for range perSecond / int(time.Second/crowdBeat) {
			due = append(due, c.ask(c.cells[int(math.Pow(random.Float64(), 2)*float64(len(c.cells)))], random.Uint64N(4)/3))
		}
		c.dispatch(due)
	}
}

func (c *crowd) dispatch(due []crowdRequest) {
	fresh := map[keyspace.Range]bool{}
	for _, q := range due {
		if c.routes[q.span] == nil || q.tried && !fresh[q.span] {
			l, _ := c.leaseOf(q.cell, c.depth)
			c.routes[q.span], fresh[q.span] = c.node(l.Holder.Name), true
		}
		q.tried = true
		go c.attempt(q, c.routes[q.span])
	}
}

func (c *crowd) attempt(q crowdRequest, to *node) {
	e, err := c.engineOf(to)
	c.set(func() {
		if slices.Contains(c.lost, to) {
			err, c.adrift[q.span] = world.ErrReset, true
		}
	})
	if err == nil {
		_, err = c.handle(to.Context(), to, e, q.request)
	}
	wait := c.Now() - q.due
	c.set(func() {
		if err == nil {
			c.unanswered[q.due]--
		}
		switch {
		case err != nil:
			c.pending = append(c.pending, q)
		case slices.Contains(c.lost, to):
		case c.adrift[q.span]:
			c.held = max(c.held, wait)
		default:
			c.others = max(c.others, wait)
		}
	})
}

// withManyPacks is a fleet of 40 nodes on 20 hosts, each of whose ranges is one pack short of a compaction.
func withManyPacks(t *testing.T, warmCopies bool, test func(*crowd)) {
	scenario(t, 20, func(b *testbed) {
		var names []string
		for _, h := range b.hosts {
			names = append(names, h.Name)
		}
		b.withRelays(relay.DefaultTuning(), names...)
		usual := b.tuning
		b.depth, b.tuning.PackAge, b.tuning.LaneTrim = 9, 0, 0
		b.apply(fmt.Sprintf("nodes: 40\nrollout: {watch: 0s, rehearse: 0s}\nnoWarmCopies: %t", !warmCopies))
		b.deploy("good", fleet.Options{})
		b.awaitDone("notes", time.Minute)
		c := newCrowd(b, 12<<b.depth)
		for round := range pack.MaxLayers {
			var writes []crowdRequest
			for _, cell := range c.cells[:len(c.cells)/(1+min(round, 1))] {
				writes = append(writes, c.ask(cell, 1))
			}
			c.dispatch(writes)
			b.Run(time.Second)
		}
		b.tuning = usual
		b.deploy("good", fleet.Options{})
		b.awaitDone("notes", time.Minute)
		test(c)
	})
}

// expectLanesOpen fails if a lane of a relay on one of the hosts has been sealed.
func (b *testbed) expectLanesOpen(hosts []*supervisor) {
	b.t.Helper()
	for _, h := range hosts {
		state, err := record.Read[nodelog.LaneState](b.t.Context(), b.truth(), nodelog.LaneKey(b.relayAt(h.Name).Name+"-1"))
		if err == nil && state.Value.Phase != nodelog.Open {
			b.t.Errorf("the lane of the relay on %s, which lives, was sealed", h.Name)
		}
	}
}

// The fleet has no warm copies. The limits are on simulated time.
func TestLosingAZoneDoesNotSwampAStoreWithAQueue(t *testing.T) {
	testkit.Slow(t)
	if testing.Short() {
		t.Skip("it makes 50,000 requests")
	}
	for name, relayLost := range map[string]bool{"with the relay": true, "without it": false} {
		t.Run(name, func(t *testing.T) {
			withManyPacks(t, false, func(c *crowd) {
				// A request costs the store as much as 50 kB do.
				perRequest := time.Second / time.Duration(*storeRate)
				c.queue.Limit(perRequest, perRequest/50_000)
				gateway := c.Spawn("gateway", "gateway")
				go c.run(gateway, 2500)
				c.Run(time.Second)
				c.deploy("good", fleet.Options{})
				c.await("a third of the rollout", time.Minute, func() bool { return c.status("notes").Rollout.Steps >= 13 })

				hosts := c.relayFirst()
				if !relayLost {
					hosts = hosts[1:]
				}
				lost, reads := c.cutOff(hosts[:7]), c.countLaneReads()
				c.set(func() { c.lost, c.held, c.others = lost, 0, 0 })
				requests, backlog := c.queue.Served(), time.Duration(0)
				for range 80 {
					c.Run(100 * time.Millisecond)
					backlog = max(backlog, c.queue.Backlog())
				}
				gateway.Kill()
				c.Run(time.Second)
				c.awaitRecovery(0, lost...)
				c.expectReadAtMost(1, reads)
				c.expectLanesOpen(hosts[7:])
				for _, n := range c.allNodes() {
					if e, err := c.engineOf(n); err == nil && errors.Is(context.Cause(e.Context()), engine.ErrFenced) && !slices.Contains(lost, n) {
						t.Errorf("%s, which was well, was fenced", n.Name)
					}
				}
				c.set(func() {
					t.Logf("held for %s; others waited %s; %d store requests, which queued for %s", c.held, c.others, c.queue.Served()-requests, backlog)
					if c.held > 4*time.Second || c.others > 450*time.Millisecond {
						t.Error("that is too long")
					}
				})
			})
		})
	}
}
