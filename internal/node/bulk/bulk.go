package bulk

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"
	"runtime"
	"time"

	"golang.org/x/sync/semaphore"

	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/engine"
	"sluice.dev/sluice/internal/node/celldb"
	"sluice.dev/sluice/internal/node/command"
	"sluice.dev/sluice/internal/node/hold"
	"sluice.dev/sluice/internal/node/kernel"
	"sluice.dev/sluice/internal/node/overwrite"
	"sluice.dev/sluice/internal/node/redact"
	"sluice.dev/sluice/internal/node/restore"
	"sluice.dev/sluice/internal/node/sched"
	"sluice.dev/sluice/internal/node/snapshot"
	"sluice.dev/sluice/internal/protocol/cellops"
)

// A page ends with the cell that takes it past pageTime or pageBytes.
const pageTime, pageBytes = time.Second, 1 << 20

// Server carries out a node's part in the commands for a whole fleet.
type Server struct {
	kernel     *kernel.Live
	copier     *snapshot.Copier
	overwriter *overwrite.Writer
	holds      *hold.Holds
	// reading paces queries and the checks of files.
	reading *restore.Pace
	cold    coldPace
	// mailing is held for each page of letters, and guards writing.
	mailing *semaphore.Weighted
	writing *command.Pace
	// importing is held for each file, and checking while it needs the processor.
	importing, checking *semaphore.Weighted
}

// NewServer returns one that has no order.
func NewServer(k *kernel.Live, copier *snapshot.Copier, overwriter *overwrite.Writer, holds *hold.Holds, reading *restore.Pace) *Server {
	return &Server{
		kernel: k, copier: copier, overwriter: overwriter, holds: holds, reading: reading,
		mailing: semaphore.NewWeighted(1), writing: command.NewPace(k.Scheduler.Gate),
		importing: semaphore.NewWeighted(parallelImports), checking: semaphore.NewWeighted(parallelChecks(runtime.GOMAXPROCS(0))),
	}
}

// Mount serves the orders.
func (s *Server) Mount(mux *http.ServeMux) {
	rpc.Handle(mux, cellops.WeighPath, s.Weigh)
	mountPaged(mux, cellops.QueryRangePath, s.Query)
	mountPaged(mux, cellops.MailRangePath, s.Mail)
	mountPaged(mux, cellops.OfferFilesPath, s.Offer)
	command.MountStream(mux, cellops.ImportFilesPath, func(w http.ResponseWriter, r *http.Request) error {
		page, err := s.Import(r.Context(), cellops.ParseImport(r.URL.Query()), r.Body)
		return answer(w, page, err)
	})
}

func mountPaged[In any](mux *http.ServeMux, path string, f func(context.Context, In) (cellops.Page, error)) {
	rpc.HandleStream(mux, path, func(ctx context.Context, in In, w io.Writer) error {
		page, err := f(ctx, in)
		return answer(w, page, err)
	})
}

// answer sends a page, unless there is an error. Every order is safe to repeat after one.
func answer(w io.Writer, page cellops.Page, err error) error {
	if errors.Is(err, record.ErrDamaged) {
		page = cellops.Page{Damage: redact.OneLine(err.Error())}
	} else if err != nil {
		return command.AboutPast(err)
	}
	return page.Send(w)
}

// images returns the cells of a batch that exist, in order of name.
func (s *Server) images(ctx context.Context, b cellops.Batch) ([]engine.Image, error) {
	return s.kernel.Engine.Images(ctx, b.Range, func(cell cellops.Info) bool { return !kernel.IsEmpty(cell) && b.Has(cell.Name) })
}

func failed(cell string, cause error) cellops.CellOutcome {
	return cellops.CellOutcome{Cell: cell, Failure: redact.OneLine(cause.Error())}
}

// scan is command.Scan with the kernel's own errors, by which a damaged cell can be told from a busy node.
func scan[T any](ctx context.Context, k *kernel.Live, cell string, read func(*celldb.Session) (T, error)) (T, error) {
	result, refusal, err := command.Peruse(ctx, k, sched.Background, cell, func(c *kernel.Call) (T, error) { return read(c.DB) })
	if errors.Is(err, kernel.ErrUnproved) {
		err = command.ForOperator(nil, err, false)
	}
	return result, cmp.Or(err, refusal)
}
