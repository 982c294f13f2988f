//go:build linux

package faults

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/bench/testcluster"
	"sluice.dev/sluice/internal/store"
)

// victim is the part of a cluster that a fault strikes.
type victim string

const (
	aHost           victim = "a host"
	everyHost       victim = "every host"
	theRelay        victim = "the relay's host"
	aGateway        victim = "a gateway"
	theLeader       victim = "the leader"
	bothControllers victim = "both controllers"
	theStore        victim = "the store"
	theCluster      victim = "the whole cluster"
)

func (v victim) machines(l *testcluster.Lab, random *rand.Rand) []*testcluster.Machine {
	switch v {
	case aHost:
		return []*testcluster.Machine{pick(random, l.Hosts)}
	case everyHost:
		return l.Hosts
	case theRelay:
		return []*testcluster.Machine{cmp.Or(relayHost(l), pick(random, l.Hosts))}
	case aGateway:
		return []*testcluster.Machine{pick(random, l.Gateways)}
	case theLeader:
		leader, _ := l.Leader()
		return []*testcluster.Machine{leader}
	case bothControllers:
		return l.Controllers
	case theStore:
		return []*testcluster.Machine{l.Store}
	}
	return l.Machines
}

func pick[T any](random *rand.Rand, items []T) T { return items[random.IntN(len(items))] }

// blow is one use of a fault.
type blow struct {
	*run
	on     []*testcluster.Machine
	random *rand.Rand
}

// fault is a way to harm some machines until heal is called.
type fault struct {
	name    string
	victims []victim
	// isolated faults need the namespaces of testcluster.Isolate.
	isolated bool
	inject   func(blow) (heal func())
}

var (
	anyRole  = []victim{aHost, aGateway, theLeader, bothControllers, theStore}
	anyDisk  = []victim{aHost, everyHost, theLeader}
	hostOnly = []victim{aHost}
)

var catalogue = []fault{
	{"kill a node", []victim{aHost, aHost, everyHost}, false, onNodes(func(b blow, nodes []rig.Process) func() {
		for _, node := range nodes {
			_ = node.Kill(b.Context()) // Convergence would show one that is left.
		}
		return func() {}
	})},
	{"kill a node and wipe its files", hostOnly, false, onNodes(func(b blow, nodes []rig.Process) func() {
		_ = rig.KillAndWipe(b.Context(), nodes...) // It may have just exited.
		return func() {}
	})},
	{"pause a node", []victim{aHost, aHost, everyHost}, false, onNodes(func(_ blow, nodes []rig.Process) func() { return testcluster.Pause(nodes...) })},
	{"kill the supervisor", []victim{aHost, everyHost}, false, onEach(func(_ blow, m *testcluster.Machine) func() { m.Kill(); return m.Start })},
	{"pause the supervisor", hostOnly, false, onEach(func(_ blow, m *testcluster.Machine) func() { return testcluster.Pause(m.Process()) })},
	{"crash", append(anyRole, theCluster), false, crashed(func(blow, *testcluster.Machine) {})},
	{"pause", anyRole, false, onEach(func(_ blow, m *testcluster.Machine) func() { return m.Freeze() })},
	{"contend", []victim{everyHost, theCluster}, false, func(b blow) func() { return b.Contend(b.on...) }},

	{"cut off", anyRole, true, func(b blow) func() { return b.Cut(b.on, b.Machines) }},
	{"cut from one role", anyRole, true, func(b blow) func() { return b.Cut(b.on, b.anotherRole()) }},
	{"lose packets sent", anyRole, true, func(b blow) func() { return b.Drop(b.on, b.anotherRole()) }},
	{"lose packets received", anyRole, true, func(b blow) func() { return b.Drop(b.anotherRole(), b.on) }},
	{"block calls in", []victim{aHost, everyHost, theLeader}, true, func(b blow) func() { return b.DropCalls(b.Machines, b.on) }},
	{"block calls out", []victim{aHost, aGateway, theLeader}, true, func(b blow) func() { return b.DropCalls(b.on, b.anotherRole()) }},

	{"crash with a wiped disk", anyDisk, false, crashed(func(_ blow, m *testcluster.Machine) { m.WipeDisk() })},
	{"crash with an old disk", anyDisk, false, crashed(func(b blow, m *testcluster.Machine) { b.oldDisks[m]() })},
	{"crash with a corrupt disk", anyDisk, false, crashed(func(b blow, m *testcluster.Machine) { m.CorruptDisk(b.random) })},
	{"wipe the disk in use", anyDisk, false, onEach(func(_ blow, m *testcluster.Machine) func() { m.WipeDisk(); return func() {} })},
	{"corrupt the disk in use", anyDisk, false, onEach(func(b blow, m *testcluster.Machine) func() { m.CorruptDisk(b.random); return func() {} })},
	{"corrupt the disk and kill the supervisor", hostOnly, false, onEach(func(b blow, m *testcluster.Machine) func() {
		m.Kill()
		m.CorruptDisk(b.random)
		return m.Start
	})},
	{"fill the disk", append(anyDisk, theStore), true, onEach(func(_ blow, m *testcluster.Machine) func() { return m.FillDisk() })},

	inStore("slow", store.Faults{Latency: 200 * time.Millisecond, LongTail: true}),
	inStore("throttle", store.Faults{RequestsPerSecond: 50}),
	inStore("a tenth of S3", store.Faults{S3Like: true, S3Share: 0.1}),
	inStore("throttle reads", store.Faults{SlowDownReads: true}),
	inStore("errors and conflicts", store.Faults{ErrorRate: 0.3, ConflictRate: 0.2}),
	inStore("lost replies", store.Faults{LostReplyRate: 0.4}),
	inStore("late replies and writes", store.Faults{LateReplyRate: 0.05, LateWriteRate: 0.2, LateBy: 4 * time.Second}),
	inStore("outage", store.Faults{Outage: true}),
}

func inStore(name string, faults store.Faults) fault {
	return fault{name, []victim{theStore}, false, func(b blow) func() { return b.TroubleStore(faults) }}
}

func onEach(harm func(blow, *testcluster.Machine) (heal func())) func(blow) func() {
	return func(b blow) func() {
		var heals []func()
		for _, m := range b.on {
			heals = append(heals, harm(b, m))
		}
		return func() {
			for _, i := range b.random.Perm(len(heals)) {
				heals[i]()
			}
		}
	}
}

// crashed is a crash of machines, to which something is done while they are down.
func crashed(meanwhile func(blow, *testcluster.Machine)) func(blow) func() {
	return onEach(func(b blow, m *testcluster.Machine) func() {
		if slices.Contains(b.Gateways, m) {
			defer b.subscribers.gatewayDies()()
		}
		m.Crash()
		meanwhile(b, m)
		return m.Start
	})
}

// onNodes strikes one node on each host that has any.
func onNodes(harm func(blow, []rig.Process) (heal func())) func(blow) func() {
	return func(b blow) func() {
		var struck []rig.Process
		for _, m := range b.on {
			if nodes := m.Nodes(); len(nodes) > 0 {
				struck = append(struck, pick(b.random, nodes))
			}
		}
		return harm(b, struck)
	}
}

func (b blow) anotherRole() []*testcluster.Machine {
	roles := [][]*testcluster.Machine{b.Hosts, b.Controllers, b.Gateways, {b.Store}}
	return pick(b.random, slices.DeleteFunc(roles, func(role []*testcluster.Machine) bool { return slices.Equal(role, b.on) }))
}

// card is a fault with one of its victims.
type card struct {
	fault
	victim victim
}

func (c card) String() string { return c.name + ": " + string(c.victim) }

func cards() (all []card) {
	for _, f := range catalogue {
		for _, v := range f.victims {
			if !f.isolated || testcluster.NotIsolated == nil {
				all = append(all, card{f, v})
			}
		}
	}
	return all
}

// deck deals every item once before it deals any again.
type deck[T any] struct{ all, left []T }

func (d *deck[T]) deal(random *rand.Rand) T {
	if len(d.left) == 0 {
		d.left = slices.Clone(d.all)
	}
	i := random.IntN(len(d.left))
	dealt := d.left[i]
	d.left = slices.Delete(d.left, i, i+1)
	return dealt
}
