package admin

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/protocol/cluster"
	"sluice.dev/sluice/internal/protocol/fleet"
)

func TestOnlyLongUnusedProgramsAreDeleted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := sweeper{store: record.Store{Bucket: bucket.NewMemory(), Clock: clock.System()}}
		put := func(key string) {
			if _, err := s.store.Bucket.Put(t.Context(), key, []byte("x"), bucket.Condition{}); err != nil {
				t.Fatal(err)
			}
		}
		sweepAfter := func(d time.Duration, want string) error {
			t.Helper()
			time.Sleep(d)
			err := s.sweep(t.Context(), func() bool { return true })
			listed, _ := s.store.List(t.Context(), cluster.ProgramKey(""), "")
			var left []string
			for _, info := range listed {
				left = append(left, strings.TrimPrefix(info.Key, cluster.ProgramKey("")))
			}
			if got := strings.Join(left, " "); got != want {
				t.Fatalf("left: %s, want %s", got, want)
			}
			return err
		}
		for _, digest := range []string{"asked", "named", "unused"} {
			put(cluster.ProgramKey(digest))
		}
		for _, digest := range []string{"named", "failed"} {
			put(charge{fmt.Sprintf("%064x", digest), 1, "id"}.key())
		}
		notes := fleet.Fleet{Releases: []fleet.Release{{Digest: "named"}, {Digest: fmt.Sprintf("%064x", "named")}}}
		_, err := record.Swap(t.Context(), s.store, fleet.Key("notes"), record.Record[fleet.Fleet]{}, notes)
		err = errors.Join(err, sweepAfter(0, "asked named unused"), sweepAfter(programGrace/2, "asked named unused"))
		s.keep("asked")
		if err = errors.Join(err, sweepAfter(programGrace, "asked named")); err != nil {
			t.Fatal(err)
		}
		if left, err := readCharges(t.Context(), s.store); err != nil || len(left) != 1 {
			t.Errorf("the charges are %v, %v", left, err)
		}
		if left, err := s.store.List(t.Context(), cluster.SparesPrefix("unused"), ""); err != nil || len(left) != 0 {
			t.Errorf("the spares are %v, %v", left, err)
		}

		put(fleet.Key("damaged"))
		if err := sweepAfter(2*programGrace, "asked named"); !errors.Is(err, record.ErrDamaged) {
			t.Errorf("with a damaged record: %v", err)
		}
	})
}

// pausing is the store of a leader that is replaced while its deletion is on its way.
type pausing struct {
	bucket.Bucket
	replaced bool
}

func (p *pausing) Delete(ctx context.Context, keys ...string) error {
	p.replaced = true
	return p.Bucket.Delete(ctx, keys...)
}

func TestALateSweepLeavesTheNextLeaderItsProgram(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, key := &pausing{Bucket: bucket.NewMemory()}, cluster.ProgramKey("old")
		s := sweeper{store: record.Store{Bucket: store, Clock: clock.System()}}
		_, err := store.Put(t.Context(), key, []byte("program"), bucket.Condition{})
		for range 2 {
			err = errors.Join(err, s.sweep(t.Context(), func() bool { return !store.replaced }))
			time.Sleep(2 * programGrace)
		}
		if got, missing := store.Get(t.Context(), key); err != nil || !store.replaced || string(got.Data) != "program" {
			t.Errorf("the sweep got %v, and left %q, %v", err, got.Data, missing)
		}
	})
}

// dying is the store of a leader that is replaced while its deletion is on its way, and does nothing after that.
type dying struct{ pausing }

func (d *dying) Put(ctx context.Context, key string, data []byte, when bucket.Condition) (string, error) {
	if d.replaced {
		return "", nil
	}
	return d.Bucket.Put(ctx, key, data, when)
}

func TestALateSweepThatDiesLeavesASpare(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := &dying{pausing{Bucket: bucket.NewMemory()}}
		_, err := store.Put(t.Context(), cluster.ProgramKey("old"), []byte("program"), bucket.Condition{})
		old, next := sweeper{store: record.Store{Bucket: store, Clock: clock.System()}}, sweeper{store: record.Store{Bucket: store.Bucket, Clock: clock.System()}}
		for _, s := range []*sweeper{&old, &old, &next, &next} {
			err = errors.Join(err, s.sweep(t.Context(), func() bool { return s == &next || !store.replaced }))
			time.Sleep(2 * programGrace)
		}
		spares, _ := store.List(t.Context(), cluster.SparesPrefix("old"), "")
		if err != nil || !store.replaced || len(spares) != 1 {
			t.Fatalf("the sweeps got %v, and left the spares %v", err, spares)
		}
		if got, err := store.Get(t.Context(), spares[0].Key); string(got.Data) != "program" {
			t.Errorf("the spare has %q, %v", got.Data, err)
		}
	})
}
