// Package cluster is what the trusted roles of one cluster share: a secret, a store, and its layout.
package cluster

import (
	"cmp"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"slices"
	"sync/atomic"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/protocol/address"
)

// Config is the cluster file of controllers, gateways and supervisors. No node ever sees it.
type Config struct {
	Secret string        `json:"secret"`
	Store  bucket.Config `json:"store"`
	// Domain ends the host names of fleets.
	Domain string `json:"domain"`
	// PreviewDomain ends those of previews. Without it, none is made or served.
	PreviewDomain string `json:"previewDomain,omitempty"`
	// TLS encrypts all that the parts say to each other, and the admin API.
	TLS bool `json:"tls"`
	// Next or else Previous is set while the secret is being changed. See rotation.go.
	Next     *Key      `json:"next,omitempty"`
	Previous *Key      `json:"previous,omitempty"`
	Retired  []Retired `json:"retired,omitempty"`
	// Rotation is a hash of the last --key that a change was given.
	Rotation string `json:"rotation,omitempty"`

	// Connect sets these. keys has the version of the file whose keys are in force, in place of those above.
	keys    *atomic.Pointer[Config]
	place   string
	objects bucket.Bucket
}

const shortestSecret = 32

// New returns a cluster with a fresh secret. Unless store has credentials already, it
// stands for Sluice's own store, whose endpoints the caller sets.
func New(store bucket.Config, domain string, tls bool) Config {
	c := Config{Secret: NewSecret(), Store: store, Domain: domain, TLS: tls}
	if store.AccessKey == "" && store.Credentials == "" {
		c.Store = bucket.Config{
			Region: "us-east-1", Bucket: "sluice", Pin: c.Credentials(Storage).Pin,
			AccessKey: rand.Text(), SecretKey: NewSecret(),
		}
	}
	return c
}

// Domains end the host names of fleets and previews.
func (c Config) Domains() address.Domains {
	return address.NewDomains(cmp.Or(c.Domain, "localhost"), c.PreviewDomain)
}

// StoreURL is the endpoint of a process of Sluice's own store that listens on addr.
func (c Config) StoreURL(addr string) string { return c.Credentials(Storage).Scheme() + "://" + addr }

// ReadConfig reads a cluster file.
func ReadConfig(path string) (Config, error) {
	c, err := ReadFile[Config](path)
	switch {
	case err != nil:
	case slices.ContainsFunc(c.Retired, func(r Retired) bool { return len(r.VaultKey) != sha256.Size }):
		err = fmt.Errorf("%s: a retired vaultKey needs %d bytes", path, sha256.Size)
	case c.Next != nil && c.Previous != nil:
		err = fmt.Errorf("%s has both a next and a previous secret", path)
	case slices.ContainsFunc(c.Keys(), func(k Key) bool { return len(k.Secret) < shortestSecret }):
		err = fmt.Errorf("%s: the secret needs at least %d characters", path, shortestSecret)
	case len(c.Store.Endpoints) == 0 || c.Domain == "":
		err = fmt.Errorf("%s: a cluster needs store.endpoints and a domain", path)
	default:
		if err = c.Domains().Check(); err != nil {
			err = fmt.Errorf("%s: %w", path, err)
		}
	}
	return c, err
}

// Context returns the context file of an operator, given the controllers' admin addresses and the gateways' URLs.
func (c Config) Context(admin, gateways []string) Context {
	return Context{Admin: admin, Credentials: c.under(c.Key()).Credentials(Admin).ForCallers(), Gateways: gateways, Domain: c.Domain}
}

// Audience is a group of servers that share credentials.
type Audience string

// The audiences.
const (
	// Admin is the controllers' API for operators.
	Admin Audience = "admin"
	// Peers is what controllers, gateways and supervisors serve to each other.
	Peers Audience = "peers"
	// Storage is Sluice's own store, which uses only the TLS part of its credentials.
	Storage Audience = "storage"
)

// Nodes is the audience of one fleet's nodes. A fleet's id is never reused.
func Nodes(fleetID string) Audience { return Audience("nodes/" + fleetID) }

// Credentials derives an audience's credentials, which reveal nothing of another's. After Connect, they change with the cluster's keys.
func (c Config) Credentials(a Audience) (credentials rpc.Credentials) {
	if c.keys == nil {
		credentials = c.accepted(a)
	} else {
		credentials = rpc.Following(derived(c, func(now Config) rpc.Credentials { return now.Credentials(a) }))
	}
	if prefix, ok := a.slatePrefix(); ok && c.objects != nil {
		credentials.Place = c.place
		credentials = credentials.On(bucket.Slate(bucket.Within(c.objects, prefix)))
	}
	return credentials
}

// accepted returns the tokens and servers' keys that come from each of the cluster's secrets.
func (c Config) accepted(a Audience) rpc.Credentials {
	keyed := func(token string, seed []byte) rpc.Credentials {
		if !c.TLS {
			return rpc.Credentials{Token: token}
		}
		return rpc.Credentials{Token: token}.WithTLS(seed)
	}
	all := keyed(c.token(a), c.seed(a))
	add := func(other rpc.Credentials) {
		all.Others = append(all.Others, rpc.Key{Token: other.Token, Pin: other.Pin, Seed: other.Seed})
	}
	for _, k := range c.Keys()[1:] {
		add(keyed(c.under(k).token(a), c.under(k).seed(a)))
	}
	for _, r := range c.Retired {
		if a == Admin {
			add(keyed("", r.AdminSeed))
		}
	}
	return all
}

func (c Config) seed(a Audience) []byte {
	if _, ok := a.relayedFleet(); ok {
		a = Peers
	}
	return c.derive("tls/" + string(a))
}

func (c Config) token(a Audience) string {
	token := hex.EncodeToString(c.derive("token/" + string(a)))
	if _, ok := a.relayedFleet(); ok {
		return string(a) + "." + token
	}
	return token
}

func (c Config) derive(purpose string) []byte {
	mac := hmac.New(sha256.New, []byte(c.Secret))
	mac.Write([]byte(purpose))
	return mac.Sum(nil)
}
