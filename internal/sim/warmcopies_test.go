package sim

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"sluice.dev/sluice/internal/controller/timing"
	"sluice.dev/sluice/internal/protocol/cluster"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/sim/world"
	"sluice.dev/sluice/internal/testkit"
)

var coldZone = flag.Bool("cold-zone", false, "also count what a lost zone costs without warm copies")

// inZones divides the hosts, in their order, into zones of some sizes.
func (b *testbed) inZones(sizes ...int) (zones [][]*supervisor) {
	hosts := b.hosts
	for i, size := range sizes {
		for _, h := range hosts[:size] {
			member := cluster.Member{Name: h.Name, Addr: h.Name, Host: h.Name, Zone: fmt.Sprint("z", i)}
			if err := cluster.Announce(b.t.Context(), b.root(), cluster.HostsPrefix, member); err != nil {
				b.t.Fatal(err)
			}
		}
		zones, hosts = append(zones, hosts[:size]), hosts[size:]
	}
	b.Run(2 * timing.Roster)
	return zones
}

// awaitCovered first lets the holders tell of their last changes.
func (b *testbed) awaitCovered() {
	b.t.Helper()
	b.Run(timing.Load + 2*timing.CopiesRound)
	b.await("copy of every range", 3*time.Minute, func() bool {
		copies := b.status("notes").WarmCopies
		return copies != nil && copies.Covered == 1
	})
}

// storeUse counts requests to the store, by who made them and what for, such as "node GET packs".
type storeUse struct {
	b      *testbed
	counts map[string]int
}

func (b *testbed) countStoreUse() storeUse {
	use, usual := storeUse{b, map[string]int{}}, b.Fate
	b.Fate = func(m world.Message, random *rand.Rand) world.Fate {
		fate := usual(m, random)
		if key, ours := strings.CutPrefix(m.Subject, b.prefix); ours && m.To == b.store && !fate.Lost {
			who := "other"
			if strings.HasPrefix(m.From.Name, "notes-") {
				who = "node"
			} else if b.host(m.From.Name) != nil {
				who = "host"
			}
			kind, _, _ := strings.Cut(key, "/")
			b.set(func() { use.counts[who+" "+m.Verb+" "+kind]++ })
		}
		return fate
	}
	return use
}

// take returns the counts since it was last called.
func (u storeUse) take() (counts map[string]int) {
	u.b.set(func() {
		counts = maps.Clone(u.counts)
		clear(u.counts)
	})
	return counts
}

const nodePackReads, hostPackReads, hostLeaseReads = "node GET packs", "host GET packs", "host GET leases"

// warmFleet has twelve nodes in three zones of two hosts. Each cell has been written once, and is in a pack of which there is a copy.
type warmFleet struct {
	*testbed
	zones [][]*supervisor
	use   storeUse
	cells []string
}

func withWarmCopies(t *testing.T, test func(warmFleet)) {
	scenario(t, 6, func(b *testbed) {
		w := warmFleet{testbed: b, zones: b.inZones(2, 2, 2), cells: cellNames(400)}
		b.depth = 8 // No range is split.
		b.serve(12, "watch: 0s, rehearse: 0s")
		w.askAll(1)
		b.deploy("good", fleet.Options{})
		b.awaitDone("notes", time.Minute)
		b.awaitCovered()
		w.use = b.countStoreUse()
		test(w)
	})
}

// askAll reads every cell, or writes to it if id is not zero, and returns what they hold.
func (w warmFleet) askAll(id uint64) map[string]string {
	w.t.Helper()
	contents := map[string]string{}
	for _, cell := range w.cells {
		l, _ := w.leaseOf(cell, w.depth)
		n := w.node(l.Holder.Name)
		go func() {
			if answer, err := w.handle(n.Context(), n, n.engine, request{cell: cell, id: id}); err == nil {
				w.set(func() { contents[cell] = fmt.Sprint(answer.ids) })
			}
		}()
	}
	w.await("answer of every cell", 10*time.Second, func() (all bool) {
		w.set(func() { all = len(contents) == len(w.cells) })
		return all
	})
	return contents
}

// loseZone returns the store's use until every cell has answered as it did before.
func (w warmFleet) loseZone(zone int) map[string]int {
	w.t.Helper()
	before := w.askAll(0)
	w.use.take()
	lost := w.cutOff(w.zones[zone])
	w.awaitRecovery(5*time.Second, lost...)
	w.Run(500 * time.Millisecond)
	if after := w.askAll(0); !maps.Equal(before, after) {
		w.t.Errorf("the cells have changed from %v to %v", before, after)
	}
	return w.use.take()
}

func (w warmFleet) hostsOfRanges() map[keyspace.Range]string {
	hosts := map[keyspace.Range]string{}
	for _, l := range w.leases() {
		hosts[l.Range] = w.node(l.Holder.Name).Host
	}
	return hosts
}

func TestALostZoneIsTakenOverWithoutReadingAPack(t *testing.T) {
	testkit.Slow(t)
	withWarmCopies(t, func(w warmFleet) {
		if use := w.loseZone(0); use[nodePackReads] > 0 {
			t.Errorf("the store's use is %v", use)
		}
		perHost := map[string]int{}
		for _, n := range w.holders() {
			perHost[n.Host]++
		}
		if counts := slices.Collect(maps.Values(perHost)); !slices.Equal(counts, []int{3, 3, 3, 3}) {
			t.Errorf("the hosts run %v", perHost)
		}
		// The takers' copies, and those that were in the lost zone, are made again. But takers have the store first.
		w.Run(timing.CopiesRest / 2)
		if use := w.use.take(); use[hostPackReads]+use[hostLeaseReads] > 0 {
			t.Errorf("right after the loss, the store's use is %v", use)
		}
		w.awaitCovered()
		// The first zone comes back, with its old copies, just as the second goes.
		if use := w.loseZone(1); use[nodePackReads] > 0 {
			t.Errorf("for a second zone, the store's use is %v", use)
		}
	})
}

func TestABadWarmCopyCostsOnlyReads(t *testing.T) {
	testkit.Slow(t)
	for name, harm := range map[string]func(warmFleet, *supervisor){
		"damaged":   func(w warmFleet, h *supervisor) { w.disk(h.Name).Corrupt(7, false) },
		"cut short": func(w warmFleet, h *supervisor) { w.disk(h.Name).Corrupt(7, true) },
		"lost":      func(w warmFleet, h *supervisor) { w.disk(h.Name).Wipe() },
		"stale": func(w warmFleet, h *supervisor) {
			usual := w.Fate
			w.Fate = func(m world.Message, random *rand.Rand) world.Fate {
				fate := usual(m, random)
				fate.Lost = fate.Lost || m.From == h.Process
				return fate
			}
			w.askAll(2)
			w.deploy("good", fleet.Options{})
			w.awaitDone("notes", time.Minute)
		},
	} {
		t.Run(name, func(t *testing.T) {
			withWarmCopies(t, func(w warmFleet) {
				for _, h := range slices.Concat(w.zones[1:]...) {
					harm(w, h)
				}
				if use := w.loseZone(0); use[nodePackReads] == 0 {
					t.Errorf("the harm has not shown: the store's use is %v", use)
				}
			})
		})
	}
}

func TestWarmCopiesOutlastARolloutAndALeader(t *testing.T) {
	testkit.Slow(t)
	withWarmCopies(t, func(w warmFleet) {
		w.leader().Kill()
		w.addController()
		w.awaitCovered()
		if use := w.use.take(); use[hostPackReads]+use[hostLeaseReads] > 0 {
			t.Errorf("at rest, the store's use is %v", use)
		}
		w.askAll(2)
		w.deploy("good", fleet.Options{})
		w.awaitDone("notes", time.Minute)
		w.awaitCovered()
		if use, ranges := w.use.take(), 1<<w.depth; use[hostPackReads] > ranges || use[hostLeaseReads] > ranges {
			t.Errorf("a new pack in each of %d ranges has cost %v", ranges, use)
		}
	})
}

func TestReplacingHostsCopiesNothingBetweenNodes(t *testing.T) {
	withWarmCopies(t, func(w warmFleet) {
		before := w.hostsOfRanges()
		w.set(func() { clear(w.sent) })
		w.deploy("good", fleet.Options{ReplaceHosts: true})
		w.awaitDone("notes", time.Minute)
		for span, host := range w.hostsOfRanges() {
			if host == before[span] {
				t.Fatalf("range %s is still on %s", span, host)
			}
		}
		use := w.use.take()
		w.set(func() {
			if w.sent["read"]+use[nodePackReads] > 0 {
				t.Errorf("nodes have read %d packs from each other, and the store's use is %v", w.sent["read"], use)
			}
		})
	})
}

// The simulation's controller runs no purges, so the test gives a purge's orders.
func TestAPurgedCellLeavesItsWarmCopyAndTheRestComesBack(t *testing.T) {
	withWarmCopies(t, func(w warmFleet) {
		const cell, secret = "victim", "private"
		s := &script{simulation: w.simulation, t: t}
		holder := func() *node {
			l, _ := w.leaseOf(cell, w.depth)
			return w.node(l.Holder.Name)
		}
		onOtherHosts := func() bool {
			return slices.ContainsFunc(w.hosts, func(h *supervisor) bool {
				return h != holder().on && (w.disk(h.Name).Mentions(cell) || w.disk(h.Name).Mentions(secret))
			})
		}
		s.say(holder(), cell, secret)
		w.deploy("good", fleet.Options{})
		w.awaitDone("notes", time.Minute)
		w.awaitCovered()
		if !onOtherHosts() {
			t.Fatal("no warm copy has the cell")
		}
		s.say(holder(), cell, "")
		s.erase(holder(), cell)
		for _, h := range w.hosts {
			s.must(s.wait(background(func() error { return h.copies.Erase(h.Context(), fleetID, []string{cell}) })))
		}
		if onOtherHosts() {
			t.Error("a warm copy has the cell after its purge")
		}
		w.awaitCovered()
		if onOtherHosts() {
			t.Error("the cell is back in a warm copy")
		}
	})
}

func (b *testbed) copiedFleets() (ids []string) {
	for _, h := range b.hosts {
		found, _ := b.disk(h.Name).Copies().Fleets() // It never fails.
		ids = append(ids, found...)
	}
	return slices.Compact(slices.Sorted(slices.Values(ids)))
}

func TestWarmCopiesGoWithTheirSettingAndWithTheirFleet(t *testing.T) {
	withWarmCopies(t, func(w warmFleet) {
		const settings = "nodes: 12\nrollout: {watch: 0s, rehearse: 0s}\n"
		none := func() bool { return len(w.copiedFleets()) == 0 }
		w.apply(settings + "noWarmCopies: true")
		w.await("deletion of the copies", 3*timing.CopiesRound, none)
		w.Run(2 * time.Millisecond) // The last host's answer may be on its way.
		if s := w.status("notes"); s.WarmCopies != nil {
			t.Errorf("the status has %+v", s.WarmCopies)
		}
		w.apply(settings)
		w.awaitCovered()
		w.update("notes", func(f fleet.Fleet) (fleet.Fleet, error) { f.Deleted = true; return f, nil })
		w.await("deletion of the fleet", 20*time.Second, func() bool { return w.status("notes").Name == "" })
		if !none() {
			t.Error("the deleted fleet still has copies")
		}
	})
}

func TestNoHostIsAskedToCopyAPreview(t *testing.T) {
	scenario(t, 2, func(b *testbed) {
		b.apply("previews: {idle: 1h}")
		b.createPreview("pr", "p", time.Hour)
		b.awaitServing(pr, 3*time.Second)
		b.Run(time.Minute)
		b.set(func() {
			if asked := b.sent["keep copies"]; asked > 0 {
				t.Errorf("hosts were asked %d times", asked)
			}
		})
	})
}

func TestHostsOfAnEarlierBuildKeepNoCopies(t *testing.T) {
	scenario(t, 3, func(b *testbed) {
		for _, h := range b.hosts[1:] {
			h.edit(func() { h.copies = nil })
		}
		b.serve(3, "")
		b.Run(time.Minute)
		// Only the nodes of the other two hosts have a place for their copies.
		var elsewhere float64
		for _, l := range b.leases() {
			if b.node(l.Holder.Name).on != b.hosts[0] {
				elsewhere += l.Range.Share()
			}
		}
		if copies := b.status("notes").WarmCopies; copies == nil || copies.Covered != elsewhere {
			t.Errorf("the status has %+v, want %v covered", copies, elsewhere)
		}
	})
}

// The limits are on simulated time.
func TestWhatALostZoneCostsInMidRollout(t *testing.T) {
	testkit.Slow(t)
	if testing.Short() {
		t.Skip("it makes 25,000 requests")
	}
	for name, warm := range map[string]bool{"warm": true, "cold": false} {
		if !warm && !*coldZone {
			continue
		}
		t.Run(name, func(t *testing.T) {
			withManyPacks(t, warm, func(c *crowd) {
				zones, use := c.inZones(7, 7, 6), c.countStoreUse()
				// The merges that follow a split would count as the loss's reads of packs.
				for ranges := 0; ranges < len(c.leases()); c.Run(15 * time.Second) {
					ranges = len(c.leases())
				}
				if warm {
					c.awaitCovered()
				}
				perRequest := time.Second / time.Duration(*storeRate)
				c.queue.Limit(perRequest, perRequest/50_000)
				gateway := c.Spawn("gateway", "gateway")
				go c.run(gateway, 2500)
				c.Run(time.Second)
				c.deploy("good", fleet.Options{})
				c.await("a third of the rollout", time.Minute, func() bool { return c.status("notes").Rollout.Steps >= 13 })

				use.take()
				relay := c.relayFirst()[0]
				lost := c.unplug(zones[slices.IndexFunc(zones, func(zone []*supervisor) bool { return slices.Contains(zone, relay) })])
				c.set(func() { c.lost, c.held, c.others = lost, 0, 0 })
				requests, bytes := c.queue.Served(), c.queue.Bytes()
				c.Run(5 * time.Second)
				gateway.Kill()
				c.Run(time.Second)
				c.awaitRecovery(0, lost...)
				counts := use.take()
				c.set(func() {
					t.Logf("held for %s; others waited %s; %d store requests for %d bytes: %v", c.held, c.others, c.queue.Served()-requests, c.queue.Bytes()-bytes, counts)
					if warm && (c.held > 2500*time.Millisecond || counts[nodePackReads] > 1<<c.depth/3) {
						t.Error("that is too long, or more than one pack for each lost range")
					}
				})
			})
		})
	}
}
