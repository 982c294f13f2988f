package admin

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/mutant"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/cluster"
	"sluice.dev/sluice/internal/protocol/keyspace"
)

// Each range is split after its first page, down to some depth, and every seventh answer is cut short.
func TestAQueryHasEachCellOnceThoughRangesSplitBetweenItsPages(t *testing.T) {
	var all, seen []string
	for i := range 200 {
		all = append(all, fmt.Sprintf("cell-%03d", i))
	}
	var split sync.Map
	var calls atomic.Int64
	mux := http.NewServeMux()
	rpc.Handle(mux, string(Leader), func(context.Context, None) (Leadership, error) { return Leadership{Leading: true}, nil })
	rpc.Handle(mux, string(GetLayout), func(context.Context, Ref) (Layout, error) {
		return Layout{Holders: map[string][]keyspace.Range{"n": {keyspace.Root}}}, nil
	})
	rpc.HandleStream(mux, queryRangePath, func(_ context.Context, c bulkCall[cellops.BatchQuery], w io.Writer) error {
		if _, gone := split.LoadOrStore(c.Order.Range, true); gone && c.Order.Range.Depth() < 3 {
			return &rpc.Error{Status: http.StatusGone}
		}
		var frame bytes.Buffer
		if err := pageOf(all, c.Order.Batch).Send(&frame); err != nil {
			return err
		}
		if calls.Add(1)%7 == 0 {
			_, err := w.Write(frame.Bytes()[:frame.Len()-1])
			return errors.Join(err, errors.New("cut"))
		}
		_, err := frame.WriteTo(w)
		return err
	})
	server := httptest.NewServer(mux)
	defer server.Close()
	bulk, err := NewClient(cluster.Context{Admin: []string{server.Listener.Addr().String()}}).Bulk(t.Context(), "notes")
	if err != nil {
		t.Fatal(err)
	}
	bulk.See = func(_ keyspace.Range, page cellops.Page) error {
		for _, cell := range page.Cells {
			seen = append(seen, cell.Cell)
		}
		return nil
	}
	err = bulk.Query(t.Context(), cellops.BatchQuery{})
	if slices.Sort(seen); err != nil || !slices.Equal(seen, all) {
		t.Errorf("it ended with %v, having seen %v", err, seen)
	}
}

// pageOf has the first ten of those cells that are in a batch.
func pageOf(cells []string, b cellops.Batch) (page cellops.Page) {
	for _, cell := range cells {
		if b.Has(cell) && b.Range.Contains(keyspace.HashOf(cell)) && page.Next == "" {
			if page.Cells = append(page.Cells, cellops.CellOutcome{Cell: cell}); len(page.Cells) == 10 {
				page.Next = cell
			}
		}
	}
	return page
}

func TestAQueryRepeatsCellsWithoutItsSafeguard(t *testing.T) {
	mutant.MustFail(t, []mutant.Case{{
		Removal: mutant.Removal{Safeguard: "the halves of a range go on where it stopped", Old: "= after", New: `= ""`},
		Package: ".", Test: "TestAQueryHasEachCellOnceThoughRangesSplitBetweenItsPages",
	}})
}
