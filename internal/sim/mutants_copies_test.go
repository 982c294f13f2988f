package sim

import (
	"testing"

	"sluice.dev/sluice/internal/mutant"
)

func TestEachSafeguardOfAWarmFailoverIsMissed(t *testing.T) {
	const (
		keeper, erasing = "supervisor/warm", "TestEachWayOfErasingReachesTheWarmCopiesOfAnEarlierLife"
		onItsWay        = "TestAnErasureOutlastsWhatIsOnItsWay"
		expiry          = "TestDeletedDataLeavesACopyWhateverTheLeaderSays"
		longDownload    = "TestALongDownloadPutsOffNoDeletion"
		lostZone        = "TestALostZoneIsTakenOverWithoutReadingAPack"
	)
	var cases []mutant.Case
	for _, m := range []struct {
		removal
		pkg, test string
	}{
		{removal{"a purge that reaches warm copies", "s.copies.Erase(ctx, o.FleetID, o.Cells)", "ctx.Err()"}, "supervisor", erasing},
		{removal{"no warm copies on a host that was forgotten", "s.copies.EraseAll(ctx)", "ctx.Err()"}, "supervisor", erasing},
		{removal{"a purge that ends the download of a warm copy", "k.interrupt(ctx, fleetID, erased)", "ctx.Err()"}, keeper, onItsWay},
		{removal{"a purge that overtakes the read of a lease", "r.named == nil || ", ""}, keeper, onItsWay},
		{removal{"no warm copies of a deleted fleet", "k.deleted[o.FleetID]", "false"}, keeper, "TestADeletedFleetGetsNoCopiesAgain"},
		{removal{"deleting a warm copy that no lease names", "needed.has(name, f.onDisk[name].Size)", "true"}, keeper, "TestACopyFollowsItsLeaseAndCostsNothingAtRest"},
		{removal{"reading the lease of a warm copy again", " || now-c.confirmed >= reread", ""}, keeper, expiry},
		{removal{"warm copies that no leader asks for", "now-f.ordered >= abandoned", "false"}, keeper, expiry},
		{removal{"warm copies whose leases cannot be read", "now-c.confirmed >= unconfirmed", "false"}, keeper, expiry},
		{removal{"warm copies that give way on a full disk", "k.held() - evictAbove", "0 * evictAbove"}, keeper, "TestCopiesTakeAThirdOfTheRoomAndGiveWay"},
		{removal{"deleting warm copies during a download", "k.tidyUntil(fetched)", "<-fetched"}, keeper, longDownload},
		{removal{"sparing a warm copy that is being written", "surplus = slices.DeleteFunc(surplus,", "_ = slices.DeleteFunc([]string{},"}, keeper, longDownload},
		{removal{"the pace of warm copies", "time.Duration(bytes)", "time.Duration(0*bytes)"}, keeper, "TestFetchingKeepsToItsRate"},
		{removal{"a warm copy in another zone", "h.Zone != n.Zone", "true"}, "controller/copies", "TestAZonesCopiesAreSpreadOverAllOtherHosts"},
		{removal{"an old warm copy that outlasts the making of a new one", "incomplete &&", "false && incomplete &&"}, "sim", lostZone},
		{removal{"a node that starts at its warm copy", "p.atCopy(need)", "nil"}, "sim", lostZone},
		{removal{"warm copies that wait for recoveries", "w.paused()", "false"}, "sim", lostZone},
		{removal{"recovering an heir beside its giver", "p.recoverHeirs(pool)", "[]action.Action(nil)"}, "sim", "TestAGiverAndItsHeirAreRecoveredTogether"},
		{removal{"no warm copies of a preview", " && !r.policy.Confined", ""}, "sim", "TestNoHostIsAskedToCopyAPreview"},
	} {
		cases = append(cases, mutant.Case{Removal: mutant.Removal{Safeguard: m.safeguard, Old: m.with, New: m.without}, Package: "../" + m.pkg, Test: m.test})
	}
	mutant.MustFail(t, cases)
}
