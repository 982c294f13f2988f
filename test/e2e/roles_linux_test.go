package e2e

import (
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"

	"sluice.dev/sluice/internal/bench/rig"
)

// certify writes a certificate for example.com, and returns a client that trusts it.
func certify(s *site, certFile, keyFile string) *http.Client {
	server := httptest.NewTLSServer(nil)
	defer server.Close()
	certificate := server.TLS.Certificates[0]
	key, err := x509.MarshalPKCS8PrivateKey(certificate.PrivateKey)
	s.Must(err)
	s.Must(os.WriteFile(certFile, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate.Certificate[0]}), 0o600))
	s.Must(os.WriteFile(keyFile, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}), 0o600))
	client := server.Client()
	client.Transport.(*http.Transport).TLSClientConfig.ServerName = "example.com"
	return client
}

func (s *site) fetch(client *http.Client, method, url, host, body string) string {
	s.t.Helper()
	request, err := http.NewRequestWithContext(s.Context(), method, url, strings.NewReader(body))
	s.Must(err)
	request.Host, request.Close = host, true
	response, err := client.Do(request)
	s.Must(err)
	defer response.Body.Close()
	answer, err := io.ReadAll(response.Body)
	s.Must(err)
	return string(answer)
}

func (s *site) nodes() []rig.Process {
	s.t.Helper()
	listed, err := s.Rig.Nodes(s.Context(), fleet)
	s.Must(err)
	return listed
}

func TestAClusterOfRolesWithTLSGrowsAndIsRestarted(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	client := certify(s, s.path("cert.pem"), s.path("key.pem"))
	for _, n := range []string{"1", "2"} {
		s.add("controller", "c"+n)
		s.add("store", "s"+n)
		s.add("gateway", "g"+n, "--tls-cert", s.path("cert.pem"), "--tls-key", s.path("key.pem"))
	}
	first := s.add("supervisor", "h1")
	s.Must(s.init("example.com"))
	if s.init("example.com") == nil {
		t.Fatal("a second init replaced the cluster's secrets")
	}
	s.start(s.Rig.Sluice, s.machines...)
	s.ServeNotes(1)
	written := 0
	write := func() {
		t.Helper()
		for _, gateway := range s.of("gateway") {
			answer := s.fetch(client, http.MethodPost, "https://"+gateway.addr(listenPort)+"/ada/notes", "notes.example.com", "x")
			if written++; !strings.Contains(strings.ReplaceAll(answer, " ", ""), fmt.Sprintf(`{"seq":%d}`, written)) {
				t.Fatalf("write %d: %s", written, answer)
			}
		}
	}
	write()
	if scraped := s.fetch(client, http.MethodGet, "http://"+first.addr(metricsPort)+"/metrics", "", ""); !strings.Contains(scraped, "sluice_host_nodes 1") {
		t.Errorf("the host's metrics are\n%s", scraped)
	}

	before := s.nodes()
	for _, m := range s.machines {
		m.stop()
		s.start(s.Rig.Sluice, m)
		write()
	}
	s.Await(fleet, rig.Status.Ready)
	if after := s.nodes(); len(after) != 1 || after[0].PID != before[0].PID {
		t.Errorf("restarting the roles turned the nodes %+v into %+v", before, after)
	}

	s.start(s.Rig.Sluice, s.add("supervisor", "h2", "--listen", "127.0.0.1:0", "--advertise", "localhost", "--node-ports", "0"))
	s.Run("drain", "h1", "--wait")
	write()
	moved := s.nodes()
	if len(moved) != 1 || moved[0].Host != "h2" {
		t.Fatalf("after the drain the nodes are %+v", moved)
	}
	for _, name := range []string{"g1", moved[0].Name} {
		s.Run("cluster", "profile", name, s.path(name+".pprof"), "--for", "10ms")
		if profile, err := os.ReadFile(s.path(name + ".pprof")); len(profile) == 0 {
			t.Errorf("the profile of %s is empty: %v", name, err)
		}
	}

	forget := []string{"cluster", "forget", "h1", "--cluster", s.path("cluster.json")}
	if _, err := s.Rig.Run(s.Context(), forget...); err == nil {
		t.Error("a host that answers was forgotten")
	}
	first.stop()
	s.Run(forget...)
}
