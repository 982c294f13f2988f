package rundb

import (
	"cmp"

	"github.com/ncruces/go-sqlite3"

	"sluice.dev/sluice/internal/node/celldb"
	"sluice.dev/sluice/internal/node/celldb/timerdb"
)

// ItemTables has the lists of all runs.
var ItemTables = celldb.Tables{Name: "_sluice_run_items", InExports: true, Create: `
	CREATE TABLE _sluice_run_items(run INTEGER, list TEXT, seq INTEGER, kind TEXT, name TEXT, failed INTEGER, data BLOB, UNIQUE(run, list, seq))`}

// List names one of a run's lists. Its texts are stored.
type List string

const (
	// Journal has the run's input as item 0, and then its entries.
	Journal List = "journal"
	// Output has chunks.
	Output List = "output"
	// Signals has those that no wait has taken, named by their events. An item's number is when it came, in Unix microseconds, or else one more than the last.
	Signals List = "signals"
	// Followers has the names of streams.
	Followers List = "followers"
	// Laggards has the streams that get a run's output in parts, and are not among its followers yet. It is a list of the zero Run.
	Laggards List = "laggards"
	// Successor has at most one item, for the run that gets the signals which this run leaves. Its name is that run's id, and its data the nonce.
	Successor List = "successor"
)

// Kind says what an entry of a journal is. Its texts are stored.
type Kind string

const (
	Input    Kind = "input"
	Step     Kind = "step"
	Transact Kind = "transact"
	Sleep    Kind = "sleep"
	WaitFor  Kind = "waitFor"
)

// Item is one of a list's. A step or transaction that has Failed has its error's text as Data, and a wait that has Failed ran out of time.
type Item struct {
	Seq    int64
	Kind   Kind
	Name   string
	Failed bool
	Data   []byte
}

// ChunkWeight is what a chunk counts towards OutputBytes beside its data. It takes about as much in a follower's outbox.
const ChunkWeight = 256

// Put adds an item to a list.
func (tb Table) Put(r Run, list List, item Item) error {
	return tb.write(`INSERT INTO _sluice_run_items VALUES (?, ?, ?, ?, ?, ?, ?)`, r.Number, string(list), item.Seq, string(item.Kind), item.Name, item.Failed, item.Data)
}

// Append adds an item's name and data after the list's last item. The item keeps its number if that is high enough.
func (tb Table) Append(r Run, list List, item Item) error {
	return tb.write(`INSERT INTO _sluice_run_items SELECT ?1, ?2, max(coalesce(max(seq), 0) + 1, ?3), '', ?4, 0, ?5 FROM _sluice_run_items WHERE run = ?1 AND list = ?2`,
		r.Number, string(list), item.Seq, item.Name, item.Data)
}

// write leaves the app's last_insert_rowid() as it is.
func (tb Table) write(query string, args ...any) error {
	return tb.db.Write(timerdb.Tables, func(c celldb.SQL) error { return c.Run(query, nil, args...) })
}

const selectItems = `SELECT seq, kind, name, failed, data FROM _sluice_run_items WHERE run = ? AND list = ? `

func itemIn(row *sqlite3.Stmt) Item {
	return Item{row.ColumnInt64(0), Kind(row.ColumnText(1)), row.ColumnText(2), row.ColumnBool(3), row.ColumnBlob(4, nil)}
}

func (tb Table) items(query string, args ...any) (items []Item, err error) {
	err = tb.use(func(c celldb.SQL) error {
		return c.Run(query, func(row *sqlite3.Stmt) bool {
			items = append(items, itemIn(row))
			return true
		}, args...)
	})
	return items, err
}

// From returns a list's items from a number on.
func (tb Table) From(r Run, list List, seq int64) ([]Item, error) {
	return tb.items(selectItems+`AND seq >= ? ORDER BY seq`, r.Number, string(list), seq)
}

// ChunksAfter returns the first chunks above a number: one at least, if there is any, and more while they are within a weight.
func (tb Table) ChunksAfter(r Run, seq, weight int64) (chunks []Item, more bool, err error) {
	err = tb.use(func(c celldb.SQL) error {
		return c.Run(selectItems+`AND seq > ? ORDER BY seq`, func(row *sqlite3.Stmt) bool {
			chunk := itemIn(row)
			weight -= ChunkWeight + int64(len(chunk.Data))
			more = weight < 0 && len(chunks) > 0
			if !more {
				chunks = append(chunks, chunk)
			}
			return !more
		}, r.Number, string(Output), seq)
	})
	return chunks, more, err
}

// FirstNamed returns at most one item.
func (tb Table) FirstNamed(r Run, list List, name string) ([]Item, error) {
	return tb.items(selectItems+`AND name = ? ORDER BY seq LIMIT 1`, r.Number, string(list), name)
}

// LastUpTo returns the highest number of a list that is at most seq, or zero.
func (tb Table) LastUpTo(r Run, list List, seq int64) (last int64, err error) {
	err = tb.use(func(c celldb.SQL) error {
		last, err = c.Number(`SELECT max(seq) FROM _sluice_run_items WHERE run = ? AND list = ? AND seq <= ?`, r.Number, string(list), seq)
		return err
	})
	return last, err
}

// Length counts a list's items.
func (tb Table) Length(r Run, list List) (length int64, err error) {
	err = tb.use(func(c celldb.SQL) error {
		length, err = c.Number(`SELECT count(*) FROM _sluice_run_items WHERE run = ? AND list = ?`, r.Number, string(list))
		return err
	})
	return length, err
}

// Drop removes one item.
func (tb Table) Drop(r Run, list List, seq int64) error {
	return tb.write(`DELETE FROM _sluice_run_items WHERE run = ? AND list = ? AND seq = ?`, r.Number, string(list), seq)
}

// Clear empties a list.
func (tb Table) Clear(r Run, list List) error {
	return tb.write(`DELETE FROM _sluice_run_items WHERE run = ? AND list = ?`, r.Number, string(list))
}

// ReplaceSuccessor gives the runs whose successor has ended the next run of that id.
func (tb Table) ReplaceSuccessor(ended, next Run) error {
	return tb.write(`UPDATE _sluice_run_items SET data = ? WHERE run IN (SELECT number FROM _sluice_runs) AND list = ? AND data = ?`,
		[]byte(next.Nonce), string(Successor), []byte(ended.Nonce))
}

// DropUnfirm removes the output of a step that has not ended. The caller saves the run.
func (tb Table) DropUnfirm(r *Run) error {
	chunks, err := tb.From(*r, Output, r.FirmChunk+1)
	for _, chunk := range chunks {
		r.OutputBytes -= ChunkWeight + int64(len(chunk.Data))
		err = cmp.Or(err, tb.Drop(*r, Output, chunk.Seq))
	}
	r.FirmChunk = r.LastChunk
	return err
}
