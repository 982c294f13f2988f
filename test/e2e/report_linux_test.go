package e2e

import (
	"encoding/json"
	"errors"
	"net/http"
	"strings"
	"testing"

	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/bench/testcluster"
	record "sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/testkit/tsapp"
)

// reportOf runs a command that is to find a difference, and returns its report.
func (p pinning) reportOf(args ...string) (result record.DryRun) {
	p.t.Helper()
	out, err := p.Rig.Run(p.Context(), append(args, "--json")...)
	if exit, _ := errors.AsType[*rig.ExitError](err); exit == nil || exit.Code != 1 || json.Unmarshal(out, &result) != nil || !result.Differs || result.Report == "" {
		p.t.Fatalf("%q printed %s, and ended with %v", args, out, err)
	}
	return result
}

func (p pinning) wantRefused(words string, args ...string) {
	p.t.Helper()
	if out, err := p.Rig.Run(p.Context(), args...); err == nil || !strings.Contains(err.Error(), words) {
		p.t.Fatalf("%q printed %s, and ended with %v", args, out, err)
	}
}

// The report shows a change of the tax. A program that also changes the total waits for that alone.
func TestADeployAcceptsWhatItsReportShowedAndNoMore(t *testing.T) {
	tsapp.Versions(t)
	app := tsapp.New(t)
	tsapp.Write(app, "src/index.ts", repricing)
	p := pinning{t: t}
	t.Parallel()
	testcluster.SkipIfShort(t)
	p.Cluster = testcluster.Start(t, rig.Options{})
	p.apply(1, "")
	p.Run("deploy", fleet, app, "--wait")
	p.send(http.MethodPost, "/ada/orders", "")

	tsapp.Edit(t, app, "100, 20", "100, 21")
	id := p.reportOf("deploy", fleet, app, "--dry-run").Report
	p.wantRefused("has no report", "deploy", fleet, app, "--accept-report", strings.Repeat("0", len(id)))
	tsapp.Edit(t, app, "100, 21", "0, 21")
	p.Run("deploy", fleet, app, "--accept-report", id)
	if held := p.awaitHold(2); held.Unaccepted != 1 || len(held.Differences) != 2 || held.Differences[0].Path != "rows.orders.written[].total" {
		t.Fatalf("the comparison is %+v", held)
	}
	tsapp.Edit(t, app, "0, 21", "100, 22")
	p.Run("deploy", fleet, app, "--wait", "--accept-report", id)
	if events := p.Run("events", fleet); !strings.Contains(events, "--accept-report "+id) {
		t.Errorf("the events do not name the report:\n%s", events)
	}
}

func TestAGoAppsReportOutlastsARestart(t *testing.T) {
	p := startPinning(t, 1, "")
	p.pin("ada", "hello")
	p.awaitStored(2)
	id := p.reportOf("deploy", fleet, p.program("wipes"), "--dry-run").Report
	p.Restart()
	p.Await(fleet, rig.Status.Ready)
	p.Run("deploy", fleet, p.program("wipes"), "--dry-run", "--accept-report", id)
	p.Run("deploy", fleet, p.program("wipes"), "--wait", "--accept-report", id)
}
