package audit

import (
	"context"
	"crypto/rand"
	"errors"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/record"
)

// Retention is how long an entry is kept: a year, and time for a yearly review.
const Retention = 400 * 24 * time.Hour

const (
	// batchesPrefix is followed by TIME_TOPIC_RANDOM. No entry is newer than the time, and the topic is a fleet's name, or refusalsTopic.
	batchesPrefix = "audit/calls/"
	refusalsTopic = "REFUSED"
	keyTime       = "20060102T150405.000Z"

	batchesInPage = 1000
	parallelCalls = 64
)

// Trail is a cluster's. Any number of controllers may write to it at once.
type Trail struct{ Store record.Store }

// Add saves the entries of calls that were let through, which are all of one fleet, and the names of their cells.
func (t Trail) Add(ctx context.Context, entries []Entry) error {
	if len(entries) == 0 {
		return nil
	}
	var group errgroup.Group
	group.Go(func() error { return t.saveBatch(ctx, entries) })
	group.Go(func() error { return t.saveNames(ctx, entries) })
	return group.Wait()
}

func (t Trail) saveBatch(ctx context.Context, entries []Entry) error {
	entries = slices.SortedStableFunc(slices.Values(entries), byTime)
	for i, e := range entries {
		entries[i] = e.withoutName()
	}
	key := newBatchKey(entries[len(entries)-1].Time, entries[0].Fleet)
	_, err := record.Swap(ctx, t.Store, key, record.Record[[]Entry]{}, entries)
	return err
}

func newBatchKey(newest time.Time, topic string) string {
	return firstKeyAt(newest) + "_" + topic + "_" + rand.Text()[:10]
}

func byTime(a, b Entry) int { return a.Time.Compare(b.Time) }

func firstKeyAt(t time.Time) string { return batchesPrefix + t.UTC().Format(keyTime) }

// Page is a part of the trail, oldest first. An entry is there twice if a leader died between saving it and noting that.
type Page struct {
	Entries []Entry `json:"entries"`
	// Damaged has the keys of the batches that cannot be read.
	Damaged []string `json:"damaged,omitempty"`
	// Next, unless it is empty, is what the next page comes after.
	Next string `json:"next,omitempty"`
}

// errEnough ends a walk.
var errEnough = errors.New("enough keys")

// Read returns a page of the entries of a fleet and its previews, or of the whole cluster if fleet is empty.
func (t Trail) Read(ctx context.Context, fleet string, filter Filter, after string) (page Page, _ error) {
	keys, err := t.list(ctx, batchesPrefix, max(after, firstKeyAt(filter.Since)))
	if err != nil {
		return page, err
	}
	if len(keys) == batchesInPage {
		page.Next = keys[len(keys)-1]
	}
	keys = slices.DeleteFunc(keys, func(key string) bool {
		_, rest, _ := strings.Cut(key, "_")
		topic, _, _ := strings.Cut(rest, "_")
		return topic != refusalsTopic && (filter.OnlyRefused || !isWithin(topic, fleet))
	})
	batches, damaged, err := readAll[[]Entry](ctx, t.Store, keys)
	if err != nil {
		return page, err
	}
	for _, key := range keys {
		page.Entries = append(page.Entries, slices.DeleteFunc(batches[key], func(e Entry) bool { return !isWithin(e.Fleet, fleet) || !filter.picks(e) })...)
	}
	slices.SortStableFunc(page.Entries, byTime)
	page.Damaged = damaged
	return page, t.addNames(ctx, page.Entries)
}

// list returns a page's worth of keys.
func (t Trail) list(ctx context.Context, prefix, after string) (keys []string, err error) {
	err = t.Store.Walk(ctx, prefix, after, func(info bucket.Info) error {
		if keys = append(keys, info.Key); len(keys) == batchesInPage {
			return errEnough
		}
		return nil
	})
	if errors.Is(err, errEnough) {
		err = nil
	}
	return keys, err
}

// readAll leaves out the records that are missing, and names those that are damaged.
func readAll[T any](ctx context.Context, s record.Store, keys []string) (values map[string]T, damaged []string, _ error) {
	found, failures := make([]record.Record[T], len(keys)), make([]error, len(keys))
	var group errgroup.Group
	group.SetLimit(parallelCalls)
	for i, key := range keys {
		group.Go(func() error {
			found[i], failures[i] = record.Read[T](ctx, s, key)
			return nil
		})
	}
	_ = group.Wait() // Each read's outcome is in failures.
	values = map[string]T{}
	for i, key := range keys {
		switch err := failures[i]; {
		case err == nil:
			values[key] = found[i].Value
		case errors.Is(err, record.ErrDamaged):
			damaged = append(damaged, key)
		case !errors.Is(err, bucket.ErrNotFound):
			return nil, nil, err
		}
	}
	return values, damaged, nil
}

// Expire deletes the batches whose entries are all older than Retention, and first the names that only those have.
func (t Trail) Expire(ctx context.Context, now time.Time) error {
	return errors.Join(t.reviewNames(ctx, now), t.expireBatches(ctx, now))
}

func (t Trail) expireBatches(ctx context.Context, now time.Time) error {
	for {
		keys, err := t.list(ctx, batchesPrefix, "")
		old, _ := slices.BinarySearch(keys, firstKeyAt(now.Add(-Retention)))
		if err != nil || old == 0 {
			return err
		}
		if err := t.expireNames(ctx, keys[:old]); err != nil {
			return err
		}
		if err := t.Store.Delete(ctx, keys[:old]); err != nil {
			return err
		}
	}
}
