package main

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"unicode/utf8"

	"sluice.dev/sluice"
)

const maxTextBytes = 64 << 10

// page is all that a page's cell has, and the payload of each entry.
type page struct {
	Text  string `json:"text"`
	Edits int    `json:"edits"`
}

func loadPage(ctx context.Context) (p page, err error) {
	err = sluice.Tx(ctx).QueryRow(`SELECT text, edits FROM page`).Scan(&p.Text, &p.Edits)
	return p, err
}

func readPage(w http.ResponseWriter, r *http.Request) error {
	p, err := loadPage(r.Context())
	if err != nil {
		return err
	}
	w.Header().Set("Content-Type", "application/json")
	return json.NewEncoder(w).Encode(p)
}

func writePage(w http.ResponseWriter, r *http.Request) error {
	text, err := io.ReadAll(http.MaxBytesReader(w, r.Body, maxTextBytes))
	if err != nil || !utf8.Valid(text) {
		http.Error(w, "a page is up to 64 KiB of UTF-8", http.StatusBadRequest)
		return nil
	}
	if _, err := sluice.Tx(r.Context()).Exec(`UPDATE page SET text = ?, edits = edits + 1`, string(text)); err != nil {
		return err
	}
	return publish(r.Context())
}

// publish tells the feed all of the page, if the cell has one.
func publish(ctx context.Context) error {
	p, err := loadPage(ctx)
	if p.Edits == 0 || err != nil {
		return err
	}
	payload, err := json.Marshal(p)
	if err != nil {
		return err
	}
	return sluice.Emit(ctx, payload)
}

// deletePage emits nothing, since Sluice tells the feed of a deletion.
func deletePage(_ http.ResponseWriter, r *http.Request) error { return sluice.Delete(r.Context()) }
