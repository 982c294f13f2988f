package admin

import (
	"cmp"
	"context"
	"io"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/controller/seeds"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/cluster"
	"sluice.dev/sluice/internal/protocol/fleet"
)

// The endpoints that make and keep seeds. One is made by BeginSeed, SeedCell for each cell, and FinishSeed.
const (
	BeginSeed  Endpoint[SeedRef, None]     = "/v1/seeds/begin"
	SeedCell   Endpoint[SeedingCell, None] = "/v1/seeds/cell"
	FinishSeed Endpoint[SeedRef, None]     = "/v1/seeds/finish"
	DeleteSeed Endpoint[SeedRef, None]     = "/v1/seeds/delete"
	Seeds      Endpoint[Ref, []seeds.Seed] = "/v1/seeds"
)

// SeedRef names a seed. Attempt is random, and the same in all the calls that make it.
type SeedRef struct {
	Ref
	Pin
	Name    string `json:"name"`
	Attempt string `json:"attempt,omitempty"`
}

func (r SeedRef) detail() string { return r.Name }

// SeedingCell adds a cell to a seed.
type SeedingCell struct {
	SeedRef
	cellops.Scrub
}

func (c SeedingCell) cellName() string { return c.Cell }

func (s *server) mountSeeds() {
	withShelf := func(f func(context.Context, seeds.Shelf, SeedRef) error) func(context.Context, SeedRef) (None, error) {
		return func(ctx context.Context, r SeedRef) (None, error) {
			shelf, err := s.seedsOf(ctx, r.Fleet)
			if err = cmp.Or(err, fleet.CheckName(r.Name)); err != nil {
				return None{}, err
			}
			return None{}, f(ctx, shelf, r)
		}
	}
	serve(s, BeginSeed, touches(Admin, "preview seed"), withShelf(func(ctx context.Context, shelf seeds.Shelf, r SeedRef) error {
		if fleet.CheckName(r.Attempt) != nil {
			return invalid("a seed needs a random attempt, of lower-case letters and digits")
		}
		f, err := s.Controller.Fleet(r.Fleet)
		if err != nil {
			return err
		}
		migrations, err := f.SeedMigrations()
		if err != nil {
			return err
		}
		return shelf.Begin(ctx, seeds.Seed{Name: r.Name, ID: r.Attempt, Created: s.now(), By: callerOf(ctx).String(), Migrations: &migrations})
	}))
	serve(s, SeedCell, touches(Admin, "preview seed"), s.seedCell)
	serve(s, FinishSeed, looks(Admin), withShelf(func(ctx context.Context, shelf seeds.Shelf, r SeedRef) error { return shelf.Finish(ctx, r.Attempt) }))
	serve(s, DeleteSeed, touches(Admin, "preview seed --delete"), withShelf(func(ctx context.Context, shelf seeds.Shelf, r SeedRef) error { return shelf.Delete(ctx, r.Name) }))
	serve(s, Seeds, looks(Viewer).orPreviewToken(ownParent), func(ctx context.Context, r Ref) ([]seeds.Seed, error) {
		shelf, err := s.seedsOf(ctx, r.Fleet)
		if err != nil {
			return nil, err
		}
		return shelf.List(ctx)
	})
	serve(s, PlantSeed, changes(Deployer, "preview create --seed").orPreviewToken(ownPreview), s.plantSeed)
}

func (s *server) seedsOf(ctx context.Context, name string) (seeds.Shelf, error) {
	f, err := s.Controller.Fleet(name)
	switch {
	case err != nil:
	case f.Deleted || !callerOf(ctx).owns(f):
		err = fleet.ErrUnknown
	case f.Parent != "":
		err = invalid("%s is itself a preview", f.Name)
	}
	return s.shelfOf(f.ID), err
}

func (s *server) shelfOf(fleetID string) seeds.Shelf {
	return seeds.Shelf{Store: record.Store{Bucket: bucket.Within(s.Bucket, cluster.DataPrefix(fleetID)), Clock: s.store.Clock}}
}

func (s *server) seedCell(ctx context.Context, c SeedingCell) (None, error) {
	shelf, err := s.seedsOf(ctx, c.Fleet)
	if err != nil {
		return None{}, err
	}
	f, err := s.Controller.Fleet(c.Fleet)
	if err != nil {
		return None{}, err
	}
	migrations, err := f.SeedMigrations()
	if err != nil {
		return None{}, err
	}
	if c.Exactly = nil; migrations.Displaced {
		c.Exactly = migrations.Scripts
	}
	return None{}, shelf.Add(ctx, c.Attempt, c.Cell, func() ([]byte, error) {
		return atHolder(ctx, s, CellRef{c.Ref, c.Pin, cellops.Target{Cell: c.Cell}}, func(ctx context.Context, n cellops.Node) ([]byte, error) {
			file, err := n.ExportScrubbed(ctx, c.Scrub)
			if err != nil {
				return nil, err
			}
			defer file.Close()
			return io.ReadAll(io.LimitReader(file, cellops.MaxSeedBytes))
		})
	})
}
