package bench

import (
	"context"
	"os"
	"path/filepath"

	"github.com/ncruces/go-sqlite3/driver"
)

// fleetQuery times a `fleet query` that reads every note, and checks that its answer has each cell once.
func (s *session) fleetQuery(ctx context.Context, r *Result) error {
	dir, err := os.MkdirTemp("", "sluice-query-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	into := filepath.Join(dir, "notes.db")
	t, err := s.underTraffic(ctx, s.load(), 0, func() error {
		s.sayf("Querying every cell")
		_, err := s.cli.Run(ctx, "fleet", "query", s.Fleet, "SELECT count(*) AS notes, sum(length(text)) AS letters FROM notes", "--into", into)
		return err
	})
	if err != nil {
		return err
	}
	rows, cells, err := countResult(ctx, into)
	if err != nil {
		return err
	}
	if rows != cells || cells < s.Cells {
		r.missf("the answer has %d rows of %d cells, and %d cells were seeded", rows, cells, s.Cells)
	}
	r.headline("query_s", "fleet query", t.took().Seconds())
	r.headline("queried", "cells in its answer", float64(cells))
	r.describe(t)
	s.judge(r, t)
	r.describeStore(t)
	return nil
}

// countResult reads a file that `fleet query --into` has written.
func countResult(ctx context.Context, path string) (rows, cells int, err error) {
	db, err := driver.Open(path)
	if err != nil {
		return 0, 0, err
	}
	defer db.Close()
	err = db.QueryRowContext(ctx, `SELECT sum(n), count(*) FROM (SELECT count(*) AS n FROM result GROUP BY cell)`).Scan(&rows, &cells)
	return rows, cells, err
}
