package sim

import (
	"testing"
	"time"

	"sluice.dev/sluice/internal/protocol/fleet"
)

func init() {
	m := removal{"a trial without a baseline outlasts its faults", "finding.Outcome == judge.Bad", "false"}
	mutants, scripted[m.safeguard] = append(mutants, m), "TestAReleaseThatFailsWithoutABaselineStaysOnTrial"
}

// loseBaseline leaves release 2 in its minute, under a leader that knows nothing of release 1.
func (b *testbed) loseBaseline() {
	b.set(func() { b.rate = 50 })
	b.serve(2, "")
	b.deploy("good2", fleet.Options{})
	b.awaitDone("notes", 20*time.Second)
	b.update("notes", func(f fleet.Fleet) (fleet.Fleet, error) { f.Progress.Baseline = nil; return f, nil })
	b.leader().Kill()
	b.Run(20 * time.Second)
}

// turn makes the running nodes behave as a program's.
func (b *testbed) turn(program string) {
	for _, n := range b.liveNodes() {
		b.set(func() { n.program = program })
	}
}

func TestACrashIsAVerdictWithoutABaseline(t *testing.T) {
	scenario(t, 2, func(b *testbed) {
		b.loseBaseline()
		b.turn(crashing)
		b.awaitVerdictOf("crashes")
	})
}

func TestAReleaseThatFailsWithoutABaselineStaysOnTrial(t *testing.T) {
	for name, mend := range map[string]func(*testbed){
		"the fault passes": func(b *testbed) { b.turn(good) },
		"a fix comes":      func(b *testbed) { b.deploy("mended", fleet.Options{}); b.awaitDone("notes", time.Minute) },
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, 2, func(b *testbed) {
				b.loseBaseline()
				b.turn(failing)
				b.Run(150 * time.Second)
				if state := b.record().Progress.State(2); state.Standing != fleet.OnTrial {
					t.Fatalf("release 2 is %+v", state)
				}
				mend(b)
				b.await("the end of the trial", 2*time.Minute, func() bool { return b.record().Progress.Baseline == nil })
			})
		})
	}
}
