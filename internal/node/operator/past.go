package operator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"sluice.dev/sluice/internal/node/celldb"
	"sluice.dev/sluice/internal/node/command"
	"sluice.dev/sluice/internal/node/kernel"
	"sluice.dev/sluice/internal/node/restore"
	"sluice.dev/sluice/internal/node/sched"
	"sluice.dev/sluice/internal/node/snapshot"
	"sluice.dev/sluice/internal/protocol/cellops"
)

// maxPastQueryTime may be long, since no request waits behind a query of the past.
const maxPastQueryTime = 20 * time.Second

var errSlowPastQuery = fmt.Errorf("the query took %v and was stopped: export the cell and query the file", maxPastQueryTime)

func (op *Commands) cellHistory(ctx context.Context, t cellops.Target) (cellops.History, error) {
	if err := command.CheckName(t.Cell); err != nil {
		return cellops.History{}, err
	}
	op.kernel.Stats.Visit()
	history, err := op.kernel.Engine.History(ctx, t.Cell)
	return history, command.AboutPast(err)
}

// existing is FormerOf for an operator who reads a cell, which must have existed.
func (op *Commands) existing(ctx context.Context, t cellops.Target) (restore.Former, error) {
	op.kernel.Stats.Visit()
	var was restore.Former
	err := command.CheckName(t.Cell)
	if err == nil {
		t.Past, err = op.restorer.PointShown(ctx, t)
	}
	if err == nil {
		was, err = op.restorer.FormerOf(ctx, t)
	}
	if err == nil && kernel.IsEmpty(was.Info()) {
		err = command.Refuse(http.StatusNotFound, errors.New("the cell did not exist then"))
	}
	return was, command.AboutPast(err)
}

func (op *Commands) queryPast(ctx context.Context, t cellops.Target) (none cellops.Result, _ error) {
	ctx, cancel := context.WithTimeoutCause(ctx, maxPastQueryTime, errSlowPastQuery)
	defer cancel()
	was, err := op.existing(ctx, t)
	if err != nil {
		return none, err
	}
	file := &snapshot.WatchedFile{ReaderAt: was}
	session, err := op.kernel.Pool.Open(ctx, file, was.Info().Bytes)
	var result cellops.Result
	if err == nil {
		defer session.Close()
		result, err = session.Query(ctx, t.SQL, maxResultBytes)
	}
	switch {
	case err == nil:
		return result, nil
	case file.Err != nil && ctx.Err() == nil:
		return none, command.AboutPast(file.Err)
	}
	return none, command.Refuse(http.StatusBadRequest, cmp.Or(context.Cause(ctx), err))
}

// copyAt is Copy for a target that may be in the past.
func (op *Commands) copyAt(ctx context.Context, t cellops.Target) (celldb.Spool, int64, error) {
	if t.Past.IsZero() {
		return op.copier.Copy(ctx, sched.Request, t.Cell)
	}
	was, err := op.existing(ctx, t)
	if err != nil {
		return nil, 0, err
	}
	file, err := op.restorer.CopyPast(ctx, was, restore.Unmetered)
	return file, was.Info().Bytes, command.AboutPast(err)
}
