package admin

import (
	"cmp"
	"context"
	"io"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/controller/imported"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/purge"
)

// This file has the server's part of `fleet import`. It passes each call on to its range's holder, and keeps the receipts.

// receiptPatience is how long the server goes on saving receipts for a client that has left.
const receiptPatience = 30 * time.Second

// parallelHistories is how many cells' histories one offer reads at once.
const parallelHistories = 8

const (
	receiptsDamaged  = "the fleet's record of earlier imports is damaged, so the cell may have had this file: use `sluice cell import`"
	mayHaveForgotten = "an interrupted import may have given the cell this file, and it may have been deleted or replaced since: a new --key imports it all the same"
)

func (s *server) receiptsOf(f fleet.Fleet) imported.Receipts {
	return imported.Receipts{Store: f.Data(s.store)}
}

// offerFiles answers with the cells that need their files, as far as both the cells and the receipts know.
func (s *server) offerFiles(ctx context.Context, c bulkCall[cellops.Offer], w io.Writer) error {
	f, err := s.Controller.Fleet(c.Fleet)
	if err != nil {
		return err
	}
	page, err := s.askCells(ctx, f, c)
	if err != nil {
		return err
	}
	wanted := imported.Files{}
	for _, cell := range page.Cells {
		if cell.Failure == "" || cell.Failure == cellops.Occupied {
			wanted[cell.Cell] = c.Order.Files[cell.Cell]
		}
	}
	now := imported.Attempt{Command: c.Order.Key, At: s.now().Unix()}
	answers, begun, err := s.receiptsOf(f).Find(ctx, wanted, now)
	if err != nil {
		return err
	}
	unsent, err := s.neverSent(ctx, f, c, begun)
	if err != nil {
		return err
	}
	for _, cell := range unsent {
		answers[cell] = imported.No
	}
	page, needed := withReceipts(page, answers), imported.Files{}
	for _, cell := range page.Cells {
		if cell.Failure == "" {
			needed[cell.Cell] = c.Order.Files[cell.Cell]
		}
	}
	if err := s.receiptsOf(f).Begin(ctx, needed, now); err != nil {
		return err
	}
	return page.Send(w)
}

// neverSent is given the second in which each cell's file was begun. It returns the cells whose histories show that they have not had theirs.
func (s *server) neverSent(ctx context.Context, f fleet.Fleet, c bulkCall[cellops.Offer], begun map[string]int64) (cells []string, _ error) {
	if len(begun) == 0 {
		return nil, nil
	}
	var mu sync.Mutex
	err := s.atRange(ctx, c.Fleet, c.Pin, c.Order.Range, func(ctx context.Context, n cellops.Node) error {
		group, ctx := errgroup.WithContext(ctx)
		group.SetLimit(parallelHistories)
		for cell, since := range begun {
			group.Go(func() error {
				history, err := n.History(ctx, cell)
				if err != nil {
					return err
				}
				purged, err := purge.Last(ctx, s.receiptsOf(f).Store, cellops.IDOf(cell).Check)
				mu.Lock()
				defer mu.Unlock()
				if !imported.MayHaveForgotten(history, purged, since) {
					cells = append(cells, cell)
				}
				return err
			})
		}
		return group.Wait()
	})
	return cells, err
}

func withReceipts(page cellops.Page, answers map[string]imported.Answer) cellops.Page {
	var kept []cellops.CellOutcome
	for _, cell := range page.Cells {
		switch answers[cell.Cell] {
		case imported.Yes:
			page.Had, page.Forgotten = page.Had+1, append(page.Forgotten, cell.Cell)
		case imported.Unknown:
			kept = append(kept, cellops.CellOutcome{Cell: cell.Cell, Failure: receiptsDamaged})
		case imported.Maybe:
			kept = append(kept, cellops.CellOutcome{Cell: cell.Cell, Failure: mayHaveForgotten})
		case imported.No:
			kept = append(kept, cell)
		}
	}
	page.Cells = kept
	return page
}

// askCells makes an offer to a range's holder, and saves a receipt for each file that its cell has had.
func (s *server) askCells(ctx context.Context, f fleet.Fleet, c bulkCall[cellops.Offer]) (page cellops.Page, _ error) {
	err := s.atRange(ctx, c.Fleet, c.Pin, c.Order.Range, func(ctx context.Context, n cellops.Node) (err error) {
		page, err = readPage(rpc.Open(ctx, n.Client, n.Addr, cellops.OfferFilesPath, c.Order))
		return err
	})
	if err != nil {
		return page, err
	}
	return page, s.receiptsOf(f).Save(ctx, unnamed(c.Order.Files, page))
}

// importFiles answers once the receipts are saved. If the stream breaks, it asks the cells which of them have their files.
func (s *server) importFiles(ctx context.Context, c bulkCall[fileStream], parcels io.Reader, w io.Writer) error {
	f, err := s.Controller.Fleet(c.Fleet)
	if err != nil {
		return err
	}
	parcels, listed := listParcels(parcels)
	var page cellops.Page
	err = s.atRange(ctx, c.Fleet, c.Pin, c.Order.span, func(ctx context.Context, n cellops.Node) error {
		terms, err := s.withMigrations(c.Order.terms, c.Fleet)
		if err == nil {
			page, err = readPage(n.Client.Stream(ctx, n.Addr, cellops.ImportFilesPath+"?"+terms.Query().Encode(), parcels))
		}
		return err
	})
	sent := listed()
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), receiptPatience)
	defer cancel()
	if err != nil && len(sent) > 0 {
		// If this fails too, the next offer saves the receipts.
		_, _ = s.askCells(ctx, f, bulkCall[cellops.Offer]{c.Ref, c.Pin, cellops.Offer{Range: c.Order.span, Files: sent}})
	}
	if err = cmp.Or(err, s.receiptsOf(f).Save(ctx, unnamed(sent, page))); err != nil {
		return err
	}
	refused := maps.Clone(sent)
	maps.DeleteFunc(refused, func(name string, _ cellops.Mark) bool {
		return !slices.ContainsFunc(page.Cells, func(cell cellops.CellOutcome) bool { return cell.Cell == name })
	})
	if err := s.receiptsOf(f).Refused(ctx, refused, c.Order.terms.Key); err != nil {
		return err
	}
	return page.Send(w)
}

// unnamed returns the files whose cells have them: those of which a page only has a count. If the count does not agree, it returns none.
func unnamed(files imported.Files, page cellops.Page) imported.Files {
	files = maps.Clone(files)
	for _, cell := range page.Cells {
		delete(files, cell.Cell)
	}
	if len(files) != page.Done+page.Had {
		return nil
	}
	return files
}

// listParcels returns a copy of a stream, and a function that ends the copy and returns the files that have begun in it.
func listParcels(stream io.Reader) (io.Reader, func() imported.Files) {
	seen, copied := io.Pipe()
	done, files := make(chan struct{}), imported.Files{}
	go func() {
		defer close(done)
		// The node reads the same bytes, and reports what is wrong with them.
		_ = cellops.ReadParcels(seen, func(p cellops.Parcel, next func() (cellops.Chunk, error)) (err error) {
			files[p.Cell] = cellops.Mark(p.Print[:])
			for i := 0; i < p.Chunks() && err == nil; i++ {
				_, err = next()
			}
			return err
		})
		_, _ = io.Copy(io.Discard, seen)
	}()
	return io.TeeReader(stream, copied), func() imported.Files {
		_ = copied.Close() // It cannot fail.
		<-done
		return files
	}
}

// maxPageBytes bounds a page without rows, since a preview's node may answer anything.
const maxPageBytes = 64 << 20

func readPage(answer io.ReadCloser, err error) (cellops.Page, error) {
	if err != nil {
		return cellops.Page{}, err
	}
	defer answer.Close()
	limited := io.LimitReader(answer, maxPageBytes)
	page, err := cellops.ReceivePage(limited, func(int64) error { return nil })
	_, _ = io.Copy(io.Discard, limited) // Only a connection that has been read to its end is used again.
	return page, err
}
