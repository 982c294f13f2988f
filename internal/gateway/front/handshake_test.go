package front

import (
	"crypto/tls"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"sluice.dev/sluice/internal/base/handshake"
	"sluice.dev/sluice/internal/base/threads"
	"sluice.dev/sluice/internal/testkit"
)

func TestHandshakesTakeTurnsAndSlowClientsKeepNone(t *testing.T) {
	issuer := httptest.NewTLSServer(nil)
	issuer.Close()
	turns := max(threads.Cores()*3/4, 1)
	synctest.Test(t, func(t *testing.T) {
		var computing atomic.Int64
		computed := make(chan struct{}, 1)
		server := newServer(func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write([]byte("served")) })
		p := &pipes{conns: make(chan net.Conn), closed: make(chan struct{})}
		front := Listen(Secure(p, &tls.Config{SessionTicketsDisabled: true, GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
			computing.Add(1)
			defer computing.Add(-1)
			<-computed
			return &issuer.TLS.Certificates[0], nil
		}}, handshake.NewTurns(threads.Cores())), server)
		go func() { _ = server.Serve(front) }()
		for range 2 * turns {
			stalled := p.dial()
			defer stalled.Close()
			testkit.Must(stalled.Write([]byte{22, 3})) // A handshake's record begins so.
		}
		began := time.Now()
		computed <- struct{}{}
		established, conn := dialTLS(p)
		defer conn.Close()
		established(get)

		var crowd sync.WaitGroup
		for range 3 * turns {
			crowd.Go(func() {
				ask, conn := dialTLS(p)
				defer conn.Close()
				ask(get)
			})
		}
		if synctest.Wait(); computing.Load() != int64(turns) || established(get) != "served" {
			t.Errorf("%d handshakes compute at once, want %d, or a request is not served meanwhile", computing.Load(), turns)
		}
		close(computed)
		if crowd.Wait(); time.Since(began) > 0 {
			t.Errorf("the stalled clients cost the others %s", time.Since(began))
		}
		_ = server.Close()
		time.Sleep(time.Minute) // For the timers to lapse.
	})
}
