package cluster

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"time"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/record"
)

// HomeKey holds a Home.
const HomeKey = "meta/home"

// HomeEvery is how often a running role reads the Home.
const HomeEvery = 5 * time.Second

var (
	// ErrCopy means that a store is not where its cluster left it. The original may still be taking writes.
	ErrCopy = errors.New("this store is a copy, or has a new address")
	// ErrClosed means that a person's command has closed a store to the roles.
	ErrClosed = errors.New("this store is closed")
	// ErrStartAgain means that what a role knows is from before a move of the store, or a loss that has been accepted.
	ErrStartAgain = errors.New("a person has accepted the store's data as it is, so this process must start again")
)

// Address is the part of a cluster file that says which store it is for.
type Address struct {
	Endpoints     []string       `json:"endpoints"`
	Bucket        string         `json:"bucket"`
	Prefix        string         `json:"prefix,omitempty"`
	VirtualHosted bool           `json:"virtualHosted,omitempty"`
	Service       bucket.Service `json:"service,omitempty"`
}

// Address returns that of the cluster's store.
func (c Config) Address() Address {
	return Address{c.Store.Endpoints, c.Store.Bucket, c.Store.Prefix, c.Store.VirtualHosted, c.Store.Service}
}

// At returns the same cluster and credentials, with the store at another address.
func (c Config) At(a Address) Config {
	c.Store.Endpoints, c.Store.Bucket, c.Store.Prefix, c.Store.VirtualHosted = a.Endpoints, a.Bucket, a.Prefix, a.VirtualHosted
	c.Store.Service = a.Service
	return c
}

// Equal reports whether two addresses are spelt alike.
func (a Address) Equal(b Address) bool {
	return slices.Equal(a.Endpoints, b.Endpoints) && a.Bucket == b.Bucket && a.Prefix == b.Prefix
}

func (a Address) String() string {
	return fmt.Sprintf("%s (%s/%s)", strings.Join(a.Endpoints, ", "), a.Bucket, a.Prefix)
}

// Closure is why no role may use a store.
type Closure string

// The closures. A move leaves its source Leaving and then Left, and its target Arriving until it is whole.
const (
	Leaving   Closure = "leaving"
	Left      Closure = "left"
	Arriving  Closure = "arriving"
	Accepting Closure = "accepting"
)

// Home says where a cluster's store is. A copy of the store has the same record, and so gives itself away.
type Home struct {
	// Addresses are those that have been shown to lead to the store.
	Addresses []Address `json:"addresses"`
	Closed    Closure   `json:"closed,omitempty"`
	// Other is the other store of a move.
	Other Address `json:"other,omitzero"`
	// Since is when the store was last moved or its loss accepted, and Accepted when its loss was. Both are in microseconds since 1970, and only rise.
	Since    uint64 `json:"since,omitempty"`
	Accepted uint64 `json:"accepted,omitempty"`
	// Unanswered says that a move has sent this store a change which the store cannot be told to refuse, and has not had the answer.
	Unanswered bool `json:"unanswered,omitempty"`
	// Key is a hash of the --key with which that loss was accepted.
	Key string `json:"key,omitempty"`
}

// Has reports whether an address is recorded.
func (h Home) Has(a Address) bool { return slices.ContainsFunc(h.Addresses, a.Equal) }

// Closure returns nil if roles may use the store, and otherwise an ErrClosed that says how it ends.
func (h Home) Closure() error {
	switch h.Closed {
	case "":
		return nil
	case Leaving:
		return fmt.Errorf("%w, since it is being moved to %s. If that has stopped, run `sluice store move` again, or `sluice store move --cancel`", ErrClosed, h.Other)
	case Left:
		return fmt.Errorf("%w, since it has been moved to %s. Give this machine that store's cluster file", ErrClosed, h.Other)
	case Arriving:
		return fmt.Errorf("%w until all of %s has been moved here. If that has stopped, run `sluice store move` again", ErrClosed, h.Other)
	}
	return fmt.Errorf("%w while its data is being accepted. If that has stopped, run `sluice store accept --loss`", ErrClosed)
}

// ReadHome returns the zero record if there is none, as in a new store or one of Sluice 0.5.0. It deletes one that is damaged.
func ReadHome(ctx context.Context, s record.Store) (record.Record[Home], error) {
	found, err := readAtStart[Home](ctx, s, HomeKey)
	if errors.Is(err, record.ErrDamaged) {
		slog.Error("the object that says where the store is cannot be read, so this address is taken for the right one", "err", err)
		_, err = bucket.Insist(ctx, func(ctx context.Context) (struct{}, error) { return struct{}{}, s.Bucket.Delete(ctx, HomeKey) })
	}
	if errors.Is(err, bucket.ErrNotFound) {
		err = nil
	}
	return found, err
}

// CheckHome fails with ErrCopy or ErrClosed if no role may use the store. It records nothing.
func (c Config) CheckHome(ctx context.Context, s record.Store) (record.Record[Home], error) {
	found, err := ReadHome(ctx, s)
	switch home := found.Value; {
	case err != nil:
		return found, err
	case len(home.Addresses) > 0 && !c.IsHome(ctx, s, home):
		return found, fmt.Errorf("%w: it says that it is at %s, and nothing shows %s to be the same store. To move the cluster here, run `sluice store move --to FILE` with this cluster file. "+
			"To run the copy as a second cluster, run `sluice cluster fork`", ErrCopy, home.Addresses[0], c.Address())
	}
	return found, found.Value.Closure()
}

// JoinHome is CheckHome that records the address, so that a later start needs no proof.
func (c Config) JoinHome(ctx context.Context, s record.Store) (Home, error) {
	for {
		found, err := c.CheckHome(ctx, s)
		home := found.Value
		if err != nil || home.Has(c.Address()) {
			return home, err
		}
		home.Addresses = append(home.Addresses, c.Address())
		if _, err = record.Swap(ctx, s, HomeKey, found, home); !errors.Is(err, record.ErrConflict) {
			return home, err
		}
	}
}

// proofPatience is how long a proof may take, besides some calls of a slow store.
const proofPatience = 5 * time.Second

// IsHome reports whether s is the store that its Home describes, and no copy. At an address that is not recorded it needs a proof:
// a mark shows at a recorded address too, or a role that has joined answers, which it does only to those who share its store.
func (c Config) IsHome(ctx context.Context, s record.Store, home Home) bool {
	if home.Has(c.Address()) {
		return true
	}
	proving, cancel := context.WithTimeout(ctx, proofPatience+4*s.Latency())
	var proofs sync.WaitGroup
	var proved sync.Once
	var same bool
	try := func(prove func() bool) {
		proofs.Go(func() {
			if prove() {
				proved.Do(func() { same = true; cancel() })
			}
		})
	}
	for _, a := range home.Addresses {
		try(func() bool { return Shares(proving, s, c.At(a)) })
	}
	for _, prefix := range []string{ControllersPrefix, HostsPrefix, GatewaysPrefix} {
		members, _ := (&Roster{Store: s, Prefix: prefix}).Members(proving) // Without them, there is no such proof.
		for _, m := range members {
			try(func() bool {
				identity, _ := c.identityAt(proving, m.Addr)
				return identity == prefix+m.Name
			})
		}
	}
	proofs.Wait()
	cancel()
	return same
}

// Shares reports whether a mark that is written in s shows in another file's store before ctx ends.
func Shares(ctx context.Context, s record.Store, other Config) bool {
	access, err := other.Store.WithProxies()
	if err != nil {
		return false
	}
	objects, err := bucket.Open(access)
	if err != nil {
		return false
	}
	here, mark := bucket.Slate(bucket.Within(s.Bucket, "meta/")), rand.Text()
	defer func() {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), proofPatience)
		defer cancel()
		_ = here.Erase(ctx, mark) // An empty object is left.
	}()
	if here.Write(ctx, mark) != nil {
		return false
	}
	shows, _ := bucket.Slate(bucket.Within(objects, "meta/")).Has(ctx, mark)
	return shows
}

// WatchHome returns nil when ctx ends, or else why a role that joined at some Home must exit.
func WatchHome(ctx context.Context, objects bucket.Bucket, joined Home) error {
	for clock.Sleep(ctx, clock.System(), HomeEvery) == nil {
		switch home, err := PeekHome(ctx, objects, bucket.SlowestStore); {
		case errors.Is(err, bucket.ErrDisowned):
			return fmt.Errorf("%w: %w", ErrStartAgain, err)
		case home.Closed != "":
			return home.Closure()
		case home.Since > joined.Since:
			return ErrStartAgain
		}
	}
	return nil
}

// PeekHome makes one attempt to read the Home.
func PeekHome(ctx context.Context, objects bucket.Bucket, patience time.Duration) (Home, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	object, err := objects.Get(ctx, HomeKey)
	if err != nil {
		return Home{}, err
	}
	found, err := record.Decode[Home](HomeKey, object)
	return found.Value, err
}
