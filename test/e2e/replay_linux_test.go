package e2e

import (
	"encoding/json"
	"errors"
	"net/http"
	"path/filepath"
	"strings"
	"testing"

	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/bench/testcluster"
	record "sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/testkit/tsapp"
)

const repricing = `export default {
  migrations: ["CREATE TABLE orders (id TEXT, total INTEGER, tax INTEGER)"],
  async fetch(request, cell) {
    const id = crypto.randomUUID();
    cell.sql.run("INSERT INTO orders VALUES (?, ?, ?)", id, 100, 20);
    return Response.json({ id });
  },
};
`

func (p pinning) awaitHold(release int) *record.Comparison {
	status := func() (s record.Status, err error) {
		out, _ := p.Rig.Run(p.Context(), "status", fleet, "--json") // It exits 1 for a fleet that waits, and any other failure prints no status.
		err = json.Unmarshal(out, &s)
		return s, err
	}
	return testcluster.Await(p.Cluster, status, func(s record.Status) bool { return s.Release == release && s.AwaitsAcceptance }).Rollout.Comparison
}

// A release changes the total by mistake, and the tax on purpose.
func TestAHeldReleaseIsReplayedMendedAndAcceptedPathByPath(t *testing.T) {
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

	tsapp.Edit(t, app, "100, 20", "0, 21")
	p.wantProgramHeld(app, "rows.orders.written[].total", "rows.orders.written[].tax")
	saved := filepath.Join(t.TempDir(), "samples")
	p.Run("rollout", "diff", fleet, "--save", saved)
	out, err := p.Rig.Run(p.Context(), "dev", app, "--replay", saved)
	if exit, _ := errors.AsType[*rig.ExitError](err); exit == nil || exit.Code != 1 || !strings.Contains(string(out), "total=0 tax=21") {
		t.Fatalf("the replay printed %s, and ended with %v", out, err)
	}
	tsapp.Edit(t, app, "0, 21", "100, 20")
	if said := p.Run("dev", app, "--replay", saved); !strings.Contains(said, "the same as the old release") {
		t.Errorf("the fix's replay printed %s", said)
	}

	route := p.awaitHold(2).Differences[0].Route
	p.Run("rollout", "accept", fleet, "--accept-path", route+"=rows.orders.written[].tax")
	// A setting supersedes the release, and only what nobody has accepted holds that.
	p.Run("env", "set", fleet, "A=b", "--on", "newest")
	held := p.awaitHold(3)
	if held.Unaccepted != 1 || held.Differences[0].Path != "rows.orders.written[].total" {
		t.Fatalf("the comparison is %+v", held)
	}
	tsapp.Edit(t, app, "100, 20", "100, 21")
	p.Run("deploy", fleet, app, "--wait", "--accept-path", route+"=rows.orders.written[].tax")
}

func TestASavedSampleIsReplayedOnAGoApp(t *testing.T) {
	p := startPinning(t, 1, "")
	p.pin("ada", "hello")
	p.wantHeld("wipes", "rows.notes.removed")
	saved := filepath.Join(t.TempDir(), "samples")
	p.Run("rollout", "diff", fleet, "--save", saved)
	if said := p.Run("dev", "testdata/pinboard", "--replay", saved); !strings.Contains(said, "DELETE /notes/{id} in cell ada: the same") {
		t.Errorf("the replay printed %s", said)
	}
}
