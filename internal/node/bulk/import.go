package bulk

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"sync"

	"golang.org/x/sync/errgroup"

	"sluice.dev/sluice/internal/node/celldb"
	"sluice.dev/sluice/internal/node/celldb/answerdb"
	"sluice.dev/sluice/internal/node/command"
	"sluice.dev/sluice/internal/node/kernel"
	"sluice.dev/sluice/internal/node/overwrite"
	"sluice.dev/sluice/internal/node/sched"
	"sluice.dev/sluice/internal/protocol/cellops"
)

// parallelImports is how many files a node takes in at once, from all streams.
const parallelImports = 32

// parallelChecks is how many of those may use the processor. Half of a large node's cores would be too many, since its host's other nodes
// count the same cores as theirs. journal/pacing-an-import.md has the rivals.
func parallelChecks(cores int) int64 { return int64(min(max(cores/2, 1), 2)) }

var errOccupied = command.Refuse(http.StatusConflict, errors.New(cellops.Occupied))

var errReplaced = command.Refuse(http.StatusConflict, errors.New("the cell has had this file, and another since: --replace with a new --key goes back to this one"))

// tally is a page that several goroutines fill.
type tally struct {
	mu   sync.Mutex
	page cellops.Page
}

// note adds what became of a cell, and calls succeeded if that is no error. It returns an error that says nothing about the cell.
func (t *tally) note(ctx context.Context, cell string, err error, succeeded func(*cellops.Page)) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	switch {
	case err == nil:
		succeeded(&t.page)
	case command.IsPassing(err), ctx.Err() != nil:
		return err
	default:
		t.page.Cells = append(t.page.Cells, failed(cell, err))
	}
	return nil
}

// Offer says which cells need their files, so that an import which goes on need not send the others again.
func (s *Server) Offer(ctx context.Context, offer cellops.Offer) (cellops.Page, error) {
	var t tally
	existing, err := s.kernel.Engine.Images(ctx, offer.Range, func(cell cellops.Info) bool {
		_, offered := offer.Files[cell.Name]
		return offered && !kernel.IsEmpty(cell)
	})
	if err != nil {
		return t.page, err
	}
	exists := map[string]bool{}
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(parallelImports)
	for _, image := range existing {
		exists[image.Info.Name] = true
		reads.Go(func() error { return s.offerTo(ctx, image.Info.Name, offer, &t) })
	}
	err = reads.Wait()
	for cell := range offer.Files {
		if !exists[cell] {
			t.page.Cells = append(t.page.Cells, cellops.CellOutcome{Cell: cell})
		}
	}
	return t.page, err
}

func (s *Server) offerTo(ctx context.Context, cell string, offer cellops.Offer, t *tally) error {
	type past struct{ had, replaced bool }
	file, err := scan(ctx, s.kernel, cell, func(db *celldb.Session) (past, error) {
		had, err := answerdb.Of(db).HasMark(offer.Files[cell])
		replaced, asking := answerdb.Of(db).HasHadFile(offer.Files[cell])
		return past{had, replaced}, cmp.Or(err, asking)
	})
	switch {
	case file.had || command.IsPassing(err):
		return t.note(ctx, cell, err, func(p *cellops.Page) { p.Had++ })
	case file.replaced: // This may be a rerun of the first import, or be meant to undo the second.
		return t.note(ctx, cell, errReplaced, nil)
	case offer.Replace && err == nil || errors.Is(err, command.ErrEmptyCell):
		return t.note(ctx, cell, nil, func(p *cellops.Page) { p.Cells = append(p.Cells, cellops.CellOutcome{Cell: cell}) })
	case offer.Replace:
		return t.note(ctx, cell, fmt.Errorf("%w (%s)", overwrite.ErrMayHaveHadFile, err.Error()), nil)
	}
	return t.note(ctx, cell, cmp.Or(err, errOccupied), nil)
}

// Import makes each file of a stream the content of its cell, in a commit of its own. A parcel's Print begins with its mark.
func (s *Server) Import(ctx context.Context, terms cellops.ImportTerms, parcels io.Reader) (cellops.Page, error) {
	var t tally
	imports, ctx := errgroup.WithContext(ctx)
	err := cellops.ReadParcels(parcels, func(p cellops.Parcel, next func() (cellops.Chunk, error)) error {
		if limit := s.kernel.Limits.CellBytes; p.Bytes > limit {
			return cmp.Or(p.Unpack(io.Discard, next), t.note(ctx, p.Cell, fmt.Errorf("the file is over this fleet's limits.cell of %d bytes", limit), nil))
		}
		ctx, release := context.WithCancel(ctx)
		file, err := s.spool(ctx, p, next)
		if err == nil { // Only now, or a stream that stalls would keep others out.
			err = s.importing.Acquire(ctx, 1)
		}
		if err != nil {
			release()
			return err
		}
		take := func() error {
			defer s.importing.Release(1)
			defer release()
			return t.note(ctx, p.Cell, s.importFile(ctx, terms, p, file), func(p *cellops.Page) { p.Done++ })
		}
		if p.Bytes > overwrite.MaxLoggedFile { // Large files take the disk one at a time.
			return take()
		}
		imports.Go(take)
		return nil
	})
	err = cmp.Or(imports.Wait(), err)
	return t.page, err
}

// spool returns a parcel's file, which lasts until ctx ends.
func (s *Server) spool(ctx context.Context, p cellops.Parcel, next func() (cellops.Chunk, error)) (file celldb.Spool, err error) {
	if file = celldb.NewSpool(nil); p.Bytes > cellops.ChunkBytes {
		if file, err = s.copier.NewSpool(ctx); err != nil {
			return nil, overwrite.ImportRefusal(err)
		}
	}
	err = p.Unpack(io.NewOffsetWriter(file, 0), next)
	if errors.As(err, new(*fs.PathError)) {
		return nil, overwrite.ImportRefusal(err)
	}
	return file, err
}

func (s *Server) importFile(ctx context.Context, terms cellops.ImportTerms, p cellops.Parcel, file celldb.Spool) error {
	if err := s.checking.Acquire(ctx, 1); err != nil {
		return err
	}
	s.reading.GiveWay(ctx)
	content, err := s.overwriter.Imported(ctx, s.kernel, terms, file, p.Bytes)
	s.checking.Release(1)
	if err != nil {
		return err
	}
	content.Mark, content.Once = cellops.Mark(p.Print[:]), true
	objection := func(empty bool) error {
		if !empty && !terms.Replace {
			return errOccupied
		}
		return nil
	}
	return command.WhileBusy(ctx, func() error {
		return s.overwriter.Transact(ctx, s.kernel, sched.Background, p.Cell, content, objection)
	})
}
