package sim

import (
	"context"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/protocol/cluster"
	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/lease"
	"sluice.dev/sluice/internal/sim/world"
)

// nodesRequests counts those that the store gets from now on, by their verb and the first part of their key. It leaves out the
// controllers' and the relays', which do not grow with the nodes that a rollout replaces.
func (b *testbed) nodesRequests() (take func() map[string]int) {
	counts, usual := map[string]int{}, b.Fate
	b.Fate = func(m world.Message, random *rand.Rand) world.Fate {
		if m.To == b.store && strings.HasPrefix(m.From.Name, "notes") {
			kind, _, _ := strings.Cut(strings.TrimPrefix(m.Subject, b.prefix), "/")
			b.set(func() { counts[m.Verb+" "+kind]++ })
		}
		return usual(m, random)
	}
	return func() (taken map[string]int) {
		b.set(func() { taken, counts = counts, map[string]int{} })
		return taken
	}
}

func TestARolloutAsksLittleOfTheStoreForEachNode(t *testing.T) {
	const nodes, span = 8, 3 * time.Second
	servingOnLanes(t, 4, nodes, func(b *testbed, _ *relayProcess) {
		go b.traffic(b.Spawn("client", "client"), cellNames(100), b.depth, 20*time.Millisecond)
		b.Run(span)
		take := b.nodesRequests()
		for i, begin := range []func(){func() { b.deploy("good 2", fleet.Options{}) }, b.rollBack} {
			began := b.Now()
			begin()
			b.awaitDone("notes", span)
			b.Run(began + span - b.Now())
			counts := take()
			var all, puts int
			for cause, n := range counts {
				if all += n; strings.HasPrefix(cause, "PUT") {
					puts += n
				}
			}
			if t.Log(counts); all > 20*nodes || puts > 10*nodes || counts["PUT packs"]+counts["PUT leases"] > 0 {
				t.Errorf("rollout %d of %d nodes made %d requests, of which %d are PUTs", i, nodes, all, puts)
			}
		}
	})
}

// willed counts the leases that lag wills.
func (b *testbed) willed() (n int) {
	for _, l := range b.storedLeases(b.depth) {
		if l.Wills > 0 {
			n++
		}
	}
	return n
}

// announceHost returns once the leader has seen that one host speaks a protocol.
func (b *testbed) announceHost(protocol int) {
	member := cluster.Member{Name: "h0", Addr: "h0", Host: "h0", Protocol: protocol}
	if err := cluster.Announce(context.Background(), b.root(), cluster.HostsPrefix, member); err != nil {
		b.t.Fatal(err)
	}
	b.Run(3 * time.Second)
}

// withoutWills has every later handoff write packs and swap leases.
func (b *testbed) withoutWills() { b.announceHost(lease.WillProtocol - 1) }

func TestNoWillIsMadeBesideAnOlderRole(t *testing.T) {
	scenario(t, 2, func(b *testbed) {
		b.serve(4, "")
		rollOut := func(program string) int {
			b.deploy(program, fleet.Options{})
			b.awaitDone("notes", 5*time.Second)
			return b.willed()
		}
		if willed := rollOut("good 2"); willed != 1<<b.depth {
			t.Errorf("%d leases lag wills after a rollout", willed)
		}
		if b.withoutWills(); b.willed() > 0 || rollOut("good 3") > 0 {
			t.Error("leases lag wills beside an older host")
		}
		if b.announceHost(rpc.Protocol); rollOut("good 4") == 0 {
			t.Error("no will was made once the host had been upgraded")
		}
	})
}

// withOlderProgram has the nodes of a release say that they speak protocol 6.
func (b *testbed) withOlderProgram(release int) {
	b.set(func() {
		b.tamper = func(n *node, r *control.Report) error {
			if n.Release == release {
				r.Protocol = lease.WillProtocol - 1
			}
			return nil
		}
	})
}

func TestAnOlderProgramGetsNoCellWhileALeaseLagsAWill(t *testing.T) {
	scenario(t, 2, func(b *testbed) {
		b.serve(4, "")
		b.deploy("good 2", fleet.Options{})
		b.awaitDone("notes", 5*time.Second)
		b.withOlderProgram(3)
		b.deploy("good 3", fleet.Options{})
		if !b.RunUntil(10*time.Second, func() bool { return b.shareOn(3) > 0 }) || b.willed() > 0 {
			t.Errorf("the older program has %v of the cells, and %d leases lag wills", b.shareOn(3), b.willed())
		}
		if b.awaitDone("notes", 5*time.Second); b.willed() > 0 {
			t.Error("a will was made for an older program")
		}
	})
}

func TestTheLeaderRewritesALostNodesLeasesForAnOlderFencer(t *testing.T) {
	scenario(t, 2, func(b *testbed) {
		b.serve(2, "")
		b.deploy("good 2", fleet.Options{})
		b.awaitDone("notes", 5*time.Second)
		lost, known := b.holders()[0], b.allNodes()
		b.set(func() {
			b.tamper = func(n *node, r *control.Report) error {
				if !slices.Contains(known, n) {
					r.Protocol = lease.WillProtocol - 1
				}
				return nil
			}
		})
		usual, orders, unresolved := b.Fate, 0, 0
		b.Fate = func(m world.Message, random *rand.Rand) world.Fate {
			if m.Verb == "recover "+lost.Name {
				b.set(func() { orders++ })
				for _, l := range b.storedLeases(b.depth) {
					if l.Holder.Name == lost.Name && l.Wills > 0 {
						b.set(func() { unresolved++ })
					}
				}
			}
			return usual(m, random)
		}
		lost.Kill()
		if b.awaitRecovery(10*time.Second, lost); unresolved > 0 || orders == 0 {
			t.Errorf("the fencer was ordered %d times, with %d of the lost node's leases lagging wills", orders, unresolved)
		}
	})
}
