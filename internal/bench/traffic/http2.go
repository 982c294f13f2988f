package traffic

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"
)

// sharedConnCount is enough connections that few requests share a packet, as with clients who each have their own.
const sharedConnCount = 64

var errNoHTTP2 = errors.New("the gateway does not speak HTTP/2")

// sharedConns makes requests of one gateway in HTTP/2. They take turns among its connections.
type sharedConns struct {
	addr      string
	transport *http.Transport
	turn      atomic.Uint64
	places    [sharedConnCount]place
}

// place has the newest of a line of connections.
type place struct {
	mu   sync.Mutex
	conn *http.ClientConn
}

func newSharedConns(addr string, secure *tls.Config) *sharedConns {
	secure = secure.Clone()
	secure.NextProtos = []string{"h2"}
	secure.VerifyConnection = func(state tls.ConnectionState) error {
		if state.NegotiatedProtocol != "h2" {
			return errNoHTTP2
		}
		return nil
	}
	return &sharedConns{addr: addr, transport: &http.Transport{
		ForceAttemptHTTP2: true, DisableCompression: true, IdleConnTimeout: idleLimit,
		DialTLSContext: func(ctx context.Context, _, addr string) (net.Conn, error) { return dial(ctx, addr, secure) },
	}}
}

// reserve returns a connection with room for a request. It replaces one that is closed or full, which then ends once it is idle.
func (s *sharedConns) reserve(ctx context.Context, connecting *time.Duration) (*http.ClientConn, error) {
	p, began := &s.places[s.turn.Add(1)%sharedConnCount], time.Now()
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.conn != nil && p.conn.Reserve() == nil {
		return p.conn, nil
	}
	conn, err := s.transport.NewClientConn(ctx, "https", s.addr)
	if err != nil {
		return nil, err
	}
	p.conn, *connecting = conn, time.Since(began)
	return conn, conn.Reserve()
}

func (s *sharedConns) closeIdle() {
	for i := range s.places {
		p := &s.places[i]
		if p.mu.Lock(); p.conn != nil && p.conn.InFlight() == 0 {
			_ = p.conn.Close()
		}
		p.mu.Unlock()
	}
}

// exchange is as pool's.
func (s *sharedConns) exchange(ctx context.Context, written []byte, timeout time.Duration, connecting *time.Duration) (*http.Response, []byte, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	request, err := http.ReadRequest(bufio.NewReaderSize(bytes.NewReader(written), len(written)))
	if err != nil {
		return nil, nil, errors.Join(errUnsent, err)
	}
	request.RequestURI, request.URL.Scheme, request.URL.Host = "", "https", request.Host
	conn, err := s.reserve(ctx, connecting)
	if err != nil {
		return nil, nil, errors.Join(errUnsent, err)
	}
	response, err := conn.RoundTrip(request.WithContext(ctx))
	if err != nil {
		return nil, nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	return response, body, err
}
