// Package rivals lets a leader that has lost the store ask the other controllers whether it has been replaced.
//
// Alone, it cannot tell an outage of the store from a successor, which may have revoked a token.
package rivals

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/protocol/cluster"
)

const (
	epochPath   = "/controller/epoch"
	greetPath   = "/controller/greet"
	listEvery   = 15 * time.Second
	askPatience = time.Second
	// A failure stands for failureLasts, so that a client which tries again hears the reason before its patience ends.
	failureLasts = 3 * time.Second
)

// Rivals are the cluster's other controllers.
type Rivals struct {
	// Self is this controller, and Epoch returns that of the leader which it knows, or zero.
	Self  cluster.Member
	Epoch func() uint64
	Peers *rpc.Client

	failed atomic.Pointer[failure]

	mu sync.Mutex
	// listed is nil until the store has been read. greeted has those that have called since. Both have addresses by name.
	listed, greeted map[string]string
}

type failure struct {
	err error
	at  time.Time
}

// Mount lets the others ask this one.
func (r *Rivals) Mount(peers *http.ServeMux) {
	rpc.Handle(peers, epochPath, func(context.Context, struct{}) (uint64, error) { return r.Epoch(), nil })
	rpc.Handle(peers, greetPath, func(_ context.Context, m cluster.Member) (struct{}, error) {
		r.mu.Lock()
		defer r.mu.Unlock()
		if r.greeted == nil {
			r.greeted = map[string]string{}
		}
		r.greeted[m.Name] = m.Addr
		return struct{}{}, nil
	})
}

// Follow keeps the list of controllers until ctx ends, since it is needed just when the store is away.
// It also greets them, since one that has lost the store can learn of this one in no other way.
func (r *Rivals) Follow(ctx context.Context, s record.Store) {
	roster := cluster.Roster{Store: s, Prefix: cluster.ControllersPrefix}
	for pause := time.Duration(0); clock.Sleep(ctx, s.Clock, pause) == nil; pause = min(2*pause+time.Second, listEvery) {
		r.mu.Lock()
		earlier := maps.Clone(r.greeted)
		r.mu.Unlock()
		members, err := roster.Members(ctx)
		if err != nil {
			continue
		}
		r.mu.Lock()
		r.listed = map[string]string{}
		for _, m := range members {
			r.listed[m.Name] = m.Addr
		}
		maps.DeleteFunc(r.greeted, func(name, addr string) bool { return earlier[name] == addr })
		r.mu.Unlock()
		// One that misses it is greeted again after the next listing.
		_ = r.callEach(ctx, func(ctx context.Context, _, addr string) error {
			_, err := rpc.Call[struct{}](ctx, r.Peers, addr, greetPath, r.Self)
			return err
		})
	}
}

// Check returns nil if each other controller says that it follows this one's present term.
func (r *Rivals) Check(ctx context.Context) error {
	if last := r.failed.Load(); last != nil && time.Since(last.at) < failureLasts {
		return last.err
	}
	err := r.ask(context.WithoutCancel(ctx))
	if err != nil {
		r.failed.Store(&failure{err, time.Now()})
	}
	return err
}

func (r *Rivals) ask(ctx context.Context) error {
	epoch := r.Epoch()
	return r.callEach(ctx, func(ctx context.Context, name, addr string) error {
		if followed, err := rpc.Call[uint64](ctx, r.Peers, addr, epochPath, struct{}{}); err != nil || followed != epoch {
			return fmt.Errorf("controller %s may have replaced it", name)
		}
		return nil
	})
}

// callEach calls all the others at once.
func (r *Rivals) callEach(ctx context.Context, call func(ctx context.Context, name, addr string) error) error {
	r.mu.Lock()
	others, greeted := maps.Clone(r.listed), maps.Clone(r.greeted)
	r.mu.Unlock()
	if others == nil {
		return errors.New("it has yet to list the other controllers")
	}
	maps.Copy(others, greeted)
	ctx, cancel := context.WithTimeout(ctx, askPatience)
	defer cancel()
	var calls errgroup.Group
	for name, addr := range others {
		if name != r.Self.Name || addr != r.Self.Addr {
			calls.Go(func() error { return call(ctx, name, addr) })
		}
	}
	return calls.Wait()
}
