package operator

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"strconv"

	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/node/answers"
	"sluice.dev/sluice/internal/node/command"
	"sluice.dev/sluice/internal/node/kernel"
	"sluice.dev/sluice/internal/node/overwrite"
	"sluice.dev/sluice/internal/node/reply"
	"sluice.dev/sluice/internal/node/sched"
	"sluice.dev/sluice/internal/protocol/cellops"
)

var errSlowExec = fmt.Errorf("the statement held its cell for %v and was undone: change fewer rows at a time", maxQueryTime)

// Exec does not migrate the cell, so that it can repair one whose migration fails.
func (op *Commands) Exec(ctx context.Context, s cellops.Statement) (cellops.Effect, error) {
	if s.Key == "" {
		return cellops.Effect{}, command.Refuse(http.StatusBadRequest, errors.New("a statement needs a key, which is the same in each attempt"))
	}
	effect, refusal, err := command.Operate(ctx, op.kernel, sched.Request, s.Cell, false, func(c *kernel.Call) (cellops.Effect, error) { return execOnce(c, s) })
	if refusal != nil && !errors.As(refusal, new(*rpc.Error)) {
		refusal = command.Refuse(http.StatusBadRequest, refusal)
	}
	// Its key lets it go to the cell's next holder, as a read may.
	return effect, command.ForOperator(refusal, err, false)
}

// execOnce records its effect as a request does its answer, in the same commit.
func execOnce(c *kernel.Call, s cellops.Statement) (none cellops.Effect, _ error) {
	name, sum := []byte(reply.StatementPrefix+reply.Digest(nil, s.Key)), reply.Digest(nil, s.SQL)
	switch record, err := c.Recall(name); {
	case err != nil:
		return none, err
	case record != nil:
		return repeatedEffect(record, sum)
	case kernel.IsEmpty(c.View.Info()):
		return none, command.ErrEmptyCell
	case s.MayRepeat && overwrite.HasLostKeys(c):
		return none, overwrite.ErrKeysLost
	}
	ctx, cancel := context.WithTimeoutCause(c.Context(), maxQueryTime, errSlowExec)
	defer cancel()
	defer c.AbandonAfter(abandonQueryTime, errSlowExec)()
	c.ByOperator = true
	rows, err := c.DB.Exec(ctx, s.SQL)
	if err != nil {
		return none, cmp.Or(context.Cause(ctx), err)
	}
	return cellops.Effect{Rows: rows}, answers.Remember(c, name, reply.Answer{Digest: sum, Body: strconv.AppendInt(nil, rows, 10)}, reply.KeyLifetime)
}

func repeatedEffect(record []byte, sum string) (none cellops.Effect, _ error) {
	if bytes.Equal(record, reply.Overwritten) {
		return none, command.Refuse(http.StatusConflict, errors.New("the statement took effect, and the cell has been deleted or replaced since"))
	}
	first, err := reply.Decode(record)
	if err != nil {
		return none, err
	}
	if first.Digest != sum {
		return none, command.Refuse(http.StatusConflict, errors.New("this key was used for another statement"))
	}
	rows, err := strconv.ParseInt(string(first.Body), 10, 64)
	return cellops.Effect{Rows: rows, Repeated: true}, err
}
