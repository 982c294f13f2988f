package warm

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"golang.org/x/sync/errgroup"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/base/sparse"
	"sluice.dev/sluice/internal/protocol/lease"
)

// This file brings the files of one range's packs to the pages that they are to have.

// wantedPages returns what says which pages of each pack the copy is to have.
func (k *Keeper) wantedPages(ctx context.Context, r *refresh) (func(lease.Pack) sparse.Pages, error) {
	if r.workingSet == 0 {
		return func(p lease.Pack) sparse.Pages { return sparse.Of(sparse.Span{To: min(p.Size, bucket.MaxObjectBytes)}) }, nil
	}
	var set lease.WorkingSet
	err := k.paced(ctx, r, requestBytes, func() (err error) {
		set, err = lease.ReadWorkingSet(ctx, r.store, r.span)
		return err
	})
	if errors.Is(err, bucket.ErrNotFound) || errors.Is(err, record.ErrDamaged) {
		err = nil // The copy has the indexes until the holder saves another.
	}
	return set.Pages, err
}

func (k *Keeper) fetchPacks(ctx context.Context, r *refresh, packs []lease.Pack, wanted func(lease.Pack) sparse.Pages) error {
	var downloads errgroup.Group
	if downloads.SetLimit(parallelPacks); r.workingSet != 0 {
		downloads.SetLimit(parallelRuns)
	}
	for _, p := range packs {
		lacking := k.trim(r, p, wanted(p))
		// The last comes first. It has the index, and gives the file the length by which it outlasts an interruption.
		for _, span := range slices.Backward(requestsFor(lacking, p.Size)) {
			// The store sends as soon as it is asked, so the first chunk is paid for before that.
			if err := k.pay(ctx, r, min(max(span.Len(), requestBytes), chunkBytes)); err != nil {
				return errors.Join(err, downloads.Wait())
			}
			downloads.Go(func() error { return k.download(ctx, r, p, span, lacking) })
		}
	}
	return downloads.Wait()
}

// trim takes out of a pack's file the pages that are not wanted, and returns the wanted ones that it lacks.
func (k *Keeper) trim(r *refresh, p lease.Pack, wanted sparse.Pages) (lacking sparse.Pages) {
	file, err := k.config.Disk.Open(r.fleetID, p.FileName())
	if err != nil {
		return wanted
	}
	defer file.Close()
	present, _ := file.Pages(p.Size) // Those that it fails to name are fetched again.
	for span := range present.Without(wanted).Spans(p.Size) {
		_ = file.Punch(span) // If the pages stay, they go with their pack, or when the disk fills.
	}
	return wanted.Without(present)
}

// requestsFor joins two runs of pages if the bytes between them cost less than another request.
func requestsFor(pages sparse.Pages, size int64) (spans []sparse.Span) {
	for run := range pages.Spans(size) {
		if last := len(spans) - 1; last >= 0 && run.From-spans[last].To < requestBytes {
			spans[last].To = run.To
		} else {
			spans = append(spans, run)
		}
	}
	return spans
}

// write is given the bytes of a span, and puts those of the lacking pages in a pack's file.
func (k *Keeper) write(r *refresh, p lease.Pack, at sparse.Span, data []byte, lacking sparse.Pages) error {
	file, err := k.config.Disk.Create(r.fleetID, p.FileName())
	if err != nil {
		return err
	}
	for run := range lacking.Within(at) {
		if err == nil {
			_, err = file.WriteAt(data[run.From-at.From:run.To-at.From], run.From)
		}
	}
	return errors.Join(err, file.Close())
}

func (k *Keeper) download(ctx context.Context, r *refresh, p lease.Pack, span sparse.Span, lacking sparse.Pages) error {
	var body io.ReadCloser
	err := k.patiently(r, func() (err error) {
		body, err = r.store.Bucket.Open(ctx, p.Key(), span.From, span.Len())
		return err
	})
	if err != nil {
		return fmt.Errorf("%s: %w", p.Key(), err)
	}
	defer body.Close()
	buffer := make([]byte, min(span.Len(), chunkBytes))
	for chunk := range span.Chunks(chunkBytes) {
		copyChunk := func() error {
			if _, err := io.ReadFull(body, buffer[:chunk.Len()]); err != nil {
				return err
			}
			k.fetched.Add(chunk.Len())
			return k.write(r, p, chunk, buffer, lacking)
		}
		if chunk.From == span.From {
			err = k.patiently(r, copyChunk)
		} else {
			err = k.paced(ctx, r, chunk.Len(), copyChunk)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
