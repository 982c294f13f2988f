package sim

import (
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"sluice.dev/sluice/internal/sim/world"
)

// replaceWithoutPacks kills a node whose cells are in packs, and whose files are lost. From then on some hosts' reads of packs are lost.
func (b *testbed) replaceWithoutPacks(reset time.Duration, lacks func(host string, lost *node) bool) (cells []string, heir *node) {
	b.tuning.CheckpointSlots, b.tuning.PackBytes = 4, 0
	b.serve(3, "")
	cells, client := cellNames(40), b.Spawn("client", "client")
	go b.traffic(client, cells, b.depth, 20*time.Millisecond)
	b.Run(3 * time.Second)
	client.Kill()
	b.Run(5 * time.Second)
	lost, usual := b.holders()[0], b.Fate
	b.Fate = func(m world.Message, random *rand.Rand) world.Fate {
		f := usual(m, random)
		if m.To == b.store && m.Verb == "GET" && strings.Contains(m.Subject, "/packs/") && lacks(m.From.Host, lost) {
			f.Lost, f.Reset = true, reset
		}
		return f
	}
	lost.kill()
	b.disk(lost.Host).Wipe()
	b.awaitRecovery(time.Minute, lost)
	if heir = b.holders()[2]; heir.Host != lost.Host {
		b.t.Fatalf("the cells went to %s at once", heir.Host)
	}
	return cells, heir
}

func TestCellsLeaveAHostThatSavesButCannotReadThem(t *testing.T) {
	for name, reset := range map[string]time.Duration{"calls hang": 0, "calls are reset": time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			scenario(t, 3, func(b *testbed) {
				cells, heir := b.replaceWithoutPacks(reset, func(host string, lost *node) bool { return host == lost.Host })
				b.awaitRecovery(time.Minute, heir)
				if err := b.controlled.await(10*time.Second, func(p *world.Process) error { return b.readBack(p, cells, b.depth) }); err != nil {
					t.Error(err)
				}
			})
		})
	}
}

func TestNoNodeIsGivenUpForAPackThatTheLeaderCannotReadEither(t *testing.T) {
	scenario(t, 3, func(b *testbed) {
		b.replaceWithoutPacks(0, func(string, *node) bool { return true })
		if err := b.awaitRest(restTime, 10*time.Second); err != nil {
			t.Error(err)
		}
	})
}

func TestCellsStopMovingWhenNoHostCanReadThem(t *testing.T) {
	scenario(t, 3, func(b *testbed) {
		b.replaceWithoutPacks(0, func(host string, _ *node) bool { return strings.HasPrefix(host, "h") })
		if err := b.awaitRest(3*time.Minute, 3*time.Minute); err != nil {
			t.Error(err)
		}
	})
}

func init() {
	const safeguard = "cells leave a host that cannot read them"
	mutants = append(mutants, removal{safeguard, "!n.CannotRead()", "true"})
	scripted[safeguard] = "TestCellsLeaveAHostThatSavesButCannotReadThem"
}
