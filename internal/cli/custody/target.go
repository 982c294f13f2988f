package custody

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"strings"
	"sync/atomic"
	"time"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/bucket/wire"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/protocol/cluster"
)

// A run of a move may stand still at any moment, and a call that it has sent may land at any later time. Neither may change a store that has opened.
//
// On Sluice's own store each run has a session, which is revoked before another run takes over and before the store opens.
// A bucket cannot be told to refuse a call. So its Home says when a change that could do harm has no answer yet, and no other run then takes that bucket.

// answerPatience is how long a command that is interrupted waits for the answers to such changes.
const answerPatience = 10 * time.Second

// singleUseKeys matches those that are never made again, and whose strays the cluster deletes: a paused node's calls for them land late too.
var singleUseKeys = regexp.MustCompile("^data/[^/]+/(packs|history|tails|log|lanes)/")

func isLateDeleteHarmless(key string) bool { return singleUseKeys.MatchString(key) }

// isLateCopyHarmless also holds for a program, which is named by its content, and is deleted again if no release has it.
func isLateCopyHarmless(key string) bool {
	return singleUseKeys.MatchString(key) || strings.HasPrefix(key, cluster.ProgramKey(""))
}

// target is the new store of a move, as one run holds it.
type target struct {
	store *store
	// objects makes its calls in this run's session, if the store has sessions.
	objects bucket.Bucket
	held    *record.Record[cluster.Home]
	// unanswered says that a change has been given up which may still land.
	unanswered atomic.Bool
}

// takeTarget takes a store over from whichever run held it, by swapping its Home.
func takeTarget(ctx context.Context, s *store, home *record.Record[cluster.Home], arriving cluster.Home) (_ *target, err error) {
	// The swap comes second, since it drops the only name of that session.
	if err := s.endSession(ctx, home.Value); err != nil {
		return nil, err
	}
	if err := s.setHome(ctx, home, arriving); err != nil {
		return nil, err
	}
	if err := s.tell(ctx, wire.Acceptance{}); err != nil {
		return nil, err
	}
	t := &target{store: s, objects: s.uncapped, held: home}
	if s.hasSessions() {
		access := s.config.Store
		access.Cap, access.SessionToken = bucket.Cap{}, sessionOf(arriving)
		t.objects, err = bucket.Open(access)
	}
	return t, err
}

func sessionOf(arriving cluster.Home) string { return fmt.Sprintf("move:%d/", arriving.Since) }

func (s *store) hasSessions() bool {
	return len(s.standings) > 0 && !s.any(func(p wire.Standing) bool { return !p.RevokesSessions })
}

// endSession returns once no call can land of the run that wrote a Home, if the store has sessions.
func (s *store) endSession(ctx context.Context, home cluster.Home) error {
	if home.Closed != cluster.Arriving || !s.hasSessions() {
		return nil
	}
	_, err := bucket.Insist(ctx, func(ctx context.Context) (struct{}, error) {
		return struct{}{}, s.config.Store.RevokeSession(ctx, sessionOf(home))
	})
	return err
}

// carefully runs changes that could do harm if they landed late. No other change may run beside it.
func (t *target) carefully(ctx context.Context, changes func() error) error {
	if t.store.hasSessions() {
		return changes()
	}
	t.unanswered.Store(false)
	if err := t.markUnanswered(ctx, true); err != nil {
		return err
	}
	err := changes()
	if t.unanswered.Load() {
		return err
	}
	return errors.Join(err, t.markUnanswered(ctx, false))
}

func (t *target) markUnanswered(ctx context.Context, unanswered bool) error {
	ctx, cancel := outlasting(ctx, answerPatience)
	defer cancel()
	next := t.held.Value
	next.Unanswered = unanswered
	swapped, err := record.Swap(ctx, t.store.Store, cluster.HomeKey, *t.held, next)
	if errors.Is(err, record.ErrConflict) {
		return errOvertaken
	} else if err == nil {
		*t.held = swapped
	}
	return err
}

// change makes attempts at one change, for as long as the store is this run's.
func (t *target) change(ctx context.Context, attempt func(context.Context) error) error {
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	if t.held.Value.Unanswered {
		var cancel context.CancelFunc
		ctx, cancel = outlasting(ctx, answerPatience)
		defer cancel()
	}
	ctx, giveUp := context.WithCancelCause(ctx)
	defer giveUp(nil)
	_, err := bucket.InsistOnTransfer(ctx, func(trying context.Context) (struct{}, error) {
		if err := t.store.checkHeld(ctx, *t.held); err != nil {
			giveUp(err)
			return struct{}{}, err
		}
		err := attempt(trying)
		if errors.Is(err, bucket.ErrRefused) && t.store.hasSessions() && errors.Is(t.store.checkHeld(ctx, *t.held), errOvertaken) {
			giveUp(errOvertaken)
		}
		return struct{}{}, err
	})
	if err == nil {
		return nil
	} else if !errors.Is(err, bucket.ErrRefused) {
		t.unanswered.Store(true)
	}
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}

// outlasting returns a context that ends some time after its parent.
func outlasting(parent context.Context, grace time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(context.WithoutCancel(parent))
	stop := context.AfterFunc(parent, func() { time.AfterFunc(grace, cancel) })
	return ctx, func() { stop(); cancel() }
}
