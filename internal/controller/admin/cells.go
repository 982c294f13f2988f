package admin

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"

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

	exportPath                         = "/v1/cells/export"
	importPath                         = "/v1/cells/import"
	deleteCell Endpoint[CellRef, None] = "/v1/cells/delete"

	// These take a key. They are apart because a controller of protocol 3 would ignore it.
	importOncePath                              = "/v1/cells/import-once"
	deleteCellOnce Endpoint[cellDeletion, None] = "/v1/cells/delete-once"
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
}

// cellDeletion has a key, under which it takes effect once.
type cellDeletion struct {
	CellRef
	Key string `json:"key"`
}

// Export copies a cell to w, as a SQLite file.
func (c *Client) Export(ctx context.Context, cell CellRef, w io.Writer) error {
	return download(ctx, c, exportPath, cell, w)
}

// ImportOptions allow for a cell that is not empty, and for a file that does not fit the app.
type ImportOptions struct {
	Replace, Force bool
	// Key, unless it is empty, keeps a repeat within ten minutes from having any effect.
	Key string
}

// Import makes a SQLite file the content of a cell.
func (c *Client) Import(ctx context.Context, cell CellRef, file *io.SectionReader, options ImportOptions) error {
	query := cellops.ImportTerms{Cell: cell.Cell, Replace: options.Replace, Force: options.Force, Key: options.Key}.Query()
	query.Set("fleet", cell.Fleet)
	query.Set("id", cell.ID)
	query.Set(callParameter, rand.Text())
	return c.do(ctx, func(ctx context.Context, addr string) error {
		body := io.NewSectionReader(file, 0, file.Size())
		if options.Key != "" {
			return keyNeeds(newController, c.post(ctx, addr, importOncePath+"?"+query.Encode(), body))
		}
		return atMostOnce(c.post(ctx, addr, importPath+"?"+query.Encode(), body))
	})
}

// DeleteCell empties a cell.
func (c *Client) DeleteCell(ctx context.Context, cell CellRef) error {
	path := newCall(string(deleteCell))
	return c.do(ctx, func(ctx context.Context, addr string) error {
		return atMostOnce(rpc.Command(ctx, c.rpc, addr, path, cell))
	})
}

// DeleteCellOnce is DeleteCell under a key, which keeps a repeat within ten minutes from having any effect.
func (c *Client) DeleteCellOnce(ctx context.Context, cell CellRef, key string) error {
	_, err := deleteCellOnce.Call(ctx, c, cellDeletion{cell, key})
	return keyNeeds(newController, err)
}

const (
	newController = "the leading controller to be upgraded"
	newNode       = "the app to be rebuilt with this version of Sluice"
)

// keyNeeds explains the answer of a process that does not know the paths that take a key.
func keyNeeds(what string, err error) error {
	if refusal, refused := errors.AsType[*rpc.Error](err); refused && refusal.Status == http.StatusNotFound && strings.Contains(refusal.Message, "page not found") {
		return &rpc.Error{Status: http.StatusPreconditionFailed, Message: "--key needs " + what + "; nothing was changed"}
	}
	return err
}

// atMostOnce stops the repeat of a call that may have taken effect: that would destroy what was written in between.
func atMostOnce(err error) error {
	if err == nil || errors.As(err, new(*rpc.Error)) || isDialError(err) {
		return err
	}
	return final{fmt.Errorf("the answer was lost, so this may or may not have taken effect: %w", err)}
}

func isDialError(err error) bool {
	failure, ok := errors.AsType[*net.OpError](err)
	return ok && failure.Op == "dial"
}

func (s *server) mountCells() {
	serve(s, ListCells, touches(Admin, "cell list"), s.listCells)
	serve(s, InspectCell, touches(Admin, "cell inspect"), func(ctx context.Context, c CellRef) (cellops.Details, error) {
		return atHolder(ctx, s, c, func(n cellops.Node) (cellops.Details, error) { return n.Inspect(ctx, c.Cell) })
	})
	serve(s, QueryCell, touches(Admin, "cell query"), func(ctx context.Context, c CellRef) (cellops.Result, error) {
		return atHolder(ctx, s, c, func(n cellops.Node) (cellops.Result, error) { return n.QueryAt(ctx, c.Target) })
	})
	serve(s, ExecCell, touches(Admin, "cell exec"), func(ctx context.Context, c CellStatement) (cellops.Effect, error) {
		statement := cellops.Statement{Target: c.Target, Key: c.Key}
		return atHolder(ctx, s, c.CellRef, func(n cellops.Node) (cellops.Effect, error) { return n.Exec(ctx, statement) })
	})
	serve(s, deleteCell, touches(Admin, "cell delete"), func(ctx context.Context, c CellRef) (None, error) {
		return atHolder(ctx, s, c, func(n cellops.Node) (None, error) { return None{}, atMostOnce(n.Delete(ctx, c.Cell)) })
	})
	serve(s, deleteCellOnce, touches(Admin, "cell delete"), func(ctx context.Context, d cellDeletion) (None, error) {
		if d.Key == "" {
			return None{}, errNoKey
		}
		return atHolder(ctx, s, d.CellRef, func(n cellops.Node) (None, error) {
			return None{}, keyNeeds(newNode, n.DeleteOnce(ctx, cellops.Deletion{Cell: d.Cell, Key: d.Key}))
		})
	})
	serveStream(s, exportPath, touches(Admin, "cell export"), func(ctx context.Context, c CellRef, w io.Writer) error {
		file, err := atHolder(ctx, s, c, func(n cellops.Node) (io.ReadCloser, error) { return n.ExportAt(ctx, c.Target) })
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
		_, err = io.Copy(w, file)
		return err
	})
	for _, path := range []string{importPath, importOncePath} {
		serveUpload(s, path, touches(Admin, "cell import").orPreviewToken(ownPreview), cellsPatience, parseImport, s.importCell)
	}
}

var errNoKey = invalid("this call needs a key that is the same in each attempt")

func (s *server) importCell(ctx context.Context, c cellImport, file io.Reader) error {
	f, err := s.Controller.Fleet(c.Fleet)
	if err != nil {
		return err
	}
	c.terms.Migrations = len(f.Progress.Migrations)
	_, err = atHolder(ctx, s, c.CellRef, func(n cellops.Node) (None, error) {
		err := n.Import(ctx, c.terms, file)
		if c.terms.Key != "" {
			return None{}, keyNeeds(newNode, err)
		}
		return None{}, atMostOnce(err)
	})
	return err
}

type cellImport struct {
	CellRef
	terms cellops.ImportTerms
}

func parseImport(r *http.Request) cellImport {
	query := r.URL.Query()
	terms := cellops.ParseImport(query)
	return cellImport{CellRef{Ref{query.Get("fleet")}, Pin{query.Get("id")}, cellops.Target{Cell: terms.Cell}}, terms}
}

// A preview's node may answer with anything, at any length.
const (
	previewAnswerBytes = 2 << 20
	// previewCellPage is as many cells as fit in that, whatever their names.
	previewCellPage = 1000
)

// nodeClient returns a client for a fleet's nodes, whose idle connections are dropped when ctx ends.
func (s *server) nodeClient(ctx context.Context, name string) (*rpc.Client, error) {
	f, err := s.Controller.Fleet(name)
	if err != nil {
		return nil, err
	}
	if !callerOf(ctx).owns(f) {
		return nil, fleet.ErrUnknown
	}
	if len(f.Releases) == 0 || f.Deleted {
		return nil, fleet.ConflictError(name + " has no cells: it has no release yet, or is being deleted")
	}
	client := rpc.NewClient(s.Cluster.Credentials(cluster.Nodes(f.ID)))
	context.AfterFunc(ctx, client.Close)
	if f.Parent != "" {
		client = client.Limit(previewAnswerBytes)
	}
	return client, nil
}

func atHolder[T any](ctx context.Context, s *server, c CellRef, call func(cellops.Node) (T, error)) (result T, err error) {
	if err := keyspace.CheckName(c.Cell); err != nil {
		return result, invalid("%v", err)
	}
	client, err := s.nodeClient(ctx, c.Fleet)
	if err == nil { // The client can reach only the fleet that had the name just now.
		err = s.checkPin(c, c.Fleet)
	}
	if err == nil {
		err = s.checkPoint(c)
	}
	if err != nil {
		return result, err
	}
	hash := keyspace.HashOf(c.Cell)
	holders, err := s.Controller.Holders(ctx, c.Fleet, keyspace.At(hash, keyspace.MaxDepth))
	if err != nil {
		return result, err
	}
	_, holder, held := keyspace.Lookup(holders, hash, keyspace.MaxDepth)
	if !held {
		return result, tryAgain("no node holds the cell")
	}
	result, err = call(cellops.Node{Client: client, Addr: holder.Addr})
	return result, fromNode(holder.Name, err)
}

func tryAgain(reason string) error {
	return &rpc.Error{Status: http.StatusServiceUnavailable, Message: reason}
}

// fromNode tells the client to try again if the node has lost the cell, or is itself lost.
func fromNode(name string, err error) error {
	refusal, refused := errors.AsType[*rpc.Error](err)
	if err == nil || errors.Is(err, rpc.ErrTooLong) || errors.As(err, &final{}) || refused && refusal.Status != http.StatusMisdirectedRequest {
		return err
	}
	return tryAgain(fmt.Sprintf("node %s: %v", name, err))
}
