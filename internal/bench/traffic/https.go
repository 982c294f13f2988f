package traffic

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
)

// HTTPS says how clients check a gateway's certificate.
type HTTPS struct {
	// Roots has the certificates to trust, in PEM. If it is empty, they are the system's.
	Roots string `json:"roots,omitempty"`
}

// Validate reports Roots that would trust nobody.
func (h HTTPS) Validate() error {
	if h.Roots != "" && !x509.NewCertPool().AppendCertsFromPEM([]byte(h.Roots)) {
		return errors.New("there is no certificate in PEM form")
	}
	return nil
}

// config is nil for a nil h. It resumes no session, so each connection costs a gateway what a new client's does.
func (h *HTTPS) config(host string) *tls.Config {
	if h == nil {
		return nil
	}
	config := &tls.Config{ServerName: host, MinVersion: tls.VersionTLS13, NextProtos: []string{"http/1.1"}}
	if h.Roots != "" {
		config.RootCAs = x509.NewCertPool()
		config.RootCAs.AppendCertsFromPEM([]byte(h.Roots))
	}
	return config
}
