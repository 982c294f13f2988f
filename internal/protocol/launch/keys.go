package launch

import (
	"context"
	"net/http"
	"sync/atomic"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/rpc"
)

const (
	keysVersionPath = "/keys/version"
	keysPath        = "/keys"
)

// Keys are the parts of a Config that change with the cluster's secret. A node's supervisor gives them, at its start and afterwards.
type Keys struct {
	Credentials rpc.Credentials `json:"credentials"`
	Relays      rpc.Credentials `json:"relays,omitzero"`
	// Store has no AccessKey if the node's does not come from the cluster file.
	Store bucket.Access `json:"store"`
}

// With returns the settings with other keys.
func (c Config) With(k Keys) Config {
	// The node keeps the place of the leader that started it. With its supervisor's, every gateway would have to prove
	// itself to each new node through the store, while requests wait.
	k.Credentials.Place = c.Credentials.Place
	c.Credentials, c.Relays, c.StorePins = k.Credentials, k.Relays, k.Store.Pins
	if k.Store.AccessKey != "" && c.Store.SessionToken == "" { // A session's token works only with the key that came with it.
		c.Store.AccessKey, c.Store.SecretKey = k.Store.AccessKey, k.Store.SecretKey
	}
	return c
}

// rekeying replaces a node's keys if they still have the version Over. So one that arrives late undoes no later one.
type rekeying struct {
	Keys
	Over uint64 `json:"over"`
}

// keyed is a version of a node's settings.
type keyed struct {
	Config
	version uint64
}

// Following returns settings whose keys Rekey can change, once MountKeys has been called.
func (c Config) Following() Config {
	held := new(atomic.Pointer[keyed])
	held.Store(&keyed{Config: c})
	c.held = held
	c.Credentials = rpc.Following(func() rpc.Credentials { return held.Load().Credentials })
	c.Relays = rpc.Following(func() rpc.Credentials { return held.Load().Relays })
	c.Store.Follow = func() bucket.Access {
		now := held.Load()
		if now.StorePins == nil {
			return now.Store.Access()
		}
		return bucket.Access{AccessKey: now.Store.AccessKey, SecretKey: now.Store.SecretKey, Pins: now.StorePins}
	}
	return c
}

// MountKeys serves Rekey, if the settings are Following. mux must check credentials.
func (c Config) MountKeys(mux *http.ServeMux) {
	if c.held == nil {
		return
	}
	rpc.Handle(mux, keysVersionPath, func(context.Context, struct{}) (uint64, error) { return c.held.Load().version, nil })
	rpc.HandleCommand(mux, keysPath, func(_ context.Context, r rekeying) error {
		// Safeguard: late keys undo no later ones.
		if old := c.held.Load(); old.version != r.Over || !c.held.CompareAndSwap(old, &keyed{old.With(r.Keys), old.version + 1}) {
			return &rpc.Error{Status: http.StatusConflict, Message: "the node has had other keys meanwhile"}
		}
		rpc.EndLapsedCalls()
		return nil
	})
}

// Rekey gives the node at addr what keys returns. That is called late, so that no keys can replace newer ones.
func Rekey(ctx context.Context, client *rpc.Client, addr string, keys func() Keys) error {
	version, err := rpc.Call[uint64](ctx, client, addr, keysVersionPath, struct{}{})
	if err != nil {
		return err
	}
	return rpc.Command(ctx, client, addr, keysPath, rekeying{keys(), version})
}
