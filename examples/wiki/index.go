package main

import (
	"context"
	"crypto/sha256"
	"database/sql"
	"errors"
	"net/http"

	"github.com/ncruces/go-sqlite3/driver"
	"github.com/ncruces/go-sqlite3/ext/fts5"

	"sluice.dev/sluice/sluicefeed"
)

// A cell's position outlasts its purge, so it is kept under a hash of the name.
const indexSchema = `
	PRAGMA secure_delete = ON;
	CREATE TABLE IF NOT EXISTS positions (id INTEGER PRIMARY KEY, cell_hash BLOB UNIQUE, epoch INTEGER, seq INTEGER);
	CREATE VIRTUAL TABLE IF NOT EXISTS pages USING fts5(cell UNINDEXED, team UNINDEXED, text, edits UNINDEXED);
	INSERT INTO pages (pages, rank) VALUES ('secure-delete', 1)`

// index is the feed's consumer. Its table pages has a row for each page of each team.
type index struct {
	db     *sql.DB
	secret string
}

func openIndex(file, secret string) (*index, error) {
	db, err := driver.Open(file, fts5.Register)
	if err != nil {
		return nil, err
	}
	db.SetMaxOpenConns(1) // SQLite has one writer.
	_, err = db.Exec(indexSchema)
	return &index{db, secret}, err
}

// ServeHTTP answers 200 only once a POST's entries are saved.
func (x *index) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	entries, err := sluicefeed.Read(r, x.secret)
	if err != nil {
		http.Error(w, err.Error(), http.StatusUnauthorized)
	} else if err := x.save(r.Context(), entries); err != nil {
		fail(w, err)
	}
}

func (x *index) save(ctx context.Context, entries []sluicefeed.Entry) error {
	tx, err := x.db.BeginTx(ctx, nil)
	if err != nil {
		return err
	}
	defer func() { _ = tx.Rollback() }() // It does nothing after the commit.
	for _, e := range entries {
		if err := apply(tx, e); err != nil {
			return err
		}
	}
	return tx.Commit()
}

// apply moves the cell's position in the same transaction as its row, and skips an entry that is not after that position.
func apply(tx *sql.Tx, e sluicefeed.Entry) error {
	var id int64
	hash := sha256.Sum256([]byte(e.Cell))
	err := tx.QueryRow(`INSERT INTO positions (cell_hash, epoch, seq) VALUES (?1, ?2, ?3)
		ON CONFLICT DO UPDATE SET epoch = ?2, seq = ?3 WHERE (?2, ?3) > (epoch, seq) RETURNING id`, hash[:], e.Epoch, e.Seq).Scan(&id)
	switch team, _ := teamOf(e.Cell); {
	case errors.Is(err, sql.ErrNoRows):
		return nil
	case err != nil:
	case e.Kind == sluicefeed.Emit:
		_, err = tx.Exec(`INSERT OR REPLACE INTO pages (rowid, cell, team, text, edits) VALUES (?1, ?2, ?3, ?4 ->> 'text', ?4 ->> 'edits')`,
			id, e.Cell, team, string(e.Payload))
	default: // The cell has been replaced or deleted. If it still has a page, App.OnRestore emits that next.
		_, err = tx.Exec(`DELETE FROM pages WHERE rowid = ?`, id)
	}
	return err
}
