package rpc

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"fmt"
	"net"
	"net/http"
	"time"

	"sluice.dev/sluice/internal/base/direct"
)

// Credentials are shared by a server and its callers.
type Credentials struct {
	// Token tells the server who calls.
	Token string `json:"token"`
	// Pin, if set, turns TLS on. It is the SHA-256 of the server's public key, in base64.
	Pin string `json:"pin,omitempty"`
	// Seed yields the server's private key. Callers do not need it.
	Seed string `json:"seed,omitempty"`
	// Others are accepted too.
	Others []Key `json:"others,omitempty"`
	// Place says where the holder's store is. Servers that are On a slate demand proof of callers from other places.
	Place  string `json:"place,omitempty"`
	prover *prover
	// now is set by Following.
	now func() Credentials
}

// WithTLS returns c for a server whose key comes from seed, which must be secret and random.
func (c Credentials) WithTLS(seed []byte) Credentials {
	c.Seed = hex.EncodeToString(seed)
	public, err := x509.MarshalPKIXPublicKey(c.key().Public())
	if err != nil {
		panic(err) // Every P-256 key can be marshalled.
	}
	c.Pin = pinOf(public)
	return c
}

// ForCallers returns the present credentials without what only servers need.
func (c Credentials) ForCallers() Credentials {
	c = c.Now()
	others := c.Others
	c.Seed, c.Others = "", nil
	for _, other := range others {
		c.Others = append(c.Others, Key{Token: other.Token, Pin: other.Pin})
	}
	return c
}

// Scheme begins the URLs of c's servers.
func (c Credentials) Scheme() string {
	if c.Pin != "" {
		return "https"
	}
	return "http"
}

// key is on P-256 because browsers, which open the dashboard, do not accept Ed25519.
func (c Credentials) key() *ecdsa.PrivateKey {
	for scalar := sha256.Sum256([]byte(c.Seed)); ; scalar = sha256.Sum256(scalar[:]) {
		if key, err := ecdsa.ParseRawPrivateKey(elliptic.P256(), scalar[:]); err == nil {
			return key
		}
	}
}

func pinOf(publicKeyInfo []byte) string {
	sum := sha256.Sum256(publicKeyInfo)
	return base64.StdEncoding.EncodeToString(sum[:])
}

var errWrongKey = errors.New("the server's key is not the one that these credentials name")

// IsStranger reports whether a call failed because its server has other credentials.
func IsStranger(err error) bool {
	refusal, refused := errors.AsType[*Error](err)
	return refused && refusal.Status == http.StatusUnauthorized || errors.Is(err, errWrongKey)
}

// PinnedTLS takes only a server whose key has a pin that trusts takes.
// Names and dates play no part, so a wrong clock or a new address breaks nothing.
func PinnedTLS(trusts func(pin string) bool) *tls.Config {
	return &tls.Config{
		MinVersion:         tls.VersionTLS13,
		InsecureSkipVerify: true, //nolint:gosec // VerifyConnection checks the key instead of a chain.
		VerifyConnection: func(state tls.ConnectionState) error {
			if len(state.PeerCertificates) == 0 || !trusts(pinOf(state.PeerCertificates[0].RawSubjectPublicKeyInfo)) {
				return errWrongKey
			}
			return nil
		},
	}
}

// Dial connects to a server that has c, over TLS if c asks for it. It does not send the token.
func (c Credentials) Dial(ctx context.Context, addr string) (net.Conn, error) {
	conn, err := direct.Dial(ctx, "tcp", addr)
	if err != nil {
		return nil, err
	}
	if c.Pin == "" {
		return conn, nil
	}
	secured := tls.Client(conn, c.clientTLS())
	if err := secured.HandshakeContext(ctx); err != nil {
		_ = conn.Close() // The handshake's error says more.
		return nil, err
	}
	return secured, nil
}

// ServerTLS is how c's servers speak TLS, or nil if they do not.
func (c Credentials) ServerTLS() (*tls.Config, error) {
	if c.Pin == "" {
		return nil, nil
	}
	if c.Seed == "" {
		return nil, errors.New("these credentials are a caller's, and cannot serve TLS")
	}
	return &tls.Config{MinVersion: tls.VersionTLS13, GetCertificate: (&certificates{credentials: c}).get}, nil
}

func (c Credentials) certificate() (*tls.Certificate, error) {
	key := c.key()
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: "sluice"},
		NotBefore:   time.Unix(0, 0),
		NotAfter:    time.Date(9999, 12, 31, 23, 59, 59, 0, time.UTC),
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth},
	}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return nil, fmt.Errorf("make a certificate: %w", err)
	}
	return &tls.Certificate{Certificate: [][]byte{certificate}, PrivateKey: key}, nil
}
