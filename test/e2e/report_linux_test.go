package e2e

import (
	"encoding/json"
	"errors"
	"net/http"
	"regexp"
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

func (p pinning) sendToPreview(method, path string, want int) {
	p.t.Helper()
	if got := p.Do(testcluster.Request{Fleet: record.PreviewName(fleet, "pr"), Method: method, Path: path, Body: "hello"}); got.Status != want {
		p.t.Fatalf("%s %s: %v", method, path, got)
	}
}

// The parent has a sample of /about, on which the branch differs too. The preview has none, and so its report cannot accept that.
func TestAGoPreviewIsComparedOnItsOwnRequestsAlone(t *testing.T) {
	p := startPinning(t, 1, "")
	p.pin("ada", "hello")
	p.send(http.MethodGet, "/ada/about", "")
	p.Run("preview", "create", fleet, "pr", p.program("wipes"), "--wait")
	p.sendToPreview(http.MethodPost, "/bob/notes", http.StatusOK)
	p.sendToPreview(http.MethodPost, "/bob/notes", http.StatusOK)
	p.sendToPreview(http.MethodDelete, "/bob/notes/1", http.StatusOK)
	report := p.reportOf("preview", "compare", fleet, "pr")
	if found := report.Comparison.Differences; len(found) != 1 || found[0].Path != "rows.notes.removed" || found[0].Old != "1" || found[0].New != "2" {
		t.Fatalf("the comparison is %+v", report.Comparison)
	}
	p.Run("preview", "delete", fleet, "pr")
	p.Run("deploy", fleet, p.program("wipes"), "--accept-report", report.Report)
	if held := p.awaitHold(2); held.Unaccepted != 1 || len(held.Differences) != 2 || held.Differences[0].Route != "GET /about" {
		t.Fatalf("the deploy's comparison is %+v", held)
	}
}

// Its route /key would differ if the parent's program ran with the parent's settings.
const quoting = `export default {
  async fetch(request) {
    if (request.url.endsWith("/key")) return Response.json({ key: process.env.KEY });
    if (request.url.endsWith("/stock")) return Response.json({ left: 3 });
    return Response.json({ gross_amount: 120 });
  },
};
`

func TestATypeScriptPreviewsReportShowsADroppedKeyAndAFailure(t *testing.T) {
	tsapp.Versions(t)
	app := tsapp.New(t)
	tsapp.Write(app, "src/index.ts", quoting)
	p := pinning{t: t}
	t.Parallel()
	testcluster.SkipIfShort(t)
	p.Cluster = testcluster.Start(t, rig.Options{})
	p.apply(1, "")
	p.Run("env", "set", fleet, "KEY=live")
	p.Run("env", "set", fleet, "KEY=test", "--previews")
	p.Run("deploy", fleet, app, "--wait")
	p.send(http.MethodGet, "/ada/quote", "")
	p.send(http.MethodGet, "/ada/stock", "")

	tsapp.Edit(t, app, "gross_amount", "total")
	tsapp.Edit(t, app, "return Response.json({ left: 3 })", `throw new Error("no stock")`)
	p.Run("preview", "create", fleet, "pr", app, "--wait")
	p.sendToPreview(http.MethodGet, "/bob/key", http.StatusOK)
	p.sendToPreview(http.MethodGet, "/bob/quote", http.StatusOK)
	p.sendToPreview(http.MethodGet, "/bob/stock", http.StatusInternalServerError)
	out, err := p.Rig.Run(p.Context(), "preview", "compare", fleet, "pr", "--format", "markdown")
	comment, id := strings.Join(strings.Fields(string(out)), " "), regexp.MustCompile("--accept-report ([0-9a-f]+)`").FindSubmatch(out)
	if exit, _ := errors.AsType[*rig.ExitError](err); exit == nil || exit.Code != 1 || id == nil || strings.Contains(comment, "body.key") ||
		!strings.Contains(comment, " body.gross_amount missing") || !strings.Contains(comment, "GET /stock status status 200") {
		t.Fatalf("the comparison printed %s, and ended with %v", out, err)
	}
	t.Logf("%s", out)
	tsapp.Edit(t, app, `throw new Error("no stock")`, "return Response.json({ left: 3 })")
	p.Run("deploy", fleet, app, "--wait", "--accept-report", string(id[1]))
}
