package admin

import (
	"context"
	"io"
	"net/http"
	"strconv"

	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/controller/migrate"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/keyspace"
)

// The calls of `fleet query`, `fleet mail` and `fleet import`. The server passes each on to its range's holder.
const (
	weighPath       = "/v1/bulk/weigh"
	queryRangePath  = "/v1/bulk/query"
	mailRangePath   = "/v1/bulk/mail"
	offerFilesPath  = "/v1/bulk/offer"
	importFilesPath = "/v1/bulk/import"
)

// bulkCall has an order for the holder of a range.
type bulkCall[T any] struct {
	Ref
	Pin
	Order T `json:"order"`
}

// fileStream is the order that comes with a stream of files.
type fileStream struct {
	span  keyspace.Range
	terms cellops.ImportTerms
}

func parseFileStream(r *http.Request) bulkCall[fileStream] {
	query := r.URL.Query()
	span, _ := strconv.ParseUint(query.Get("range"), 10, 64) // No node holds range zero.
	return bulkCall[fileStream]{Ref{query.Get("fleet")}, Pin{query.Get("id")}, fileStream{keyspace.Range(span), cellops.ParseImport(query)}}
}

func (s *server) mountBulk() {
	serve(s, weighPath, touches(Admin, "fleet query"), s.weigh)
	serveStream(s, queryRangePath, touches(Admin, "fleet query"), func(ctx context.Context, c bulkCall[cellops.BatchQuery], w io.Writer) error {
		return s.relayPage(ctx, c.Ref, c.Pin, c.Order.Range, w, func(ctx context.Context, f fleet.Fleet, n cellops.Node) (io.ReadCloser, error) {
			c.Order.ColdBytesPerSecond = coldShare(f)
			return rpc.Open(ctx, n.Client, n.Addr, cellops.QueryRangePath, c.Order)
		})
	})
	serveStream(s, mailRangePath, touches(Admin, "fleet mail"), func(ctx context.Context, c bulkCall[cellops.Circular], w io.Writer) error {
		return s.relayPage(ctx, c.Ref, c.Pin, c.Order.Range, w, func(ctx context.Context, f fleet.Fleet, n cellops.Node) (io.ReadCloser, error) {
			c.Order.BytesPerSecond = migrate.ByteShare(f, f.Progress.Size)
			return rpc.Open(ctx, n.Client, n.Addr, cellops.MailRangePath, c.Order)
		})
	})
	serveStream(s, offerFilesPath, touches(Admin, "fleet import"), s.offerFiles)
	serveExchange(s, importFilesPath, touches(Admin, "fleet import"), cellsPatience, parseFileStream, s.importFiles)
}

// coldShare divides half of a fleet's byte budget among the nodes that one query keeps at work. The rest is kept for repairs and rollouts.
func coldShare(f fleet.Fleet) int64 {
	budget, _ := f.Spec.Rollout.ByteBudget(0)
	return max(budget/2/int64(min(max(f.Progress.Size, 1), bulkCalls)), 1)
}

func (s *server) weigh(ctx context.Context, c bulkCall[cellops.Weighing]) (w cellops.Weight, _ error) {
	f, err := s.Controller.Fleet(c.Fleet)
	if err == nil && !c.Order.At.IsZero() {
		err = s.checkTime(ctx, f, cellops.Point{At: c.Order.At})
	}
	if err != nil {
		return w, err
	}
	err = s.atRange(ctx, c.Fleet, c.Pin, c.Order.Range, func(ctx context.Context, n cellops.Node) (err error) {
		w, err = rpc.Call[cellops.Weight](ctx, n.Client, n.Addr, cellops.WeighPath, c.Order)
		return err
	})
	return w, err
}

// relayPage copies to w what a range's holder answers.
func (s *server) relayPage(ctx context.Context, ref Ref, pin Pin, span keyspace.Range, w io.Writer,
	ask func(context.Context, fleet.Fleet, cellops.Node) (io.ReadCloser, error),
) error {
	f, err := s.Controller.Fleet(ref.Fleet)
	if err != nil {
		return err
	}
	return s.atRange(ctx, ref.Fleet, pin, span, func(ctx context.Context, n cellops.Node) error {
		page, err := ask(ctx, f, n)
		if err != nil {
			return err
		}
		defer page.Close()
		_, err = io.Copy(w, page)
		return err
	})
}
