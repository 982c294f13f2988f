package role_test

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"net"
	"net/http"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/coder/websocket"

	"sluice.dev/sluice/internal/bench/testcluster"
	"sluice.dev/sluice/internal/testkit"
	"sluice.dev/sluice/internal/testkit/selfsigned"
)

func TestAGatewayServesOwnDomainsAndClosesSocketsDuringItsDelay(t *testing.T) {
	t.Parallel()
	s, dir, trusted := testcluster.NewSite(t, testcluster.SiteOptions{OneAddress: true}), t.TempDir(), x509.NewCertPool()
	hosts := []string{"notes.cells.test", "notes.example.test", "notizen.test"}
	for _, host := range hosts {
		trusted.AddCert(selfsigned.Write(dir+"/"+host, time.Hour, host))
	}
	gateway := s.Add("gateway", "g", "--tls-dir", dir, "--stop-delay", "10m")
	machines := []*testcluster.Machine{s.Add("store", "s"), s.Add("controller", "c"), s.Add("supervisor", "h"), gateway}
	s.Must(s.Init("--domain", "cells.test"))
	s.Join(machines...)
	s.Apply("name: notes\ndomains: [notes.example.test, notizen.test]")
	s.Run("deploy", "notes", testcluster.Notes(t, "v1"), "--wait")

	client := &http.Client{Transport: &http.Transport{
		TLSClientConfig: &tls.Config{RootCAs: trusted},
		DialContext:     func(context.Context, string, string) (net.Conn, error) { return net.Dial("tcp", gateway.Addr()) },
	}}
	for _, host := range hosts {
		answer := testkit.Must(client.Post("https://"+host+"/ada/notes", "", strings.NewReader("x")))
		if answer.Body.Close(); answer.StatusCode != http.StatusCreated {
			t.Errorf("%s: %s", host, answer.Status)
		}
	}

	const sockets = 300
	ctx, closings := s.Context(), make(chan error, sockets)
	for range sockets {
		conn, _, err := websocket.Dial(ctx, "wss://notizen.test/ada/live", &websocket.DialOptions{HTTPClient: client})
		s.Must(err)
		go func() {
			for err == nil {
				_, _, err = conn.Read(ctx)
			}
			closings <- err
		}()
	}
	s.Must(gateway.Process().Signal(syscall.SIGTERM))
	if err := <-closings; websocket.CloseStatus(err) != websocket.StatusServiceRestart {
		t.Errorf("the first socket to end got %v", err)
	}
}
