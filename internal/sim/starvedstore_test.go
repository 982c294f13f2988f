package sim

import (
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"

	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/sim/world"
)

// starveStoreProcess changes the fate of the calls for a twelfth of the fleet's keys, until mend is called. The leader's own record is elsewhere.
func (b *testbed) starveStoreProcess(starve func(*world.Fate, *rand.Rand)) (mend func()) {
	usual, mended := b.Fate, false
	b.Fate = func(m world.Message, random *rand.Rand) world.Fate {
		f := usual(m, random)
		b.set(func() {
			if !mended && m.To == b.store && strings.HasPrefix(m.Subject, b.prefix) && xxhash.Sum64String(m.Subject)%12 == 0 {
				starve(&f, random)
			}
		})
		return f
	}
	return func() { b.set(func() { mended = true }) }
}

// The limits are on simulated time.
func TestAStarvedStoreProcessOnlyDelaysARollout(t *testing.T) {
	const nodes = 24
	for name, starve := range map[string]func(*world.Fate, *rand.Rand){
		"late":    func(f *world.Fate, random *rand.Rand) { f.There += between(random, 4*time.Second, 20*time.Second) },
		"failing": func(f *world.Fate, random *rand.Rand) { f.Lost = random.IntN(5) > 0 },
		"silent":  func(f *world.Fate, _ *rand.Rand) { f.Lost = true },
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, 6, func(b *testbed) {
				b.serveMany(nodes, "watch: 0s")
				b.deploy("good2", fleet.Options{})
				b.await("a few steps", time.Minute, func() bool { return b.record().Progress.Rollout.Steps >= 3 })
				mend := b.starveStoreProcess(starve)
				b.askFor(3 * time.Minute)
				mend()
				b.awaitEnd(time.Minute)
				if extra := len(b.allNodes()) - 2*nodes; extra > 0 {
					t.Errorf("%d more nodes were started than the rollout needs", extra)
				}
				if b.shareOn(2) != 1 {
					t.Errorf("the release has %v of the cells", b.shareOn(2))
				}
				started := len(b.allNodes())
				if b.Run(time.Minute); len(b.allNodes()) != started {
					t.Error("a node was replaced in the minute after the rollout")
				}
			})
		})
	}
}

func init() {
	stray := removal{"a stray error of the store excuses no node", "case hung:", "case hung, err != nil:"}
	stalled := removal{"a recovery that keeps failing moves to another host", "n.Source != nil", "false"}
	getsOn := removal{"a recovery that gets on is not late", "!o.Confined", "false"}
	mutants = append(mutants, stray, stalled, getsOn)
	scripted[getsOn.safeguard] = "TestARecoveryThatGetsOnIsNotBegunAgainElsewhere"
	scripted[stray.safeguard], scripted[stalled.safeguard] = "TestStrayErrorsOfTheStoreKeepNoCutOffNodeInPlace", "TestARecoveryLeavesHostsThatLackAPartOfTheStore"
}

func TestARecoveryLeavesHostsThatLackAPartOfTheStore(t *testing.T) {
	for name, reset := range map[string]time.Duration{"calls hang": 0, "calls are reset": time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			scenario(t, 3, func(b *testbed) {
				b.serve(3, "")
				b.Run(20 * time.Second)
				lost, usual := b.holders()[0], b.Fate
				b.Fate = func(m world.Message, random *rand.Rand) world.Fate {
					f := usual(m, random)
					if m.From.Host == lost.Host && m.To == b.store && strings.Contains(m.Subject, lost.Name) {
						f.Lost, f.Reset = true, reset
					}
					return f
				}
				lost.kill()
				b.awaitRecovery(30*time.Second, lost)
			})
		})
	}
}

func TestARecoveryThatGetsOnIsNotBegunAgainElsewhere(t *testing.T) {
	for name, reset := range map[string]time.Duration{"calls hang": 0, "calls are reset": time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			scenario(t, 3, func(b *testbed) {
				b.serve(3, "")
				b.Run(20 * time.Second)
				lost, usual, free, takers := b.holders()[0], b.Fate, b.Now(), map[*world.Process]bool{}
				// The store swaps a lease every two seconds.
				b.Fate = func(m world.Message, random *rand.Rand) world.Fate {
					f := usual(m, random)
					if m.To == b.store && m.Verb == "PUT" && strings.Contains(m.Subject, "leases/") {
						now := b.Now()
						b.set(func() {
							if takers[m.From] = true; now < free {
								f.Lost, f.Reset = true, reset
							} else {
								free = now + 2*time.Second
							}
						})
					}
					return f
				}
				lost.kill()
				b.awaitRecovery(3*time.Minute, lost)
				if len(takers) != 1 {
					t.Errorf("%d nodes began the recovery", len(takers))
				}
			})
		})
	}
}

func TestStrayErrorsOfTheStoreKeepNoCutOffNodeInPlace(t *testing.T) {
	scenario(t, 3, func(b *testbed) {
		b.serve(3, "")
		b.Run(time.Minute)
		lost, leader, usual, calls := b.holders()[0], b.leader(), b.Fate, 0
		b.Fate = func(m world.Message, random *rand.Rand) world.Fate {
			f := usual(m, random)
			if m.From == leader.Process && m.To == b.store && strings.Contains(m.Subject, lost.Name) {
				b.set(func() {
					if calls++; calls%7 == 0 {
						f.Lost, f.Reset = true, time.Millisecond
					}
				})
			}
			return f
		}
		b.Cut(lost.Host, "store", time.Hour)
		b.awaitRecovery(15*time.Second, lost)
	})
}
