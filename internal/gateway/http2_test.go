package gateway

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"sluice.dev/sluice/internal/base/quota"
	"sluice.dev/sluice/internal/protocol/courier/couriertest"
	"sluice.dev/sluice/internal/protocol/link"
	"sluice.dev/sluice/internal/testkit"
)

// slowConn is a client's end of a connection in memory.
type slowConn struct {
	net.Conn
	// perByte is the time.Duration that reading takes.
	perByte atomic.Int64
	left    chan struct{}
}

func (c *slowConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	select {
	case <-time.After(time.Duration(int64(n) * c.perByte.Load())):
	case <-c.left:
	}
	return n, err
}

// http2Client has one connection, to the server that accepts from listener.
type http2Client struct {
	*http.Client
	conn     *slowConn
	listener net.Listener
	secure   *tls.Config
}

// overHTTP2 runs a test with a clock that can run ahead.
func overHTTP2(t *testing.T, test func(*testing.T, http2Client)) {
	issuer := httptest.NewTLSServer(nil)
	issuer.Close()
	synctest.Test(t, func(t *testing.T) {
		near, far := net.Pipe()
		conn, listener := &slowConn{Conn: near, left: make(chan struct{})}, pipeListener{conn: make(chan net.Conn, 1)}
		listener.open, listener.stop = context.WithCancel(t.Context())
		listener.conn <- far
		transport := &http.Transport{
			ForceAttemptHTTP2: true, MaxConnsPerHost: 1, TLSClientConfig: &tls.Config{InsecureSkipVerify: true},
			HTTP2:       &http.HTTP2Config{MaxReadFrameSize: 16 << 10},
			DialContext: func(context.Context, string, string) (net.Conn, error) { return conn, nil },
		}
		defer func() {
			close(conn.left)
			near.Close()
			listener.stop()
			time.Sleep(time.Minute)
		}()
		secure := &tls.Config{Certificates: issuer.TLS.Certificates, NextProtos: []string{"h2"}}
		test(t, http2Client{&http.Client{Transport: transport}, conn, listener, secure})
	})
}

func (c http2Client) serveAnswers(size int, pool *quota.Pool) { c.serve(answers(size, pool)) }

// answers answers with bodies of this size, for which pool pays.
func answers(size int, pool *quota.Pool) http.HandlerFunc {
	response := &link.Response{Body: make([]byte, size)}
	return func(w http.ResponseWriter, r *http.Request) {
		memory := pool.Share(quota.Claimant{Cell: r.URL.Path})
		defer memory.Release()
		memory.Grow(int64(size))
		writeAnswer(w, r, response.Body, paceOf(r, response), &memory)
	}
}

func (c http2Client) serve(h http.Handler) {
	server := &http.Server{Handler: h}
	listener := tls.NewListener(limitConnections(c.listener, 2, server), c.secure)
	go func() { _ = server.Serve(listener) }()
}

// download returns how much of an answer has arrived.
func (c http2Client) download() int64 { return c.downloadFrom("/whole") }

func (c http2Client) downloadFrom(path string) int64 {
	response, err := c.Get("https://x" + path)
	if err != nil {
		return 0
	}
	defer response.Body.Close()
	n, _ := io.Copy(io.Discard, response.Body) // The count shows a failure.
	return n
}

func TestAStalledHTTP2ClientGivesBackMemoryThatIsWanted(t *testing.T) {
	const size = 8 << 20 // This is more than a stream's window.
	for name, perByte := range map[string]time.Duration{"its connection stalls": time.Minute, "only its stream stalls": 0} {
		t.Run(name, func(t *testing.T) {
			overHTTP2(t, func(t *testing.T, c http2Client) {
				pool := quota.New(2 * size)
				c.serveAnswers(size, pool)
				c.conn.perByte.Store(1)
				response := testkit.Must(c.Get("https://x/stalled"))
				defer response.Body.Close()
				c.conn.perByte.Store(int64(perByte))

				rest, other := pool.Share(quota.Claimant{Cell: "rest"}), pool.Share(quota.Claimant{Cell: "other"})
				rest.Grow(size)
				ctx, cancel := context.WithTimeout(t.Context(), 2*crowdedStallTime+time.Second)
				defer cancel()
				if err := other.Await(ctx, 1); err != nil {
					t.Fatalf("another cell got no memory: %v", err)
				}
				rest.Release()
				if time.Sleep(2 * crowdedStallTime); perByte == 0 && c.download() != size {
					t.Error("a connection that is being read was closed")
				}
			})
		})
	}
}

func TestHTTP2AnswersMayWaitForEachOther(t *testing.T) {
	overHTTP2(t, func(t *testing.T, c http2Client) {
		const count, size, bytesPerSecond = 50, 200 << 10, 125_000
		c.serveAnswers(size, quota.New(1<<30))
		c.download()
		c.conn.perByte.Store(int64(time.Second / bytesPerSecond))
		var group sync.WaitGroup
		var arrived atomic.Int64
		for range count {
			group.Go(func() { arrived.Add(c.download() / size) })
		}
		if group.Wait(); arrived.Load() != count {
			t.Errorf("%d of %d answers arrived", arrived.Load(), count)
		}
	})
}

func TestHTTP2AnswersKeepTheirConnectionsPaceTogether(t *testing.T) {
	const count, size = 50, 200 << 10
	for name, wanted := range map[string]bool{"at nearly the least pace": false, "while memory is wanted": true} {
		t.Run(name, func(t *testing.T) {
			overHTTP2(t, func(t *testing.T, c http2Client) {
				pool, pace := quota.New(1<<30), stallTime
				c.serveAnswers(size, pool)
				c.download()
				if wanted {
					pace = crowdedStallTime
					full, waiting := pool.Share(quota.Claimant{Cell: "full"}), pool.Share(quota.Claimant{Cell: "waiting"})
					full.Grow(1 << 29)
					go func() {
						time.Sleep(time.Second)
						_ = waiting.Await(t.Context(), 1<<29) // It gets that at the end.
					}()
				}
				c.conn.perByte.Store(int64(pace / 2 / pieceBytes))
				var group sync.WaitGroup
				var arrived atomic.Int64
				for range count {
					group.Go(func() { arrived.Add(c.download() / size) })
				}
				if group.Wait(); arrived.Load() != count {
					t.Errorf("%d of %d answers arrived", arrived.Load(), count)
				}
			})
		})
	}
}

func TestAnHTTP2AnswerMayWaitForStreamsAndShortAnswers(t *testing.T) {
	const rivals, size = 40, 700 << 10
	piece := make([]byte, shortBodyBytes)
	for name, rival := range map[string]http.HandlerFunc{
		"streams": func(w http.ResponseWriter, r *http.Request) {
			for s := (&stream{w: w, out: &connOf(r).out}); s.write(link.Message{Data: piece}) == nil; {
			}
		},
		"short answers": func(w http.ResponseWriter, r *http.Request) {
			memory := quota.New(size).Share(quota.Claimant{})
			writeAnswer(w, r, piece, mostSavedTime, &memory)
		},
	} {
		t.Run(name, func(t *testing.T) {
			overHTTP2(t, func(t *testing.T, c http2Client) {
				pool, mux := quota.New(1<<30), http.NewServeMux()
				mux.Handle("/whole", answers(size, pool))
				mux.Handle("/rival", rival)
				c.serve(mux)
				c.download()
				full, waiting := pool.Share(quota.Claimant{Cell: "full"}), pool.Share(quota.Claimant{Cell: "waiting"})
				full.Grow(1 << 29)
				c.conn.perByte.Store(int64(time.Second / pieceBytes))
				for range rivals {
					go func() {
						for c.downloadFrom("/rival") > 0 {
						}
					}()
				}
				time.Sleep(time.Second)
				time.AfterFunc(time.Second, func() { _ = waiting.Await(t.Context(), 1<<29) }) // It gets that at the end.
				if got := c.download(); got != size {
					t.Errorf("%d of %d bytes arrived", got, size)
				}
			})
		})
	}
}

func TestAnUnreadAnswerOnABusyConnectionGivesBackMemoryThatIsWanted(t *testing.T) {
	overHTTP2(t, func(t *testing.T, c http2Client) {
		const size = 8 << 20 // This is more than a stream's window.
		pool := quota.New(4 * size)
		c.serveAnswers(size, pool)
		response := testkit.Must(c.Get("https://x/unread"))
		defer response.Body.Close()
		synctest.Wait()
		c.conn.perByte.Store(int64(time.Second / pieceBytes))
		go c.download()
		time.Sleep(time.Second)
		rest, other := pool.Share(quota.Claimant{Cell: "rest"}), pool.Share(quota.Claimant{Cell: "other"})
		rest.Grow(2 * size)
		ctx, cancel := context.WithTimeout(t.Context(), 2*crowdedStallTime)
		defer cancel()
		if err := other.Await(ctx, 1); err != nil {
			t.Errorf("another cell got no memory: %v", err)
		}
	})
}

func TestAnHTTP2BodyMayWaitForItsTurnButNotStall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var in turns
		waiting := in.join()
		for range 9 {
			in.join()
		}
		for pieces := 1; pieces <= 20; pieces++ {
			time.Sleep(stallTime)
			if in.moved.Add(pieceBytes); waiting.isStalled(stallTime) != (pieces == 20) {
				t.Fatalf("it is judged wrongly after %d of others' pieces", pieces)
			}
		}
		waiting.progress()
		if time.Sleep(stallTime); !waiting.isStalled(stallTime) {
			t.Error("it may wait on a connection that moves nothing")
		}
	})
}

func TestAnHTTP2ConnectionThatTakesNothingIsClosed(t *testing.T) {
	overHTTP2(t, func(t *testing.T, c http2Client) {
		w := newWorld(t)
		config := Config{Cluster: w.Cluster, Bucket: w.Store.Bucket, Listener: c.listener, TLS: c.secure, Log: slog.New(slog.DiscardHandler)}
		go func() { _ = Run(t.Context(), config) }()
		c.download()
		synctest.Wait()
		c.conn.perByte.Store(int64(time.Hour))
		go c.download() // A read that has begun may take this answer.
		synctest.Wait()
		go c.download()
		time.Sleep(mostSavedTime + time.Minute)
		if _, err := c.conn.Write(nil); err == nil {
			t.Error("the connection is open")
		}
	})
}

func TestAHeaderHasTheSameLimitsOverEachProtocol(t *testing.T) {
	overEachProtocol(t, func(context.Context, *link.Request) *link.Response { return couriertest.Answer("") }, func(t *testing.T, send func(*http.Request) (*http.Response, string), w *world) {
		for _, c := range []struct{ fields, size, want int }{
			{4000, 5, http.StatusOK},
			{1, 60_000, http.StatusOK},
			{4200, 1, http.StatusRequestHeaderFieldsTooLarge},
			{10, 8000, http.StatusRequestHeaderFieldsTooLarge},
		} {
			r := w.request("notes", "/a", "")
			for i := range c.fields {
				r.Header.Set(fmt.Sprint("X", i), strings.Repeat("a", c.size))
			}
			if response, body := send(r); response.StatusCode != c.want {
				t.Errorf("%d fields of %d bytes got %d %s", c.fields, c.size, response.StatusCode, body)
			}
		}
	})
}

func TestHTTP2UploadsKeepTheirConnectionsPaceTogether(t *testing.T) {
	overHTTP2(t, func(t *testing.T, c http2Client) {
		const count, size = 10, 200 << 10
		pool := quota.New(1 << 30)
		server := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			memory := pool.Share(quota.Claimant{Cell: "a"})
			if _, err := readRequest(w, r, r.Body, size, &memory); err != nil {
				w.WriteHeader(http.StatusRequestTimeout)
			}
		})}
		listener := tls.NewListener(limitConnections(c.listener, 2, server), c.secure)
		go func() { _ = server.Serve(listener) }()
		c.download()
		upload := func(pieces int, each time.Duration) int {
			body, sending := io.Pipe()
			go func() {
				defer sending.Close()
				for range pieces {
					time.Sleep(each)
					_, _ = sending.Write(make([]byte, size/20)) // The status shows a failure.
				}
			}()
			response := testkit.Must(c.Post("https://x/a", "", body))
			defer response.Body.Close()
			return response.StatusCode
		}
		var group sync.WaitGroup
		for range count {
			group.Go(func() {
				if status := upload(20, stallTime/4); status != http.StatusOK {
					t.Errorf("one of %d uploads got %d", count, status)
				}
			})
		}
		group.Wait()
		if status := upload(6, stallTime/4); status != http.StatusRequestTimeout {
			t.Errorf("one that is as slow by itself got %d", status)
		}
	})
}
