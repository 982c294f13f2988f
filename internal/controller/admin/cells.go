package admin

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"sluice.dev/sluice/internal/base/frames"
	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/cluster"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/keyspace"
)

// The endpoints about cells, which the server passes on to the nodes that hold them.
const (
	ListCells   Endpoint[CellFilter, CellPage]          = "/v1/cells/list"
	InspectCell Endpoint[CellRef, cellops.Details]      = "/v1/cells/inspect"
	QueryCell   Endpoint[CellRef, cellops.Result]       = "/v1/cells/query"
	ExecCell    Endpoint[CellStatement, cellops.Effect] = "/v1/cells/exec"

	exportPath = "/v1/cells/export"
)

// CellRef names a cell and, for a query, the SQL.
type CellRef struct {
	Ref
	Pin
	cellops.Target
}

// CellStatement is SQL that writes to a cell.
type CellStatement struct {
	CellRef
	// Key is random, and the same in each attempt: the statement takes effect once.
	Key string `json:"key"`
	// MayRepeat is as in a cellops.Statement.
	MayRepeat bool `json:"mayRepeat,omitempty"`
}

// Export copies a cell to w, as a SQLite file.
func (c *Client) Export(ctx context.Context, cell CellRef, w io.Writer) error {
	return download(ctx, c, exportPath, cell, w)
}

func (s *server) mountCells() {
	serve(s, ListCells, touches(Admin, "cell list"), s.listCells)
	serve(s, InspectCell, touches(Admin, "cell inspect").onDashboard(), func(ctx context.Context, c CellRef) (cellops.Details, error) {
		return atHolder(ctx, s, c, func(ctx context.Context, n cellops.Node) (cellops.Details, error) { return n.Inspect(ctx, c.Cell) })
	})
	serve(s, QueryCell, touches(Admin, "cell query"), func(ctx context.Context, c CellRef) (cellops.Result, error) {
		return atHolder(ctx, s, c, func(ctx context.Context, n cellops.Node) (cellops.Result, error) {
			return n.QueryAt(ctx, s.targetOf(c))
		})
	})
	serve(s, ExecCell, acts(Admin, "cell exec"), func(ctx context.Context, c CellStatement) (cellops.Effect, error) {
		statement := cellops.Statement{Target: c.Target, Key: c.Key, MayRepeat: c.MayRepeat}
		return atHolder(ctx, s, c.CellRef, func(ctx context.Context, n cellops.Node) (cellops.Effect, error) { return n.Exec(ctx, statement) })
	})
	serveStream(s, exportPath, touches(Admin, "cell export"), s.exportCell)
	s.mountOverwrites()
	s.mountBulk()
	s.mountRuns()
}

// exportSilence is how long a node that has begun to send an export, and so has all of it on its disk, may send nothing.
const exportSilence = 20 * time.Second

var errSilentExport = errors.New("the cell's node has stopped sending the export")

// exportCell leaves a node that has lost the cell only until the file begins. From then on the file is whole, wherever the cell goes.
func (s *server) exportCell(ctx context.Context, c CellRef, w io.Writer) error {
	sending, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	file, err := atHolder(ctx, s, c, func(holding context.Context, n cellops.Node) (io.ReadCloser, error) {
		defer context.AfterFunc(holding, func() { cancel(nil) })()
		return n.ExportAt(sending, s.targetOf(c))
	})
	if err != nil {
		return err
	}
	defer file.Close()
	f, err := s.Controller.Fleet(c.Fleet)
	if err != nil {
		return err
	}
	if f.Parent != "" {
		w = frames.Limit(w, 2*int64(max(f.Config.Limits.Cell, fleet.DefaultLimits().Cell))) // The limit may have been lowered.
	}
	_, err = io.Copy(w, impatientReader{file, func() { cancel(errSilentExport) }})
	return err
}

// impatientReader calls giveUp if a read takes exportSilence.
type impatientReader struct {
	io.Reader
	giveUp func()
}

func (r impatientReader) Read(p []byte) (int, error) {
	defer time.AfterFunc(exportSilence, r.giveUp).Stop()
	return r.Reader.Read(p)
}

// A preview's node may answer with anything, at any length.
const (
	previewAnswerBytes = 2 << 20
	// previewCellPage is as many cells as fit in that, whatever their names.
	previewCellPage = 1000
)

// fleetWithCells refuses a fleet whose nodes the caller cannot call.
func (s *server) fleetWithCells(ctx context.Context, name string) (fleet.Fleet, error) {
	f, err := s.Controller.Fleet(name)
	switch {
	case err != nil:
		return f, err
	case !callerOf(ctx).owns(f):
		return f, fleet.ErrUnknown
	case len(f.Releases) == 0 || f.Deleted:
		return f, fleet.ConflictError(name + " has no cells: it has no release yet, or is being deleted")
	}
	return f, nil
}

// nodeClient returns a client for a fleet's nodes, whose idle connections are dropped when ctx ends.
func (s *server) nodeClient(ctx context.Context, name string) (*rpc.Client, error) {
	f, err := s.fleetWithCells(ctx, name)
	if err != nil {
		return nil, err
	}
	client := rpc.NewClient(s.Cluster.Credentials(cluster.Nodes(f.ID)))
	context.AfterFunc(ctx, client.Close)
	if f.Parent != "" {
		client = client.Limit(previewAnswerBytes)
	}
	return client, nil
}

// atHolder calls a cell's node, for as long as that is what the node is.
func atHolder[T any](ctx context.Context, s *server, c CellRef, call func(context.Context, cellops.Node) (T, error)) (result T, err error) {
	if err := keyspace.CheckName(c.Cell); err != nil {
		return result, invalid("%v", err)
	}
	client, err := s.nodeClient(ctx, c.Fleet)
	if err == nil { // The client can reach only the fleet that had the name just now.
		err = s.checkPin(c, c.Fleet)
	}
	if err == nil {
		err = s.checkPoint(ctx, c)
	}
	if err != nil {
		return result, err
	}
	hash := keyspace.HashOf(c.Cell)
	spot := keyspace.At(hash, keyspace.MaxDepth)
	holders, err := s.Controller.Holders(ctx, c.Fleet, spot)
	if err != nil {
		return result, err
	}
	_, holder, held := keyspace.Lookup(holders, hash, keyspace.MaxDepth)
	if !held {
		return result, tryAgain("no node holds the cell")
	}
	ctx, stop := s.whileHolds(ctx, c.Fleet, holder, spot)
	defer stop()
	result, err = call(ctx, cellops.Node{Client: client, Addr: holder.Addr})
	return result, fromNode(holder.Name, err)
}

func tryAgain(reason string) error {
	return &rpc.Error{Status: http.StatusServiceUnavailable, Message: reason}
}

// fromNode tells the client to try again if the node has lost the cell, is itself lost, or has yet to see that the leader shares its store.
func fromNode(name string, err error) error {
	refusal, refused := errors.AsType[*rpc.Error](err)
	lasting := refused && refusal.Status != http.StatusMisdirectedRequest && refusal.Status != rpc.StatusUnproved
	if err == nil || errors.Is(err, rpc.ErrTooLong) || errors.As(err, &final{}) || lasting {
		return err
	}
	return tryAgain(fmt.Sprintf("node %s: %v", name, err))
}
