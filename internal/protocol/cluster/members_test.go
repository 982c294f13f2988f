package cluster

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/record"
)

type countedBucket struct {
	bucket.Bucket
	gets atomic.Int32
}

func (c *countedBucket) Get(ctx context.Context, key string) (bucket.Object, error) {
	c.gets.Add(1)
	return c.Bucket.Get(ctx, key)
}

func TestARosterReadsOnlyWhatHasChanged(t *testing.T) {
	objects := &countedBucket{Bucket: bucket.NewMemory()}
	roster := Roster{Store: record.Store{Bucket: objects, Clock: clock.System()}, Prefix: HostsPrefix}
	a, b, restarted := Member{Name: "a", PID: 1}, Member{Name: "b", PID: 2}, Member{Name: "a", PID: 3}
	for i, step := range []struct{ announce, want []Member }{
		{[]Member{b, a}, []Member{a, b}},
		{nil, []Member{a, b}},
		{[]Member{restarted}, []Member{restarted, b}},
	} {
		for _, m := range step.announce {
			if err := Announce(t.Context(), roster.Store, HostsPrefix, m); err != nil {
				t.Fatal(err)
			}
		}
		objects.gets.Store(0)
		got, err := roster.Members(t.Context())
		if err != nil || !slices.Equal(got, step.want) || int(objects.gets.Load()) != len(step.announce) {
			t.Errorf("step %d: got %v, %v, in %d reads", i, got, err, objects.gets.Load())
		}
	}
}

func TestADamagedRecordHidesOnlyItsOwnMember(t *testing.T) {
	roster := Roster{Store: record.Store{Bucket: bucket.NewMemory(), Clock: clock.System()}, Prefix: HostsPrefix}
	sound := Member{Name: "b"}
	_, err := roster.Store.Bucket.Put(t.Context(), HostsPrefix+"a", []byte("{}"), bucket.Condition{})
	if err = errors.Join(err, Announce(t.Context(), roster.Store, HostsPrefix, sound)); err != nil {
		t.Fatal(err)
	}
	if got, err := roster.Members(t.Context()); err != nil || !slices.Equal(got, []Member{sound}) {
		t.Errorf("got %v, %v", got, err)
	}
}
