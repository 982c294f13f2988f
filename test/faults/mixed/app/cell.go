package main

import (
	"context"
	"database/sql"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"sluice.dev/sluice"
	"sluice.dev/sluice/test/faults/mixed/op"
)

// taskGuard is how long a task may be overdue before a timer starts it again.
const taskGuard = 2 * time.Second

// exec returns the number of rows that a statement changed.
func exec(ctx context.Context, statement string, args ...any) (int64, error) {
	result, err := sluice.Tx(ctx).ExecContext(ctx, statement, args...)
	if err != nil {
		return 0, err
	}
	return result.RowsAffected()
}

func do(ctx context.Context, statement string, args ...any) error {
	_, err := exec(ctx, statement, args...)
	return err
}

// value returns the first column of a query's row, or nothing if there is no row.
func value[T any](ctx context.Context, query string, args ...any) (found T, err error) {
	if err = sluice.Tx(ctx).QueryRowContext(ctx, query, args...).Scan(&found); errors.Is(err, sql.ErrNoRows) {
		err = nil
	}
	return found, err
}

func length(ctx context.Context) (int64, error) {
	at, err := keptLength(ctx)
	if err != nil {
		return 0, err
	}
	return *at, nil
}

// record adds an entry to the journal, and announces it.
func record(ctx context.Context, o op.Op, later bool) error {
	if err := countEntry(ctx); err != nil {
		return err
	}
	at, err := value[int64](ctx, `INSERT INTO journal (id, later) VALUES (?, ?) RETURNING at`, o.ID, later)
	if err != nil {
		return err
	}
	return announce(ctx, op.Announcement(op.Entry{At: at, ID: o.ID, Later: later}, o))
}

func put(ctx context.Context, o op.Op, value []byte) error {
	return do(ctx, `INSERT INTO items (key, tag, value) VALUES (?1, ?2, ?3) ON CONFLICT DO UPDATE SET tag = ?2, value = ?3`, o.Key, o.Tag, value)
}

func write(ctx context.Context, o op.Op, sent []byte) (result []byte, err error) {
	counted := func(rows int64, err error) ([]byte, error) { return fmt.Append(nil, rows), err }
	switch o.Kind {
	case op.Put:
		return nil, put(ctx, o, sent)
	case op.Splice:
		// To SQLite, a part of an empty blob is NULL, which concat skips.
		return counted(exec(ctx, `UPDATE items SET value = CAST(concat(substr(value, 1, ?1), ?2, substr(value, ?1 + ?3 + 1)) AS BLOB) WHERE key = ?4`,
			o.Offset, o.Value(), o.Size, o.Key))
	case op.Retag:
		return counted(exec(ctx, `UPDATE items SET tag = ? WHERE key BETWEEN ? AND ?`, o.Tag, o.Key, o.Last))
	case op.Delete:
		return counted(exec(ctx, `DELETE FROM items WHERE key BETWEEN ? AND ?`, o.Key, o.Last))
	case op.Undo:
		return nil, errors.Join(do(ctx, `SAVEPOINT before; DELETE FROM items`), put(ctx, o, o.Value()), await(ctx, o, o.Delay),
			do(ctx, `ROLLBACK TO before; RELEASE before`))
	case op.Fail:
		return nil, errors.Join(put(ctx, o, o.Value()), await(ctx, o, o.Delay))
	case op.Timer:
		return nil, await(ctx, o, o.Delay)
	case op.Cancel:
		if err := sluice.CancelTimer(ctx, timerOf(o)); err != nil {
			return nil, err
		}
		return counted(stopWaiting(ctx, o))
	case op.Task:
		return nil, startTask(ctx, o)
	}
	return nil, fmt.Errorf("%q is no write", o.Kind)
}

func timerOf(o op.Op) string {
	if o.Kind == op.Task {
		return fmt.Sprint("task ", o.ID)
	}
	return fmt.Sprint("key ", o.Key)
}

func await(ctx context.Context, o op.Op, delay time.Duration) error {
	payload, err := json.Marshal(o)
	return errors.Join(err, do(ctx, `REPLACE INTO waiting VALUES (?)`, timerOf(o)), sluice.SetTimer(ctx, timerOf(o), time.Now().Add(delay), payload))
}

func stopWaiting(ctx context.Context, o op.Op) (int64, error) {
	return exec(ctx, `DELETE FROM waiting WHERE name = ?`, timerOf(o))
}

// fire does not ask whether the timer is still wanted, so one that fires twice or after its cancellation shows in the journal.
func fire(ctx context.Context, _ string, payload []byte) error {
	var o op.Op
	if err := json.Unmarshal(payload, &o); err != nil {
		return err
	}
	if o.Kind == op.Task {
		return startTask(ctx, o)
	}
	_, err := stopWaiting(ctx, o)
	return errors.Join(err, put(ctx, o, o.Value()), record(ctx, o, true))
}

// startTask follows the recipe for slow calls in docs/background.md.
func startTask(ctx context.Context, o op.Op) error {
	sluice.Go(ctx, func(ctx context.Context) {
		select {
		case <-ctx.Done():
			return
		case <-time.After(o.Delay):
		}
		// If this fails, the timer starts the task again.
		_ = sluice.Transact(ctx, func(ctx context.Context) error {
			if wanted, err := stopWaiting(ctx, o); wanted == 0 {
				return err
			}
			return errors.Join(sluice.CancelTimer(ctx, timerOf(o)), put(ctx, o, o.Value()), record(ctx, o, true))
		})
	})
	return await(ctx, o, o.Delay+taskGuard)
}

func read(ctx context.Context, o op.Op) ([]byte, error) {
	switch o.Kind {
	case op.Get:
		return value[[]byte](ctx, `SELECT value FROM items WHERE key = ?`, o.Key)
	case op.Scan:
		return joined(ctx, `SELECT key || ':' || length(value) || ';' FROM items INDEXED BY items_by_tag WHERE tag = ? ORDER BY key`, o.Tag)
	case op.All:
		return joined(ctx, op.AllItems)
	case op.Waiting:
		return value[[]byte](ctx, `SELECT count(*) FROM waiting`)
	case op.Integrity:
		return joined(ctx, `PRAGMA integrity_check`)
	}
	return nil, fmt.Errorf("%q is no read", o.Kind)
}

func joined(ctx context.Context, query string, args ...any) ([]byte, error) {
	return op.Joined(sluice.Tx(ctx).QueryContext(ctx, query, args...))
}
