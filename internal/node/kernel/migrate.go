package kernel

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"sync"

	"sluice.dev/sluice/internal/node/app"
	"sluice.dev/sluice/internal/node/celldb"
	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/evidence"
	"sluice.dev/sluice/internal/protocol/migration"
)

// unmigrated is what a client may know of a failed migration. SQLite's words may quote the app's schema.
type unmigrated struct{ cause *celldb.MigrationError }

func (e unmigrated) Unwrap() error { return e.cause }

func (e unmigrated) Error() string {
	return fmt.Sprintf("migration %d: it failed in this cell, and the fleet's log says why", e.cause.Number)
}

// MigrateOnly brings the cell's schema up to date, and runs none of the app's other code. It counts as no request.
func (c *Call) MigrateOnly() error {
	if err := c.kernel.enter(c.View, Event{Kind: "Migrate"}); err != nil {
		return err
	}
	return c.migrate()
}

// migrate brings the cell's schema up to date.
func (c *Call) migrate() error {
	v, migrations := c.View, c.App.Migrations
	if c.DB.Migrations() >= len(migrations) {
		return nil
	}
	// Safeguard: a read waits for the cell that it makes.
	untouched := !IsEmpty(v.Info()) && !c.DB.Wrote()
	v.migrating.Store(c.DB)
	began := v.ownTime()
	v.holdUps.Begin()
	defer v.holdUps.End()
	err := c.DB.Migrate(migrations)
	if !c.DB.SchemaOnly() && v.ownTime()-began >= heavyTime && v.Info().Bytes >= heavyBytes {
		v.heavyFrom.Store(int64(c.DB.Migrations()) + 1)
	}
	if v.ctx.Err() != nil {
		return err
	}
	v.migrating.Store(nil)
	if failure, ok := errors.AsType[*celldb.MigrationError](err); ok {
		v.failedToMigrate.Store(failure)
		if c.Rehearsing() { // Only operators hear of it.
			return failure
		}
		return unmigrated{failure}
	}
	v.failedToMigrate.Store(c.DB.Overfilled())
	if !IsEmpty(v.Info()) {
		c.migratedBytes = max(c.DB.Bytes()-v.Info().Bytes, 0)
	}
	// Safeguard: a read waits for a migration of rows.
	c.migratedRepeatably = untouched && c.DB.SchemaOnly()
	return err
}

// mustMigrateApart reports whether the cell's migrations need a commit of their own before the app runs. A handler that asks must not hold them
// uncommitted. And a restore needs the state between a backfill and the app's write, to tell which of them filled a new column.
func (c *Call) mustMigrateApart() bool {
	ofRows, had := c.View.migrationsOfRows, c.DB.Migrations()
	// Safeguard: a migration is committed before a handler can ask.
	return ofRows != nil && had < len(c.App.Migrations) && !IsEmpty(c.View.Info()) && (c.App.Has(app.OnAsk) || int64(had) < ofRows.Load())
}

// noteMigrationOfRows follows migrate. The node's first cell to meet such a migration runs it twice, and later ones know beforehand.
func (c *Call) noteMigrationOfRows() {
	ofRows, from := c.View.migrationsOfRows, int64(c.DB.Migrations())+1
	if ofRows == nil || c.DB.SchemaOnly() || IsEmpty(c.View.Info()) {
		return
	}
	for known := ofRows.Load(); known < from && !ofRows.CompareAndSwap(known, from); {
		known = ofRows.Load()
	}
}

// MigrationFault says how a migration has ended badly in a transaction that is over, if one has:
// it failed, ran out of time, or took the cell past its limit.
func (v *View) MigrationFault() *celldb.MigrationError {
	if s := v.migrating.Load(); s != nil && errors.Is(context.Cause(v.ctx), ErrTimeout) {
		return s.Interrupted(ErrTimeout)
	}
	return v.failedToMigrate.Load()
}

// Migrations is what the node has to tell of its app's.
type Migrations struct {
	mu    sync.Mutex
	known control.Migrations
}

// describeMigrations has their digests at once, and learns the schemas that they leave in the background.
func (k *Live) describeMigrations(list migration.List) {
	m, scripts := &k.Migrations, k.App.Migrations[:len(list.Scripts)]
	m.known.List = list
	go func() {
		ctx, cancel := context.WithTimeout(k.Context(), k.HandlerTime())
		defer cancel()
		list.Schemas, list.Flaws, list.Tried = k.Pool.Schemas(ctx, scripts), slices.Clone(list.Flaws), true
		for i, flaw := range list.Flaws {
			if flaw.Drops == "" {
				continue
			}
			apart := append(slices.Clone(scripts[:flaw.Number-1]), flaw.Drops+scripts[flaw.Number-1])
			list.Flaws[i].Needs = len(k.Pool.Schemas(ctx, apart)) < flaw.Number
		}
		if list.LeavesTimes {
			list.Conversions, _ = k.Pool.TimeConversions(ctx, k.App.Migrations) // The rehearsal reports a migration that fails.
		}
		m.mu.Lock()
		defer m.mu.Unlock()
		m.known.List = list
	}()
}

// NoteMigration reports whether a migration has ended badly. That is evidence on the release, and lets the fleet take a repair of it.
func (k *Live) NoteMigration(v *View) bool {
	fault := v.MigrationFault()
	if fault == nil {
		return false
	}
	k.Complain("a migration failed", v.Cell, fault)
	k.Tell(v.Cell, evidence.Call{Work: evidence.Migrations, Route: strconv.Itoa(fault.Number), Ending: evidence.Failure, Line: fault.Error()})
	m := &k.Migrations
	m.mu.Lock()
	defer m.mu.Unlock()
	for number := fault.Number; number >= fault.Earliest && len(m.known.Failed) < control.MaxFailures; number-- {
		if at, found := slices.BinarySearch(m.known.Failed, number); !found {
			m.known.Failed = slices.Insert(slices.Clone(m.known.Failed), at, number)
		}
	}
	return true
}

// Report leaves out what the order says is known.
func (m *Migrations) Report(order control.ReportOrder) control.Migrations {
	m.mu.Lock()
	defer m.mu.Unlock()
	if order.KnowsMigrations {
		return control.Migrations{Failed: m.known.Failed}
	}
	return m.known
}
