package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/bench/testcluster"
	"sluice.dev/sluice/internal/controller/admin"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/cluster"
	protocol "sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/testkit"
	"sluice.dev/sluice/internal/testkit/markers"
)

func TestTheAuditTrailOutlastsRoutineCommandsAPurgeAndItsFleet(t *testing.T) {
	t.Parallel()
	c, dir, cell := testcluster.Start(t, rig.Options{}), t.TempDir(), markers.New()
	c.ServeNotes(1)
	as := func(name, role string) rig.CLI {
		cli := rig.CLI{Sluice: c.Rig.Sluice, Context: filepath.Join(dir, name)}
		c.Must(os.WriteFile(cli.Context, []byte(c.Run("token", "create", name, "--role", role, "--ttl", "1d")), 0o600))
		return cli
	}
	expect := func(want string, args ...string) {
		t.Helper()
		if got := c.Run(args...); !strings.Contains(got, want) {
			t.Errorf("sluice %v lacks %q:\n%.2000s", args, want, got)
		}
	}
	c.Do(post("/"+cell+"/notes", "a note", nil))
	testkit.Must(as("eve", "admin").Run(c.Context(), "cell", "export", fleet, cell, filepath.Join(dir, "copy.db")))
	if _, err := as("wall", "viewer").Run(c.Context(), "cell", "query", fleet, cell, "SELECT 1"); err == nil {
		t.Error("a viewer read a cell")
	}
	operator := testkit.Must(cluster.ReadContext(c.Rig.Context))
	client, ctx := admin.NewClient(operator), t.Context()
	repeat(c, protocol.KeptEvents+10, 32, func() error {
		_, err := admin.QueryCell.Call(ctx, client, admin.CellRef{Ref: admin.Ref{Fleet: fleet}, Target: cellops.Target{Cell: cell, SQL: "SELECT 1"}})
		return err
	})
	export := `eve: cell export "` + cell + `"`
	expect(export, "events", fleet)
	expect(export, "audit", fleet, "--since", "1h")
	expect("root: deploy", "audit", fleet)
	expect(`wall: cell query "`+cell+`", refused from 127.0.0.1`, "audit", "--refused")

	c.Run("cell", "delete", fleet, cell, "--purge", "--yes", "--wait")
	if found := testkit.Must(markers.InStore(c.Context(), testkit.Must(bucket.Open(operator.Store)), "", cell)); len(found[cell]) > 0 {
		t.Errorf("the purged cell's name is in %v", found)
	}
	expect("eve: cell export (cell #", "audit", "--by", "eve")

	c.Run("fleet", "delete", fleet, "--yes", "--wait")
	c.Restart()
	expect(export, "audit", fleet, "--cell", cell, "--by", "eve")
	expect("root: fleet delete notes", "audit")
}

func TestAPurgeErasesANameThatOnlyACommandHasStored(t *testing.T) {
	t.Parallel()
	c, cell := testcluster.Start(t, rig.Options{}), markers.New()
	c.ServeNotes(1)
	store := testkit.Must(bucket.Open(testkit.Must(cluster.ReadContext(c.Rig.Context)).Store))
	places := func() []string { return testkit.Must(markers.InStore(c.Context(), store, "", cell))[cell] }
	if _, err := c.Rig.Run(c.Context(), "cell", "exec", fleet, cell, "CREATE TABLE made(x)"); err == nil {
		t.Fatal("the command found a cell")
	}
	if found := places(); !strings.Contains(strings.Join(found, " "), "audit/cells/") {
		t.Fatalf("the audit trail lacks the name, which is in %q", found)
	}
	c.Run("cell", "delete", fleet, cell, "--purge", "--yes", "--wait")
	if found := places(); len(found) > 0 {
		t.Errorf("the purged name is in %q", found)
	}
}
