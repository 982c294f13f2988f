package heartbeat

import (
	"context"
	"crypto/rand"
	"errors"
	"maps"
	"net/url"
	"sync"
	"sync/atomic"
	"time"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/record"
)

const (
	// Unanswered is how long a task's heartbeats may go without an answer before its node signals, and then how often it does.
	Unanswered = CheckInterval / 2
	// A node signals, and is looked for, at most once in beaconRest. beaconPatience bounds either call.
	beaconRest, beaconPatience = time.Second, 2 * time.Second
)

// Beacon shows through the store that a node is alive, when neither its tasks' cells nor the controller may be hearing of it.
// A signal is a change of one object, so no clocks are compared. It is safe for concurrent use.
type Beacon struct {
	// Store is the fleet's. It is set before the node holds any cell. Without one, as in a rehearsal, there are no signals.
	Store record.Store

	signalling atomic.Bool

	mu   sync.Mutex
	seen map[string]sighting
}

// sighting is what a node's object had when it was last read, and when it was first found to have that. It is empty if there was none.
type sighting struct {
	signal        string
	read, changed time.Time
}

func beaconKey(node string) string { return "task-nodes/" + url.PathEscape(node) }

// Signal says in the background that this node, which has that name, is alive.
func (b *Beacon) Signal(ctx context.Context, node string) {
	if b.Store.Bucket == nil || b.signalling.Swap(true) {
		return
	}
	go func() {
		ctx, cancel := context.WithTimeout(ctx, beaconPatience)
		defer cancel()
		_, _ = b.Store.Bucket.Put(ctx, beaconKey(node), []byte(rand.Text()), bucket.Condition{}) // The next signal is the retry.
		time.AfterFunc(beaconRest, func() { b.signalling.Store(false) })
	}()
}

// MayBeAlive reports whether another node has lately signalled, or the store cannot tell.
func (b *Beacon) MayBeAlive(ctx context.Context, node string) bool {
	b.mu.Lock()
	last := b.seen[node]
	b.mu.Unlock()
	if b.Store.Bucket != nil && time.Since(last.read) >= beaconRest {
		ctx, cancel := context.WithTimeout(ctx, beaconPatience)
		defer cancel()
		stored, err := b.Store.Get(ctx, beaconKey(node))
		if err != nil && !errors.Is(err, bucket.ErrNotFound) {
			return true
		}
		last = b.note(node, string(stored.Data))
	}
	return last.signal != "" && time.Since(last.changed) < timeout
}

func (b *Beacon) note(node, signal string) sighting {
	b.mu.Lock()
	defer b.mu.Unlock()
	maps.DeleteFunc(b.seen, func(_ string, s sighting) bool { return time.Since(s.read) > retention })
	if b.seen == nil {
		b.seen = map[string]sighting{}
	}
	s := b.seen[node]
	s.read = time.Now()
	if s.signal != signal {
		s.signal, s.changed = signal, s.read
	}
	b.seen[node] = s
	return s
}
