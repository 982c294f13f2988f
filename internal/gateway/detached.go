package gateway

import (
	"context"
	"errors"
	"io"
	"net/http"

	"sluice.dev/sluice/internal/base/quota"
	"sluice.dev/sluice/internal/protocol/link"
	"sluice.dev/sluice/internal/protocol/sse"
)

// detached is a request that its node may turn out to serve outside a transaction.
type detached struct {
	tenant *tenant
	// claimed says that the node may have begun it, and from is nil unless the node has.
	claimed bool
	from    *link.Claimed
	// streams says that its answer's body follows in parts.
	streams bool
}

// claim is a courier.Claim.
func (d *detached) claim(ctx context.Context, addr, ticket string) (refusal *link.Response) {
	d.claimed = true
	d.from, refusal = link.Claim(ctx, d.tenant.claims, addr, ticket)
	return refusal
}

// response waits for the answer, or for its head if it streams.
func (d *detached) response() *link.Response {
	response := d.from.Response()
	d.streams = response.Header[link.StreamHeader] != nil && response.Status >= http.StatusOK && response.Status <= 999
	if !d.streams {
		go d.from.Finish()
	}
	return response
}

// relay sends an answer as its node yields it. It reads no more while the client does not, and aborts an answer that is not whole.
func (d *detached) relay(w http.ResponseWriter, r *http.Request, l line, response *link.Response) {
	defer d.from.Close()
	s := &stream{line: l, w: w, r: r}
	if r.ProtoMajor == 2 {
		s.out = &connOf(r).out
	}
	d.tenant.metrics.answered(response.Status)
	header := w.Header()
	copyAnswer(header, response.Header, d.tenant.view.Fleet().Preview)
	if hasToken(r.Header, "Accept", sse.ContentType) && isOfEvents(header) && hasBody(response.Status) && canBeAddedTo(header) {
		s.events = sse.NewWriter(w, false)
		header.Set(headerMarkedEnd, "true")
	}
	shareAcrossOrigins(header, r)
	if header["Content-Type"] == nil {
		header["Content-Type"] = nil // The node has guessed one if it could.
	}
	header.Del("Connection") // As in beginStream.
	w.WriteHeader(response.Status)
	if r.Method == http.MethodHead {
		return
	}
	s.resetOnClose(true)
	if d.sendParts(s) != nil {
		s.abort()
	}
	d.from.Finish()
	if s.endWhole(); s.events != nil {
		_ = s.events.End() // A client that lacks it connects again.
	}
}

// sendParts returns nil once it has sent the last.
func (d *detached) sendParts(s *stream) error {
	defer d.tenant.view.WatchPath(withoutHost(s.r.RequestURI), s.who.Cell, d.from.Close)()
	if s.events != nil {
		defer s.keepAlive(d.from.Close)()
	}
	err := s.flush()
	for err == nil {
		var part []byte
		if part, err = d.from.Part(); errors.Is(err, io.EOF) {
			return nil
		} else if err == nil {
			err = errors.Join(s.write(link.Message{Data: part, Binary: true}), s.flush())
		}
	}
	return err
}

// rest returns what sends the rest of an answer that streams.
func (d *detached) rest(w http.ResponseWriter, r *http.Request, l line, response *link.Response) func(*quota.Share) {
	return func(slot *quota.Share) {
		slot.Reassign(l.who) // It stays, so it must not use up its cell's share of requests.
		slot.Grow(2)         // Its claim takes an open file too. Without room for that, the cell's next stream is refused.
		d.relay(w, r, l, response)
	}
}
