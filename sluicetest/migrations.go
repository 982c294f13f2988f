package sluicetest

import (
	"errors"
	"time"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/protocol/control"
)

// compareMigrations fails if cells would skip a migration of next's.
func (f *Fleet) compareMigrations(old, next *process) error {
	if err := f.noteMigrations(old); err != nil {
		return err
	}
	migrations, err := f.triedMigrations(next)
	if objection, _ := f.applied.Objection(migrations.List); objection != "" {
		return errors.New(objection)
	}
	return err
}

// noteMigrations adds those of a node that holds the cells, and which of them have failed there.
func (f *Fleet) noteMigrations(holder *process) error {
	migrations, err := f.triedMigrations(holder)
	f.applied = f.applied.With(holder.identity.Release, migrations.List)
	for _, number := range migrations.Failed {
		f.applied = f.applied.WithFailure(migrations.List, number)
	}
	return err
}

// triedMigrations waits until a node knows the schema that each of its migrations leaves.
func (f *Fleet) triedMigrations(p *process) (none control.Migrations, _ error) {
	for {
		report, err := p.Report(f.ctx, control.ReportOrder{Order: p.order()})
		if err != nil {
			return none, err
		}
		if report.Migrations.Tried {
			return report.Migrations, nil
		}
		if err := clock.Sleep(f.ctx, clock.System(), time.Millisecond); err != nil {
			return none, err
		}
	}
}
