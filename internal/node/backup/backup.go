package backup

import (
	"bufio"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"net/http"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/engine"
	"sluice.dev/sluice/internal/node/celldb"
	"sluice.dev/sluice/internal/node/celldb/cellfile"
	"sluice.dev/sluice/internal/node/command"
	"sluice.dev/sluice/internal/node/hold"
	"sluice.dev/sluice/internal/node/kernel"
	"sluice.dev/sluice/internal/node/overwrite"
	"sluice.dev/sluice/internal/node/redact"
	"sluice.dev/sluice/internal/node/reply"
	"sluice.dev/sluice/internal/node/sched"
	"sluice.dev/sluice/internal/node/snapshot"
	"sluice.dev/sluice/internal/protocol/cellmove"
	"sluice.dev/sluice/internal/protocol/cellops"
)

const (
	// maxImageRead is the largest cell that is read from its image. Compaction may take the packs of a larger one meanwhile.
	maxImageRead = 8 << 20
	// parallelWrites is how many cells of a backup a node takes in at once, from all streams. A request waits behind no more than these.
	parallelWrites = 32
	// printPrefix sets apart the prints of files that keep their mail and entries, so that no backup takes over a copy which lacks those.
	printPrefix = "with mail and entries"
)

// errNoSuchLoad has the stream sent again, since only the leader knows whether the load has ended or the node has yet to hear of it.
var errNoSuchLoad = command.Refuse(http.StatusMisdirectedRequest, errors.New("the node does not know this restore to be under way"))

// Server carries out a node's part in its fleet's backups, and in putting them back.
type Server struct {
	kernel     *kernel.Live
	copier     *snapshot.Copier
	overwriter *overwrite.Writer
	holds      *hold.Holds
	surveyor   mailSurveyor
	writes     *semaphore.Weighted
}

// NewServer returns one that has no order.
func NewServer(k *kernel.Live, copier *snapshot.Copier, overwriter *overwrite.Writer, holds *hold.Holds) *Server {
	return &Server{kernel: k, copier: copier, overwriter: overwriter, holds: holds, writes: semaphore.NewWeighted(parallelWrites)}
}

// Mount serves the orders of backups.
func (b *Server) Mount(mux *http.ServeMux) {
	rpc.HandleStream(mux, cellops.ReadRangePath, b.readRange)
	rpc.Handle(mux, cellops.SurveyMailPath, b.surveyMail)
	rpc.HandleCommand(mux, cellops.PauseMailPath, b.holds.PauseMail)
	command.MountStream(mux, cellops.WriteCellsPath, b.writeCells)
}

// rangeReader sends the cells of one range, one at a time, so it takes one core at most.
type rangeReader struct {
	*Server
	out    cellops.ParcelWriter
	spool  celldb.Spool
	buffer []byte
}

func (b *Server) readRange(ctx context.Context, q cellops.RangeQuery, w io.Writer) error {
	only := map[string]bool{}
	for _, name := range q.Only {
		only[name] = true
	}
	images, err := b.kernel.Engine.Images(ctx, q.Range, func(cell cellops.Info) bool { return len(only) == 0 || only[cell.Name] })
	if errors.Is(err, record.ErrDamaged) {
		return cellops.NewParcelWriter(w).Damaged(redact.OneLine(err.Error()))
	} else if err != nil {
		return command.ForOperator(nil, err, false)
	}
	spool, err := b.copier.NewSpool(ctx)
	if err != nil {
		return command.ForOperator(nil, err, false)
	}
	buffered := bufio.NewWriterSize(w, cellops.ChunkBytes)
	r := rangeReader{b, cellops.NewParcelWriter(buffered), spool, make([]byte, cellops.ChunkBytes)}
	for _, image := range images {
		if err := r.send(ctx, image, q); err != nil {
			return err
		}
		runtime.Gosched()
	}
	return cmp.Or(r.out.End(), buffered.Flush())
}

// send tells of a cell that cannot be read in the stream, so that one such cell does not hold up the rest.
func (r rangeReader) send(ctx context.Context, image engine.Image, q cellops.RangeQuery) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	known := q.Known[image.Info.Name]
	file, parcel, err := r.prepare(ctx, image, known)
	if errors.Is(err, command.ErrEmptyCell) {
		if !q.KnowsWaiting {
			return nil
		}
		if parcel, err = r.leftBy(ctx, image); !parcel.IsDeleted() && err == nil {
			return nil
		}
	}
	switch {
	case command.IsGone(err), ctx.Err() != nil:
		return err
	case err != nil:
		parcel = cellops.Parcel{Cell: image.Info.Name, Failure: redact.OneLine(err.Error())}
	}
	if err := r.out.Parcel(parcel); err != nil {
		return err
	}
	for i := range parcel.Chunks() {
		at := int64(i) * cellops.ChunkBytes
		data := r.buffer[:min(cellops.ChunkBytes, parcel.Bytes-at)]
		if _, err := file.ReadAt(data, at); err != nil {
			return err
		}
		chunk := cellops.Chunk{Sum: sha256.Sum256(data)}
		if i >= len(known.Chunks) || known.Chunks[i] != chunk.Sum {
			chunk.Packed = cellops.Pack(data)
		}
		if err := r.out.Chunk(chunk); err != nil {
			return err
		}
	}
	return nil
}

// prepare returns the file to send, unless the cell is as it was known.
func (r rangeReader) prepare(ctx context.Context, image engine.Image, known cellops.Known) (file celldb.Spool, p cellops.Parcel, err error) {
	if kernel.IsEmpty(image.Info) {
		return nil, p, command.ErrEmptyCell
	}
	p.Cell, p.Commit, p.Stamped = image.Info.Name, image.Info.Commit, image.Stamped
	file, size := r.spool, image.Info.Bytes
	if size <= maxImageRead {
		_, err = io.CopyBuffer(io.NewOffsetWriter(file, 0), io.NewSectionReader(r.kernel.Engine.Open(ctx, image), 0, size), r.buffer)
	}
	if size > maxImageRead || err != nil {
		if file, err = r.copier.NewSpool(ctx); err != nil {
			return nil, p, err
		}
		err = r.copier.WithCopy(ctx, sched.Background, p.Cell, file, func(c *kernel.Call, copied *io.SectionReader) error {
			size, p.Commit = copied.Size(), c.View.Info().Commit
			return nil
		})
		if err != nil {
			return nil, p, err
		}
	}
	mail, err := cellfile.MailState(ctx, r.kernel.Pool, file, size)
	if err != nil {
		return nil, p, err
	}
	hash := sha256.New()
	hash.Write([]byte(printPrefix))
	if _, err := io.CopyBuffer(hash, io.NewSectionReader(file, 0, size), r.buffer); err != nil {
		return nil, p, err
	}
	p.Print, p.Mail = cellops.Sum(hash.Sum(nil)), mail.Print
	if p.Print == known.Print {
		p.Same = true
		return nil, p, nil
	}
	if p.HasEntries, err = cellfile.HasWaitingEntries(ctx, r.kernel.Pool, file, size); err != nil {
		return nil, p, err
	}
	p.Bytes, err = cellfile.Shed(ctx, r.kernel.Pool, file, size)
	return file, p, err
}

func (b *Server) writeCells(_ http.ResponseWriter, r *http.Request) error {
	terms := cellops.ParseWrite(r.URL.Query())
	if terms.Key == "" {
		return command.Refuse(http.StatusBadRequest, errors.New("the cells need a key, which is the same in each attempt"))
	}
	writes, ctx := errgroup.WithContext(r.Context())
	err := cellops.ReadParcels(r.Body, func(p cellops.Parcel, next func() (cellops.Chunk, error)) error {
		ctx, release := context.WithCancel(ctx)
		file, err := b.spoolParcel(ctx, p, next)
		if err == nil { // Only now, or a stream that stalls would keep others out.
			err = b.writes.Acquire(ctx, 1)
		}
		if err != nil {
			release()
			return err
		}
		write := func() error {
			defer b.writes.Release(1)
			defer release()
			return aboutCell(p.Cell, b.PutBack(ctx, p, file, terms))
		}
		if p.Bytes > overwrite.MaxLoggedFile { // Large files take the disk one at a time.
			return write()
		}
		writes.Go(write)
		return nil
	})
	// Its key lets the stream go again to the cells' next holder, as a read may.
	err = cmp.Or(writes.Wait(), err)
	if err == nil || errors.As(err, new(*rpc.Error)) {
		return err
	}
	return command.ForOperator(nil, err, false)
}

func aboutCell(cell string, err error) error {
	if refusal, ok := errors.AsType[*rpc.Error](err); ok {
		return command.Refuse(refusal.Status, fmt.Errorf("cell %q: %w", cell, err))
	}
	return err
}

func (b *Server) spoolParcel(ctx context.Context, p cellops.Parcel, next func() (cellops.Chunk, error)) (celldb.Spool, error) {
	file, err := b.copier.NewSpool(ctx)
	if err == nil {
		err = p.Unpack(file, next)
	}
	return file, err
}

// PutBack makes a cell what it once was, mail included. It is migrated at its next request, as it would have been then.
// It waits while the node is overloaded, since a refusal would have the whole stream sent again.
func (b *Server) PutBack(ctx context.Context, p cellops.Parcel, file celldb.Spool, terms cellops.WriteTerms) error {
	if p.IsDeleted() {
		return b.putBackDeleted(ctx, p, terms)
	}
	o, err := ContentOf(ctx, b.kernel, p, file, terms)
	if err != nil {
		return err
	}
	if o.Fence.Phase != "" {
		sign, err := cellmove.ReadSign(ctx, b.kernel.Engine.FleetStore(), p.Cell)
		if err != nil {
			return err
		} else if sign.Value.Arrived != o.Fence.Move {
			return b.putBackUnlessInUse(ctx, p.Cell, o, terms)
		}
		o.Fence = cellmove.Fence{} // That move has brought the cell here since.
	}
	objection := func(empty bool) error {
		return cmp.Or(b.checkLoad(terms), overwrite.UnlessEmpty(terms.Replace)(empty))
	}
	return b.overwrite(ctx, p.Cell, o, objection)
}

// overwrite passes over a cell that has moved to another fleet.
func (b *Server) overwrite(ctx context.Context, cell string, o overwrite.Content, objection func(empty bool) error) error {
	o.SparesMoved = true
	return command.WhileBusy(ctx, func() error { return b.overwriter.Transact(ctx, b.kernel, sched.Background, cell, o, objection) })
}

// ContentOf returns a backup's file as a cell's next content.
func ContentOf(ctx context.Context, k *kernel.Live, p cellops.Parcel, file celldb.Spool, terms cellops.WriteTerms) (overwrite.Content, error) {
	wake, err := cellfile.FirstTimer(ctx, k.Pool, file, p.Bytes)
	waiting, unread := cellfile.WaitingEntries(ctx, k.Pool, file, p.Bytes)
	fence, unfenced := cellfile.FenceOf(ctx, k.Pool, file, p.Bytes)
	if err := cmp.Or(err, unread, unfenced); err != nil {
		return overwrite.Content{}, cmp.Or(context.Cause(ctx), command.Refuse(http.StatusBadRequest, err))
	}
	o := overwrite.Content{File: io.NewSectionReader(file, 0, p.Bytes), Wake: wake, Fence: fence, Key: terms.Key, OfLoad: terms.OfLoad, Receipt: reply.Overwritten}
	o.BackupAge, o.BackupCommit, o.Waiting, o.Resumed = terms.BackupAge(time.Now()), p.Commit, waiting, terms.Resumed
	return o, nil
}

// checkLoad is called in the cell's turn, so no write that follows the end of the load is overwritten.
func (b *Server) checkLoad(terms cellops.WriteTerms) error {
	if terms.OfLoad && b.holds.Restores.Load() != terms.Key {
		return errNoSuchLoad
	}
	return nil
}
