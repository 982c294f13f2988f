package controller

import (
	"context"
	"reflect"
	"strings"
	"time"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/controller/redact"
	"sluice.dev/sluice/internal/protocol/cluster"
	"sluice.dev/sluice/internal/protocol/fleet"
)

// This file keeps the marks under cluster.NamesPrefix, which show a fleet's record to be lost or an older copy.
//
// A mark has the revision that the record has reached, and the value that it would have if the fleet were being deleted. So an
// operator who gives a fleet up puts its mark in the record's place, and its nodes are fenced and its data deleted as for any other.

// markRest is how long a change of a fleet's progress may go without a mark. Each step of a rollout makes one.
const markRest = 5 * time.Second

// keepMarked follows a fleet's record with its mark, until the runner ends.
func (t *term) keepMarked(e *entry, r *runner) {
	var marked fleetRecord
	var markedAt time.Duration
	for wait := time.Duration(0); t.sleep(r.ctx, wait, e.revised); {
		e.marking <- struct{}{}
		current := t.record(e.name)
		wait = markedAt + markRest - t.now()
		switch f := current.Value; {
		case f.ID != r.id || f.Deleted || current.Revision == marked.Revision:
			wait = time.Hour
		case wait <= 0 || !sameButForProgress(f, marked.Value):
			t.saveCopy(r.ctx, current)
			givenUp := fleet.Fleet{ID: f.ID, Name: f.Name, Parent: f.Parent, ParentID: f.ParentID, Depth: f.Depth, Deleted: true}
			if data, err := record.Encode(current.Revision, givenUp); err == nil && t.mark(r.ctx, cluster.NamesPrefix+e.name, data) {
				marked, markedAt = current, t.now()
			}
			wait = markRest
		}
		<-e.marking
	}
}

// saveCopy comes before the mark, which would make an earlier copy unfit. A purge does not wait for it, so it names no cell.
func (t *term) saveCopy(ctx context.Context, current fleetRecord) {
	if data, err := record.Encode(current.Revision, redact.Nameless(current.Value)); err == nil {
		t.mark(ctx, cluster.CopiesPrefix+current.Value.Name, data)
	}
}

func sameButForProgress(a, b fleet.Fleet) bool {
	a.Progress = b.Progress
	return reflect.DeepEqual(a, b)
}

// unmark deletes the mark and the copy of a fleet whose record says that it is deleted.
func (t *term) unmark(ctx context.Context, name string) error {
	e := t.entry(name)
	select {
	case e.marking <- struct{}{}:
		defer func() { <-e.marking }()
		return t.store.Bucket.Delete(ctx, cluster.CopiesPrefix+name, cluster.NamesPrefix+name)
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// mark saves an object whatever is there, and reports whether it has.
func (t *term) mark(ctx context.Context, key string, data []byte) bool {
	_, err := bucket.Retry(ctx, t.store.Clock, func(ctx context.Context) (string, error) {
		return t.store.Bucket.Put(ctx, key, data, bucket.Condition{})
	})
	if err != nil && ctx.Err() == nil {
		t.config.Log.Error("cannot save a mark", "key", key, "error", err)
	}
	return err == nil
}

// readNames learns which fleets should have records. It comes before the first readFleets.
func (t *term) readNames() error {
	listed, err := t.store.List(t.ctx, cluster.NamesPrefix, "")
	for _, info := range listed {
		e := t.entry(strings.TrimPrefix(info.Key, cluster.NamesPrefix))
		t.mu.Lock()
		e.marked = true
		t.mu.Unlock()
	}
	return err
}
