package migrator

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/engine"
	"sluice.dev/sluice/internal/node/command"
	"sluice.dev/sluice/internal/node/hold"
	"sluice.dev/sluice/internal/node/kernel"
	"sluice.dev/sluice/internal/node/redact"
	"sluice.dev/sluice/internal/node/sched"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/keyspace"
)

// relistPause is the time between two listings of the node's cells that find nothing to do. A later one finds the cells that have come since.
const relistPause = 500 * time.Millisecond

// Migrator starts and stops the node's part in its fleet's migration job, as orders for reports say.
type Migrator struct {
	kernel *kernel.Live
	holds  *hold.Holds

	mu sync.Mutex
	// epoch and nonce are those of the newest order. An older one may still arrive.
	epoch, nonce uint64
	// job is nil unless an order stands.
	job *migrationJob
}

// New returns one that has no job.
func New(k *kernel.Live, holds *hold.Holds) *Migrator { return &Migrator{kernel: k, holds: holds} }

// Obey returns nil if the order is for no job. The cells in held were counted no earlier than the given time.
func (m *Migrator) Obey(order control.ReportOrder, held control.Storage, counted time.Time) *control.MigrateProgress {
	m.mu.Lock()
	defer m.mu.Unlock()
	// Safeguard: a late order starts no migration job.
	if cmp.Or(cmp.Compare(order.LeaderEpoch, m.epoch), cmp.Compare(order.Nonce, m.nonce)) < 0 {
		return nil
	}
	m.epoch, m.nonce = order.LeaderEpoch, order.Nonce
	wanted := order.Migrate
	if m.job != nil && (wanted == nil || wanted.Job != m.job.order.Load().Job || m.job.ctx.Err() != nil) {
		m.job.stop()
		m.job = nil
	}
	if wanted == nil {
		return nil
	}
	if m.job == nil {
		m.job = startMigrationJob(m, wanted)
	}
	m.job.order.Store(wanted)
	m.job.lapse.Reset(control.MigrateLapse)
	return m.job.progress(held, counted)
}

// Forget drops the names of purged cells.
func (m *Migrator) Forget(purged func(cell string) bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if j := m.job; j != nil {
		j.mu.Lock()
		defer j.mu.Unlock()
		maps.DeleteFunc(j.failed, func(cell, _ string) bool { return purged(cell) })
	}
}

// migrationJob migrates the node's cells, one at a time, until it is stopped.
type migrationJob struct {
	migrator *Migrator
	ctx      context.Context
	stop     context.CancelFunc
	lapse    *time.Timer
	order    atomic.Pointer[control.MigrateOrder]

	mu sync.Mutex
	// failed has the cause for each cell that has been tried in vain, and still lacks migrations.
	failed map[string]string
	// finished and damaged are as of the last listing.
	finished []keyspace.Range
	damaged  cellops.Damaged
	// finishedAt is when finished last changed.
	finishedAt time.Time
}

func startMigrationJob(m *Migrator, order *control.MigrateOrder) *migrationJob {
	j := &migrationJob{migrator: m, failed: map[string]string{}}
	j.ctx, j.stop = context.WithCancel(m.kernel.Context())
	j.lapse = time.AfterFunc(control.MigrateLapse, j.stop)
	j.order.Store(order)
	go j.run()
	return j
}

func (j *migrationJob) run() {
	for j.ctx.Err() == nil {
		settled := j.migrateAll(j.list())
		if settled == 0 {
			_ = clock.Sleep(j.ctx, clock.System(), relistPause) // The loop ends with the context.
		}
	}
}

// mayLack reports whether a cell with that schema may lack some of the migrations.
func mayLack(schema cellops.Schema, migrations []string) bool {
	had, known := schema.Migrations()
	return schema == cellops.UnknownSchema || known && had < len(migrations)
}

// listedCell is a cell that may lack migrations.
type listedCell struct {
	name string
	hash keyspace.Hash
}

// list returns the cells that are yet to be tried, in the order in which they are stored, and notes the ranges that have none.
// Engine.Cells returns only once all that it shows is saved.
func (j *migrationJob) list() (pending []listedCell) {
	cells, ranges, err := j.migrator.kernel.Engine.Cells(j.ctx)
	damaged, partial := errors.AsType[cellops.Damaged](err)
	if err != nil && !partial {
		return nil
	}
	var behind []listedCell
	for _, cell := range cells {
		if !kernel.IsEmpty(cell) && mayLack(cell.Schema, j.migrator.kernel.App.Migrations) {
			behind = append(behind, listedCell{cell.Name, keyspace.HashOf(cell.Name)})
		}
	}
	slices.SortFunc(behind, func(a, b listedCell) int { return cmp.Compare(a.hash, b.hash) })

	j.mu.Lock()
	defer j.mu.Unlock()
	failed := map[string]string{}
	for _, cell := range behind {
		if cause, tried := j.failed[cell.name]; tried {
			failed[cell.name] = cause
		} else {
			pending = append(pending, cell)
		}
	}
	ranges = slices.DeleteFunc(ranges, func(r keyspace.Range) bool {
		return len(keyspace.Within(pending, r, func(cell listedCell) keyspace.Hash { return cell.hash })) > 0
	})
	ranges = slices.AppendSeq(ranges, maps.Keys(damaged))
	slices.Sort(ranges)
	if !slices.Equal(ranges, j.finished) {
		j.finishedAt = time.Now()
	}
	j.failed, j.finished, j.damaged = failed, ranges, damaged
	return pending
}

// migrateAll tries each cell once, and counts those that need not be tried again.
func (j *migrationJob) migrateAll(cells []listedCell) (settled int) {
	pace := command.NewPace(j.migrator.kernel.Scheduler.Gate)
	for _, cell := range cells {
		order := j.order.Load()
		if order.Paused || j.ctx.Err() != nil {
			break
		}
		written, proof, err := j.migrator.migrateCell(j.ctx, cell.name)
		if err == nil || !isPassing(err) {
			settled++
			j.note(cell.name, err)
		}
		pace.After(j.ctx, written, proof, order.BytesPerSecond)
	}
	return settled
}

func (j *migrationJob) note(cell string, failure error) {
	if failure != nil {
		j.mu.Lock()
		defer j.mu.Unlock()
		j.failed[cell] = redact.OneLine(failure.Error())
	}
}

func (j *migrationJob) progress(held control.Storage, counted time.Time) *control.MigrateProgress {
	j.mu.Lock()
	defer j.mu.Unlock()
	p := &control.MigrateProgress{Job: j.order.Load().Job, Left: held.Cells, Failed: len(j.failed)}
	// A range that was finished after the count may still have cells in it, so that is left to the next report.
	if !j.finishedAt.After(counted) {
		p.Finished = j.finished
	}
	for _, count := range held.Schemas {
		if !mayLack(count.Schema, j.migrator.kernel.App.Migrations) {
			p.Left -= count.Cells
		}
	}
	if len(j.damaged) > 0 {
		p.Failed, p.Failures = p.Failed+1, []control.CellFailure{{Cause: j.damaged.Error()}}
	}
	names := slices.Sorted(maps.Keys(j.failed))
	for _, cell := range names[:min(len(names), control.MaxFailures-len(p.Failures))] {
		p.Failures = append(p.Failures, control.CellFailure{Cell: cell, Cause: j.failed[cell]})
	}
	return p
}

var errRestoreHolds = errors.New("a restore holds the cell")

// isPassing reports whether an error says nothing about the cell, which is then tried again.
func isPassing(err error) bool {
	return errors.Is(err, errRestoreHolds) || command.IsPassing(err)
}

// migrateCell applies the migrations that a cell lacks, and runs none of the app's other code. It counts as no request.
func (m *Migrator) migrateCell(ctx context.Context, cell string) (written int64, _ engine.Proof, _ error) {
	var last atomic.Pointer[kernel.View]
	written, proof, err := kernel.Commit(ctx, m.kernel, sched.Background, cell, kernel.Job[int64]{Run: func(c *kernel.Call) (int64, error) {
		last.Store(c.View)
		return m.migrateIdle(c)
	}})
	if v := last.Load(); err != nil && !isPassing(err) && v != nil {
		failed := m.kernel.NoteMigration(v)
		if failed {
			err = v.MigrationFault() // Unlike a client, an operator is told SQLite's words.
		}
	}
	return written, proof, err
}

func (m *Migrator) migrateIdle(c *kernel.Call) (written int64, _ error) {
	switch info, migrations := c.View.Info(), c.App.Migrations; {
	case kernel.IsEmpty(info), !mayLack(info.Schema, migrations): // It has been deleted or used since it was listed.
		c.Replace(nil)
		return 0, nil
	// Safeguard: a migration job leaves held cells alone.
	case m.holds.IsHeld(c.Cell):
		return 0, errRestoreHolds
	case c.DB.Migrations() >= len(migrations): // Only its schema's number is missing, which any commit has.
		c.Replace(c.WakeAt(info.Wake))
		return 0, nil
	}
	if err := c.MigrateOnly(); err != nil {
		return 0, err
	}
	// A request would save this too, or else the cell could not even be read. Nobody is waiting for this one.
	if overfilled := c.DB.Overfilled(); overfilled != nil {
		return 0, overfilled
	}
	return c.DB.WrittenBytes(), nil
}
