package link

import (
	"math"
	"net/http"
	"slices"
	"time"

	"sluice.dev/sluice/internal/base/codec"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/lease"
)

const (
	// MaxHeaderBytes is the size of the largest header of a client's or an app's.
	MaxHeaderBytes = 256 << 10
	// maxItems bounds each list in a head, so that a few bytes cannot decode into many.
	maxItems       = 4096
	maxReasonBytes = 1024
	// ownFields and ownHeaderBytes are the room for what a node adds to the header of an app's answer.
	ownFields, ownHeaderBytes = 16, 64 << 10
)

// HeaderFits reports whether a link can carry a client's or an app's header.
func HeaderFits(h http.Header) bool { return headerWithin(h, maxItems, MaxHeaderBytes) }

func headerWithin(h http.Header, fields, bytes int) bool {
	for name, values := range h {
		for _, value := range values {
			fields, bytes = fields-1, bytes-len(name)-len(value)
		}
	}
	return fields >= 0 && bytes >= 0
}

type encoder []byte

func (e *encoder) uint(v uint64) { *e = codec.AppendInt(*e, v) }
func (e *encoder) int(v int)     { e.uint(uint64(max(v, 0))) }

func (e *encoder) bool(v bool) {
	if v {
		e.uint(1)
	} else {
		e.uint(0)
	}
}

func (e *encoder) strings(values ...string) {
	for _, v := range values {
		*e = codec.AppendBytes(*e, v)
	}
}

func (e *encoder) header(h http.Header) {
	count := 0
	for _, values := range h {
		count += len(values)
	}
	e.int(count)
	for name, values := range h {
		for _, value := range values {
			e.strings(name, value)
		}
	}
}

// decoder cuts its strings from one copy of the head.
type decoder struct {
	*codec.Reader
	head string
}

func newDecoder(head []byte) decoder { return decoder{codec.NewReader(head), string(head)} }

func (d decoder) upTo(limit int) int {
	v := d.Uint()
	if d.Require(v <= uint64(limit)); v > uint64(limit) {
		return 0
	}
	return int(v)
}

func (d decoder) int() int   { return d.upTo(math.MaxInt32) }
func (d decoder) bool() bool { return d.upTo(1) == 1 }
func (d decoder) count() int { return d.upTo(maxItems) }

// duration is at most a century, so that sums of a few do not overflow.
func (d decoder) duration() time.Duration {
	const century = 100 * 365 * 24 * time.Hour
	v := d.Uint()
	d.Require(v <= uint64(century))
	return time.Duration(min(v, uint64(century)))
}

// kept is string for one that may outlive the call, and must not hold on to the head.
func (d decoder) kept() string { return string(d.Bytes()) }

func (d decoder) string() string {
	n := len(d.Bytes())
	end := len(d.head) - d.Left()
	return d.head[end-n : end]
}

func (d decoder) header() http.Header {
	values := make([]string, d.upTo(maxItems+ownFields))
	h := make(http.Header, len(values))
	for i := range values {
		name := d.string()
		values[i] = d.string()
		if earlier := h[name]; earlier != nil {
			h[name] = append(earlier, values[i])
		} else {
			h[name] = values[i : i+1 : i+1]
		}
	}
	return h
}

// encode writes the head and returns the body. Window travels in the frame.
func (r *Request) encode(e *encoder) ([]byte, []Message) {
	e.strings(r.Node, r.Cell, r.ID, r.Method, r.URI, r.Host, r.RemoteAddr, r.Socket.ID)
	e.bool(r.Retried)
	e.bool(r.Held)
	e.bool(r.TLS)
	e.uint(uint64(r.Errand))
	e.uint(uint64(r.Socket.Op))
	e.uint(r.Socket.Seq)
	e.bool(r.Socket.Binary)
	e.int(r.Socket.Code)
	e.int(r.Socket.Skip)
	e.bool(r.Socket.Short || r.NoStream) // Only a socket has the first, and only a plain request the second.
	e.inbound(r.Inbound)
	e.header(r.Header)
	e.uint(uint64(max(r.expected, 0)))
	e.uint(uint64(r.doubt))
	e.crowding(r.Socket.Crowding)
	e.bool(r.Extended)
	e.bool(r.term.dated)
	e.uint(uint64(r.term.ends))
	*e = codec.AppendBytes(*e, r.keyRecords)
	if r.Routed {
		e.bool(true)
		e.strings(r.Mount)
	}
	return r.Body, nil
}

func decodeRequest(head []byte) (*Request, error) {
	d := newDecoder(head)
	r := &Request{
		Node: d.string(), Cell: d.kept(), ID: d.string(),
		Method: d.string(), URI: d.string(), Host: d.string(), RemoteAddr: d.string(),
	}
	r.Socket.ID = d.kept()
	r.Retried, r.Held, r.TLS = d.bool(), d.bool(), d.bool()
	r.Errand = Delivery(d.upTo(int(KeyLook)))
	r.Socket.Op = SocketOp(d.upTo(int(SocketClose)))
	r.Socket.Seq, r.Socket.Binary, r.Socket.Code = d.Uint(), d.bool(), d.int()
	r.Socket.Skip, r.Socket.Short = d.int(), d.bool()
	if r.Socket.Op == 0 {
		r.NoStream, r.Socket.Short = r.Socket.Short, false
	}
	r.Inbound, r.Header = d.inbound(), d.header()
	r.expected, r.doubt = time.Duration(d.Uint()), time.Duration(d.Uint())
	r.Socket.Crowding, r.Extended = d.crowding(), d.bool()
	r.term, r.keyRecords = term{d.bool(), d.duration()}, d.Bytes()
	if r.Routed = d.More() && d.bool(); r.Routed && d.More() {
		r.Mount = d.string()
	}
	return r, d.Finish()
}

func (e *encoder) inbound(in Inbound) {
	e.uint(in.After)
	e.strings(in.Caller)
	e.int(len(in.Following))
	for _, m := range in.Following {
		e.bool(m.Binary)
		*e = codec.AppendBytes(*e, m.Data)
	}
}

func (d decoder) inbound() Inbound {
	in := Inbound{After: d.Uint(), Caller: d.string()}
	for range d.upTo(MaxFollowing) {
		in.Following = append(in.Following, Message{Binary: d.bool(), Data: slices.Clip(d.Bytes())})
	}
	return in
}

// encode writes the head and returns the body: Body, then each message's data.
func (r *Response) encode(e *encoder) ([]byte, []Message) {
	e.uint(uint64(r.Outcome))
	e.int(r.Status)
	e.strings(r.Reason[:min(len(r.Reason), maxReasonBytes)])
	e.header(r.Header)
	e.routes(r.Routes)
	e.uint(r.Taken.Through)
	e.uint(r.Taken.Recorded)
	e.int(len(r.Messages))
	for _, m := range r.Messages {
		e.uint(m.Seq)
		e.bool(m.Binary)
		e.int(m.Close)
		e.bool(m.More)
		e.int(len(m.Data))
	}
	if r.age > 0 || r.Seat != (Seat{}) || slices.ContainsFunc(r.Messages, func(m Message) bool { return m.To != "" }) {
		e.seat(r.Seat)
		for _, m := range r.Messages {
			e.strings(m.To)
		}
	}
	if r.age > 0 {
		e.uint(uint64(r.age))
	}
	return r.Body, r.Messages
}

func decodeResponse(head []byte, body []byte) (*Response, error) {
	d := newDecoder(head)
	r := &Response{Outcome: Outcome(d.upTo(int(Unknown))), Status: d.int(), Reason: d.string(), Header: d.header(), Routes: d.routes()}
	r.Taken = Taken{Through: d.Uint(), Recorded: d.Uint()}
	r.Messages = make([]Message, d.count())
	sizes, total := make([]int, len(r.Messages)), 0
	for i := range r.Messages {
		r.Messages[i] = Message{Seq: d.Uint(), Binary: d.bool(), Close: d.int(), More: d.bool()}
		sizes[i] = d.upTo(len(body) - total)
		total += sizes[i]
	}
	if d.More() {
		r.Seat = d.seat()
		for i := range r.Messages {
			r.Messages[i].To = d.kept()
		}
	}
	if d.More() {
		r.age = d.duration()
	}
	r.Body, body = body[:len(body)-total], body[len(body)-total:]
	for i, size := range sizes {
		r.Messages[i].Data, body = body[:size], body[size:]
	}
	d.Require(r.Outcome != 0)
	return r, d.Finish()
}

// routes names a node only where it differs from the route before.
func (e *encoder) routes(routes []lease.Route) {
	e.int(len(routes))
	var node lease.Node
	for _, route := range routes {
		e.uint(uint64(route.Range))
		e.uint(route.Epoch)
		e.bool(route.Node != node)
		if route.Node != node {
			node = route.Node
			e.strings(node.Name, node.Addr)
			e.int(node.Release)
		}
	}
}

func (d decoder) routes() []lease.Route {
	routes := make([]lease.Route, d.count())
	var node lease.Node
	for i := range routes {
		routes[i] = lease.Route{Range: keyspace.Range(d.Uint()), Epoch: d.Uint()}
		if d.bool() {
			node = lease.Node{Name: d.kept(), Addr: d.kept(), Release: d.int()}
		}
		routes[i].Node = node
	}
	return routes
}
