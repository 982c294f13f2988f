package cluster

import (
	"crypto/rand"
	"encoding/hex"
	"slices"
)

// A cluster's secret is changed in three steps, each a version of the cluster file. No step is taken until every process has the one
// before, so any two processes are at most one step apart, and each accepts what the other sends.
//
//	step       sends  accepts
//	Offered    old    both
//	Switched   new    both
//	Settled    new    new
//
// Nothing in the store says which step is in force, so a process that starts again needs only the file.

// Step says how far a change of the secret has got.
type Step int

// The steps. A cluster is Settled before a change too.
const (
	Offered Step = 1 + iota
	Switched
	Settled
)

// Key is a secret, and the store's root key that goes with it.
type Key struct {
	Secret    string `json:"secret"`
	AccessKey string `json:"accessKey,omitempty"`
	SecretKey string `json:"secretKey,omitempty"`
}

// Retired is what a cluster keeps of an earlier secret. None of it lets anybody in.
type Retired struct {
	// Identity may be in the leader's record.
	Identity string `json:"identity"`
	// VaultKey opens the fleets' secrets in a copy of a record from its time.
	VaultKey []byte `json:"vaultKey"`
	// AdminSeed yields the key that its context files pin.
	AdminSeed []byte `json:"adminSeed"`
}

// NewSecret returns a cluster's secret, or the secret key of its own store.
func NewSecret() string { return rand.Text() + rand.Text() }

// Step returns the file's.
func (c Config) Step() Step {
	switch {
	case c.Next != nil:
		return Offered
	case c.Previous != nil:
		return Switched
	}
	return Settled
}

// Key returns the one that is sent.
func (c Config) Key() Key { return Key{c.Secret, c.Store.AccessKey, c.Store.SecretKey} }

// Offer returns the file of the first step.
func (c Config) Offer(next Key) Config {
	c.Next = &next
	return c
}

// Advance returns the file of the next step.
func (c Config) Advance() Config {
	switch c.Step() {
	case Offered:
		next := *c.Next
		c.Next, c.Previous = nil, new(c.Key())
		c.Secret, c.Store.AccessKey, c.Store.SecretKey = next.Secret, next.AccessKey, next.SecretKey
		if c.Store.Pin == c.under(*c.Previous).Credentials(Storage).Pin {
			c.Store.Pin = c.Credentials(Storage).Pin
		}
	case Switched:
		old := c.under(*c.Previous)
		c.Previous, c.Retired = nil, append(slices.Clip(c.Retired), Retired{old.Identity(), old.derive("vault"), old.seed(Admin)})
	}
	return c
}

// under returns a cluster that has only one key, to derive from.
func (c Config) under(k Key) Config { return Config{Secret: k.Secret, TLS: c.TLS} }

// Keys returns each that is accepted, and first the one that is sent.
func (c Config) Keys() []Key {
	c = c.Now()
	keys := []Key{c.Key()}
	for _, other := range []*Key{c.Next, c.Previous} {
		if other != nil {
			keys = append(keys, *other)
		}
	}
	return keys
}

// VaultKeys returns each that may have sealed a fleet's secret, and first the one to seal with.
func (c Config) VaultKeys() (keys [][]byte) {
	c = c.Now()
	for _, k := range c.Keys() {
		keys = append(keys, c.under(k).derive("vault"))
	}
	// Safeguard: what an earlier secret sealed still opens.
	for _, r := range c.Retired {
		keys = append(keys, r.VaultKey)
	}
	return keys
}

// Keyring tells the versions of a cluster file apart, and reveals nothing of their keys.
type Keyring struct {
	Step Step `json:"step"`
	// Identity is that of the secret that is sent. Other stands for the key that is only accepted.
	Identity string `json:"identity"`
	Other    string `json:"other,omitempty"`
}

// Keyring returns the present one.
func (c Config) Keyring() Keyring {
	c = c.Now()
	ring := Keyring{Step: c.Step(), Identity: c.Identity()}
	for _, k := range c.Keys()[1:] {
		ring.Other = hex.EncodeToString(c.under(k).derive("keyring/" + k.AccessKey + "/" + k.SecretKey))
	}
	return ring
}

// accepts reports whether an identity is that of a secret that the cluster accepts.
func (c Config) accepts(identity string) bool {
	return slices.ContainsFunc(c.Keys(), func(k Key) bool { return c.under(k).Identity() == identity })
}

// HasHad reports whether an identity is that of any secret that the cluster has, or has had.
func (c Config) HasHad(identity string) bool {
	c = c.Now()
	return c.accepts(identity) || slices.ContainsFunc(c.Retired, func(r Retired) bool { return r.Identity == identity })
}
