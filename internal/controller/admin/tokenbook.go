package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"
	"golang.org/x/time/rate"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/protocol/fleet"
)

const (
	// tokensKey holds the tokens with roles, in order of name.
	tokensKey = "meta/tokens"
	// The leader's copy can differ from the store only by a write whose answer was lost, or a deposed leader's last.
	rereadTokensEvery  = 10 * time.Second
	readTokensPatience = 10 * time.Second
	// A leader whose term has lapsed waits so long for the store, before it goes by its copy.
	doubtPatience = 3 * time.Second
)

// tokenBook is the leader's copy of the tokens, so that they work while the store is away.
type tokenBook struct {
	reading singleflight.Group
	pace    rate.Sometimes
	// turn is held for a change, so that changes do not make each other's swaps fail.
	turn chan struct{}

	mu sync.Mutex
	// epoch is that of the term in which the copy was last read.
	epoch  uint64
	known  record.Record[[]Token]
	byHash map[string]liveToken
	// unanswered is when the store last failed to answer a leader in doubt.
	unanswered time.Time
}

type liveToken struct {
	Token
	valid  context.Context
	revoke context.CancelFunc
}

func newTokenBook() *tokenBook {
	return &tokenBook{pace: rate.Sometimes{Interval: rereadTokensEvery}, turn: make(chan struct{}, 1)}
}

// adopt takes in a revision that was read or written in a term, unless a later one is known.
func (b *tokenBook) adopt(epoch uint64, next record.Record[[]Token]) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.epoch = max(b.epoch, epoch); next.Revision <= b.known.Revision {
		return
	}
	old := b.byHash
	b.known, b.byHash = next, make(map[string]liveToken, len(next.Value))
	for _, t := range next.Value {
		live, kept := old[t.Hash]
		if live.Token = t; !kept {
			live.valid, live.revoke = context.WithCancel(context.Background())
		}
		b.byHash[t.Hash] = live
		delete(old, t.Hash)
	}
	for _, gone := range old {
		gone.revoke()
	}
}

func (b *tokenBook) find(epoch uint64, hash string) (_ liveToken, current bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.byHash[hash], b.epoch == epoch
}

// findToken answers only from a copy that was read in this term: another leader may have revoked a token.
func (s *server) findToken(ctx context.Context, hash string) (Token, context.Context, error) {
	leader, leading := s.Controller.Leader()
	if !leading {
		return Token{}, nil, fleet.ErrNotLeader
	}
	reread := func() <-chan singleflight.Result {
		return s.tokens.reading.DoChan(fmt.Sprint(leader.Epoch), func() (any, error) {
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), readTokensPatience)
			defer cancel()
			return s.readTokens(ctx)
		})
	}
	found, current := s.tokens.find(leader.Epoch, hash)
	if s.tokens.pace.Do(func() { reread() }); !current {
		if err := (<-reread()).Err; err != nil {
			return Token{}, nil, tryAgain(fmt.Sprint("cannot read the tokens: ", err))
		}
		found, _ = s.tokens.find(leader.Epoch, hash)
	}
	if found.Name != "" && !s.Controller.Confirmed() {
		s.rereadTokensInDoubt(ctx)
		found, _ = s.tokens.find(leader.Epoch, hash)
	}
	if found.Name == "" {
		return Token{}, nil, errUnauthorized
	}
	return found.Token, found.valid, nil
}

// rereadTokensInDoubt looks for what a successor may have revoked. Tokens must work in an
// outage of the store too, so after a failure the copy stands for a while, and no call waits.
func (s *server) rereadTokensInDoubt(ctx context.Context) {
	s.tokens.mu.Lock()
	unanswered := s.tokens.unanswered
	s.tokens.mu.Unlock()
	if time.Since(unanswered) < rereadTokensEvery {
		return
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), doubtPatience)
	defer cancel()
	if _, err := s.readTokens(ctx); err != nil {
		s.tokens.mu.Lock()
		defer s.tokens.mu.Unlock()
		s.tokens.unanswered = time.Now()
	}
}

func (s *server) readTokens(ctx context.Context) (record.Record[[]Token], error) {
	leader, leading := s.Controller.Leader()
	if !leading {
		return record.Record[[]Token]{}, fleet.ErrNotLeader
	}
	found, err := record.Read[[]Token](ctx, s.store, tokensKey)
	if err != nil && !errors.Is(err, bucket.ErrNotFound) {
		return found, err
	}
	s.tokens.adopt(leader.Epoch, found)
	return found, nil
}

// changeTokens swaps the tokens for what change makes of them. A swap shows whether the copy was current. A refusal does not, so it rests on a read.
func (s *server) changeTokens(ctx context.Context, change func([]Token) ([]Token, error)) error {
	select {
	case s.tokens.turn <- struct{}{}:
		defer func() { <-s.tokens.turn }()
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	s.tokens.mu.Lock()
	current := s.tokens.known
	s.tokens.mu.Unlock()
	for fresh := false; ; fresh = true {
		next, err := change(current.Value)
		switch {
		case err == nil && !slices.Equal(next, current.Value):
			if err := s.record(ctx, deedOf(ctx)); err != nil {
				return err
			}
			current, err = record.Swap(ctx, s.store, tokensKey, current, next)
			if s.tokens.adopt(0, current); !errors.Is(err, record.ErrConflict) {
				return err
			}
		case fresh:
			return err
		default:
			if current, err = s.readTokens(ctx); err != nil {
				return err
			}
		}
	}
}
