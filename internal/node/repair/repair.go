// Package repair carries out a node's part in `sluice fleet repair`.
//
// The engine says which cells have lost writes, and what is left of each. A repair overwrites each of them as the restore of a backup
// would: with a backup's state, with its last whole one, or with nothing. So its feed hears of it, and its mail begins new runs.
// Before that, [Server.HoldMail] lets their senders queue again the letters that only the lost states had had.
// A sender that is overwritten itself does so afterwards, before it sends any other.
package repair

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/engine"
	"sluice.dev/sluice/internal/node/backup"
	"sluice.dev/sluice/internal/node/celldb"
	"sluice.dev/sluice/internal/node/celldb/cellfile"
	"sluice.dev/sluice/internal/node/command"
	"sluice.dev/sluice/internal/node/hold"
	"sluice.dev/sluice/internal/node/kernel"
	"sluice.dev/sluice/internal/node/overwrite"
	"sluice.dev/sluice/internal/node/sched"
	"sluice.dev/sluice/internal/node/settle"
	"sluice.dev/sluice/internal/node/snapshot"
	"sluice.dev/sluice/internal/protocol/cellmove"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/damage"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/letters"
	"sluice.dev/sluice/internal/protocol/purge"
)

// parallelCells is how many cells of a range get their last whole states at once.
const parallelCells = 8

// errWhole leaves a cell as it is.
var errWhole = command.Refuse(http.StatusConflict, errors.New("the cell is whole again"))

// Server repairs the node's ranges.
type Server struct {
	kernel     *kernel.Live
	copier     *snapshot.Copier
	overwriter *overwrite.Writer
	holds      *hold.Repairs
	settler    *settle.Settler
	// turn has a value while a repair runs. A second one could otherwise overwrite a cell that the first has opened again.
	turn chan struct{}
}

// NewServer returns one that has no order.
func NewServer(k *kernel.Live, copier *snapshot.Copier, overwriter *overwrite.Writer, holds *hold.Holds, settler *settle.Settler) *Server {
	return &Server{k, copier, overwriter, &holds.Repairs, settler, make(chan struct{}, 1)}
}

// Mount serves the orders of repairs.
func (s *Server) Mount(mux *http.ServeMux) {
	rpc.Handle(mux, damage.RangesPath, func(context.Context, struct{}) ([]keyspace.Range, error) { return s.kernel.Engine.Damaged(), nil })
	rpc.Handle(mux, damage.LossPath, func(ctx context.Context, span keyspace.Range) (damage.Loss, error) {
		loss, err := s.Loss(ctx, span)
		return loss, forOperator(err)
	})
	rpc.Handle(mux, damage.HoldMailPath, func(ctx context.Context, span keyspace.Range) (damage.MailHold, error) {
		held, err := s.HoldMail(ctx, span)
		return held, forOperator(err)
	})
	command.MountStream(mux, damage.RepairPath, func(w http.ResponseWriter, r *http.Request) error {
		span, terms := damage.ParseTerms(r.URL.Query())
		parcels, err := terms.ReadSetbacks(r.Body)
		if err != nil {
			return forOperator(err)
		}
		loss, err := s.Repair(r.Context(), span, terms, parcels)
		if err != nil {
			return forOperator(err)
		}
		return json.NewEncoder(w).Encode(loss)
	})
}

// forOperator has a repair that was interrupted go to the range's next holder, since it is safe to repeat.
func forOperator(err error) error {
	switch {
	case err == nil, errors.As(err, new(*rpc.Error)):
		return err
	case kernel.IsMoved(err), errors.Is(err, engine.ErrAgain):
		return command.Refuse(http.StatusMisdirectedRequest, err)
	case errors.Is(err, engine.ErrMoreDamage), kernel.IsDamage(err):
		return command.Refuse(http.StatusConflict, err)
	}
	return command.ForOperator(nil, err, false)
}

// Loss says what a repair of a range would give up.
func (s *Server) Loss(ctx context.Context, span keyspace.Range) (damage.Loss, error) {
	s.kernel.Stats.Visit()
	loss, err := s.kernel.Engine.Loss(ctx, span)
	if err == nil {
		loss, _, err = s.withPurges(ctx, loss)
	}
	if err == nil {
		loss, _, err = s.withSigns(ctx, loss)
	}
	return loss, err
}

// job is the repair of one range.
type job struct {
	*Server
	engine.Repair
	loss damage.Loss
	// fromBackup has the cells that have got a backup's state.
	fromBackup map[string]bool
	// purges has the IDs of those that have yet to erase their cells.
	purges map[string][]string
	signs  cellmove.Signs
	// backupFences has those of the cells that the backup knows to have moved, where the backup is newer than what is left.
	backupFences map[string]cellmove.Fence
}

// Repair gives up what a range has lost, and returns that. Parcels has a backup's cells, or none.
func (s *Server) Repair(ctx context.Context, span keyspace.Range, terms damage.Terms, parcels io.Reader) (damage.Loss, error) {
	select {
	case s.turn <- struct{}{}:
		defer func() { <-s.turn }()
	case <-ctx.Done():
		return damage.Loss{}, context.Cause(ctx)
	}
	ctx = engine.ForRepair(ctx)
	setbacks, err := damage.WithSavedSetbacks(ctx, s.kernel.Engine.FleetStore(), span, terms.Setbacks, s.kernel.Calendar.Now())
	if err != nil {
		return damage.Loss{}, err
	}
	begun, err := s.kernel.Engine.BeginRepair(ctx, span, terms.Objects)
	if err != nil {
		return damage.Loss{}, err
	}
	if err := s.checkHold(begun.Loss(), terms.Hold); err != nil {
		return damage.Loss{}, err
	}
	j := &job{Server: s, Repair: begun, fromBackup: map[string]bool{}, backupFences: map[string]cellmove.Fence{}}
	if j.loss, j.purges, err = s.withPurges(ctx, begun.Loss()); err != nil {
		return damage.Loss{}, err
	}
	if j.loss, j.signs, err = s.withSigns(ctx, j.loss); err != nil {
		return damage.Loss{}, err
	}
	defer s.holds.Silence(namesOf(j.loss))()
	err = cellops.ReadParcels(parcels, func(p cellops.Parcel, next func() (cellops.Chunk, error)) error {
		return j.offer(ctx, p, next, terms.AsOf)
	})
	if err != nil {
		return damage.Loss{}, err
	}
	// A sender that has been overwritten no longer counts as damaged, so no later repair would queue its letters. This one must outlast its command.
	ctx = engine.ForRepair(s.kernel.Context())
	rest, resting := errgroup.WithContext(ctx)
	rest.SetLimit(parallelCells)
	for i, c := range j.loss.Cells {
		if c.Purged {
			rest.Go(func() error { return j.keepPurging(resting, &j.loss.Cells[i]) })
		} else if !j.fromBackup[c.Name] {
			rest.Go(func() error { return j.keepWhatIsLeft(resting, c.Name) })
		}
	}
	if err := rest.Wait(); err != nil {
		return damage.Loss{}, err
	}
	if err := j.placeUnlisted(ctx); err != nil {
		return damage.Loss{}, err
	}
	s.holds.Release(span)
	return j.outcome(), j.finish(ctx, setbacks)
}

// finish also has the overwritten cells queue the letters that they owe, most of which are in their past.
// A range that has lost its list of cells opens only as its repair ends. Any other then gives up the past that lies behind its damage.
func (j *job) finish(ctx context.Context, setbacks letters.Setbacks) error {
	// Safeguard: a repaired cell queues its lost letters again.
	queue := func(ctx context.Context) error { return j.settler.AgainFrom(ctx, j.loss.Range, j.senders(), setbacks) }
	first, second := queue, j.Finish
	if j.loss.Whole {
		first, second = second, first
	}
	if err := first(ctx); err != nil {
		return err
	}
	if err := second(ctx); err != nil {
		return err
	}
	return damage.NoteRepaired(ctx, j.kernel.Engine.FleetStore(), j.loss.Range, j.kernel.Calendar.Now())
}

// wants reports whether a cell is better off with the state of a backup that began in some second.
// One that has left no trace may have been in a lost pack. It does not come back if it has been purged since.
func (j *job) wants(ctx context.Context, p cellops.Parcel, asOf int64) (bool, error) {
	cell := p.Cell
	_, listed := j.loss.Find(cell)
	left, isLeft := j.Left(cell)
	isOlder := isLeft && !damage.BackupIsNewer(asOf, damage.Age{Second: p.Stamped, Commit: p.Commit}, damage.Age{Second: left.Stamped, Commit: left.Info.Commit})
	if !j.loss.Range.Contains(keyspace.HashOf(cell)) || !listed && !j.loss.Whole || isOlder || j.purges[cell] != nil {
		return false, nil
	}
	purged, err := purge.Last(ctx, j.kernel.Engine.FleetStore(), cellops.IDOf(cell).Check)
	return purged < asOf, err
}

func (j *job) offer(ctx context.Context, p cellops.Parcel, next func() (cellops.Chunk, error), asOf int64) error {
	ctx, release := context.WithCancel(ctx)
	defer release()
	if p.IsDeleted() {
		return j.noteFence(p, asOf)
	}
	if wanted, err := j.wants(ctx, p, asOf); !wanted || err != nil || p.Bytes == 0 {
		return cmp.Or(err, p.Unpack(io.Discard, next))
	}
	file, err := j.copier.NewSpool(ctx)
	if err == nil {
		err = p.Unpack(file, next)
	}
	if err != nil {
		return err
	}
	content, err := backup.ContentOf(ctx, j.kernel, p, file, cellops.WriteTerms{AsOf: asOf})
	if err != nil {
		return err
	}
	if placed, _, err := j.place(ctx, p.Cell, content, ageOf(p, asOf)); err != nil || placed.File.Size() == 0 { // A move has put an end to that state.
		return err
	}
	j.fromBackup[p.Cell] = true
	if left, _ := j.Left(p.Cell); j.loss.Whole && p.Commit == left.Info.Commit && p.Stamped == left.Stamped && p.Commit != 0 {
		content.LostSince = damage.LettersSince(asOf) // The backup shows that the cell had lost nothing by then.
	} else if j.loss.Whole { // A backup has no keys.
		content.Unrecorded = cmp.Or(p.Stamped, j.kernel.Calendar.Now().Unix())
	}
	return j.overwrite(ctx, p.Cell, content, ageOf(p, asOf))
}

func (j *job) keepWhatIsLeft(ctx context.Context, cell string) error {
	left, _ := j.Left(cell)
	age := damage.Age{Second: left.Stamped, Commit: left.Info.Commit}
	if kernel.IsEmpty(left.Info) {
		return j.overwrite(ctx, cell, overwrite.Content{File: overwrite.NoFile()}, age)
	}
	ctx, release := context.WithCancel(ctx)
	defer release()
	p := cellops.Parcel{Cell: cell, Commit: left.Info.Commit}
	file, err := j.copier.NewSpool(ctx)
	if err == nil {
		_, err = io.Copy(io.NewOffsetWriter(file, 0), io.NewSectionReader(j.kernel.Engine.Open(ctx, left), 0, left.Info.Bytes))
	}
	if err == nil {
		p.Bytes, err = cellfile.ShedForRepair(ctx, j.kernel.Pool, file, left.Info.Bytes)
	}
	if celldb.IsCorrupt(err) { // No store has done that, and `cell delete` ends it.
		return nil
	} else if err != nil {
		return fmt.Errorf("cell %q: %w", cell, err)
	}
	content, err := backup.ContentOf(ctx, j.kernel, p, file, cellops.WriteTerms{AsOf: left.Stamped})
	if err != nil {
		return err
	}
	return j.overwrite(ctx, cell, content, age)
}

// overwrite gives a cell the content that the repair has taken for it, whose state has an age, or none.
func (j *job) overwrite(ctx context.Context, cell string, taken overwrite.Content, age damage.Age) error {
	taken.Repairs, taken.Purges = true, j.purges[cell]
	for {
		content, sign, err := j.place(ctx, cell, taken, age)
		if err != nil {
			return err
		}
		content.LostSince = max(taken.LostSince, j.loss.LostSince)
		// It is called in the cell's turn, so a cell that has been mended and written meanwhile is left alone.
		objection := func(bool) error {
			if !j.Awaits(cell) {
				return errWhole
			}
			return sign()
		}
		err = command.WhileBusy(ctx, func() error { return j.overwriter.Transact(ctx, j.kernel, sched.Background, cell, content, objection) })
		if errors.Is(err, errWhole) {
			return nil
		} else if !errors.Is(err, record.ErrConflict) {
			return err
		}
	}
}

// outcome is the loss, with the cells that have come from the backup.
func (j *job) outcome() damage.Loss {
	loss := j.loss
	loss.Cells = slices.DeleteFunc(slices.Clone(loss.Cells), func(c damage.Cell) bool { return j.fromBackup[c.Name] })
	for name := range j.fromBackup {
		loss.Cells = append(loss.Cells, damage.Cell{Name: name, FromBackup: true})
	}
	slices.SortFunc(loss.Cells, func(a, b damage.Cell) int { return strings.Compare(a.Name, b.Name) })
	return loss
}
