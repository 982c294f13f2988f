package traffic

import (
	"context"
	"crypto/tls"
	"encoding/pem"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// securePool calls hello at the start of each handshake.
func securePool(t *testing.T, http2 bool, hello func(), handler http.HandlerFunc) *pool {
	server := httptest.NewUnstartedServer(handler)
	server.EnableHTTP2 = http2
	server.TLS = &tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
		hello()
		return nil, nil
	}}
	server.StartTLS()
	t.Cleanup(server.Close)
	roots := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw})
	p := newPool(server.Listener.Addr().String(), Target{HTTPS: &HTTPS{Roots: string(roots)}, HTTP2: http2, Host: "example.com"})
	t.Cleanup(p.closeIdle)
	return p
}

func post(t *testing.T, p *pool) (string, error) {
	request := "POST /c/notes?a=b HTTP/1.1\r\nHost: example.com\r\nIdempotency-Key: k\r\nContent-Length: 4\r\n\r\nnote"
	_, body, err := p.exchange(t.Context(), []byte(request), time.Minute, new(time.Duration))
	return string(body), err
}

func TestARequestTakesTheFirstConnectionThatIsFree(t *testing.T) {
	var hellos atomic.Int64
	handling, dialling, ended := make(chan struct{}, 2), make(chan struct{}), make(chan struct{})
	defer close(ended)
	p := securePool(t, false, func() {
		if hellos.Add(1) == 2 {
			close(dialling)
			<-ended
		}
	}, func(http.ResponseWriter, *http.Request) {
		handling <- struct{}{}
		<-dialling
	})
	first := make(chan error)
	go func() {
		_, err := post(t, p)
		first <- err
	}()
	<-handling
	_, err := post(t, p)
	if err := errors.Join(err, <-first); err != nil {
		t.Errorf("a request waited for its own dial, though a connection was free: %v", err)
	}
}

func TestADialThatFailsAfterItsRequestWasServedIsNotHidden(t *testing.T) {
	p := securePool(t, false, func() {}, func(http.ResponseWriter, *http.Request) {})
	over, end := context.WithCancel(t.Context())
	end()
	p.dials++
	p.grow(over)
	p.orphanExpires = p.orphanExpires.Add(time.Hour) // However slowly the test runs.
	if _, err := post(t, p); !errors.Is(err, errUnsent) {
		t.Errorf("the next request got %v", err)
	}
	if _, err := post(t, p); err != nil {
		t.Errorf("one dial failed a second request: %v", err)
	}
}

func TestPoolsKeepNoIdleConnectionBeyondTheDescriptors(t *testing.T) {
	p := securePool(t, false, func() {}, func(http.ResponseWriter, *http.Request) {})
	pooled.Add(int64(cap(inFlight)))
	defer pooled.Add(-int64(cap(inFlight)))
	if _, err := post(t, p); err != nil || len(p.idle) > 0 {
		t.Errorf("the pool keeps %d connections, after error %v", len(p.idle), err)
	}
}

func TestBothProtocolsCarryTheSameRequestAndKnowAnUnsentOne(t *testing.T) {
	for _, proto := range []string{"HTTP/1.1", "HTTP/2.0"} {
		p := securePool(t, proto == "HTTP/2.0", func() {}, func(w http.ResponseWriter, r *http.Request) {
			body, _ := io.ReadAll(r.Body)
			_, _ = io.WriteString(w, r.Proto+" "+r.Host+r.RequestURI+" "+r.Header.Get("Idempotency-Key")+" "+string(body))
		})
		for range sharedConnCount + 1 {
			if got, err := post(t, p); err != nil || got != proto+" example.com/c/notes?a=b k note" {
				t.Fatalf("%s: got %q, %v", proto, got, err)
			}
		}
		p = newPool(p.addr, Target{HTTPS: &HTTPS{}, HTTP2: p.shared != nil, Host: "another.test"}) // So every handshake fails.
		var crowd sync.WaitGroup
		for range 5 {
			crowd.Go(func() {
				if _, err := post(t, p); !errors.Is(err, errUnsent) {
					t.Errorf("%s: a request without a connection got %v", proto, err)
				}
			})
		}
		crowd.Wait()
	}
}
