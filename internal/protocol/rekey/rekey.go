// Package rekey finds out whether every process of a cluster has the keys of one version of the cluster file.
//
// Each role reads that file itself. The leader asks them all, and a supervisor that is asked first passes its keys on to its nodes.
// Package cluster has the steps by which a secret is changed.
package rekey

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/protocol/cluster"
)

const (
	path = "/keyring"
	// memberPatience allows for a supervisor's wait for its nodes.
	memberPatience = 2 * nodePatience
)

// Laggard is a process that is not known to have the keys.
type Laggard struct {
	// Name begins with its role.
	Name string `json:"name"`
	Why  string `json:"why"`
	// Lasting says that no wait will help.
	Lasting bool `json:"lasting,omitempty"`
}

// Survey is what came of asking every process.
type Survey struct {
	Laggards []Laggard `json:"laggards,omitempty"`
	// OwnStore says that the store's processes read this cluster's file, so that its root key can change with the secret.
	OwnStore bool `json:"ownStore,omitempty"`
}

// answer is a role's. Its nodes have the same keys, but for the laggards.
type answer struct {
	Keyring  cluster.Keyring `json:"keyring"`
	Laggards []Laggard       `json:"laggards,omitempty"`
}

// Mount answers the leader. passOn gives the keys to any processes that depend on this one.
func Mount(mux *http.ServeMux, c cluster.Config, passOn func(context.Context) []Laggard) {
	rpc.Handle(mux, path, func(ctx context.Context, _ struct{}) (answer, error) {
		ring := c.Keyring() // What is passed on afterwards is no older.
		return answer{ring, passOn(ctx)}, nil
	})
}

// ToNobody is the passOn of a role that runs no nodes.
func ToNobody(context.Context) []Laggard { return nil }

const (
	theStore  = "the store"
	otherFile = "it has another version of the cluster file"
)

// Ask asks every process that the store lists whether it has the keyring.
func Ask(ctx context.Context, c cluster.Config, s record.Store, want cluster.Keyring) (Survey, error) {
	survey := askStore(ctx, c, want)
	peers := rpc.NewClient(c.Credentials(cluster.Peers))
	defer peers.Close()
	type member struct{ name, addr string }
	var all []member
	for role, prefix := range map[string]string{"controller": cluster.ControllersPrefix, "gateway": cluster.GatewaysPrefix, "host": cluster.HostsPrefix} {
		listed, err := (&cluster.Roster{Store: s, Prefix: prefix}).Members(ctx)
		if err != nil {
			return Survey{}, err
		}
		for _, m := range listed {
			all = append(all, member{role + " " + m.Name, m.Addr})
		}
	}
	survey.Laggards = append(survey.Laggards, gather(ctx, memberPatience, all, func(ctx context.Context, m member) []Laggard {
		switch said, err := rpc.Call[answer](ctx, peers, m.addr, path, struct{}{}); {
		case rpc.IsStranger(err), err == nil && said.Keyring != want:
			return []Laggard{{Name: m.name, Why: otherFile}}
		case err != nil:
			return []Laggard{{Name: m.name, Why: "it does not answer: start it, or if it is gone for good, run `sluice cluster forget`"}}
		default:
			return said.Laggards
		}
	})...)
	if now := c.Now(); now.Next != nil && len(survey.Laggards) == 0 {
		if err := tryKey(ctx, now.Store, *now.Next); err != nil {
			survey.Laggards = []Laggard{{theStore, fmt.Sprintf("it does not take the new keys: %.200v", err), errors.Is(err, bucket.ErrRefused)}}
		}
	}
	return survey, nil
}

func askStore(ctx context.Context, c cluster.Config, want cluster.Keyring) (survey Survey) {
	ctx, cancel := context.WithTimeout(ctx, memberPatience)
	defer cancel()
	lags := func(why string) { survey.Laggards = append(survey.Laggards, Laggard{Name: theStore, Why: why}) }
	var answers [][]byte
	admin, err := bucket.OpenAdmin(c.Store)
	if err == nil {
		answers, err = admin.Keyrings(ctx)
	}
	if err != nil {
		lags(fmt.Sprintf("it does not say which keys it has: %.200v", err))
	}
	for i, said := range answers {
		var ring cluster.Keyring
		if json.Unmarshal(said, &ring) == nil && c.HasHad(ring.Identity) {
			if survey.OwnStore = true; ring != want {
				lags(otherFile + " at " + c.Store.Endpoints[i])
			}
		}
	}
	return survey
}

func tryKey(ctx context.Context, store bucket.Config, k cluster.Key) error {
	ctx, cancel := context.WithTimeout(ctx, 2*memberPatience)
	defer cancel()
	store.AccessKey, store.SecretKey = k.AccessKey, k.SecretKey
	objects, err := bucket.Open(store)
	if err != nil {
		return err
	}
	return bucket.Probe(ctx, objects)
}

// gather asks about all items at once, and returns the laggards in order of name.
func gather[T any](ctx context.Context, patience time.Duration, items []T, ask func(context.Context, T) []Laggard) []Laggard {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	found := make([][]Laggard, len(items))
	var asking sync.WaitGroup
	for i, item := range items {
		asking.Go(func() { found[i] = ask(ctx, item) })
	}
	asking.Wait()
	return slices.SortedFunc(slices.Values(slices.Concat(found...)), func(a, b Laggard) int { return strings.Compare(a.Name, b.Name) })
}
