package admin

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/controller/seeds"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/migration"
)

// PlantSeed names a preview that serves, and gives it some cells of the seed that it was created with. It must be repeated with its answer until that is Done.
const PlantSeed Endpoint[Change[Planting], Planting] = "/v1/seeds/plant"

// Planting says how far a preview has been given its seed.
type Planting struct {
	// After stands for the last cell that it has had. Cells counts them.
	After string `json:"after,omitempty"`
	Cells int    `json:"cells,omitempty"`
	Done  bool   `json:"done,omitempty"`
	// Seed is the name of the preview's, or empty if it began without one.
	Seed string `json:"seed,omitempty"`
}

// plantingRound keeps a call well within its client's patience.
const plantingRound = 5 * time.Second

func (s *server) plantSeed(ctx context.Context, c Change[Planting]) (Planting, error) {
	f, err := s.fleetWithCells(ctx, c.Fleet)
	if err == nil {
		err = c.CheckFleet(f)
	}
	if err != nil {
		return Planting{}, err
	}
	if f.Seed.Name == "" || f.Seed.Planted {
		deedOf(ctx).settled = true
		return Planting{Cells: c.With.Cells, Done: true, Seed: f.Seed.Name}, nil
	}
	shelf, done := s.shelfOf(f.ParentID), c.With
	seed, err := shelf.Find(ctx, f.Seed.Name)
	if err != nil {
		return done, err
	}
	migrations, err := s.fittingMigrations(f, seed)
	if err != nil {
		return done, err
	}
	keys, err := shelf.Cells(ctx, seed.ID)
	if err != nil {
		return done, err
	}
	// If the last cell is gone, as when the seed has been made again, this begins at the first.
	done.Cells, done.Seed = slices.Index(keys, done.After)+1, seed.Name
	began := time.Now()
	for _, key := range keys[done.Cells:] {
		if time.Since(began) > plantingRound {
			deedOf(ctx).settled = true // The last round tells of them all.
			return done, nil
		}
		if err := s.plantCell(ctx, f, shelf, key, migrations); err != nil {
			return done, err
		}
		done.After, done.Cells = key, done.Cells+1
	}
	if now, err := shelf.Find(ctx, seed.Name); err != nil || now.ID != seed.ID { // Its cells may have been deleted meanwhile.
		return Planting{}, err
	}
	c.Seen.ID, done.Done = f.ID, true
	_, err = amend(ctx, s, c, func(f fleet.Fleet, _ Change[Planting]) (fleet.Fleet, error) {
		f.Seed.Planted = true
		return f, nil
	})
	return done, err
}

// fittingMigrations returns a seed's migrations, if a preview's begin with them. A seed that does not name its own must have those of a seed made now.
func (s *server) fittingMigrations(preview fleet.Fleet, seed seeds.Seed) (migrations migration.Applied, _ error) {
	if preview.Progress.LastCompleted() == 0 {
		return migrations, tryAgain("the preview does not serve yet, so its migrations are not known")
	}
	parent, err := s.Controller.Fleet(preview.Parent)
	if err != nil {
		return migrations, err
	}
	if seed.Migrations != nil {
		migrations = *seed.Migrations
	} else if migrations, err = parent.SeedMigrations(); err != nil {
		return migrations, err
	} else if migrations.Displaced {
		return migrations, fleet.ConflictError("an earlier Sluice has made the seed, and a --force has replaced a migration that its cells may have had: make the seed again")
	}
	return migrations, preview.CheckTakesSeed(migrations, parent)
}

// plantCell replaces what early requests have written. It passes over a cell that has just been purged.
func (s *server) plantCell(ctx context.Context, preview fleet.Fleet, shelf seeds.Shelf, key string, migrations migration.Applied) error {
	cell, file, err := shelf.Read(ctx, key)
	if errors.Is(err, bucket.ErrNotFound) {
		return nil
	} else if err != nil {
		return err
	}
	if err := seeds.CheckMigrated(file, migrations); err != nil {
		return fleet.ConflictError("an earlier Sluice has made the seed, and a cell of it has other migrations than the fleet has now: make the seed again")
	}
	terms := cellops.ImportTerms{Cell: cell, Replace: true, Key: key, MayRepeat: true}
	err = s.importCell(ctx, cellImport{CellRef{Ref{preview.Name}, Pin{preview.ID}, cellops.Target{Cell: cell}}, terms}, bytes.NewReader(file))
	if refused, ok := errors.AsType[*rpc.Error](err); ok {
		why, _, _ := strings.Cut(refused.Message, "; --force") // That is a flag of `cell import`.
		return &rpc.Error{Status: refused.Status, Message: fmt.Sprintf("the preview does not take a cell of the seed: %s", why)}
	}
	return err
}
