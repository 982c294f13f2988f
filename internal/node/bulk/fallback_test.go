package bulk_test

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"sluice.dev/sluice/internal/engine"
	. "sluice.dev/sluice/internal/node/nodetest"
	"sluice.dev/sluice/internal/protocol/cellops"
)

// compacting is an engine whose images lose their packs as they are opened under a context from losingImages.
type compacting struct{ engine.Engine }

func (c compacting) Open(ctx context.Context, image engine.Image) engine.ImageCopy {
	opened := c.Engine.Open(ctx, image)
	meanwhile, loses := ctx.Value(compacting{}).(func())
	if !loses {
		return opened
	}
	meanwhile()
	return unreadable{opened}
}

type unreadable struct{ engine.ImageCopy }

func (unreadable) ReadAt([]byte, int64) (int, error) { return 0, errors.New("the pack is gone") }

func losingImages(w *World, meanwhile func()) context.Context {
	w.Wrap = func(e engine.Engine) engine.Engine { return compacting{e} }
	w.RollOut()
	return context.WithValue(w.T.Context(), compacting{}, meanwhile)
}

// deleteUnsaved returns once the node has run a deletion that the store does not take.
func deleteUnsaved(w *World, cell string) {
	w.Store.Stalled.Store(true)
	go func() { _ = w.Operator.Delete(w.T.Context(), cellops.Deletion{Cell: cell, Key: "k"}) }()
	time.Sleep(10 * time.Millisecond)
	synctest.Wait()
}

func TestNoCellIsLeftOutBeforeItsDeletionIsSaved(t *testing.T) {
	ask := func(ctx context.Context, w *World) (cellops.Page, error) {
		return w.Bulk.Query(ctx, cellops.BatchQuery{Batch: all, SQL: `SELECT 1`})
	}
	for name, order := range map[string]func(context.Context, *World) (cellops.Page, error){
		"a query": func(ctx context.Context, w *World) (cellops.Page, error) {
			deleteUnsaved(w, "a")
			return ask(ctx, w)
		},
		"a letter": func(ctx context.Context, w *World) (cellops.Page, error) {
			deleteUnsaved(w, "a")
			return w.Bulk.Mail(ctx, letter("hi"))
		},
		"a query that has listed the cell": ask,
	} {
		t.Run(name, func(t *testing.T) {
			InWorld(t, Mailer(nil), func(t *testing.T, w *World) {
				ctx := losingImages(w, func() { deleteUnsaved(w, "a") })
				w.ExpectLog(0, "a", "")
				defer w.Store.Stalled.Store(false)
				ctx, cancel := context.WithTimeout(ctx, time.Second)
				defer cancel()
				if page, err := order(ctx, w); err == nil {
					t.Errorf("got %s", describe(page))
				}
			})
		})
	}
}

func TestAQueryOfThePastNeverFallsBackOnThePresent(t *testing.T) {
	InWorld(t, Counter(nil), func(t *testing.T, w *World) {
		ctx := losingImages(w, func() { w.Expect(w.Request("a", "/"), "200 n=2.") })
		w.Expect(w.Request("a", "/"), "200 n=1.")
		then := cellops.BatchQuery{Batch: all, SQL: `SELECT n FROM counter`, At: Moment().At}
		expectPage(t, Must(w.Bulk.Query(ctx, then)), "1+0 a:[1]")
	})
}
