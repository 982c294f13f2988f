package gateway

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
)

// http2FieldsBytes is what HTTP/2 adds to the size of a header that has as many fields as it may: 32 for each, by RFC 9113, section 6.5.2.
const http2FieldsBytes = 32 * 4096

// allowHTTP2Fields has a server's HTTP/2 take any header that is within the limits. It then also takes some that are not: see isHeaderTooLong.
// net/http has one limit for both versions, but reads it from the server that its HTTP/2 is called with.
func allowHTTP2Fields(server *http.Server) {
	roomy := &http.Server{ //nolint:gosec // It accepts no connection.
		MaxHeaderBytes: server.MaxHeaderBytes + http2FieldsBytes,
		HTTP2:          server.HTTP2, IdleTimeout: server.IdleTimeout, ConnState: server.ConnState, ErrorLog: server.ErrorLog,
	}
	server.BaseContext = func(net.Listener) context.Context { // Serve calls this once it has set HTTP/2 up, and before it accepts.
		if serve := server.TLSNextProto["h2"]; serve != nil {
			server.TLSNextProto["h2"] = func(_ *http.Server, conn *tls.Conn, h http.Handler) { serve(roomy, conn, h) }
		}
		return context.Background()
	}
}

func isHeaderTooLong(r *http.Request) bool {
	if r.ProtoMajor != 2 {
		return false
	}
	size := len(r.Method) + len(r.Host) + len(r.RequestURI)
	for name, values := range r.Header {
		for _, value := range values {
			size += len(name) + len(value)
		}
	}
	return size > maxHeaderBytes+4<<10 // net/http allows HTTP/1.1 as much more.
}
