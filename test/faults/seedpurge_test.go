//go:build linux

package faults

import (
	"testing"

	"sluice.dev/sluice/internal/bench/testcluster"
	"sluice.dev/sluice/internal/controller/seeds"
	"sluice.dev/sluice/internal/protocol/migration"
	"sluice.dev/sluice/internal/testkit"
)

// The test stores the seed itself, since a purge keeps the name of a cell that has just been written for 45 s more.
func TestAPurgeTakesItsCellOutOfASeed(t *testing.T) {
	l := startLab(t, testcluster.LabOptions{Hosts: 1})
	l.Apply(settings(1, noWatch))
	l.Run("deploy", notes, release(t, "v1"), "--wait")
	ctx, shelf := t.Context(), seeds.Shelf{Store: fleetData(l)}
	l.Must(shelf.Begin(ctx, seeds.Seed{Name: "demo", ID: "id", Migrations: &migration.Applied{}}))
	for _, cell := range []string{"alice", "bob"} {
		l.Must(shelf.Add(ctx, "id", cell, func() ([]byte, error) { return make([]byte, 100), nil }))
	}
	l.Must(shelf.Finish(ctx, "id"))

	l.Run("cell", "delete", notes, "alice", "--purge", "--yes", "--wait")
	left := testkit.Must(shelf.Cells(ctx, "id"))
	if len(left) != 1 {
		t.Fatalf("the seed has %d cells, and should have only bob", len(left))
	}
	if cell, _, err := shelf.Read(ctx, left[0]); cell != "bob" {
		t.Errorf("the seed has %q: %v", cell, err)
	}
}
