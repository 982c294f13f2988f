package controller

import (
	"context"
	"fmt"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/controller/notify"
	"sluice.dev/sluice/internal/controller/timing"
	"sluice.dev/sluice/internal/protocol/evidence"
	"sluice.dev/sluice/internal/protocol/feed"
	"sluice.dev/sluice/internal/protocol/fleet"
)

// outboxKey is within a fleet's data.
const outboxKey = "outbox"

// notifier delivers a fleet's notices. Nothing waits for it.
type notifier struct {
	r       *runner
	start   sync.Once
	changed clock.Bell
	// saved is the stored outbox's Taken.
	saved atomic.Uint64

	mu     sync.Mutex
	outbox notify.Outbox
	// sending has the keys of the receivers that have a goroutine.
	sending map[string]bool
}

func newNotifier(r *runner) *notifier {
	return &notifier{r: r, changed: clock.NewBell(), sending: map[string]bool{}}
}

// withNotices adds to a change of a fleet's record what its receivers are to be told of it.
func (t *term) withNotices(before, after fleet.Fleet) fleet.Fleet {
	var taken uint64
	if r := t.runner(after.Name); r != nil && r.id == after.ID {
		taken = r.notifier.saved.Load()
	}
	return notify.Record(before, after, taken, t.config.Calendar.Now())
}

// follow is called with each revision of the fleet's record. A fleet that has never had a receiver costs nothing.
func (n *notifier) follow(f fleet.Fleet) {
	if f.Parent == "" && (len(f.Spec.Notify) > 0 || f.Notices.Last > 0) {
		n.start.Do(func() { n.r.term.spawn(n.keep) })
	}
	n.changed.Ring()
}

// keep queues fresh notices, has them sent, and saves the outbox whenever it has changed.
func (n *notifier) keep() {
	r, t := n.r, n.r.term
	kept := handedDown[notify.Outbox]{term: t, store: r.data, key: outboxKey}
	saved, ok := kept.takeOver(r.ctx)
	n.outbox = saved // No other goroutine uses it yet.
	for ; ok; ok = t.await(r.ctx, n.changed) {
		f, alive := r.living()
		if !alive {
			return
		}
		if outbox := n.queue(f); !reflect.DeepEqual(outbox, saved) {
			if kept.save(r.ctx, outbox) != nil {
				t.sleep(r.ctx, timing.Retry.Most, nil)
				n.changed.Ring()
				continue
			}
			saved = outbox
		}
		n.saved.Store(saved.Taken)
	}
}

// living returns the fleet's record, unless the fleet has been deleted.
func (r *runner) living() (fleet.Fleet, bool) {
	f := r.term.record(r.name).Value
	return f, f.ID == r.id && !f.Deleted
}

func (n *notifier) queue(f fleet.Fleet) notify.Outbox {
	n.mu.Lock()
	defer n.mu.Unlock()
	var dropped int
	if n.outbox, dropped = n.outbox.Follow(f); dropped > 0 {
		n.tell("%d notifications were dropped, since %d wait for their receiver", dropped, notify.MostWaiting)
	}
	for _, q := range n.outbox.Queues {
		if len(q.Waiting) > 0 && !n.sending[q.Key] {
			n.sending[q.Key] = true
			n.r.term.spawn(func() { n.send(q.Key) })
		}
	}
	return n.outbox
}

// next ends a receiver's turn to send if nothing waits for it, or it is no longer listed.
func (n *notifier) next(key string) (f fleet.Fleet, to fleet.Receiver, notice fleet.Notice, ok bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	f, alive := n.r.living()
	notice, waits := n.outbox.Next(key)
	i := slices.IndexFunc(f.Spec.Notify, func(r fleet.Receiver) bool { return r.Key() == key })
	if !alive || !waits || i < 0 || n.r.ctx.Err() != nil {
		delete(n.sending, key)
		return f, to, notice, false
	}
	return f, f.Spec.Notify[i], notice, true
}

// send gives one receiver its notices in order, and tries each until it is taken.
func (n *notifier) send(key string) {
	for failures := 0; ; {
		f, to, notice, ok := n.next(key)
		if !ok {
			return
		}
		if err := n.post(n.r.ctx, f, to, notice); err != nil {
			if failures++; failures == timing.NotifyTries && n.r.ctx.Err() == nil {
				n.tell("notifications to %s wait, and will be sent again: %s", to.Origin(), evidence.Printable(err.Error(), 200))
			}
			n.r.term.sleep(n.r.ctx, timing.Renotify.After(failures), nil)
			continue
		}
		if failures >= timing.NotifyTries {
			n.tell("notifications reach %s again", to.Origin())
		}
		failures = 0
		n.mu.Lock()
		n.outbox = n.outbox.Sent(key, notice.Seq)
		n.mu.Unlock()
		n.changed.Ring()
	}
}

func (n *notifier) post(ctx context.Context, f fleet.Fleet, to fleet.Receiver, notice fleet.Notice) error {
	t := n.r.term
	environ, err := fleet.NewVault(t.config.Cluster).Environ(f.ID, f.Config)
	if err != nil {
		return err
	}
	ctx, cancel := t.timeout(ctx, timing.NotifyPatience)
	defer cancel()
	return notify.Post(ctx, t.config.Outside, to, notify.MessageOf(f, notice), environ[feed.SecretName], t.config.Calendar.Now())
}

func (n *notifier) tell(format string, args ...any) {
	n.r.events.add(fleet.Event{Kind: "notify", Message: fmt.Sprintf(format, args...)})
}
