package rpc

import (
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"sluice.dev/sluice/internal/base/lazy"
)

// A cluster that is started from a copy of another's store has all of that one's secrets and
// addresses. What it cannot do is write to the original store. So a server takes calls only from
// a process that reaches the store at the same place as itself, or has proved that it is the
// same store: the caller writes a new mark there, and the server looks for it. That proof then
// holds for every server at that server's place, so a gateway that follows the leader needs none for the leader's nodes.

const (
	// callerHeader has the caller's place and its life.
	callerHeader = "Sluice-Caller"
	// sharesHeader has the places of the servers that have lately found the caller's marks.
	sharesHeader = "Sluice-Shares"
	mostShared   = 4
	proofPath    = "/proof"
	// StatusUnproved refuses a call, unheard, until the caller has used Prove.
	StatusUnproved = http.StatusPreconditionRequired

	// proofPatience allows for a write and a read of the slowest store.
	proofPatience = 25 * time.Second
	// proofRest bounds the store's work for a server that is never satisfied.
	proofRest = time.Second
)

var (
	// life names this run of the program. A copy may later be found at a place where the original once was.
	life       = rand.Text()
	validMark  = lazy.Regexp(`^[A-Z2-7]{26,64}$`)
	validPlace = lazy.Regexp(`^\w{1,64}$`)
	// shared has the value of sharesHeader for each of this process's places. If two proofs end together, one may have to be made again.
	shared sync.Map
)

func sharedWith(place string) []string {
	others, _ := shared.Load(place)
	places, _ := others.([]string)
	return places
}

func noteShared(place, other string) {
	if known := sharedWith(place); validPlace().MatchString(other) && !slices.Contains(known, other) {
		shared.Store(place, slices.Clip(append([]string{other}, known[:min(len(known), mostShared-1)]...)))
	}
}

// Slate is a part of the store that a server and its callers can all reach.
type Slate interface {
	Write(ctx context.Context, mark string) error
	Has(ctx context.Context, mark string) (bool, error)
	Erase(ctx context.Context, mark string) error
}

// prover makes one proof at a time to each server.
type prover struct {
	slate   Slate
	running singleflight.Group
	// resting has the servers that were lately given a proof.
	resting sync.Map
}

// On returns c for a process whose store has the slate, and is at c.Place.
func (c Credentials) On(slate Slate) Credentials {
	c.prover = &prover{slate: slate}
	return c
}

// Prove shows the server at addr that this process has the same store, if it has. The
// proof goes on if ctx ends first, so a caller with little patience succeeds when it next tries.
func (c Credentials) Prove(ctx context.Context, addr string) {
	if c.prover == nil {
		return
	}
	done := c.prover.running.DoChan(addr, func() (any, error) {
		if _, resting := c.prover.resting.LoadOrStore(addr, nil); resting {
			return nil, nil
		}
		defer time.AfterFunc(proofRest, func() { c.prover.resting.Delete(addr) })
		return nil, c.prove(context.WithoutCancel(ctx), addr)
	})
	select {
	case <-done: // If it failed, the server goes on refusing, and says why.
	case <-ctx.Done():
	}
}

func (c Credentials) prove(ctx context.Context, addr string) error {
	ctx, cancel := context.WithTimeout(ctx, proofPatience)
	defer cancel()
	slate, mark := c.prover.slate, rand.Text()
	defer func() {
		go func() {
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), proofPatience)
			defer cancel()
			_ = slate.Erase(ctx, mark) // One that is left is empty, and proves nothing again.
		}()
	}()
	if err := slate.Write(ctx, mark); err != nil {
		return err
	}
	c.prover = nil
	client := NewClient(c)
	defer client.Close()
	body, err := client.Stream(ctx, addr, proofPath+"?mark="+mark, nil)
	if err != nil {
		return err
	}
	defer body.Close()
	other, err := io.ReadAll(io.LimitReader(body, 64))
	if err == nil {
		noteShared(c.Place, string(other))
	}
	return err
}

// sameStoreOnly keeps the processes of other stores from next. An operator's tool states no place, and passes.
func (c Credentials) sameStoreOnly(next http.Handler) http.Handler {
	if c.prover == nil {
		return next
	}
	var proved sync.Map
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		caller := r.Header.Get(callerHeader)
		if r.URL.Path == proofPath {
			if mark := r.URL.Query().Get("mark"); !validMark().MatchString(mark) {
				http.Error(w, "that is not a mark", http.StatusBadRequest)
			} else if found, err := c.prover.slate.Has(r.Context(), mark); err != nil {
				Fail(w, fmt.Errorf("look for the caller's mark: %w", err))
			} else if found {
				proved.Store(caller, nil)
				_, _ = io.WriteString(w, c.Place) // Without it, the caller proves again to the next server here.
			}
			return
		}
		place, _, _ := strings.Cut(caller, " ")
		if _, known := proved.Load(caller); caller != "" && place != c.Place && !known && !slices.Contains(r.Header[sharesHeader], c.Place) {
			http.Error(w, "the caller has not shown that it uses this process's store: one of the two may be in a copy of the cluster", StatusUnproved)
			return
		}
		next.ServeHTTP(w, r)
	})
}
