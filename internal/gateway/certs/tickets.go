package certs

import (
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
)

// Config serves the certificates, once Load has succeeded. A client of TLS 1.3 can resume its session at any gateway
// that has the same ones, which spares that gateway a signature. With RSA, the signature is most of a handshake.
func (s *Set) Config() *tls.Config {
	// A ticket of TLS 1.2 can decrypt its session's traffic. So its keys are those of crypto/tls, which are random and soon forgotten.
	own := &tls.Config{MinVersion: tls.VersionTLS12}
	keys := func(state tls.ConnectionState) *tls.Config {
		if state.Version < tls.VersionTLS13 {
			return own
		}
		return s.index.Load().tickets
	}
	return &tls.Config{
		MinVersion: tls.VersionTLS12, GetCertificate: s.Get,
		WrapSession: func(state tls.ConnectionState, session *tls.SessionState) ([]byte, error) {
			return keys(state).EncryptTicket(state, session)
		},
		UnwrapSession: func(ticket []byte, state tls.ConnectionState) (*tls.SessionState, error) {
			return keys(state).DecryptTicket(ticket, state)
		},
	}
}

// ticketKeys derives the tickets' key from all the private keys. So only someone who could show every certificate can forge a ticket.
func ticketKeys(certificates []*tls.Certificate) *tls.Config {
	secrets := []byte("sluice session tickets")
	for _, certificate := range certificates {
		private, _ := x509.MarshalPKCS8PrivateKey(certificate.PrivateKey) // It takes every kind that tls.LoadX509KeyPair gives.
		secrets = append(secrets, private...)
	}
	keys := &tls.Config{MinVersion: tls.VersionTLS13}
	keys.SetSessionTicketKeys([][32]byte{sha256.Sum256(secrets)})
	return keys
}
