package certs

import (
	"crypto/tls"
	"net"
	"os"
	"strings"
	"testing"
	"time"

	"sluice.dev/sluice/internal/testkit"
	"sluice.dev/sluice/internal/testkit/selfsigned"
)

// expect shakes hands for each name, and compares the file of the certificate that is shown.
func (s *Set) expect(t *testing.T, files map[string]string) {
	t.Helper()
	for name, want := range files {
		near, far := net.Pipe()
		go func() {
			_ = tls.Server(far, &tls.Config{GetCertificate: s.Get, SessionTicketsDisabled: true}).Handshake()
		}()
		client := tls.Client(near, &tls.Config{ServerName: name, InsecureSkipVerify: true})
		testkit.Must(0, client.Handshake())
		if got := client.ConnectionState().PeerCertificates[0].Subject.CommonName; got != want {
			t.Errorf("%q is shown %s, want %s", name, got, want)
		}
		near.Close()
	}
}

func TestEachNameGetsItsCertificate(t *testing.T) {
	dir, main := t.TempDir(), t.TempDir()+"/main"
	selfsigned.Write(main, time.Hour, "*.cells.test")
	selfsigned.Write(dir+"/any", 9*time.Hour, "*.example.test")
	selfsigned.Write(dir+"/old", time.Hour, "notes.example.test", "example.test")
	selfsigned.Write(dir+"/renewed", 2*time.Hour, "Notes.example.test")
	s := &Set{Main: Pair{main + ".crt", main + ".key"}, Dir: dir}
	testkit.Must(0, s.Load())
	s.expect(t, map[string]string{"NOTES.example.test": "renewed", "example.test": "old", "shop.example.test": "any", "a.b.example.test": "main", "a.cells.test": "main", "": "main"})
}

func TestABadPairKeepsItsLastCertificateAndHoldsUpNoOther(t *testing.T) {
	s := &Set{Dir: t.TempDir()}
	if err := s.Load(); err == nil || !strings.Contains(err.Error(), "has no certificate") {
		t.Errorf("an empty folder: %v", err)
	}
	for _, name := range []string{"a", "b", "c"} {
		selfsigned.Write(s.Dir+"/"+name, time.Hour, name+".test")
	}
	testkit.Must(0, s.Load())
	testkit.Must(0, os.Rename(s.Dir+"/c.key", s.Dir+"/b.key"))
	testkit.Must(0, os.Remove(s.Dir+"/c.crt"))
	selfsigned.Write(s.Dir+"/d", time.Hour, "d.test")
	if err := s.Load(); err == nil || !strings.Contains(err.Error(), "b.crt") {
		t.Errorf("a key that is another's: %v", err)
	}
	s.expect(t, map[string]string{"b.test": "b", "c.test": "a", "d.test": "d"})
}
