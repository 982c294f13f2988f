package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"strconv"
	"strings"

	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/engine"
	"sluice.dev/sluice/internal/engine/keyspace"
	"sluice.dev/sluice/internal/node/cellops"
)

const (
	// maxResultBytes bounds the answer to an operator's query.
	maxResultBytes = 16 << 20
	// maxQueryTime is short enough that the requests which wait behind a query are not refused.
	maxQueryTime = maxCellWait / 2
)

var errSlowQuery = fmt.Errorf("the query held its cell for %v and was stopped: export the cell and query the file", maxQueryTime)

func (n *Node) mountOperations(mux *http.ServeMux) {
	rpc.Handle(mux, cellops.ListPath, n.list)
	rpc.Handle(mux, cellops.InspectPath, n.inspect)
	rpc.Handle(mux, cellops.QueryPath, n.query)
	rpc.HandleCommand(mux, cellops.DeletePath, n.delete)
	for path, handle := range map[string]func(http.ResponseWriter, *http.Request) error{
		cellops.ExportPath: n.export, cellops.ImportPath: n.importFile,
	} {
		mux.HandleFunc("POST "+path, func(w http.ResponseWriter, r *http.Request) {
			if err := handle(w, r); err != nil {
				rpc.Fail(w, err)
			}
		})
	}
}

func (n *Node) list(ctx context.Context, f cellops.Filter) (cellops.Listing, error) {
	cells, ranges, err := n.Cells(ctx)
	cells = slices.DeleteFunc(cells, func(c engine.CellInfo) bool { return c.Name <= f.After || !strings.HasPrefix(c.Name, f.Prefix) })
	slices.SortFunc(cells, func(a, b engine.CellInfo) int { return strings.Compare(a.Name, b.Name) })
	if f.Limit > 0 && f.Limit < len(cells) {
		cells = cells[:f.Limit]
	}
	return cellops.Listing{Cells: cells, Ranges: ranges}, err
}

func refuse(status int, err error) error { return &rpc.Error{Status: status, Message: err.Error()} }

var errEmptyCell = refuse(http.StatusNotFound, errors.New("the cell is empty"))

// operate runs an operator's job in the cell's turn. Its refusal may tell what
// the cell holds, so that too waits for the proof.
func operate[T any](ctx context.Context, n *Node, cell string, blind bool, run func(*Call) (T, error)) (T, error) {
	type verdict struct {
		result T
		err    error
	}
	var none T
	if err := keyspace.CheckName(cell); err != nil {
		return none, refuse(http.StatusBadRequest, err)
	}
	n.stats.touch()
	v, err := transact(ctx, n, cell, job[verdict]{
		blind: blind,
		run: func(c *Call) (verdict, error) {
			result, err := run(c)
			return verdict{result: result}, err
		},
		undone: func(_ *Call, _ verdict, failure error) (verdict, error) { return verdict{err: failure}, nil },
	})
	switch {
	case errors.Is(err, errUnproved):
		return none, refuse(http.StatusGatewayTimeout, err)
	case isMoved(err):
		return none, refuse(http.StatusMisdirectedRequest, err)
	case err != nil:
		return none, refuse(http.StatusServiceUnavailable, err)
	}
	return v.result, v.err
}

// examine is operate on a cell that must not be empty.
func examine[T any](ctx context.Context, n *Node, cell string, run func(*Call) (T, error)) (T, error) {
	return operate(ctx, n, cell, false, func(c *Call) (none T, _ error) {
		if c.view.Info().Bytes == 0 {
			return none, errEmptyCell
		}
		return run(c)
	})
}

func (n *Node) inspect(ctx context.Context, t cellops.Target) (cellops.Details, error) {
	return examine(ctx, n, t.Cell, func(c *Call) (cellops.Details, error) {
		details, err := c.DB.Describe()
		details.CellInfo, details.Node = c.view.Info(), n.name
		return details, err
	})
}

func (n *Node) query(ctx context.Context, t cellops.Target) (cellops.Result, error) {
	return examine(ctx, n, t.Cell, func(c *Call) (cellops.Result, error) {
		ctx, cancel := context.WithTimeoutCause(ctx, maxQueryTime, errSlowQuery)
		defer cancel()
		result, err := c.DB.Query(ctx, t.SQL, maxResultBytes)
		if err != nil {
			return result, refuse(http.StatusBadRequest, cmp.Or(context.Cause(ctx), err))
		}
		return result, nil
	})
}

func (n *Node) delete(ctx context.Context, t cellops.Target) error {
	return n.overwrite(ctx, t.Cell, new(engine.Change), func(empty bool) error {
		if empty {
			return errEmptyCell
		}
		return nil
	})
}

// overwrite replaces all of a cell without reading it, unless objection has one.
func (n *Node) overwrite(ctx context.Context, cell string, change *engine.Change, objection func(empty bool) error) error {
	_, err := operate(ctx, n, cell, true, func(c *Call) (struct{}, error) {
		c.replace(change)
		return struct{}{}, objection(c.view.Info().Bytes == 0)
	})
	return err
}

// export spools the file, so that a slow reader does not hold the cell, and nothing leaves before the proof.
func (n *Node) export(w http.ResponseWriter, r *http.Request) error {
	spool, err := examine(r.Context(), n, r.URL.Query().Get("cell"), func(c *Call) (*os.File, error) {
		spool, err := os.CreateTemp(n.dir, "export")
		if err != nil {
			return nil, err
		}
		context.AfterFunc(r.Context(), func() { spool.Close() })
		c.replace(nil)
		return spool, errors.Join(os.Remove(spool.Name()), c.DB.Export(spool))
	})
	if err != nil {
		return err
	}
	size, err := spool.Seek(0, io.SeekEnd)
	if err != nil {
		return err
	}
	w.Header().Set("Content-Length", strconv.FormatInt(size, 10))
	_, _ = io.Copy(w, io.NewSectionReader(spool, 0, size)) // The caller sees a cut answer as an error.
	return nil
}

// importFile checks and migrates the file before it takes the cell's turn. The whole file is one commit.
func (n *Node) importFile(_ http.ResponseWriter, r *http.Request) error {
	limit := min(n.limits.CellBytes, n.memory.limit/2)
	held := &reservation{budget: n.memory}
	defer held.release()
	file := &recorder{limit: limit, held: held}
	if _, err := io.Copy(file, r.Body); errors.Is(err, errOverloaded) {
		return refuse(http.StatusServiceUnavailable, err)
	} else if file.err != nil {
		return refuse(http.StatusRequestEntityTooLarge, fmt.Errorf("this fleet's limits allow an import of up to %d bytes", limit))
	} else if err != nil {
		return err
	}
	content, wake, err := n.pool.Import(r.Context(), file.body, n.app.Migrations)
	if err != nil {
		return refuse(http.StatusBadRequest, err)
	}
	query := r.URL.Query()
	return n.overwrite(r.Context(), query.Get("cell"), &engine.Change{Patch: content, Wake: wake}, func(empty bool) error {
		if !empty && query.Get("replace") != "true" {
			return refuse(http.StatusConflict, errors.New("the cell is not empty"))
		}
		return nil
	})
}
