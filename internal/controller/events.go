package controller

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"sync"
	"time"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/protocol/fleet"
)

const (
	keptEvents = 1000
	// Events are saved in batches, so a leader's death loses those of its last saveEventsAfter.
	saveEventsAfter    = 2 * time.Second
	loadEventsPatience = 2 * time.Second
)

func eventsKey(fleetID string) string { return "meta/events/" + fleetID }

// journal keeps one fleet's recent events.
type journal struct {
	r *runner

	mu sync.Mutex
	// stored is read when it is first needed.
	stored         *record.Record[[]fleet.Event]
	own            []fleet.Event
	count          uint64
	saving, closed bool
}

func (r *runner) tell(n *node, kind, message string) {
	r.events.add(fleet.Event{Kind: kind, Release: n.Release, Node: n.Name, Host: n.Host, Message: message})
}

func (j *journal) add(e fleet.Event) {
	t := j.r.term
	t.config.Log.Info(e.Message, "fleet", j.r.name, "event", e.Kind)
	t.metrics.events.WithLabelValues(e.Kind).Inc()
	j.mu.Lock()
	defer j.mu.Unlock()
	j.count++
	e.Seq, e.Time = t.Epoch<<32|j.count, t.config.Now()
	j.own = append(j.own[max(len(j.own)+1-keptEvents, 0):], e)
	if !j.saving && !j.closed && j.r.id != "" {
		j.saving = true
		t.spawn(j.save)
	}
}

// close stops saving, so that the events of a deleted fleet stay deleted.
func (j *journal) close() {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.closed = true
}

// save is the only writer of the stored events, for as long as any are unsaved.
func (j *journal) save() {
	t, ctx := j.r.term, j.r.ctx
	for t.sleep(ctx, saveEventsAfter, nil) {
		j.load(ctx)
		j.mu.Lock()
		stored, count, skip := j.stored, j.count, j.closed || j.stored == nil || !t.Valid()
		j.mu.Unlock()
		var err error
		if !skip {
			var current record.Record[[]fleet.Event]
			current, err = record.Swap(ctx, t.store, eventsKey(j.r.id), *stored, j.all())
			stored = &current
		}
		j.mu.Lock()
		// A damaged record stays so, and costs only the events of earlier leaders.
		done := j.closed || errors.Is(err, record.ErrDamaged) || !skip && err == nil && count == j.count
		if j.saving = !done; !skip {
			j.stored = stored
		}
		j.mu.Unlock()
		if done {
			return
		}
	}
}

// load reads earlier leaders' events, unless that has been done or the store does not answer.
func (j *journal) load(ctx context.Context) {
	j.mu.Lock()
	loaded := j.stored != nil
	j.mu.Unlock()
	if loaded {
		return
	}
	ctx, cancel := j.r.term.timeout(ctx, loadEventsPatience)
	defer cancel()
	found, err := record.Read[[]fleet.Event](ctx, j.r.term.store, eventsKey(j.r.id))
	j.mu.Lock()
	defer j.mu.Unlock()
	if j.stored == nil && (err == nil || errors.Is(err, bucket.ErrNotFound) || errors.Is(err, record.ErrDamaged)) {
		j.stored = &found
	}
}

// all returns earlier leaders' events, if they are loaded, followed by this one's.
func (j *journal) all() []fleet.Event {
	j.mu.Lock()
	defer j.mu.Unlock()
	var all []fleet.Event
	if j.stored != nil {
		all = slices.DeleteFunc(slices.Clone(j.stored.Value), func(e fleet.Event) bool { return e.Seq>>32 >= j.r.term.Epoch })
	}
	all = append(all, j.own...)
	return all[max(len(all)-keptEvents, 0):]
}

// narrate tells what happened between two revisions of a record.
func narrate(before, after fleet.Fleet) []fleet.Event {
	var events []fleet.Event
	newest, was, is := after.Newest(), before.Progress, after.Progress
	tell := func(happened bool, kind string, message func() string) {
		if happened {
			events = append(events, fleet.Event{Kind: kind, Release: newest.Number, Message: message()})
		}
	}
	say := func(format string, args ...any) func() string {
		return func() string { return fmt.Sprintf(format, args...) }
	}
	if was.Rollout.Release != is.Rollout.Release {
		was.Rollout = fleet.Rollout{}
	}
	rollout := is.Rollout
	tell(newest.Number != before.Newest().Number, "release", say("release %d: %s", newest.Number, newest.Cause))
	tell(after.Paused && !before.Paused, "pause", say("an operator paused the rollout"))
	tell(!after.Paused && before.Paused, "resume", say("the rollout is no longer paused"))
	tell(after.Promoted > before.Promoted, "promote", say("an operator promoted release %d", newest.Number))
	tell(rollout.Pardons > was.Rollout.Pardons, "pardon", say("an operator overruled the verdict on release %d", rollout.Release))
	tell(is.Size != was.Size, "size", say("the size is now %d nodes: %s", is.Size, is.SizeReason))
	tell(rollout.Passed > was.Rollout.Passed, "stop-passed", say("release %d has passed stop %d", rollout.Release, rollout.Passed))
	tell(is.Claim != nil && !reflect.DeepEqual(is.Claim, was.Claim), "step", func() string { return describe(is.Claim) })
	tell(rollout.Verdict != "" && was.Rollout.Verdict == "", "verdict", say("release %d is bad: %s", rollout.Release, rollout.Verdict))
	tell(!rollout.Ended.IsZero() && was.Rollout.Ended.IsZero(), "complete",
		say("release %d is on every cell, after %d steps in %s", rollout.Release, rollout.Steps, rollout.Ended.Sub(rollout.Began).Round(time.Millisecond)))
	tell(is.Asleep && !was.Asleep, "sleep", say("asleep until its next request"))
	tell(!is.Asleep && was.Asleep, "wake", say("waking"))
	tell(after.Deleted && !before.Deleted, "delete", say("deleting the fleet"))
	return events
}

func describe(claim *fleet.Claim) string {
	parts := make([]string, len(claim.Transfers))
	for i, t := range claim.Transfers {
		what, to := "all cells", t.To
		if len(t.Ranges) > 0 {
			what = fmt.Sprintf("%d ranges", len(t.Ranges))
		}
		if to == "" {
			to = "the store"
		}
		parts[i] = fmt.Sprintf("%s from %s to %s", what, t.From, to)
	}
	return fmt.Sprintf("the gate is open; %s moves %s (%s)", claim.Purpose, strings.Join(parts, ", "), claim.Why)
}
