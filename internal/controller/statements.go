package controller

import (
	"context"
	"errors"
	"maps"
	"reflect"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/controller/timing"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/migration"
)

// statementsKey, in a fleet's own part of the store, holds a statementsByCode. It is apart from the fleet's record, which every step rewrites.
const statementsKey = "statements"

// statementsByCode has the SQL that releases have run, by their fleet.Release.CodeID.
type statementsByCode map[string]migration.Statements

// statementBook keeps what nodes report of their SQL, so that a rollback can be tried once they are gone. The runner's lock guards it.
type statementBook struct {
	heard statementsByCode
	// unsaved says that heard may have more than the store, and saving that a goroutine sees to that.
	unsaved, saving bool
}

// heardStatements takes in some of a release's. The caller has the lock.
func (r *runner) heardStatements(number int, more migration.Statements) {
	release, known := r.known.Record.Release(number)
	if !known || len(more) == 0 {
		return
	}
	b, code := &r.statements, release.CodeID()
	all := b.heard[code].With(more)
	if len(all) == len(b.heard[code]) {
		return
	}
	b.heard, b.unsaved = merged(r.known.Record, b.heard, statementsByCode{code: all}), true
	if !b.saving {
		b.saving = true
		r.term.spawn(r.saveStatements)
	}
}

// merged returns all that both have for the releases in a fleet's history.
func merged(f fleet.Fleet, a, b statementsByCode) statementsByCode {
	all := statementsByCode{}
	for _, release := range f.Releases {
		code := release.CodeID()
		all[code] = a[code].With(b[code])
	}
	maps.DeleteFunc(all, func(_ string, s migration.Statements) bool { return len(s) == 0 })
	return all
}

// saveStatements goes on until the store has all that was heard.
func (r *runner) saveStatements() {
	for r.ctx.Err() == nil {
		var wanted bool
		r.note(func() {
			wanted = r.statements.unsaved && !r.known.Record.Deleted
			r.statements.unsaved, r.statements.saving = false, wanted
		})
		if !wanted {
			return
		}
		saved, all, err := r.allStatements(r.ctx)
		if err == nil && !reflect.DeepEqual(saved.Value, all) {
			_, err = record.Swap(r.ctx, r.data, statementsKey, saved, all)
		}
		// A damaged object stays so, and trials then go by what this leader has heard.
		if !r.saved(err, "cannot save the statements of a fleet's releases") && !errors.Is(err, record.ErrDamaged) {
			r.note(func() { r.statements.unsaved = true })
		}
		r.term.sleep(r.ctx, timing.SaveStatements, nil)
	}
}

// allStatements returns what the store has, and that together with what this leader has heard. With an error, the store's are missing.
func (r *runner) allStatements(ctx context.Context) (saved record.Record[statementsByCode], all statementsByCode, err error) {
	saved, err = record.Read[statementsByCode](ctx, r.data, statementsKey)
	if errors.Is(err, bucket.ErrNotFound) {
		err = nil
	}
	r.note(func() { all = merged(r.known.Record, saved.Value, r.statements.heard) })
	return saved, all, err
}
