// Package rundb has the tables of a cell's runs: a row for each, and its journal, output, signals and followers.
package rundb

import (
	"cmp"
	"time"

	"github.com/ncruces/go-sqlite3"

	"sluice.dev/sluice/internal/node/celldb"
	"sluice.dev/sluice/internal/node/celldb/timerdb"
)

// Tables has a row for each run. The header has no bit left for it, but a cell that has it has timers too. Users may read its columns id, function, state and reason.
var Tables = celldb.Tables{Name: "_sluice_runs", InExports: true, Create: `
	CREATE TABLE _sluice_runs(number INTEGER PRIMARY KEY, id TEXT UNIQUE, function TEXT, state TEXT, reason TEXT, due INTEGER, nonce TEXT,
		leg TEXT, parts INTEGER, failures INTEGER, wait_kind TEXT, wait_name TEXT, wait_until INTEGER,
		entries INTEGER, journal_bytes INTEGER, loose INTEGER, last_chunk INTEGER, firm_chunk INTEGER, output_bytes INTEGER);
	CREATE INDEX _sluice_runs_due ON _sluice_runs(due)`}

// State is where a run stands. Its texts are stored, and shown to users.
type State string

const (
	// Running runs have a leg, or are about to get one.
	Running State = "running"
	// Waiting runs sleep, or wait for a signal.
	Waiting State = "waiting"
	// Stuck runs cannot go on with this release, and are tried again.
	Stuck State = "stuck"
	// Held runs have been restored or imported, and wait to be resumed or cancelled.
	Held      State = "held"
	Done      State = "done"
	Failed    State = "failed"
	Cancelled State = "cancelled"
)

// Ended reports whether the run will never go on.
func (s State) Ended() bool { return s == Done || s == Failed || s == Cancelled }

// Never is the due time of a run that waits without a limit: the end of the year 9999.
const Never int64 = 253402300799_000

// Wait is a sleep or a wait for a signal that has not ended. Until is in Unix milliseconds.
type Wait struct {
	Kind  Kind
	Name  string
	Until int64
}

// Run is one run's row.
type Run struct {
	// Number is zero for a run that the cell lacks.
	Number       int64
	ID, Function string
	State        State
	// Reason says why the run is stuck, held or has failed.
	Reason string
	// Due is when it is next looked at, in Unix milliseconds.
	Due int64
	// Nonce sets its idempotency keys apart from those of any other run.
	Nonce string
	// Leg names the task that runs its function, if one does. Parts counts the reports of that task which the cell has had.
	Leg   string
	Parts int64
	// Failures counts the legs that were lost or stuck since the journal last grew.
	Failures int64
	// Wait, unless zero, will be the journal's next entry.
	Wait Wait
	// Entries counts those of the journal. JournalBytes adds up their data, the input and the signals that wait.
	Entries, JournalBytes int64
	// Loose counts the chunks that were written outside any step since the last entry.
	Loose int64
	// LastChunk is the highest number that a chunk has had. Those above FirmChunk are of the step under way.
	LastChunk, FirmChunk, OutputBytes int64
}

// NumberChunksFrom has the next chunks numbered from a time. A reader may have had chunks that the cell has lost, as by a restore
// or a deletion, and their numbers must not come again.
func (r *Run) NumberChunksFrom(now time.Time) {
	r.LastChunk = max(r.LastChunk, now.UnixMicro())
	r.FirmChunk = r.LastChunk
}

// Table is a cell's runs, as one session has them.
type Table struct{ db *celldb.Session }

// Of runs no SQL.
func Of(db *celldb.Session) Table { return Table{db} }

// use runs f if the cell has ever had a run.
func (tb Table) use(f func(celldb.SQL) error) error {
	return tb.db.Read(timerdb.Tables, func(c celldb.SQL) error {
		return c.IfTable(Tables.Name, func() error { return f(c) })
	})
}

const selectRuns = `SELECT * FROM _sluice_runs `

func runIn(row *sqlite3.Stmt) Run {
	text, number := row.ColumnText, row.ColumnInt64
	return Run{
		Number: number(0), ID: text(1), Function: text(2), State: State(text(3)), Reason: text(4), Due: number(5), Nonce: text(6),
		Leg: text(7), Parts: number(8), Failures: number(9), Wait: Wait{Kind(text(10)), text(11), number(12)},
		Entries: number(13), JournalBytes: number(14), Loose: number(15), LastChunk: number(16), FirmChunk: number(17), OutputBytes: number(18),
	}
}

func (tb Table) list(query string, args ...any) (runs []Run, err error) {
	err = tb.use(func(c celldb.SQL) error {
		return c.Run(query, func(row *sqlite3.Stmt) bool {
			runs = append(runs, runIn(row))
			return true
		}, args...)
	})
	return runs, err
}

func (tb Table) first(query string, args ...any) (Run, error) {
	runs, err := tb.list(query, args...)
	if len(runs) == 0 {
		return Run{}, err
	}
	return runs[0], err
}

// Find returns the run of an id, or the zero Run.
func (tb Table) Find(id string) (Run, error) { return tb.first(selectRuns+`WHERE id = ?`, id) }

// ByNumber is Find for a run's number.
func (tb Table) ByNumber(number int64) (Run, error) {
	return tb.first(selectRuns+`WHERE number = ?`, number)
}

// Next returns the run that is due first, or the zero Run.
func (tb Table) Next() (Run, error) { return tb.first(selectRuns + `ORDER BY due LIMIT 1`) }

// All lists the runs, the oldest first.
func (tb Table) All() ([]Run, error) { return tb.list(selectRuns + `ORDER BY number`) }

// Live lists those that have not ended.
func (tb Table) Live() ([]Run, error) {
	return tb.list(selectRuns+`WHERE state NOT IN (?, ?, ?) ORDER BY number`, string(Done), string(Failed), string(Cancelled))
}

// Count returns how many runs are in a state.
func (tb Table) Count(state State) (count int64, err error) {
	err = tb.use(func(c celldb.SQL) error {
		count, err = c.Number(`SELECT count(*) FROM _sluice_runs WHERE state = ?`, string(state))
		return err
	})
	return count, err
}

// Add saves a new run, and returns it with its number.
func (tb Table) Add(r Run) (Run, error) {
	err := tb.db.Write(timerdb.Tables, func(c celldb.SQL) error {
		if err := cmp.Or(c.Require(Tables), c.Require(ItemTables)); err != nil {
			return err
		}
		err := c.Run(`INSERT INTO _sluice_runs (id) VALUES (?)`, nil, r.ID)
		r.Number = c.LastRowID()
		return err
	})
	if err != nil {
		return Run{}, err
	}
	return r, tb.Save(r)
}

// Save updates a run's row, and the cell's timer for its runs.
func (tb Table) Save(r Run) error {
	err := tb.use(func(c celldb.SQL) error {
		return c.Run(`UPDATE _sluice_runs SET (function, state, reason, due, nonce, leg, parts, failures, wait_kind, wait_name, wait_until,
			entries, journal_bytes, loose, last_chunk, firm_chunk, output_bytes) = (?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?) WHERE number = ?`, nil,
			r.Function, string(r.State), r.Reason, r.Due, r.Nonce, r.Leg, r.Parts, r.Failures, string(r.Wait.Kind), r.Wait.Name, r.Wait.Until,
			r.Entries, r.JournalBytes, r.Loose, r.LastChunk, r.FirmChunk, r.OutputBytes, r.Number)
	})
	return cmp.Or(err, tb.SetTimer())
}

// Remove forgets a run and all that it has.
func (tb Table) Remove(r Run) error {
	err := tb.use(func(c celldb.SQL) error {
		return cmp.Or(c.Run(`DELETE FROM _sluice_run_items WHERE run = ?`, nil, r.Number), c.Run(`DELETE FROM _sluice_runs WHERE number = ?`, nil, r.Number))
	})
	return cmp.Or(err, tb.SetTimer())
}

// SetTimer has timerdb.Runs fire when the first run is due.
func (tb Table) SetTimer() error {
	timers := timerdb.Of(tb.db)
	next, err := tb.Next()
	if err != nil {
		return err
	} else if next.Number == 0 {
		return timers.Cancel(timerdb.Runs)
	}
	due := min(max(next.Due, 1), Never)
	if set, err := timers.Find(timerdb.Runs); set.Due == due || err != nil {
		return err
	}
	return timers.Set(timerdb.Timer{Name: timerdb.Runs, Due: due})
}

// HoldAll is for a file that is to replace a cell's. What its runs would do next may have been done since, or elsewhere.
// They are due at once, so that the cell's node learns of them.
func (tb Table) HoldAll(reason string, now time.Time) error {
	live, err := tb.Live()
	for _, r := range live {
		r.State, r.Reason, r.Leg, r.Failures, r.Due = Held, reason, "", 0, 1
		err = cmp.Or(err, tb.DropUnfirm(&r))
		r.NumberChunksFrom(now)
		err = cmp.Or(err, tb.Clear(r, Followers), tb.Save(r))
	}
	return err
}
