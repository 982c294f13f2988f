package sim

import (
	"fmt"
	"testing"
	"time"

	"sluice.dev/sluice/internal/protocol/fleet"
)

func init() {
	for _, m := range []struct {
		removal
		foundBy string
	}{
		{removal{"a release is never ready only on several hosts", "failed < timing.Misstarts", "failed < 0"}, "TestOneBadHostBringsAFirstReleaseNoVerdict"},
		{removal{"a line's deaths on one host are that host's", " && !d.LoopInDoubt(n)", ""}, "TestAHostOnWhichNodesDieTakesNoCellsPastAStage"},
	} {
		mutants, scripted[m.safeguard] = append(mutants, m.removal), m.foundBy
	}
}

func TestOneHostOnWhichNoNodeGetsReadyBringsNoVerdict(t *testing.T) {
	for _, fault := range []string{abort, unready} {
		for _, nodes := range []int{1, 6} {
			t.Run(fmt.Sprint(fault, nodes), func(t *testing.T) {
				scenario(t, 1, func(b *testbed) {
					b.serve(nodes, "")
					b.set(func() { b.hosts[0].spoils = fault })
					b.addHost()
					b.Run(2 * time.Second)
					b.deploy("good2", fleet.Options{})
					b.await("a cell on release 2, or a verdict", 3*time.Minute, func() bool { return b.shareOn(2) > 0 || b.status("notes").Verdict != "" })
					if verdict := b.status("notes").Verdict; verdict != "" {
						t.Fatal(verdict)
					}
					b.awaitDone("notes", 5*time.Minute)
				})
			})
		}
	}
}

// A first release has no old one to be compared with.
func TestOneBadHostBringsAFirstReleaseNoVerdict(t *testing.T) {
	scenario(t, 2, func(b *testbed) {
		b.set(func() { b.hosts[0].spoils = unready })
		b.apply("nodes: 1")
		b.deploy(good, fleet.Options{})
		b.awaitDone("notes", time.Minute)
		if verdict := b.status("notes").Verdict; verdict != "" {
			t.Error(verdict)
		}
	})
}

func TestAHostOnWhichNodesDieTakesNoCellsPastAStage(t *testing.T) {
	for name, end := range map[string]func(*node){"killed": (*node).kill, "crashed": func(n *node) { n.exit(false) }} {
		t.Run(name, func(t *testing.T) {
			scenario(t, 3, func(b *testbed) {
				b.serve(2, "watch: 0s, rehearse: 0s, stages: [{percent: 50, manual: true}]")
				b.deploy("good2", fleet.Options{})
				b.await("the stage", time.Minute, func() bool { return b.shareOn(2) >= 0.5 })
				b.Run(time.Second)
				bad := b.nodesWhere(func(n *node) bool { return n.Release == 1 })[0].Host
				for range 300 {
					for _, n := range b.holders() {
						if n.Release == 1 && n.Host == bad && !n.Dead() {
							end(n)
						}
					}
					b.Run(200 * time.Millisecond)
				}
				b.expectShare(2, 0.5)
				for _, n := range b.holders() {
					if n.Dead() {
						t.Errorf("the cells of %s have not been recovered", n.Name)
					}
				}
			})
		})
	}
}
