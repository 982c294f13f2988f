package owner

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"syscall"

	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/lease"
)

const maxPackRequestBytes = 4096

// mountPeer serves p on mux.
func mountPeer(mux *http.ServeMux, p Peer) {
	rpc.Handle(mux, "/peer/offer", p.Offer)
	rpc.HandleCommand(mux, "/peer/expect", p.Expect)
	handleBulky(mux, "/peer/bequeath", p.Bequeath)
	rpc.HandleCommand(mux, "/peer/inherit", p.Inherit)
	rpc.HandleCommand(mux, "/peer/carry", p.Carry)
	rpc.HandleCommand(mux, "/peer/settled", p.Settled)
	handleBulky(mux, "/peer/adopt", p.Adopt)
	rpc.Handle(mux, "/peer/serving", p.Serving)
	mux.HandleFunc("POST /peer/pages", func(w http.ResponseWriter, r *http.Request) {
		var wanted lease.Pack
		if err := json.NewDecoder(io.LimitReader(r.Body, maxPackRequestBytes)).Decode(&wanted); err != nil {
			rpc.Fail(w, err)
			return
		}
		body, err := p.ReadPack(r.Context(), wanted)
		if err != nil {
			rpc.Fail(w, err)
			return
		}
		defer body.Close()
		_, _ = io.CopyBuffer(struct{ io.Writer }{w}, body, make([]byte, min(wanted.Size+spanBytes, copyChunk))) // The reader makes do with what it gets.
	})
}

type remotePeer struct {
	client *rpc.Client
	addr   string
}

func (r remotePeer) Offer(ctx context.Context, o Offer) ([]lease.Pack, error) {
	return rpc.Call[[]lease.Pack](ctx, r.client, r.addr, "/peer/offer", o)
}

func (r remotePeer) Bequeath(ctx context.Context, b Bequest) error {
	return r.sendBulky(ctx, "/peer/bequeath", &b)
}

func (r remotePeer) Inherit(ctx context.Context, tails []Tail) error {
	return rpc.Command(ctx, r.client, r.addr, "/peer/inherit", tails)
}

func (r remotePeer) Carry(ctx context.Context, estate Estate) error {
	return rpc.Command(ctx, r.client, r.addr, "/peer/carry", estate)
}

func (r remotePeer) Settled(ctx context.Context, span keyspace.Range) error {
	return rpc.Command(ctx, r.client, r.addr, "/peer/settled", span)
}

func (r remotePeer) Expect(ctx context.Context, n Notice) error {
	return rpc.Command(ctx, r.client, r.addr, "/peer/expect", n)
}

func (r remotePeer) Adopt(ctx context.Context, parcel Parcel) error {
	return r.sendBulky(ctx, "/peer/adopt", &parcel)
}

func (r remotePeer) Serving(ctx context.Context, name string) (bool, error) {
	serving, err := rpc.Call[bool](ctx, r.client, r.addr, "/peer/serving", name)
	if errors.Is(err, syscall.ECONNREFUSED) {
		return false, nil
	}
	return serving, err
}

func (r remotePeer) ReadPack(ctx context.Context, p lease.Pack) (io.ReadCloser, error) {
	request, err := json.Marshal(p)
	if err != nil {
		return nil, err
	}
	return r.client.Stream(ctx, r.addr, "/peer/pages", bytes.NewReader(request))
}
