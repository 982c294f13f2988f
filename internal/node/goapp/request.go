package goapp

import (
	"bytes"
	"context"
	"crypto/tls"
	"io"
	"net/http"
	"strings"

	"sluice.dev/sluice/internal/node/app"
)

// serve calls a handler. Like net/http's server, it removes the temporary files of a multipart form afterwards.
func serve(handler http.Handler, w http.ResponseWriter, r *http.Request, host app.Host) {
	defer func() { host.SetDefaultRoute(r.Pattern) }()
	defer removeUploads(r)
	handler.ServeHTTP(w, r)
}

// admit is serve for App.Admit.
func (a *App) admit(w http.ResponseWriter, r *http.Request) (caller string, ok bool) {
	defer removeUploads(r)
	return a.Admit(w, r)
}

// removeUploads leaves those of a copy of the request, and any that it cannot remove, to the node's sweep.
func removeUploads(r *http.Request) {
	if r.MultipartForm != nil {
		_ = r.MultipartForm.RemoveAll()
	}
}

func newRequest(ctx context.Context, q *app.Request) *http.Request {
	r := http.Request{
		Method: q.Method, URL: q.Target, RequestURI: q.URI, Host: q.Host, RemoteAddr: q.RemoteAddr,
		Proto: "HTTP/1.1", ProtoMajor: 1, ProtoMinor: 1,
		// Middleware may change the header, and the handler may run again.
		Header: q.Header.Clone(), Body: http.NoBody, ContentLength: int64(len(q.Body)),
	}
	if r.Header == nil {
		r.Header = http.Header{}
	}
	for name, values := range r.Header {
		if trailer, ok := strings.CutPrefix(name, http.TrailerPrefix); ok {
			delete(r.Header, name)
			if r.Trailer == nil {
				r.Trailer = http.Header{}
			}
			r.Trailer[trailer] = values
		}
	}
	if q.TLS {
		r.TLS = overTLS
	}
	if len(q.Body) > 0 {
		r.Body = io.NopCloser(bytes.NewReader(q.Body))
	}
	return r.WithContext(ctx)
}

// overTLS is all that an app learns of its client's connection. Like net/http's own, it is shared and must not be changed.
var overTLS = &tls.ConnectionState{HandshakeComplete: true}
