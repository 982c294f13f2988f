// Package selfsigned makes certificates for tests.
package selfsigned

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"os"
	"path/filepath"
	"time"

	"sluice.dev/sluice/internal/testkit"
)

// Write makes stem.crt and stem.key, for some names. The certificate's common name is the stem's last element.
func Write(stem string, life time.Duration, names ...string) *x509.Certificate {
	key := testkit.Must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))
	template := &x509.Certificate{Subject: pkix.Name{CommonName: filepath.Base(stem)}, DNSNames: names, NotBefore: time.Now().Add(-time.Hour), NotAfter: time.Now().Add(life)}
	signed := testkit.Must(x509.CreateCertificate(rand.Reader, template, template, key.Public(), key))
	testkit.Must(0, os.WriteFile(stem+".key", pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: testkit.Must(x509.MarshalPKCS8PrivateKey(key))}), 0o600))
	testkit.Must(0, os.WriteFile(stem+".crt", pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: signed}), 0o600))
	return testkit.Must(x509.ParseCertificate(signed))
}
