package link

import "bytes"

// Detached returns what the app sees of a request, in a copy that may be kept. The original's body goes back to the link's pools.
func (r *Request) Detached() *Request {
	return &Request{
		Cell: r.Cell, ID: r.ID, Socket: r.Socket, Errand: r.Errand, Inbound: Inbound{Caller: r.Inbound.Caller}, Method: r.Method, URI: r.URI, Host: r.Host,
		Routed: r.Routed, Mount: r.Mount, RemoteAddr: r.RemoteAddr, TLS: r.TLS, Header: r.Header, Body: bytes.Clone(r.Body),
	}
}
