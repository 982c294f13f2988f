package certs

import (
	"crypto/tls"
	"io"
	"testing"
	"time"

	"sluice.dev/sluice/internal/testkit"
	"sluice.dev/sluice/internal/testkit/selfsigned"
)

func resumes(client, server *tls.Config) bool {
	listener := testkit.Must(tls.Listen("tcp", "127.0.0.1:0", server))
	defer listener.Close()
	go func() {
		conn := testkit.Must(listener.Accept())
		defer conn.Close()
		_ = conn.(*tls.Conn).Handshake()
	}()
	conn := testkit.Must(tls.Dial("tcp", listener.Addr().String(), client))
	defer conn.Close()
	testkit.Must(io.ReadAll(conn)) // The ticket comes after the handshake.
	return conn.ConnectionState().DidResume
}

func TestGatewaysWithTheSameCertificatesShareSessionsOfTLS13(t *testing.T) {
	dir := t.TempDir()
	gateway := func() *tls.Config {
		s := &Set{Dir: dir}
		testkit.Must(0, s.Load())
		return s.Config()
	}
	for version, shared := range map[uint16]bool{tls.VersionTLS12: false, tls.VersionTLS13: true} {
		selfsigned.Write(dir+"/a", time.Hour, "a.test")
		client := &tls.Config{ServerName: "a.test", InsecureSkipVerify: true, MaxVersion: version, ClientSessionCache: tls.NewLRUClientSessionCache(1)}
		if first := gateway(); resumes(client, first) || !resumes(client, first) {
			t.Errorf("%s: a gateway does not resume its own session", tls.VersionName(version))
		}
		if got := resumes(client, gateway()); got != shared {
			t.Errorf("%s: resumed at another gateway: %t, want %t", tls.VersionName(version), got, shared)
		}
		if selfsigned.Write(dir+"/a", time.Hour, "a.test"); resumes(client, gateway()) {
			t.Errorf("%s: a ticket outlives its certificate's key", tls.VersionName(version))
		}
	}
}
