package admin

import (
	"testing"
	"time"

	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/fleet"
)

func TestTheDashboardFollowsARestore(t *testing.T) {
	w := newWorld(t)
	b := w.openDashboard()
	r := fleet.RestoreStatus{Share: 0.25, Reason: "<b>waiting</b>", Restore: fleet.Restore{
		Number: 7, Phase: fleet.RestoreRestoring, Began: time.Now(), RestoreRequest: fleet.RestoreRequest{Scope: cellops.Scope{Point: cellops.Point{BeforeRelease: 2}}},
		Reach: cellops.Reach{Cells: 40}, Tally: cellops.Tally{Restored: 10},
	}}
	show := func(r fleet.RestoreStatus) { w.edit(func() { w.embellish = func(s *fleet.Status) { s.Restore = &r } }) }
	show(r)
	b.AwaitText("#restore b", "Restoring cells to before release 2")
	b.AwaitText("#restore", "10 of 40 cells · <b>waiting</b>")
	b.AwaitText("#restore", "restore 7")
	b.AwaitText("#restore", "taking cells back")
	b.Await(`document.querySelector("#restore [role=progressbar]").ariaValueNow === "25"`)

	r.Ended, r.Reason, r.Tally = time.Now(), "", cellops.Tally{Restored: 39, Failed: 1, Failure: "the history is damaged"}
	show(r)
	b.AwaitText("#restore .Bad", "39 cells · 1 failed · the history is damaged")
	b.AwaitText("#restore", "sluice fleet restore notes --undo 7")

	r.Ended = time.Now().Add(-25 * time.Hour)
	show(r)
	b.Await(`!document.querySelector("#restore b")`)
}
