package admin

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net/http"

	"golang.org/x/sync/errgroup"

	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/protocol/cellmove"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/lease"
	"sluice.dev/sluice/internal/protocol/migration"
)

// The endpoints of `cell move`. The command gives the orders, so no leader keeps anything of a move.
const (
	// CheckMove refuses a cell that cannot leave or arrive now, and otherwise returns the digest of its fleet's program.
	CheckMove    Endpoint[MoveCheck, string]         = "/v1/cells/move/check"
	GetMoveTerms Endpoint[CellRef, MoveTerms]        = "/v1/cells/move/terms"
	moveLook     Endpoint[CellRef, cellmove.State]   = "/v1/cells/move/look"
	moveOrder    Endpoint[cellOrder, cellmove.State] = "/v1/cells/move/order"

	moveSendPath = "/v1/cells/move/send"
	moveTakePath = "/v1/cells/move/take"
)

// MoveCheck is about a cell that Leaves its fleet, or else arrives there.
type MoveCheck struct {
	CellRef
	Leaves bool `json:"leaves,omitempty"`
}

// MoveTerms say which cells a fleet may have.
type MoveTerms struct {
	CellBytes  int64            `json:"cellBytes"`
	Migrations migration.Ledger `json:"migrations"`
}

type cellOrder struct {
	CellRef
	cellmove.Order
}

func (o cellOrder) call() cellmove.Call { return cellmove.Call{Cell: o.Cell, Order: o.Order} }

func (o cellOrder) detail() string { return string(o.Step) }

type cellDelivery struct {
	CellRef
	cellmove.Copy
}

// MoveEnd is a cellmove.End in a cluster.
type MoveEnd struct {
	Client *Client
	// Cell must have its Pin.
	Cell CellRef
	// URL is as in a cellmove.Place, and Fork as in the fleet's Description.
	URL, Fork string
}

// Place implements cellmove.End.
func (e MoveEnd) Place() cellmove.Place {
	return cellmove.Place{Fleet: e.Cell.Fleet, ID: fleet.Lineage(e.Cell.ID, e.Fork), URL: e.URL}
}

// Do implements cellmove.End.
func (e MoveEnd) Do(ctx context.Context, o cellmove.Order) (cellmove.State, error) {
	if o.Step == cellmove.Look {
		return moveLook.Call(ctx, e.Client, e.Cell)
	}
	return moveOrder.Call(ctx, e.Client, cellOrder{e.Cell, o})
}

// Send writes the file of the cell, which a move has frozen.
func (e MoveEnd) Send(ctx context.Context, move string, w io.Writer) error {
	received := &meteredWriter{Writer: w}
	return e.Client.unlessStalled(ctx, received.bytes.Load, func(ctx context.Context) error {
		return download(ctx, e.Client, moveSendPath, cellOrder{e.Cell, cellmove.Order{Move: move}}, received)
	})
}

// Take gives the cell such a file.
func (e MoveEnd) Take(ctx context.Context, copied cellmove.Copy, file io.ReaderAt) error {
	query := cellmove.Delivery{Cell: e.Cell.Cell, Copy: copied}.Query()
	query.Set("fleet", e.Cell.Fleet)
	query.Set("id", e.Cell.ID)
	query.Set(callParameter, rand.Text())
	sent := &meteredFile{ReaderAt: file}
	return e.Client.unlessStalled(ctx, sent.furthest.Load, func(ctx context.Context) error {
		return e.Client.do(ctx, func(ctx context.Context, addr string) error {
			return e.Client.post(ctx, addr, moveTakePath+"?"+query.Encode(), io.NewSectionReader(sent, 0, copied.Bytes))
		})
	})
}

func (s *server) mountMoves() {
	order := func(ctx context.Context, o cellOrder) (cellmove.State, error) {
		return atMover(ctx, s, o.CellRef, func(ctx context.Context, n cellops.Node) (cellmove.State, error) {
			state, err := rpc.Call[cellmove.State](ctx, n.Client, n.Addr, cellmove.OrderPath, o.call())
			return state, unlessOlderProgram(o.Fleet, err)
		})
	}
	serve(s, CheckMove, touches(Admin, "cell move"), s.checkMove)
	serve(s, GetMoveTerms, touches(Admin, "cell move"), func(ctx context.Context, c CellRef) (MoveTerms, error) {
		f, err := s.fleetWithCells(ctx, c.Fleet)
		return MoveTerms{int64(f.Newest().Config.Limits.Cell), f.Progress.Migrations}, err
	})
	serve(s, moveLook, touches(Admin, "cell move"), func(ctx context.Context, c CellRef) (cellmove.State, error) {
		return order(ctx, cellOrder{c, cellmove.Order{Step: cellmove.Look}})
	})
	serve(s, moveOrder, acts(Admin, "cell move"), order)
	serveStream(s, moveSendPath, touches(Admin, "cell move"), s.sendFrozen)
	parse := func(r *http.Request) cellDelivery {
		query := r.URL.Query()
		d := cellmove.ParseDelivery(query)
		return cellDelivery{CellRef{Ref{query.Get("fleet")}, Pin{query.Get("id")}, cellops.Target{Cell: d.Cell}}, d.Copy}
	}
	serveUpload(s, moveTakePath, touches(Admin, "cell move"), cellsPatience, parse, func(ctx context.Context, d cellDelivery, file io.Reader) error {
		_, err := atMover(ctx, s, d.CellRef, func(ctx context.Context, n cellops.Node) (None, error) {
			return None{}, unlessOlderProgram(d.Fleet, cellmove.Deliver(ctx, n, cellmove.Delivery{Cell: d.Cell, Copy: d.Copy}, file))
		})
		return err
	})
}

func (s *server) sendFrozen(ctx context.Context, o cellOrder, w io.Writer) error {
	_, err := atMover(ctx, s, o.CellRef, func(ctx context.Context, n cellops.Node) (None, error) {
		file, err := cellmove.Fetch(ctx, n, o.call())
		if err != nil {
			return None{}, err
		}
		defer file.Close()
		_, err = io.Copy(w, file)
		return None{}, err
	})
	return err
}

// atMover is atHolder for a fleet whose cells can move.
func atMover[T any](ctx context.Context, s *server, c CellRef, call func(context.Context, cellops.Node) (T, error)) (none T, _ error) {
	f, err := s.fleetWithCells(ctx, c.Fleet)
	if err != nil {
		return none, err
	} else if f.Parent != "" {
		return none, invalid("no cell can move to or from a preview")
	}
	return atHolder(ctx, s, c, call)
}

// unlessOlderProgram explains the refusal of a node of protocol 7, which has no such path.
func unlessOlderProgram(name string, err error) error {
	if refusal, refused := errors.AsType[*rpc.Error](err); refused && refusal.Status == http.StatusNotFound {
		return &rpc.Error{Status: http.StatusConflict, Message: name + " runs a program of an earlier Sluice, which cannot move cells: rebuild the app, and deploy it"}
	}
	return err
}

func (s *server) checkMove(ctx context.Context, c MoveCheck) (digest string, _ error) {
	f, err := s.fleetWithCells(ctx, c.Fleet)
	if err != nil {
		return "", err
	} else if newest := f.Newest().Number; f.Progress.LastCompleted() != newest {
		return "", fleet.ConflictError(fmt.Sprintf("release %d of %s has yet to reach every cell", newest, c.Fleet))
	} else if held := f.HoldBelow(newest); held != "" {
		return "", fleet.ConflictError(held)
	}
	if c.Leaves {
		err = s.refuseIfMailWaits(ctx, c.CellRef)
	}
	return f.Newest().Digest, err
}

// refuseIfMailWaits looks for letters to a cell. They would wait in their senders for as long as it is away.
func (s *server) refuseIfMailWaits(ctx context.Context, c CellRef) error {
	client, err := s.nodeClient(ctx, c.Fleet)
	if err != nil {
		return err
	}
	holders, err := s.Controller.Holders(ctx, c.Fleet)
	if err != nil {
		return err
	}
	nodes := map[string]lease.Node{}
	for _, n := range holders {
		nodes[n.Name] = n
	}
	calls, ctx := errgroup.WithContext(ctx)
	calls.SetLimit(parallelSurveys)
	for _, n := range nodes {
		calls.Go(func() error {
			sender, err := rpc.Call[string](ctx, client, n.Addr, cellmove.MailPath, c.Cell)
			if sender != "" {
				return fleet.ConflictError(fmt.Sprintf("mail for the cell waits in cell %q of %s", sender, c.Fleet))
			}
			return fromNode(n.Name, err)
		})
	}
	return calls.Wait()
}
