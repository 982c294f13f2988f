package rpc

import (
	"context"
	"crypto/subtle"
	"crypto/tls"
	"fmt"
	"log"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"sluice.dev/sluice/internal/base/direct"
)

// ProtocolHeader has its sender's Protocols.
const ProtocolHeader = "Sluice-Protocol"

// Authorize adds the token, the protocol versions and the place to a request's header.
func (c Credentials) Authorize(header http.Header) {
	header.Set("Authorization", "Bearer "+c.Now().Token)
	header.Set(ProtocolHeader, Protocols())
	if c.Place != "" {
		header.Set(callerHeader, c.Place+" "+life)
		if shared := sharedWith(c.Place); len(shared) > 0 {
			header[sharesHeader] = shared
		}
	}
}

// Authorizes reports whether a request's header has a token that is accepted.
func (c Credentials) Authorizes(header http.Header) bool {
	return c.accepts(header.Get("Authorization"))
}

func (c Credentials) accepts(authorization string) bool {
	return slices.ContainsFunc(c.Tokens(), func(token string) bool {
		return subtle.ConstantTimeCompare([]byte(authorization), []byte("Bearer "+token)) == 1
	})
}

// Guard keeps from handler all callers but those that have the token, and the same store. A call ends when its token lapses.
func (c Credentials) Guard(handler http.Handler) http.Handler {
	handler = c.sameStoreOnly(handler)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		done, ok := c.admit(r)
		if !ok {
			http.Error(w, "wrong or missing credentials", http.StatusUnauthorized)
			return
		}
		defer done()
		if r.URL.Path == renewPath {
			takeRenewal(r)
			return
		}
		handler.ServeHTTP(w, r)
	})
}

// Serve is ServeOpen behind c's Guard.
func Serve(ctx context.Context, listener net.Listener, c Credentials, handler http.Handler) error {
	return ServeOpen(ctx, listener, c, c.Guard(handler))
}

// ServeOpen serves a handler that checks credentials itself, or needs none, until
// ctx ends. It then gives calls in progress a moment to finish. It refuses callers
// that share no protocol version with this program.
func ServeOpen(ctx context.Context, listener net.Listener, c Credentials, handler http.Handler) error {
	secure, err := c.ServerTLS()
	if err != nil {
		return err
	}
	listener = direct.Listener(listener)
	if secure != nil {
		listener = tls.NewListener(listener, secure)
	}
	server := &http.Server{
		ReadHeaderTimeout: time.Minute,
		ConnContext:       withConn,
		ErrorLog:          log.New(serverLog{}, "", 0),
		Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			// A browser or a scraper states no version.
			if stated := r.Header.Get(ProtocolHeader); stated != "" && !SharesProtocol(stated) {
				http.Error(w, fmt.Sprintf("the caller speaks Sluice protocol %.20s and the server protocol %s: upgrade the older of the two",
					stated, Protocols()), http.StatusUpgradeRequired)
				return
			}
			handler.ServeHTTP(w, r)
		}),
	}
	closeUnusedAtShutdown(server)
	failed := make(chan error, 1)
	go func() { failed <- server.Serve(listener) }()
	select {
	case err := <-failed:
		return err
	case <-ctx.Done():
	}
	grace, cancel := context.WithTimeout(context.WithoutCancel(ctx), time.Second)
	defer cancel()
	if server.Shutdown(grace) != nil {
		return server.Close()
	}
	return nil
}

// closeUnusedAtShutdown keeps Shutdown from waiting for connections that have never brought
// a request. A caller that sends a burst dials more of them than it turns out to need.
func closeUnusedAtShutdown(server *http.Server) {
	var unused sync.Map
	server.ConnState = func(conn net.Conn, state http.ConnState) {
		if state == http.StateNew {
			unused.Store(conn, nil)
		} else {
			unused.Delete(conn)
		}
	}
	server.RegisterOnShutdown(func() {
		for conn := range unused.Range {
			_ = conn.(net.Conn).Close()
		}
	})
}
