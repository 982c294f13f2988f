package sluicetest

import (
	"cmp"
	"errors"
	"time"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/protocol/control"
)

// compareMigrations fails if cells would skip a migration of next's, or if a new one does not say where it ends.
func (f *Fleet) compareMigrations(old, next *process) error {
	if err := f.noteMigrations(old); err != nil {
		return err
	}
	migrations, err := f.triedMigrations(next)
	objection, _ := f.applied.Objection(migrations.List)
	if objection = cmp.Or(objection, f.applied.Unended(migrations.List)); objection != "" {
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
func (f *Fleet) triedMigrations(p *process) (control.Migrations, error) {
	report, err := f.awaitReport(p, func(r control.Report) bool { return r.Migrations.Tried })
	return report.Migrations, err
}

// tryEmpty fails if a node's migrations cannot be applied to an empty database.
func (f *Fleet) tryEmpty(p *process) error {
	report, err := f.awaitReport(p, func(r control.Report) bool { return !r.Schema.Trying })
	if report.Schema.Failure != "" {
		return errors.New("the release fails its rehearsal on an empty database: " + report.Schema.Failure)
	}
	return err
}

func (f *Fleet) awaitReport(p *process, ready func(control.Report) bool) (none control.Report, _ error) {
	for {
		report, err := p.Report(f.ctx, control.ReportOrder{Order: p.order()})
		if err != nil {
			return none, err
		}
		if ready(report) {
			return report, nil
		}
		if err := clock.Sleep(f.ctx, clock.System(), time.Millisecond); err != nil {
			return none, err
		}
	}
}
