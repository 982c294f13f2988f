package main

import (
	"context"
	"math/rand/v2"
	"net/http"
	"os"
	"time"

	"sluice.dev/sluice"
	"sluice.dev/sluice/test/faults/mixed/op"
)

// onSnapshots has the app declare its reads, and take the journal's length from a memo.
var onSnapshots = os.Getenv("SNAPSHOTS") != ""

func readOnly() func(*http.Request) bool {
	if !onSnapshots {
		return nil
	}
	return func(r *http.Request) bool { return r.URL.Path == "/read" || r.URL.Path == "/books" }
}

// keptLength returns the journal's length, for countEntry to change. Each answer carries it, so a wrong memo is a wrong answer.
func keptLength(ctx context.Context) (*int64, error) {
	load := func() (*int64, error) {
		at, err := value[int64](ctx, `SELECT coalesce(max(at), 0) FROM journal`)
		return &at, err
	}
	if !onSnapshots {
		return load()
	}
	return sluice.Memo(ctx, "length", load)
}

// countEntry keeps the memo up to date with an entry that is about to be added.
func countEntry(ctx context.Context) error {
	if !onSnapshots {
		return nil
	}
	kept, err := keptLength(ctx)
	if err == nil {
		*kept++
	}
	return err
}

// readSlowly leaves time for commits between its looks at the journal and at the items. If it saw one, its answer would not fit its place in the journal.
func readSlowly(ctx context.Context, o op.Op) ([]byte, error) {
	if onSnapshots {
		if _, err := length(ctx); err != nil {
			return nil, err
		}
		time.Sleep(rand.N(100 * time.Millisecond))
	}
	return read(ctx, o)
}
