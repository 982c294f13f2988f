package storetest

import (
	"context"
	"io"
	"net"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"sluice.dev/sluice/internal/base/bucket"
)

// Link is a server of objects at the far end of a slow link, which all its connections share. It uses no socket, so it
// works in the virtual time of testing/synctest. It knows only GET and PUT of whole objects.
type Link struct {
	// Bucket is the real S3 client, connected through the link.
	bucket.Bucket
	// Requests counts those that have reached the server.
	Requests atomic.Int64

	objects sync.Map
	limiter *rate.Limiter
	dialled chan net.Conn
	ctx     context.Context
}

const linkPacketBytes = 16 << 10

// OverLink starts a Link, which lasts as long as the test.
func OverLink(t testing.TB, bitsPerSecond float64) *Link {
	link := &Link{limiter: rate.NewLimiter(rate.Limit(bitsPerSecond/8), linkPacketBytes), dialled: make(chan net.Conn), ctx: t.Context()}
	server := &http.Server{Handler: http.HandlerFunc(link.serve)} //nolint:gosec // Only the test can reach it.
	go func() { _ = server.Serve(linkListener{link}) }()          // It ends with the test.
	t.Cleanup(func() {
		server.Close()
		time.Sleep(time.Second) // The server lingers on a connection whose request was cut.
	})
	link.Bucket = Open(t, bucket.Config{Endpoints: []string{"http://127.0.0.1"}, Bucket: "slow", AccessKey: "a", SecretKey: "s", Dial: link.dial})
	return link
}

func (l *Link) serve(w http.ResponseWriter, r *http.Request) {
	l.Requests.Add(1)
	if r.Method == http.MethodPut {
		if data, err := io.ReadAll(r.Body); err == nil {
			l.objects.Store(r.URL.Path, data)
		}
		return
	}
	data, found := l.objects.Load(r.URL.Path)
	if !found {
		http.Error(w, "<Error><Code>NoSuchKey</Code></Error>", http.StatusNotFound)
		return
	}
	w.Header().Set("Content-Length", strconv.Itoa(len(data.([]byte))))
	_, _ = w.Write(data.([]byte)) // The client sees a cut answer as an error.
}

func (l *Link) dial(ctx context.Context, _, _ string) (net.Conn, error) {
	near, far := net.Pipe()
	select {
	case l.dialled <- slowConn{far, l}:
		return slowConn{near, l}, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

type linkListener struct{ link *Link }

func (l linkListener) Close() error   { return nil }
func (l linkListener) Addr() net.Addr { return &net.TCPAddr{} }

func (l linkListener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.link.dialled:
		return conn, nil
	case <-l.link.ctx.Done():
		return nil, net.ErrClosed
	}
}

type slowConn struct {
	net.Conn
	link *Link
}

func (c slowConn) Write(p []byte) (written int, _ error) {
	for written < len(p) {
		packet := p[written:min(written+linkPacketBytes, len(p))]
		if err := c.link.limiter.WaitN(c.link.ctx, len(packet)); err != nil {
			return written, err
		}
		n, err := c.Conn.Write(packet)
		written += n
		if err != nil {
			return written, err
		}
	}
	return written, nil
}
