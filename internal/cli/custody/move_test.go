package custody

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/bucket/wire"
	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/engine/nodelog"
	"sluice.dev/sluice/internal/protocol/cluster"
	"sluice.dev/sluice/internal/protocol/lease"
	"sluice.dev/sluice/internal/store/storetest"
	"sluice.dev/sluice/internal/testkit"
)

// place is a part of a real store, as a cluster file names it.
type place struct {
	cluster.Config
	objects record.Store
}

func placeOf(t *testing.T, secret string, server storetest.Server, prefix string) place {
	c := cluster.Config{Secret: secret, Store: server.Config}
	c.Store.Prefix = prefix
	return place{c, record.Store{Bucket: storetest.Open(t, c.Store), Clock: clock.System()}}
}

func (p place) put(t *testing.T, key string, data []byte) place {
	testkit.Must(p.objects.Bucket.Put(t.Context(), key, data, bucket.Condition{}))
	return p
}

// inUse makes it the store of a cluster that has a fleet.
func (p place) inUse(t *testing.T) place {
	testkit.Must(0, p.Claim(t.Context(), p.objects))
	testkit.Must(p.JoinHome(t.Context(), p.objects))
	return p.put(t, cluster.FleetsPrefix+"notes", []byte("a record"))
}

func moveTo(ctx context.Context, from, to place, progress Progress) (Moved, error) {
	return Move(ctx, MoveOptions{From: from.Config, To: to.Config, Confirm: func(Moved) error { return nil }, Progress: progress})
}

func TestAMoveThatCouldDestroySomethingIsRefused(t *testing.T) {
	t.Parallel()
	ctx, server := t.Context(), storetest.Start(t)
	from, alias := placeOf(t, "ours", server, "a/").inUse(t), server
	alias.Config.Endpoints = []string{strings.Replace(server.Config.Endpoints[0], "127.0.0.1", "localhost", 1)}
	for says, to := range map[string]place{
		"is not empty":              placeOf(t, "ours", server, "photos/").put(t, "cat.jpg", nil),
		"a cluster that has fleets": placeOf(t, "ours", server, "fork/").inUse(t),
		"belongs to another":        {placeOf(t, "theirs", server, "theirs/").inUse(t).withSecret("ours"), record.Store{}},
		"the same secret":           placeOf(t, "theirs", server, "empty/"),
		"within the other":          placeOf(t, "ours", alias, "a/b/"),
		"both cluster files name":   from,
	} {
		if _, err := moveTo(ctx, from, to, t.Logf); err == nil || !strings.Contains(err.Error(), says) {
			t.Errorf("a move to %s ends with %v, and should say %q", to.Address(), err, says)
		}
	}
	if moved, err := moveTo(ctx, from, placeOf(t, "ours", alias, "a/"), t.Logf); err != nil || !moved.Same {
		t.Errorf("a move to another name of the same store ends with %+v, %v", moved, err)
	}
	if home := testkit.Must(from.CheckHome(ctx, from.objects)).Value; len(home.Addresses) != 2 {
		t.Errorf("the store's record is %+v", home)
	}
}

func (p place) withSecret(secret string) cluster.Config {
	p.Secret = secret
	return p.Config
}

// No role runs here, so nothing but the move stops the node.
func TestAMoveFencesANodeBeforeItsLastCopy(t *testing.T) {
	t.Parallel()
	ctx, server := t.Context(), storetest.Start(t)
	from, to := placeOf(t, "ours", server, "").inUse(t), placeOf(t, "ours", storetest.Start(t), "new/")
	from.put(t, "programs/cut", make([]byte, 1<<20))
	testkit.Must(0, os.Truncate(testkit.Must(filepath.Glob(server.Dir + "/bodies/*"))[0], 1<<19))
	from.put(t, "programs/deleted", nil)
	dataOf := func(p place) record.Store {
		return record.Store{Bucket: bucket.Within(p.objects.Bucket, cluster.DataPrefix("1")), Clock: clock.System()}
	}
	life, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	log := testkit.Must(nodelog.Start(life, stop, dataOf(from), lease.Node{Name: "n"}, func() []nodelog.Age { return nil }))
	saved := make(chan uint64)
	go func() {
		var next uint64
		for log.RenewLease(life) == nil {
			next, _ = log.Progress()
		}
		saved <- next
	}()

	moved := testkit.Must(moveTo(ctx, from, to, func(format string, _ ...any) {
		if strings.Contains(format, "Closing the old store") {
			testkit.Must(0, from.objects.Delete(ctx, []string{"programs/deleted"}))
		}
	}))
	if next, state := <-saved, testkit.Must(record.Read[nodelog.State](ctx, dataOf(to), nodelog.StateKey("n"))).Value; next < 2 || state.Phase != nodelog.Sealed || state.End < next {
		t.Errorf("the node has saved %d slots, and the new store has %+v", next, state)
	}
	if _, err := to.objects.Get(ctx, "programs/deleted"); !errors.Is(err, bucket.ErrNotFound) || !slices.Equal(moved.Damaged, []string{"programs/cut"}) {
		t.Errorf("a deleted object gives %v, and the damaged ones are %v", err, moved.Damaged)
	}
	testkit.Must(to.CheckHome(ctx, to.objects))
	if _, err := from.CheckHome(ctx, from.objects); !errors.Is(err, cluster.ErrClosed) {
		t.Errorf("the old store gives %v", err)
	}
}

// The first move stands still, as on a laptop that sleeps, while a second one ends and the cluster goes on in the new store.
func TestAMoveThatAnotherHasOvertakenChangesNothingMore(t *testing.T) {
	t.Parallel()
	for _, stop := range []string{"Copying to", "Fenced"} {
		t.Run(stop, func(t *testing.T) {
			t.Parallel()
			ctx := t.Context()
			from, to := placeOf(t, "ours", storetest.Start(t), "").inUse(t), placeOf(t, "ours", storetest.Start(t), "")
			from.put(t, "programs/again", []byte("old"))
			var overtake sync.Once
			_, err := moveTo(ctx, from, to, func(format string, _ ...any) {
				if strings.Contains(format, stop) {
					overtake.Do(func() {
						testkit.Must(0, from.put(t, "programs/lease", []byte("old")).objects.Delete(ctx, []string{"programs/again"}))
						testkit.Must(moveTo(ctx, from, to, t.Logf))
						to.put(t, "programs/lease", []byte("new")).put(t, "programs/again", []byte("new"))
					})
				}
			})
			if !errors.Is(err, errOvertaken) || strings.Contains(err.Error(), "serves nothing") {
				t.Errorf("it ends with %v", err)
			}
			for _, key := range []string{"programs/lease", "programs/again"} {
				if object, err := to.objects.Get(ctx, key); string(object.Data) != "new" {
					t.Errorf("%s has %q, %v", key, object.Data, err)
				}
			}
		})
	}
}

func TestAMoveThatHasBeenCancelledFencesNoMoreNodes(t *testing.T) {
	t.Parallel()
	ctx := t.Context()
	from, to := placeOf(t, "ours", storetest.Start(t), "").inUse(t), placeOf(t, "ours", storetest.Start(t), "")
	data := record.Store{Bucket: bucket.Within(from.objects.Bucket, cluster.DataPrefix("1")), Clock: clock.System()}
	life, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	_, err := moveTo(ctx, from, to, func(format string, _ ...any) {
		if strings.Contains(format, "Fenced") {
			if _, err := CancelMove(ctx, from.Config); err == nil {
				testkit.Must(nodelog.Start(life, stop, data, lease.Node{Name: "n"}, func() []nodelog.Age { return nil }))
			}
		}
	})
	if state := testkit.Must(record.Read[nodelog.State](ctx, data, nodelog.StateKey("n"))).Value; !errors.Is(err, errOvertaken) || state.Phase != nodelog.Open {
		t.Errorf("the move ends with %v, and the next node's log is %v", err, state.Phase)
	}
}

func TestRepeatingAnOldMoveDoesNotOpenThePartOfALaterOne(t *testing.T) {
	t.Parallel()
	ctx, server := t.Context(), storetest.Start(t)
	a, b, c := placeOf(t, "ours", server, "a/").inUse(t), placeOf(t, "ours", server, "b/"), placeOf(t, "ours", server, "c/")
	testkit.Must(moveTo(ctx, a, b, t.Logf))
	testkit.Must(moveTo(ctx, b, c, t.Logf))
	repeat := func(when string) {
		if _, err := moveTo(ctx, a, b, t.Logf); !errors.Is(err, cluster.ErrClosed) {
			t.Errorf("%s, the first move ends with %v", when, err)
		}
	}
	repeat("once its target has been left")
	interrupted, interrupt := context.WithCancel(ctx)
	defer interrupt()
	_, _ = moveTo(interrupted, c, b, func(string, ...any) { interrupt() }) // It fails.
	repeat("during a move back")
	if _, err := b.CheckHome(ctx, b.objects); !errors.Is(err, cluster.ErrClosed) {
		t.Errorf("a second store is open beside the cluster's: %v", err)
	}
}

// No controller runs on a closed store, so only a person can vouch for it.
func TestAMoveSaysThatItsOldStoreHasRestartedAndGoesOnOnceThatIsAccepted(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	server := storetest.StartAt(t, t.TempDir(), "127.0.0.1:0", cluster.WorthPrefixes()...)
	from, to := placeOf(t, "ours", server, "").inUse(t).put(t, wire.WitnessPrefix+"w", []byte("1")), placeOf(t, "ours", storetest.Start(t), "")
	data := record.Store{Bucket: bucket.Within(from.objects.Bucket, cluster.DataPrefix("1")), Clock: clock.System()}
	testkit.Must(record.Swap(ctx, data, nodelog.StateKey("n"), record.Record[nodelog.State]{}, nodelog.State{Phase: nodelog.Open}))
	_, err := moveTo(ctx, from, to, func(format string, _ ...any) {
		if strings.Contains(format, "Closing the old store") {
			server.Stop()
			storetest.StartAt(t, server.Dir, server.Addr, cluster.WorthPrefixes()...)
		} else if strings.Contains(format, "sluice store accept") {
			if _, err := Accept(ctx, from.Config, AcceptOptions{Progress: t.Logf}); err != nil {
				t.Error(err)
			}
		}
	})
	if err != nil {
		t.Error(err)
	}
}
