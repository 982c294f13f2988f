package sim

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/engine/nodelog"
	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/lease"
	"sluice.dev/sluice/internal/sim/world"
	"sluice.dev/sluice/internal/testkit"
)

// errTooNew is what a program of 0.5.0 says of a record that has a will.
var errTooNew = fmt.Errorf("%w: nodes/n: it has format 4, and this Sluice has format 3 and reads none before 1", record.ErrDamaged)

func TestTheLeaderDeletesALogThatAnOlderProgramCannotRead(t *testing.T) {
	scenario(t, 2, func(b *testbed) {
		b.serve(1, "")
		giver, usual := b.holders()[0], b.Fate
		b.set(func() { b.recoveryRefusal = errTooNew })
		b.Fate = func(m world.Message, random *rand.Rand) world.Fate {
			if m.From == giver.Process && m.Verb == "adopt" {
				b.After(0, "kill the giver after its will", giver.Kill)
			}
			return usual(m, random)
		}
		b.deploy("good 2", fleet.Options{})
		if !b.RunUntil(5*time.Second, giver.Dead) || nodelog.Ended(context.Background(), b.truth(), giver.Name) {
			t.Fatal("the giver has left no log")
		}
		b.Run(15 * time.Second)
		if left, found := testkit.Must(nodelog.SurveyOwn(context.Background(), b.truth()))[giver.Name]; found || b.willed() == 0 {
			t.Errorf("the giver's log ends at %q, and %d leases lag wills", left, b.willed())
		}
	})
}

func TestALogThatIsTooNewForItsFencerIsNotCalledLost(t *testing.T) {
	scenario(t, 2, func(b *testbed) {
		b.serve(1, "")
		lost := b.holders()[0]
		b.set(func() {
			b.recoveryRefusal = errTooNew
			b.tamper = func(n *node, r *control.Report) error {
				if n != lost {
					r.Protocol = lease.WillProtocol - 1
				}
				return nil
			}
		})
		lost.Kill()
		b.Run(10 * time.Second)
		if said := fmt.Sprint(b.status("notes").Problems); !strings.Contains(said, "only a program of Sluice 0.6.0 can recover it") {
			t.Errorf("the status says %s", said)
		}
	})
}
