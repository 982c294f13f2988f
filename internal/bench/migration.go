package bench

import (
	"context"
	"errors"
	"slices"
	"time"

	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/protocol/fleet"
)

// migratedSchema counts the migrations of migratingNotes. backfillingNotes has one more.
func (w Workload) migratedSchema() int {
	if w.Agents {
		return 3
	}
	return 2
}

// migration rolls out a release that adds a column.
func (s *session) migration(ctx context.Context, r *Result) error {
	return s.rollMigration(ctx, r, migratingNotes, s.migratedSchema())
}

// backfill rolls out a release that adds a column and fills it in every row.
func (s *session) backfill(ctx context.Context, r *Result) error {
	return s.rollMigration(ctx, r, backfillingNotes, s.migratedSchema()+1)
}

// rollMigration rolls out a release that has so many migrations. A cell applies them when it is next used.
func (s *session) rollMigration(ctx context.Context, r *Result, notes rig.Notes, schema int) error {
	status, err := s.cli.Details(ctx, s.Fleet)
	if err != nil {
		return err
	} else if status.CellsAt(schema) > 0 {
		return errors.New("the fleet has had the migration already")
	}
	if err := s.roll(ctx, r, notes); err != nil {
		return err
	}
	if status, err = s.cli.Details(ctx, s.Fleet); status.CellsAt(schema) == 0 {
		r.missf("no cell was migrated")
	}
	r.add("migrated", "cells that the traffic has migrated", float64(status.CellsAt(schema)))
	return err
}

// migrated follows a migration and a reading of every cell.
func (s *session) migrated(ctx context.Context, r *Result) error {
	waiting, cancel := context.WithTimeout(ctx, time.Minute) // Nodes count a range's cells once they have its indexes.
	defer cancel()
	status, _ := s.cli.AwaitDetails(waiting, s.Fleet, func(status rig.Details) bool { return status.CellsAt(s.migratedSchema()) >= s.Cells })
	cells := status.CellsAt(s.migratedSchema())
	if r.headline("migrated", "cells that have the migration", float64(cells)); cells < s.Cells {
		r.missf("only %d of %d cells have the migration", cells, s.Cells)
	}
	return context.Cause(ctx)
}

// fleetMigrate times `fleet migrate`. It first lets the release's judging end, for which the command would otherwise wait.
func (s *session) fleetMigrate(ctx context.Context, r *Result) error {
	status := func() (fleet.Status, error) { return rig.JSON[fleet.Status](ctx, s.cli, "status", s.Fleet) }
	s.sayf("Waiting until the release is no longer judged")
	before, err := rig.Poll(ctx, status, func(now fleet.Status) bool { return now.JudgedUntil.IsZero() })
	if err != nil {
		return err
	}
	t, err := s.underTraffic(ctx, s.load(), before.Release, func() (err error) {
		if before, err = status(); err != nil {
			return err
		}
		s.sayf("Migrating the idle cells")
		_, err = s.cli.Run(ctx, "fleet", "migrate", s.Fleet, "--wait")
		return err
	})
	if err != nil {
		return err
	}
	after, err := status()
	if err != nil {
		return err
	}
	if len(after.Schemas) != 1 || after.Schemas[0].Cells < s.Cells {
		r.missf("afterwards the cells' schemas are %+v", after.Schemas)
	}
	var behind int
	for _, schema := range before.Schemas {
		if !slices.ContainsFunc(after.Schemas, func(now fleet.SchemaStatus) bool { return now.Migrations == schema.Migrations }) {
			behind += schema.Cells
		}
	}
	if behind == 0 {
		r.missf("no cell lacked a migration: this step must follow migration or backfill")
	}
	r.headline("migrate_s", "fleet migrate", t.took().Seconds())
	r.headline("behind", "cells that lacked a migration at its start", float64(behind))
	r.add("cells_per_node_s", "cells migrated by each node in a second, also by the traffic", float64(behind)/float64(max(after.Nodes, 1))/t.took().Seconds())
	r.describe(t)
	s.judge(r, t)
	r.describeStore(t)
	return nil
}
