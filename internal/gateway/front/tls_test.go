package front

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"sluice.dev/sluice/internal/base/handshake"
	"sluice.dev/sluice/internal/testkit"
)

// answerTime is the deadline that overTLS's server sets for each answer.
const answerTime = time.Second

// overTLS runs a test against a server whose answers say who serves them, and for which name.
func overTLS(t *testing.T, test func(t *testing.T, p *pipes, front *Listener)) {
	issuer := httptest.NewTLSServer(nil)
	issuer.Close()
	synctest.Test(t, func(t *testing.T) {
		server := newServer(func(w http.ResponseWriter, r *http.Request) {
			testkit.Must(0, http.NewResponseController(w).SetWriteDeadline(time.Now().Add(answerTime)))
			_, fronted := w.(*answer)
			_, _ = fmt.Fprint(w, fronted, " ", r.TLS.ServerName)
		})
		p := &pipes{conns: make(chan net.Conn), closed: make(chan struct{})}
		front := Listen(Secure(p, &tls.Config{Certificates: issuer.TLS.Certificates, SessionTicketsDisabled: true}, handshake.NewTurns(1)), server)
		go func() { _ = server.Serve(front) }()
		test(t, p, front)
		_ = server.Close()
		time.Sleep(time.Minute) // For the timers to lapse.
	})
}

func dialTLS(p *pipes) (ask func(request string) string, _ net.Conn) {
	conn := tls.Client(p.dial(), &tls.Config{ServerName: "notes.example.test", InsecureSkipVerify: true})
	in := bufio.NewReader(conn)
	return func(request string) string {
		testkit.Must(io.WriteString(conn, request))
		response := testkit.Must(http.ReadResponse(in, nil))
		defer response.Body.Close()
		return string(testkit.Must(io.ReadAll(response.Body)))
	}, conn.NetConn()
}

func TestATLSConnectionKeepsItsStateWhoeverServesIt(t *testing.T) {
	overTLS(t, func(t *testing.T, p *pipes, _ *Listener) {
		ask, conn := dialTLS(p)
		defer conn.Close()
		for _, step := range [][2]string{
			{get, "true"}, {post, "true"}, {with("Transfer-Encoding: chunked") + "0\r\n\r\n", "false"}, {get, "false"},
		} {
			if got, want := ask(step[0]), step[1]+" notes.example.test"; got != want {
				t.Errorf("%q got %q, want %q", step[0], got, want)
			}
			time.Sleep(2 * headerTime) // The handshake's deadline must not stay.
		}
	})
}

func TestAFailedHandshakeEndsAsInNetHTTP(t *testing.T) {
	overTLS(t, func(t *testing.T, p *pipes, _ *Listener) {
		plain := p.dial()
		testkit.Must(io.WriteString(plain, get))
		if said := string(testkit.Must(io.ReadAll(plain))); !strings.HasPrefix(said, "HTTP/1.0 400") {
			t.Errorf("a client without TLS got %q", said)
		}
		began := time.Now()
		if testkit.Must(io.ReadAll(p.dial())); time.Since(began) != headerTime {
			t.Errorf("a silent client was kept for %v", time.Since(began))
		}
	})
}

func TestClosingWaitsForNoTLSClient(t *testing.T) {
	overTLS(t, func(t *testing.T, p *pipes, front *Listener) {
		ask, conn := dialTLS(p)
		defer conn.Close()
		ask(get)
		defer p.dial().Close() // This one is in its handshake.
		synctest.Wait()
		began := time.Now()
		testkit.Must(0, front.Close())
		if front.Wait(t.Context()); time.Since(began) != 0 {
			t.Errorf("it took %v", time.Since(began))
		}
	})
}

// Package tls answers a client's update of its keys from within Read, and fails all later writes if that one fails.
// Go's client cannot ask for such an update, so the test writes in its place.
func TestTLSCanWriteLongAfterAnAnswerThatHadADeadline(t *testing.T) {
	overTLS(t, func(t *testing.T, p *pipes, front *Listener) {
		ask, client := dialTLS(p)
		defer client.Close()
		ask(get)
		go func() { _, _ = io.Copy(io.Discard, client) }()
		time.Sleep(2 * answerTime)
		var idle []net.Conn
		front.each(func(c *conn) { idle = append(idle, c.raw) })
		if len(idle) != 1 {
			t.Fatalf("%d connections are open", len(idle))
		}
		if _, err := idle[0].Write([]byte{0}); err != nil {
			t.Error(err)
		}
	})
}
