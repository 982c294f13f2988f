package owner

import (
	"context"
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/record"
)

// unreadAfter is how long the store may leave a pack's reads unanswered before that is reported. A pack that nothing has asked for in as long is forgotten.
const unreadAfter = 10 * time.Second

// unreadPacks has the packs whose reads the store has not answered. A host may reach only a part of the store, and its node then still saves.
// The zero value is ready for concurrent use.
type unreadPacks struct {
	mu    sync.Mutex
	byKey map[string]*unanswered
	// asking says that unreadPack has a read under way.
	asking atomic.Bool
}

// unanswered is the reads of one pack since its last answer. The first began at since, and the latest to fail did so at failed.
type unanswered struct {
	since, failed time.Duration
	underWay      int
}

// packStore is the store, for reading packs.
func (l *life) packStore() record.Store {
	s := l.Store
	s.Bucket = packReads{s.Bucket, l.clock, &l.unread}
	return s
}

type packReads struct {
	bucket.Bucket
	clock  clock.Clock
	unread *unreadPacks
}

func (r packReads) Open(ctx context.Context, key string, offset, length int64) (io.ReadCloser, error) {
	reads := r.unread.begin(key, r.clock.Now())
	body, err := r.Bucket.Open(ctx, key, offset, length)
	r.unread.mu.Lock()
	defer r.unread.mu.Unlock()
	if reads.underWay, reads.failed = reads.underWay-1, r.clock.Now(); err == nil || errors.Is(err, bucket.ErrNotFound) {
		delete(r.unread.byKey, key)
	}
	return body, err
}

func (u *unreadPacks) begin(key string, now time.Duration) *unanswered {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.byKey == nil {
		u.byKey = map[string]*unanswered{}
	}
	if u.byKey[key] == nil {
		u.byKey[key] = &unanswered{since: now}
	}
	u.byKey[key].underWay++
	return u.byKey[key]
}

// unreadPack returns the key to report, if any. It keeps asking for that pack, so that only an answer ends the report: users may turn to other cells.
func (l *life) unreadPack() string {
	key := l.unread.longest(l.clock.Now())
	if key != "" && !l.unread.asking.Swap(true) {
		go func() {
			defer l.unread.asking.Store(false)
			ctx, cancel := clock.WithTimeout(l.ctx, l.clock, unreadAfter)
			defer cancel()
			if body, err := l.packStore().Bucket.Open(ctx, key, 0, 1); err == nil {
				_ = body.Close() // Only the answer matters.
			}
		}()
	}
	return key
}

// longest returns the key of the pack that has waited longest, if that is unreadAfter or more.
func (u *unreadPacks) longest(now time.Duration) (found string) {
	u.mu.Lock()
	defer u.mu.Unlock()
	since := now - unreadAfter
	for key, reads := range u.byKey {
		switch {
		case reads.underWay == 0 && now-reads.failed > unreadAfter:
			delete(u.byKey, key)
		case reads.since < since, reads.since == since && key > found:
			found, since = key, reads.since
		}
	}
	return found
}
