package outflow_test

import (
	"bytes"
	"net/http"
	"testing"
	"time"

	. "sluice.dev/sluice/internal/node/nodetest"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/damage"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/lease"
)

func TestAGapStandsForEntriesThatWaitedInADamagedCell(t *testing.T) {
	inRig(t, func(_ *testing.T, r *rig) {
		r.run("a", "emit taken")
		r.expect(time.Second, "a", "A1:taken")
		then := Moment()
		r.answer(http.StatusServiceUnavailable, "")
		r.run("a", "INSERT INTO t VALUES (1)", "emit lost")
		r.Damage("a")
		r.RestoreCell("a", then)
		r.answer(0, "")
		r.expect(5*time.Minute, "a", "A1:taken B1:gap C1:restore")
	})
}

// Otherwise the cell's next entry would have the number of one that the consumer has had, and be skipped.
func TestARepairBeginsAnEpochWithAGap(t *testing.T) {
	inRig(t, func(t *testing.T, r *rig) {
		ctx := t.Context()
		restart := func(harm func()) {
			Check(r.Handoff(ctx, control.HandoffOrder{Order: control.Order{Target: r.Kernel.Name}, Moves: []control.Move{{Ranges: EveryCell}}}))
			harm()
			r.Start(1)
			Check(r.Acquire(ctx, control.AcquireOrder{Order: control.Order{Target: r.Kernel.Name}, Ranges: EveryCell}))
			r.connect()
		}
		r.run("a", "emit kept")
		r.expect(time.Minute, "a", "A1:kept")
		restart(func() {})
		r.run("a", "emit lost")
		r.expect(time.Second, "a", "A1:kept A2:lost")
		restart(func() {
			packs := Must(lease.Read(ctx, r.FleetStore(), keyspace.Root)).Value.Packs
			Check(r.Store.Delete(ctx, packs[len(packs)-1].Key()))
		})
		var none bytes.Buffer
		Check(cellops.NewParcelWriter(&none).End())
		Must(r.Repairs.Repair(ctx, keyspace.Root, damage.Terms{Objects: Must(r.Loss(ctx, keyspace.Root)).Objects}, &none))
		r.run("a", "emit next")
		r.expect(5*time.Minute, "a", "A1:kept A2:lost B1:gap C1:restore C2:next")
	})
}
