package command

import (
	"context"
	"errors"
	"fmt"
	"net/http"

	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/engine"
	"sluice.dev/sluice/internal/node/kernel"
	"sluice.dev/sluice/internal/node/sched"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/keyspace"
)

// Refuse returns the error with which a call gets that status.
func Refuse(status int, err error) error { return &rpc.Error{Status: status, Message: err.Error()} }

// ErrEmptyCell refuses a command about a cell that does not exist.
var ErrEmptyCell = Refuse(http.StatusNotFound, errors.New("the cell is empty"))

// verdict is the end of an operator's job. Its refusal may tell what the cell holds, so that too waits for the proof.
type verdict[T any] struct {
	result  T
	refusal error
}

func jobOf[T any](run func(*kernel.Call) (T, error)) kernel.Job[verdict[T]] {
	return kernel.Job[verdict[T]]{
		Run: func(c *kernel.Call) (verdict[T], error) {
			result, err := run(c)
			return verdict[T]{result: result}, err
		},
		Undone: func(_ *kernel.Call, _ verdict[T], failure error) (verdict[T], error) {
			return verdict[T]{refusal: failure}, nil
		},
	}
}

// Operate runs an operator's job in the cell's turn.
func Operate[T any](ctx context.Context, k *kernel.Live, class sched.Class, cell string, blind bool, run func(*kernel.Call) (T, error)) (none T, refusal, err error) {
	if refusal := CheckName(cell); refusal != nil {
		return none, refusal, nil
	}
	k.Stats.Visit()
	job := jobOf(run)
	job.Blind = blind
	v, err := kernel.Transact(ctx, k, class, cell, job)
	return v.result, v.refusal, err
}

// ForOperator turns the errors of Operate into one answer. A job that only reads can go to the cell's next holder.
func ForOperator(refusal, err error, writes bool) error {
	switch {
	case errors.Is(err, kernel.ErrUnproved) && writes:
		return Refuse(http.StatusGatewayTimeout, fmt.Errorf("this may or may not have taken effect: %w", err))
	case errors.Is(err, kernel.ErrUnproved), kernel.IsMoved(err):
		return Refuse(http.StatusMisdirectedRequest, err)
	case errors.As(err, new(kernel.FencedError)):
		return Refuse(http.StatusConflict, err)
	case errors.Is(err, engine.ErrFull): // Callers take a 503 for a busy node, and wait.
		return Refuse(http.StatusInsufficientStorage, err)
	case err != nil:
		return Refuse(http.StatusServiceUnavailable, err)
	}
	return refusal
}

// Examine is Operate for reading a cell that must not be empty.
func Examine[T any](ctx context.Context, k *kernel.Live, class sched.Class, cell string, run func(*kernel.Call) (T, error)) (T, error) {
	result, refusal, err := Operate(ctx, k, class, cell, false, unlessEmpty(run))
	return result, ForOperator(refusal, err, false)
}

// Scan is Examine on a snapshot. It holds up none of the cell's other work, and so may take until ctx ends.
func Scan[T any](ctx context.Context, k *kernel.Live, class sched.Class, cell string, run func(*kernel.Call) (T, error)) (none T, _ error) {
	if refusal := CheckName(cell); refusal != nil {
		return none, refusal
	}
	k.Stats.Visit()
	result, refusal, err := Peruse(ctx, k, class, cell, run)
	return result, ForOperator(refusal, err, false)
}

// Peruse is Scan with its errors apart, as Operate has them.
func Peruse[T any](ctx context.Context, k *kernel.Live, class sched.Class, cell string, run func(*kernel.Call) (T, error)) (_ T, refusal, err error) {
	v, proof, err := kernel.Read(ctx, k, class, cell, kernel.ReadJob[verdict[T]]{Job: jobOf(unlessEmpty(run)), Scans: true})
	// Safeguard: an operator's read waits for the commits that it shows.
	if err == nil {
		err = kernel.Prove(ctx, proof)
	}
	return v.result, v.refusal, err
}

func unlessEmpty[T any](run func(*kernel.Call) (T, error)) func(*kernel.Call) (T, error) {
	return func(c *kernel.Call) (none T, _ error) {
		if kernel.IsEmpty(c.View.Info()) {
			return none, ErrEmptyCell
		}
		return run(c)
	}
}

// IsGone reports whether Examine failed because the node no longer has anything of the cell.
func IsGone(err error) bool {
	refusal, ok := errors.AsType[*rpc.Error](err)
	return ok && (refusal.Status == http.StatusNotFound || refusal.Status == http.StatusMisdirectedRequest)
}

// AboutPast is ForOperator for the errors of a Historian. What it changed, if anything, must be safe to repeat.
func AboutPast(err error) error {
	switch {
	case errors.As(err, new(*rpc.Error)):
		return err
	case errors.Is(err, cellops.ErrOutsideHistory), errors.Is(err, cellops.ErrUnknownRelease):
		return Refuse(http.StatusBadRequest, err)
	case errors.Is(err, engine.ErrFull):
		return Refuse(http.StatusConflict, err)
	case errors.Is(err, record.ErrDamaged):
		return Refuse(http.StatusUnprocessableEntity, err)
	}
	return ForOperator(nil, err, false)
}

// CheckName refuses a name that no cell can have.
func CheckName(cell string) error {
	if err := keyspace.CheckName(cell); err != nil {
		return Refuse(http.StatusBadRequest, err)
	}
	return nil
}

// MountStream serves a call whose request or answer is a stream of bytes.
func MountStream(mux *http.ServeMux, path string, handle func(http.ResponseWriter, *http.Request) error) {
	mux.HandleFunc("POST "+path, func(w http.ResponseWriter, r *http.Request) {
		if err := handle(w, r); err != nil {
			rpc.Fail(w, err)
		}
	})
}
