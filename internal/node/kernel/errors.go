package kernel

import (
	"errors"
	"fmt"

	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/engine"
	"sluice.dev/sluice/internal/node/app"
	"sluice.dev/sluice/internal/node/sched"
	"sluice.dev/sluice/internal/protocol/link"
)

var (
	// ErrUnproved is the only error of Transact after which the job may have taken effect.
	ErrUnproved = errors.New("the node could not confirm that the transaction is saved")

	// ErrSetAside undoes a job that has not failed.
	ErrSetAside = errors.New("the transaction was undone")

	// ErrSocketLimit refuses a socket to a cell that has as many as the release allows.
	ErrSocketLimit = fmt.Errorf("%w: it has its limit", sched.ErrOverloaded)

	ErrTimeout    = errors.New("the handler ran out of time")
	ErrSlowStore  = errors.New("the cell could not be read in time")
	errTenureOver = errors.New("the cell is moving to another node")
	ErrGoexit     = errors.New("the handler's goroutine exited")
	errReturned   = errors.New("the handler has returned")
)

// Refusal is a job's failure that is no fault of the app's. The job is not settled or counted, and may come again.
type Refusal string

func (r Refusal) Error() string { return string(r) }

// isRefusal reports whether a job's failure is passed to its caller as it is.
func isRefusal(err error) bool {
	_, refusal := errors.AsType[Refusal](err)
	_, stalled := errors.AsType[app.StalledError](err)
	return refusal || stalled || errors.Is(err, sched.ErrOverloaded) || errors.Is(err, errCellUnfit)
}

// IsLasting reports whether a job was refused for a cause in its own cell or its own work, which need not pass. The cell's other jobs may succeed meanwhile.
// The rest of Commit's refusals say that the node is busy, cannot reach the store, or has lost the cell.
func IsLasting(err error) bool {
	_, refusal := errors.AsType[Refusal](err)
	return refusal || errors.Is(err, errCellUnfit) || errors.Is(err, engine.ErrFull) || errors.Is(err, record.ErrDamaged)
}

// crowdedError means that a job found its cell full, and that it may fit once what Sluice keeps there has made room.
type crowdedError struct{ excess int64 }

var errCrowded = errors.New("the cell is full of recorded answers or undelivered messages")

func (crowdedError) Error() string { return errCrowded.Error() }
func (crowdedError) Unwrap() error { return errCrowded }

// openError means that a cell's file could not be opened as a database.
type openError struct{ error }

func (e openError) Unwrap() error { return e.error }

// Refusal translates an error of the engine's, which had no effect.
func (k *Live) Refusal(err error) error {
	switch {
	case errors.Is(err, ErrTimeout):
		return ErrSlowStore
	case !IsMoved(err) && k.Engine.Context().Err() != nil:
		return &engine.MovedError{} // Another node will have the cell soon.
	}
	return err
}

// OutcomeOf says what an error of Transact means to a gateway.
func OutcomeOf(err error) *link.Response {
	if errors.Is(err, ErrUnproved) {
		return &link.Response{Outcome: link.Unknown, Reason: err.Error()}
	}
	if moved, ok := errors.AsType[*engine.MovedError](err); ok {
		return &link.Response{Outcome: link.Moved, Routes: moved.Routes}
	}
	if fenced, ok := errors.AsType[FencedError](err); ok && !fenced.HasMoved() || errors.Is(err, sched.ErrHeldUp) {
		return link.Postpone(err.Error())
	}
	return &link.Response{Outcome: link.Refused, Reason: err.Error()}
}

// IsMoved reports whether the node does not serve the cell.
func IsMoved(err error) bool {
	_, moved := errors.AsType[*engine.MovedError](err)
	return moved
}

// IsDamage reports whether a cell can only be overwritten blindly.
func IsDamage(err error) bool {
	return errors.Is(err, record.ErrDamaged) || errors.As(err, new(openError))
}
