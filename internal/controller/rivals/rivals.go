// Package rivals lets a leader that has lost the store ask the other controllers whether it has been replaced.
//
// Alone, it cannot tell an outage of the store from a successor, which may have revoked a token.
package rivals

import (
	"context"
	"errors"
	"fmt"
	"net/http"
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
	listEvery   = 15 * time.Second
	askPatience = time.Second
	// A failure stands for failureLasts, so that a client which tries again hears the reason before its patience ends.
	failureLasts = 3 * time.Second
)

// Rivals are the cluster's other controllers.
type Rivals struct {
	// Self is this controller's name, and Epoch returns that of the leader which it knows, or zero.
	Self  string
	Epoch func() uint64
	Peers *rpc.Client

	listed atomic.Pointer[[]cluster.Member]
	failed atomic.Pointer[failure]
}

type failure struct {
	err error
	at  time.Time
}

// Mount lets the others ask this one.
func (r *Rivals) Mount(peers *http.ServeMux) {
	rpc.Handle(peers, epochPath, func(context.Context, struct{}) (uint64, error) { return r.Epoch(), nil })
}

// Follow keeps the list of controllers until ctx ends, since it is needed just when the store is away.
func (r *Rivals) Follow(ctx context.Context, s record.Store) {
	roster := cluster.Roster{Store: s, Prefix: cluster.ControllersPrefix}
	for pause := time.Duration(0); clock.Sleep(ctx, s.Clock, pause) == nil; pause = min(2*pause+time.Second, listEvery) {
		if members, err := roster.Members(ctx); err == nil {
			r.listed.Store(&members)
		}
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
	listed, epoch := r.listed.Load(), r.Epoch()
	if listed == nil {
		return errors.New("it has yet to list the other controllers")
	}
	ctx, cancel := context.WithTimeout(ctx, askPatience)
	defer cancel()
	var asking errgroup.Group
	for _, m := range *listed {
		if m.Name == r.Self {
			continue
		}
		asking.Go(func() error {
			if followed, err := rpc.Call[uint64](ctx, r.Peers, m.Addr, epochPath, struct{}{}); err != nil || followed != epoch {
				return fmt.Errorf("controller %s may have replaced it", m.Name)
			}
			return nil
		})
	}
	return asking.Wait()
}
