package main

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strconv"

	"sluice.dev/sluice"
)

const (
	// rowBytes is the most text in one row. The rest of a longer note is in the table parts.
	rowBytes = 4000
	// A note of up to remarkBytes is a remark. Remarks are indexed, and some are followed up.
	remarkBytes = 200
)

type note struct {
	Seq  int64  `json:"seq"`
	Text string `json:"text"`
}

func add(r *http.Request) (any, error) {
	ctx := r.Context()
	text, err := io.ReadAll(r.Body)
	if err != nil {
		return nil, err
	}
	head := text[:min(len(text), rowBytes)]
	parts := slices.Collect(slices.Chunk(text[len(head):], rowBytes))
	var seq, lastPart int64
	if err := sluice.Tx(ctx).QueryRowContext(ctx,
		`UPDATE totals SET notes = notes + 1, parts = parts + ? RETURNING notes, parts`, len(parts)).Scan(&seq, &lastPart); err != nil {
		return nil, err
	}
	firstPart := lastPart - int64(len(parts)) + 1
	if err := exec(ctx, `INSERT INTO notes (seq, text, first_part, parts) VALUES (?, ?, ?, ?)`, seq, string(head), firstPart, len(parts)); err != nil {
		return nil, err
	}
	for i, part := range parts {
		id := firstPart + int64(i)
		if err := exec(ctx, `INSERT INTO parts (id, text, sum) VALUES (?, ?, ?)`, id, string(part), checksum(ctx, id, part)); err != nil {
			return nil, err
		}
	}
	if hasLaterTables() && len(text) <= remarkBytes {
		err = errors.Join(exec(ctx, `INSERT INTO search (rowid, words) VALUES (?, ?)`, seq, keyword(string(text))+" "+string(text)), followUp(ctx, seq))
	}
	return map[string]int64{"seq": seq}, err
}

// checksum ties a part's text to its cell and its place.
func checksum(ctx context.Context, id int64, text []byte) int64 {
	return int64(crc32.Update(crc32.ChecksumIEEE(fmt.Append(nil, sluice.Cell(ctx), "/", id)), crc32.IEEETable, text))
}

// keyword is a word by which a remark is indexed, whatever the tokenizer makes of its text.
func keyword(text string) string { return fmt.Sprintf("k%x", crc32.ChecksumIEEE([]byte(text))) }

// list answers with the notes after the one that the query names. With recall=N it also reads an old row, which N picks.
// With settled=1 it fails while any follow-up is outstanding.
func list(r *http.Request) (any, error) {
	ctx, query := r.Context(), r.URL.Query()
	var count, parts int64
	var wrong string
	if err := sluice.Tx(ctx).QueryRowContext(ctx, `SELECT notes, parts, wrong FROM totals`).Scan(&count, &parts, &wrong); err != nil {
		return nil, err
	} else if wrong != "" {
		return nil, fmt.Errorf("%w: %s", errWrong, wrong)
	}
	notes, err := notesAfter(ctx, parameter(query, "after"), parameter(query, "limit"))
	if err == nil && len(notes) > 0 {
		err = checkIndexed(ctx, notes[len(notes)-1])
	}
	if err == nil && query.Has("recall") && parts > 0 {
		err = checkPart(ctx, 1+parameter(query, "recall")%parts)
	}
	if err == nil && query.Has("settled") {
		err = checkSettled(ctx)
	}
	return map[string]any{"count": count, "notes": notes}, err
}

func parameter(query url.Values, name string) int64 {
	n, _ := strconv.ParseUint(query.Get(name), 10, 63) // What is no number counts as zero.
	return int64(n)
}

func notesAfter(ctx context.Context, after, limit int64) ([]note, error) {
	rows, err := sluice.Tx(ctx).QueryContext(ctx, `
		SELECT seq, text || coalesce((
			SELECT group_concat(p.text, '' ORDER BY p.id) FROM parts p WHERE p.id >= n.first_part AND p.id < n.first_part + n.parts), '')
		FROM notes n WHERE seq > ? ORDER BY seq LIMIT ?`, after, limit)
	if err != nil {
		return nil, err
	}
	defer rows.Close()
	notes := []note{}
	for rows.Next() {
		var n note
		if err := rows.Scan(&n.Seq, &n.Text); err != nil {
			return nil, err
		}
		notes = append(notes, n)
	}
	return notes, rows.Err()
}

// checkIndexed searches for a note, if it is a remark.
func checkIndexed(ctx context.Context, n note) error {
	if len(n.Text) > remarkBytes {
		return nil
	}
	found, err := number(ctx, `SELECT count(*) FROM search WHERE search MATCH ? AND rowid = ?`, keyword(n.Text), n.Seq)
	if err == nil && found != 1 {
		return fmt.Errorf("%w: a search finds note %d %d times", errWrong, n.Seq, found)
	}
	return err
}

func checkPart(ctx context.Context, id int64) error {
	var text []byte
	var sum int64
	err := sluice.Tx(ctx).QueryRowContext(ctx, `SELECT text, sum FROM parts WHERE id = ?`, id).Scan(&text, &sum)
	if errors.Is(err, sql.ErrNoRows) || err == nil && sum != checksum(ctx, id, text) {
		return fmt.Errorf("%w: part %d is missing or damaged", errWrong, id)
	}
	return err
}
