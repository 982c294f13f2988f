package rpc

import (
	"crypto/tls"
	"slices"
	"sync"
)

// This file lets credentials change while they are in use, as they do when a cluster's secret is changed.

// Key is a token and a server's key that Credentials accept besides their own. One without a Token lets nobody in, and no
// caller trusts it. A server only shows it to a caller who asks for it.
type Key struct {
	Token string `json:"token,omitempty"`
	Pin   string `json:"pin,omitempty"`
	Seed  string `json:"seed,omitempty"`
}

// Following returns credentials that are at each moment what now returns. Their own fields keep what that was at first.
func Following(now func() Credentials) Credentials {
	c := now()
	c.now = now
	return c
}

// Now returns the present tokens and keys. Code that reads those fields must call it first.
func (c Credentials) Now() Credentials {
	if c.now == nil {
		return c
	}
	return c.now()
}

// Tokens returns each that is accepted, and first the one that is sent.
func (c Credentials) Tokens() []string {
	c = c.Now()
	tokens := []string{c.Token}
	for _, other := range c.Others {
		tokens = append(tokens, other.Token)
	}
	return slices.DeleteFunc(tokens, func(token string) bool { return token == "" })
}

func (c Credentials) trusts(pin string) bool {
	c = c.Now()
	return pin == c.Pin || slices.ContainsFunc(c.Others, func(other Key) bool { return other.Pin == pin && other.Token != "" })
}

// wishPrefix, followed by a pin, is a protocol's name by which a caller asks for the key that it knows. No server agrees to that protocol.
const wishPrefix = "sluice-pin/"

// clientTLS is nil if c has no pin. Only credentials that cannot change ask for their key.
func (c Credentials) clientTLS() *tls.Config {
	if c.Pin == "" {
		return nil
	}
	config := PinnedTLS(c.trusts)
	if c.now == nil {
		config.NextProtos = []string{wishPrefix + c.Pin, "http/1.1"}
	}
	return config
}

// certificates makes one for each of a server's keys, when it is first shown.
type certificates struct {
	credentials Credentials
	bySeed      sync.Map
}

func (s *certificates) get(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
	c := s.credentials.Now()
	for _, other := range c.Others {
		if slices.Contains(hello.SupportedProtos, wishPrefix+other.Pin) {
			c.Seed = other.Seed
		}
	}
	if made, found := s.bySeed.Load(c.Seed); found {
		return made.(*tls.Certificate), nil
	}
	made, err := c.certificate()
	if err == nil {
		s.bySeed.Store(c.Seed, made)
	}
	return made, err
}
