package admin

import (
	"encoding/binary"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/cluster"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/migration"
)

func (w *world) giveMigrations(name string, scripts ...migration.Digest) {
	w.progress(name, func(p *fleet.Progress, newest int) {
		p.Migrations = migration.Ledger{}.Admit(newest, migration.List{Scripts: scripts})
	})
}

// beginSeed has a seed of a fleet with two migrations begun, and adds a cell that its node has migrated so far.
func (w *world) beginSeed(migrated uint32) (SeedRef, error) {
	w.giveMigrations("notes", 1, 2)
	w.holdEverythingAt(func(rw http.ResponseWriter, _ *http.Request) {
		_, _ = rw.Write(binary.BigEndian.AppendUint32(make([]byte, 60), migrated))
	})
	seed := SeedRef{Ref: Ref{"notes"}, Name: "demo", Attempt: "first"}
	_, err := BeginSeed.Call(w.t.Context(), w.client, seed)
	w.must(err)
	_, err = SeedCell.Call(w.t.Context(), w.client, SeedingCell{seed, cellops.Scrub{Cell: "ada", Script: "SELECT 1"}})
	return seed, err
}

func TestASeedRefusesACellWhoseNodeLacksAMigration(t *testing.T) {
	if _, err := newWorld(t).beginSeed(1); !strings.Contains(fmt.Sprint(err), "after 1 of the fleet's 2 migrations") {
		t.Errorf("got %v", err)
	}
}

func TestAfterAForcedMigrationNoNodeScrubsWithoutCheckingTheSchema(t *testing.T) {
	w := newWorld(t)
	seed, err := w.beginSeed(2)
	w.must(err)
	w.progress("notes", func(p *fleet.Progress, newest int) {
		p.Migrations = p.Migrations.Admit(newest, migration.List{Scripts: []migration.Digest{1, 3}})
	})
	w.holdEverythingAt(func(rw http.ResponseWriter, r *http.Request) { // As a node of 0.6.0 does.
		if r.URL.Path != cellops.SeedPath {
			http.NotFound(rw, r)
			return
		}
		_, _ = rw.Write(binary.BigEndian.AppendUint32(make([]byte, 60), 2))
	})
	_, err = SeedCell.Call(t.Context(), w.client, SeedingCell{seed, cellops.Scrub{Cell: "bob", Script: "SELECT 1"}})
	if !strings.Contains(fmt.Sprint(err), "rebuild the app") {
		t.Errorf("got %v", err)
	}
}

func TestAPreviewWhoseMigrationsHavePartedFromTheSeedsGetsNoCellOfIt(t *testing.T) {
	w := newWorld(t)
	seed, err := w.beginSeed(2)
	w.must(err)
	_, err = FinishSeed.Call(t.Context(), w.client, seed)
	w.must(err)
	_, err = DeployPreview.Call(t.Context(), w.client, NewChange("notes", fleet.PreviewOrder{Name: "pr", Digest: w.program, TTL: time.Hour, Seed: "demo"}))
	w.must(err)
	if status := w.knock(w.config.Credentials(cluster.Admin).Token, string(PlantSeed), "pr.notes"); status != http.StatusServiceUnavailable {
		t.Errorf("before the preview serves: status %d", status)
	}
	w.complete("pr.notes")
	w.holdEverythingAt(func(http.ResponseWriter, *http.Request) { t.Error("a cell was imported") })
	for want, scripts := range map[string][]migration.Digest{"which the program lacks": {1}, "another migration 2": {1, 3}} {
		w.giveMigrations("pr.notes", scripts...)
		if _, err := PlantSeed.Call(t.Context(), w.client, NewChange("pr.notes", Planting{})); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("with %v: %v", scripts, err)
		}
	}
}
