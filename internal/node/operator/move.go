package operator

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/node/app"
	"sluice.dev/sluice/internal/node/celldb"
	"sluice.dev/sluice/internal/node/celldb/answerdb"
	"sluice.dev/sluice/internal/node/celldb/cellfile"
	"sluice.dev/sluice/internal/node/celldb/fencedb"
	"sluice.dev/sluice/internal/node/celldb/maildb"
	"sluice.dev/sluice/internal/node/celldb/socketdb"
	"sluice.dev/sluice/internal/node/command"
	"sluice.dev/sluice/internal/node/kernel"
	"sluice.dev/sluice/internal/node/overwrite"
	"sluice.dev/sluice/internal/node/reply"
	"sluice.dev/sluice/internal/node/restore"
	"sluice.dev/sluice/internal/node/sched"
	"sluice.dev/sluice/internal/node/snapshot"
	"sluice.dev/sluice/internal/node/timers"
	"sluice.dev/sluice/internal/protocol/cellmove"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/purge"
)

var (
	errMailWaits = conflict(errors.New("the cell has mail to deliver: `sluice cell inspect` counts it"))
	errHeld      = conflict(errors.New("a restore holds the cell"))
	errNotFrozen = conflict(errors.New("the cell is no longer frozen for this move"))
)

func conflict(err error) error { return command.Refuse(http.StatusConflict, err) }

// Mover carries out a node's part in moving cells between fleets. Package cellmove has the rules.
type Mover struct {
	kernel     *kernel.Live
	copier     *snapshot.Copier
	overwriter *overwrite.Writer
	isHeld     func(cell string) bool
}

func (m *Mover) mount(mux *http.ServeMux) {
	rpc.Handle(mux, cellmove.OrderPath, m.Do)
	rpc.Handle(mux, cellmove.MailPath, m.SenderTo)
	rpc.HandleStream(mux, cellmove.SendPath, m.Send)
	command.MountStream(mux, cellmove.TakePath, func(_ http.ResponseWriter, r *http.Request) error {
		return m.Take(r.Context(), cellmove.ParseDelivery(r.URL.Query()), r.Body)
	})
}

// Do carries out an order in one transaction.
func (m *Mover) Do(ctx context.Context, call cellmove.Call) (cellmove.State, error) {
	if call.Step != cellmove.Look {
		err := m.step(ctx, call.Cell, func(c *kernel.Call, state cellmove.State) (cellmove.Effect, error) {
			effect, err := call.Apply(state, rand.Text(), c.View.Age())
			if err != nil {
				return effect, conflict(err)
			} else if !effect.Changes {
				return effect, nil
			}
			return effect, m.carryOut(c, call.Step, effect)
		})
		if err != nil {
			return cellmove.State{}, err
		}
	}
	return m.look(ctx, call.Cell, call.EndsTurn())
}

func (m *Mover) carryOut(c *kernel.Call, step cellmove.Step, e cellmove.Effect) (err error) {
	c.SetsFence(e.Fence)
	if e.Purges {
		return m.overwriter.Apply(c, overwrite.Content{File: overwrite.NoFile(), Purge: purge.NewID(), Fence: e.Fence, Travels: step != cellmove.Forget}, nil)
	}
	// A fence changes nothing that a restore should undo. The cell's timers are due again once it has none.
	c.Origin, c.RenewsWake = &cellops.Origin{Maker: cellops.ByUpkeep}, true
	c.StaysEmpty = kernel.IsEmpty(c.View.Info()) // A repair may have left only the fence.
	switch step {
	case cellmove.Freeze:
		err = m.mayFreeze(c)
	case cellmove.Leave:
		c.Overwrites = true // That ends its tasks.
		err = closeSockets(c)
	case cellmove.Open:
		c.Origin = &cellops.Origin{Maker: cellops.ByOperator, Impact: cellops.Replaced}
		err = fencedb.Of(c.DB).NoteArrival(c.View.Info().Commit)
	}
	if err != nil {
		return err
	}
	return fencedb.Of(c.DB).SetFence(e.Fence)
}

func (m *Mover) mayFreeze(c *kernel.Call) error {
	if m.isHeld(c.Cell) {
		return errHeld
	}
	waits, err := maildb.OutboxOf(c.DB).HasToDeliver(c.Cell)
	if waits {
		return errMailWaits
	}
	return err
}

func closeSockets(c *kernel.Call) error {
	all, err := socketdb.Of(c.DB).All()
	for i := 0; i < len(all) && err == nil; i++ {
		err = socketdb.Of(c.DB).Remove(all[i].ID)
	}
	return err
}

// Send writes the file of a frozen cell, as it is.
func (m *Mover) Send(ctx context.Context, call cellmove.Call, w io.Writer) error {
	file, size, err := m.copier.Copy(ctx, sched.Request, call.Cell)
	if err == nil {
		_, err = m.frozenFence(ctx, file, size, call.Move)
	}
	if err == nil {
		_, err = io.Copy(w, io.NewSectionReader(file, 0, size))
	}
	return err
}

func (m *Mover) frozenFence(ctx context.Context, file io.ReaderAt, size int64, move string) (cellmove.Fence, error) {
	fence, err := cellfile.FenceOf(ctx, m.kernel.Pool, file, size)
	if err == nil && (fence.Phase != cellmove.Leaving || fence.Move != move) {
		err = errNotFrozen
	}
	return fence, err
}

// Take saves a copy as a cell that is Arriving.
func (m *Mover) Take(ctx context.Context, d cellmove.Delivery, body io.Reader) error {
	file, err := m.receive(ctx, d, body)
	if err != nil {
		return err
	}
	frozen, err := m.frozenFence(ctx, file, d.Bytes, d.Move)
	if err != nil {
		return command.Refuse(http.StatusBadRequest, err)
	}
	now, refusal, err := command.Operate(ctx, m.kernel, sched.Request, d.Cell, false, func(c *kernel.Call) (answerdb.Moment, error) { return c.View.Now(), nil })
	if err := command.ForOperator(refusal, err, false); err != nil {
		return err
	}
	size, keys, err := cellfile.Naturalize(ctx, m.kernel.Pool, file, d.Bytes, d.From, frozen, now)
	if err != nil {
		return overwrite.ImportRefusal(err)
	}
	o := overwrite.Content{File: io.NewSectionReader(file, 0, size), Key: "move " + d.Move, Receipt: reply.Overwritten, Travels: true}
	o.Answers = keys
	err = m.step(ctx, d.Cell, func(c *kernel.Call, state cellmove.State) (cellmove.Effect, error) {
		return m.arrive(c, state, d.Copy, o)
	})
	if err == nil {
		_, err = m.look(ctx, d.Cell, false)
	}
	return err
}

// receive returns a whole file that the app can serve. It lasts until ctx ends.
func (m *Mover) receive(ctx context.Context, d cellmove.Delivery, body io.Reader) (celldb.Spool, error) {
	if limit := m.kernel.Limits.CellBytes; d.Bytes > limit && (d.Limit == 0 || d.Limit > limit) {
		return nil, command.Refuse(http.StatusRequestEntityTooLarge, fmt.Errorf("the cell is over the new fleet's limits.cell of %d bytes", limit))
	}
	file, err := m.copier.NewSpool(ctx)
	if err != nil {
		return nil, err
	}
	switch size, err := io.Copy(file, io.LimitReader(body, d.Bytes+1)); {
	case errors.As(err, new(*fs.PathError)):
		return nil, overwrite.ImportRefusal(err)
	case err != nil:
		return nil, err
	case size != d.Bytes:
		return nil, command.Refuse(http.StatusBadRequest, fmt.Errorf("the copy has %d bytes, and the cell %d", size, d.Bytes))
	}
	if had, err := celldb.MigrationsOf(file); err != nil {
		return nil, overwrite.ImportRefusal(err)
	} else if known := max(len(m.kernel.App.Migrations), d.Migrations); had > known {
		return nil, conflict(fmt.Errorf("the cell has had %d migrations, and the new fleet only %d of them", had, known))
	}
	return file, nil
}

// arrive does nothing for a copy that has come before, even if the cell has been opened and deleted since.
func (m *Mover) arrive(c *kernel.Call, state cellmove.State, copied cellmove.Copy, o overwrite.Content) (none cellmove.Effect, err error) {
	if o.HasTakenEffect(c) {
		return none, nil
	}
	switch o.Fence, err = copied.Arrival(state); {
	case err != nil:
		return none, conflict(err)
	case o.Fence.Phase == "":
		return none, nil
	case m.isHeld(c.Cell):
		return none, errHeld
	}
	c.SetsFence(o.Fence)
	return cellmove.Effect{Changes: true, Fence: o.Fence}, m.overwriter.Apply(c, o, nil)
}

// SenderTo returns one of the node's other cells in which letters wait for a cell, or none. Such a sender wakes within its longest wait.
func (m *Mover) SenderTo(ctx context.Context, cell string) (string, error) {
	if !m.kernel.App.Has(app.OnMail) {
		return "", nil
	}
	for _, sender := range m.kernel.Engine.Due(m.kernel.Calendar.ForTimers().Add(timers.Retry.Most + clock.Tolerance).UnixMilli()) {
		waits, err := restore.InPresent(ctx, m.kernel, sender, func(c *kernel.Call) (bool, error) {
			sent, err := maildb.OutboxOf(c.DB).SentTo(cellops.IDOf(cell), cell)
			return len(sent.Waiting) > 0, err
		})
		if err := restore.UnlessUnreadable(err); err != nil {
			return "", command.ForOperator(nil, err, false)
		} else if waits && sender != cell {
			return sender, nil
		}
	}
	return "", nil
}
