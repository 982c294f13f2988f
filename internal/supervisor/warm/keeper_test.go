package warm

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/protocol/cluster"
	"sluice.dev/sluice/internal/protocol/host"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/lease"
	"sluice.dev/sluice/internal/testkit"
)

const (
	fleetID = "id"
	cell    = "doomed"
	fast    = 1 << 30
)

var (
	ours  = keyspace.At(keyspace.HashOf(cell), 1)
	other = ours ^ 1
)

// slowStore takes its time to answer a read, with what it had when that began.
type slowStore struct {
	bucket.Bucket
	leaseDelay, packDelay atomic.Int64
	reads                 atomic.Int64
}

func (s *slowStore) Get(ctx context.Context, key string) (bucket.Object, error) {
	s.reads.Add(1)
	object, err := s.Bucket.Get(ctx, key)
	if err := clock.Sleep(ctx, clock.System(), time.Duration(s.leaseDelay.Load())); err != nil {
		return bucket.Object{}, err
	}
	return object, err
}

// Open does not heed its context: the bytes may have arrived already.
func (s *slowStore) Open(ctx context.Context, key string, offset, length int64) (io.ReadCloser, error) {
	s.reads.Add(1)
	body, err := s.Bucket.Open(ctx, key, offset, length)
	time.Sleep(time.Duration(s.packDelay.Load()))
	return body, err
}

// smallDisk has a fixed capacity.
type smallDisk struct {
	Dir
	capacity *atomic.Int64
}

func (d smallDisk) Free() int64 {
	return d.capacity.Load() - files(testkit.Must(d.List(fleetID))).bytes()
}

type rig struct {
	*testing.T
	*Keeper
	store  *slowStore
	data   record.Store
	disk   smallDisk
	leases map[keyspace.Range]lease.Record
	stop   func()
	sums   uint64
}

func run(t *testing.T, test func(*rig)) {
	synctest.Test(t, func(t *testing.T) {
		objects := bucket.NewMemory()
		r := &rig{
			T: t, store: &slowStore{Bucket: objects}, disk: smallDisk{Dir(filepath.Join(t.TempDir(), "copies")), new(atomic.Int64)}, stop: func() {},
			data: record.Store{Bucket: bucket.Within(objects, cluster.DataPrefix(fleetID)), Clock: clock.System()}, leases: map[keyspace.Range]lease.Record{},
		}
		r.disk.capacity.Store(1 << 40)
		r.restart()
		defer func() { r.stop() }()
		test(r)
	})
}

func (r *rig) restart() {
	r.stop()
	keeper := NewKeeper(Config{Disk: r.disk, Bucket: r.store, Clock: clock.System(), Log: slog.New(slog.DiscardHandler)})
	ctx, cancel := context.WithCancel(r.Context())
	var running sync.WaitGroup
	running.Go(func() { keeper.Run(ctx) })
	r.Keeper, r.stop = keeper, func() {
		cancel()
		running.Wait()
	}
}

func (r *rig) pack(span keyspace.Range, content string) lease.Pack {
	r.sums++
	p := lease.Pack{Range: span, Revision: 1, Sum: r.sums, Size: int64(len(content))}
	testkit.Must(r.data.Bucket.Put(r.Context(), p.Key(), []byte(content), bucket.Condition{}))
	return p
}

// name swaps a range's lease. Replaced packs stay in the store, as if they had landed again.
func (r *rig) name(span keyspace.Range, packs ...lease.Pack) {
	r.leases[span] = testkit.Must(lease.Swap(r.Context(), r.data, r.leases[span], lease.Lease{Range: span, Packs: packs}))
}

func (r *rig) order(bytesPerSecond int64, spans ...keyspace.Range) host.Copies {
	o := host.CopyOrder{FleetID: fleetID, BytesPerSecond: bytesPerSecond}
	for _, span := range spans {
		o.Ranges = append(o.Ranges, host.WantedCopy{Range: span, Revision: r.leases[span].Revision})
	}
	return testkit.Must(r.Keep(o))
}

func (r *rig) look() []host.Copy {
	return testkit.Must(r.Keep(host.CopyOrder{FleetID: fleetID, Look: true})).Ranges
}

func (r *rig) contents() (found []string) {
	for name := range testkit.Must(r.disk.List(fleetID)) {
		found = append(found, string(testkit.Must(os.ReadFile(filepath.Join(r.disk.Path(fleetID), name)))))
	}
	slices.Sort(found)
	return found
}

func (r *rig) expectAfter(d time.Duration, contents ...string) {
	r.Helper()
	time.Sleep(d)
	synctest.Wait()
	if found := r.contents(); !slices.Equal(found, contents) {
		r.Fatalf("the disk has %.40q, want %.40q", found, contents)
	}
}

func (r *rig) erase(cells ...string) {
	r.Helper()
	if err := r.Erase(r.Context(), fleetID, cells); err != nil {
		r.Fatal(err)
	}
}

func TestACopyFollowsItsLeaseAndCostsNothingAtRest(t *testing.T) {
	run(t, func(r *rig) {
		large := strings.Repeat("a", 3*chunkBytes+1)
		first := r.pack(ours, large)
		r.name(ours, first)
		r.order(fast, ours)
		r.expectAfter(time.Second, large)
		r.name(ours, first, r.pack(ours, "b"))
		r.order(fast, ours)
		r.expectAfter(time.Second, large, "b")
		if got := r.look(); !slices.Equal(got, []host.Copy{{Range: ours, Revision: 2, Bytes: first.Size + 1}}) {
			t.Errorf("the answer is %+v", got)
		}
		r.name(ours, r.pack(ours, "merged"))
		for range 100 {
			r.order(fast, ours)
			r.expectAfter(round, "merged")
		}
		if reads := r.store.reads.Load(); reads != 6 {
			t.Errorf("three leases and three packs took %d reads", reads)
		}
		r.order(fast)
		r.expectAfter(2 * round)
		if space := r.Space(); len(space.Fleets) > 0 {
			t.Errorf("it still knows of %v", space.Fleets)
		}
	})
}

func TestCopiesOutlastARestartAndASplit(t *testing.T) {
	run(t, func(r *rig) {
		shared := r.pack(keyspace.Root, "shared")
		r.name(keyspace.Root, shared)
		r.order(fast, keyspace.Root)
		r.expectAfter(time.Second, "shared")
		r.restart()
		r.expectAfter(time.Minute, "shared")
		if got := r.look(); !slices.Equal(got, []host.Copy{{Range: keyspace.Root, Bytes: shared.Size}}) {
			t.Errorf("after a restart the answer is %+v", got)
		}
		r.name(ours, shared)
		r.name(other, shared)
		r.order(0, ours, other)
		r.expectAfter(time.Minute, "shared")
		r.order(fast, ours, other)
		r.expectAfter(time.Minute, "shared")
		if reads := r.store.reads.Load(); reads != 4 {
			t.Errorf("three leases and one pack took %d reads", reads)
		}
	})
}

func TestAFileThatIsLostOrCutShortIsFetchedAgain(t *testing.T) {
	run(t, func(r *rig) {
		lost, short := r.pack(ours, "lost"), r.pack(ours, "short")
		r.name(ours, lost, short)
		dir := r.order(fast, ours).Dir
		r.expectAfter(time.Second, "lost", "short")
		if os.Remove(filepath.Join(dir, lost.FileName())) != nil || os.Truncate(filepath.Join(dir, short.FileName()), 1) != nil {
			t.Fatal("the files are not where the answer says")
		}
		r.expectAfter(2*round, "lost", "short")
	})
}

func TestAPackThatTheStoreLacksIsAskedForLessAndLess(t *testing.T) {
	run(t, func(r *rig) {
		r.name(ours, lease.Pack{Range: ours, Size: 1})
		r.name(other, r.pack(other, "sound"))
		for range 600 {
			r.order(fast, ours, other)
			r.expectAfter(round, "sound")
		}
		if reads := r.store.reads.Load(); reads > 30 {
			t.Errorf("%d reads in 50 minutes", reads)
		}
	})
}

func TestAnErasureDeletesEachFileThatMayHaveTheCell(t *testing.T) {
	run(t, func(r *rig) {
		shared, bystander := r.pack(keyspace.Root, "secret from before a split"), r.pack(other, "bystander")
		r.name(ours, shared, r.pack(ours, "secret"))
		r.name(other, shared, bystander)
		r.order(fast, ours, other)
		r.expectAfter(time.Second, "bystander", "secret", "secret from before a split")
		r.name(ours, r.pack(ours, "clean"))
		r.name(other, bystander)
		r.erase(cell)
		if found := r.contents(); !slices.Equal(found, []string{"bystander"}) {
			t.Errorf("the erasure leaves %q", found)
		}
		r.expectAfter(2*round, "bystander", "clean")
		r.order(0, ours, other)
		r.erase()
		r.expectAfter(time.Minute)
	})
}

func TestAnErasureOutlastsWhatIsOnItsWay(t *testing.T) {
	for name, delay := range map[string]func(*slowStore) *atomic.Int64{
		"a pack":  func(s *slowStore) *atomic.Int64 { return &s.packDelay },
		"a lease": func(s *slowStore) *atomic.Int64 { return &s.leaseDelay },
	} {
		t.Run(name, func(t *testing.T) {
			run(t, func(r *rig) {
				r.name(ours, r.pack(ours, "secret"))
				delay(r.store).Store(int64(500 * time.Millisecond))
				r.order(fast, ours)
				r.expectAfter(100 * time.Millisecond)
				r.name(ours, r.pack(ours, "clean"))
				r.erase(cell)
				for range 100 {
					if slices.Contains(r.contents(), "secret") {
						t.Fatal("the secret is on the disk after its erasure")
					}
					time.Sleep(100 * time.Millisecond)
					synctest.Wait()
				}
				r.expectAfter(0, "clean")
			})
		})
	}
}

func TestADeletedFleetGetsNoCopiesAgain(t *testing.T) {
	run(t, func(r *rig) {
		r.name(ours, r.pack(ours, "secret"))
		r.order(fast, ours)
		r.expectAfter(time.Second, "secret")
		if err := r.Forget(t.Context(), fleetID); err != nil {
			t.Fatal(err)
		}
		if _, err := r.Keep(host.CopyOrder{FleetID: fleetID, Ranges: []host.WantedCopy{{Range: ours}}, BytesPerSecond: fast}); err == nil {
			t.Error("a late order is taken")
		}
		r.expectAfter(time.Minute)
	})
}

func TestDeletedDataLeavesACopyWhateverTheLeaderSays(t *testing.T) {
	for name, c := range map[string]struct {
		order func(*rig)
		after time.Duration
		left  []string
	}{
		"it tells of no change": {func(r *rig) {
			testkit.Must(r.Keep(host.CopyOrder{FleetID: fleetID, Ranges: []host.WantedCopy{{Range: ours}}, BytesPerSecond: fast}))
		}, reread, []string{"new"}},
		"it allows no reads": {func(r *rig) { r.order(0, ours) }, unconfirmed, nil},
		"it says nothing":    {func(*rig) {}, abandoned, nil},
	} {
		t.Run(name, func(t *testing.T) {
			run(t, func(r *rig) {
				r.name(ours, r.pack(ours, "old"))
				r.order(fast, ours)
				r.expectAfter(time.Second, "old")
				r.name(ours, r.pack(ours, "new"))
				for range c.after / (10 * time.Minute) {
					c.order(r)
					time.Sleep(10 * time.Minute)
				}
				r.expectAfter(time.Minute, c.left...)
			})
		})
	}
}

func TestFetchingKeepsToItsRate(t *testing.T) {
	run(t, func(r *rig) {
		const rate = 1 << 20
		spans := keyspace.Level(3)
		for _, span := range spans {
			r.name(span, r.pack(span, strings.Repeat("x", rate)), r.pack(span, strings.Repeat("y", rate)))
		}
		r.order(rate, spans...)
		for second := int64(1); second <= 8; second++ {
			time.Sleep(time.Second)
			synctest.Wait()
			if held := files(testkit.Must(r.disk.List(fleetID))).bytes(); held > second*rate+chunkBytes {
				t.Fatalf("%d bytes after %d s", held, second)
			}
		}
		r.order(0, spans...)
		synctest.Wait()
		reads := r.store.reads.Load()
		time.Sleep(time.Minute)
		if more := r.store.reads.Load() - reads; more > 0 {
			t.Errorf("%d reads at a rate of zero", more)
		}
		r.order(rate, spans...)
		time.Sleep(time.Minute)
		if found := r.contents(); len(found) != 2*len(spans) {
			t.Errorf("%d packs in the end", len(found))
		}
	})
}

func TestCopiesTakeAThirdOfTheRoomAndGiveWay(t *testing.T) {
	run(t, func(r *rig) {
		const size = 1000
		spans, content := keyspace.Level(3), string(bytes.Repeat([]byte("x"), size))
		for _, span := range spans {
			r.name(span, r.pack(span, content))
		}
		r.disk.capacity.Store(reserve + 12*size)
		r.order(fast, spans...)
		r.expectAfter(time.Minute, slices.Repeat([]string{content}, 4)...)
		r.disk.capacity.Store(reserve + 4*size)
		r.expectAfter(round, content, content)
		r.disk.capacity.Store(reserve)
		r.expectAfter(round)
	})
}

// At this rate the large pack takes over two hours.
func TestALongDownloadPutsOffNoDeletion(t *testing.T) {
	const rate = 256
	large := strings.Repeat("x", 9*chunkBytes)
	for name, test := range map[string]func(*rig){
		"the disk fills": func(r *rig) {
			r.disk.capacity.Store(reserve)
			r.expectAfter(2 * round)
		},
		"the leader says nothing": func(r *rig) { r.expectAfter(abandoned + 2*round) },
		"another range is no longer wanted": func(r *rig) {
			r.order(rate, other)
			time.Sleep(2 * round)
			if found := r.contents(); len(found) != 1 || found[0] == "small" {
				r.Fatalf("the disk has %.10q, want only a part of the large pack", found)
			}
			reads := r.store.reads.Load()
			r.order(fast, other)
			r.expectAfter(45*time.Minute, large)
			if more := r.store.reads.Load() - reads; more > 0 {
				r.Errorf("the download has begun again, with %d reads", more)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			run(t, func(r *rig) {
				r.name(ours, r.pack(ours, "small"))
				r.name(other, r.pack(other, large))
				r.order(fast, ours)
				r.expectAfter(time.Second, "small")
				r.order(rate, ours, other)
				time.Sleep(10 * time.Minute)
				if found := r.contents(); len(found) != 2 || slices.Contains(found, large) {
					r.Fatalf("the disk has %.10q, want a part of the large pack too", found)
				}
				test(r)
			})
		})
	}
}

func TestBadOrdersAreRefusedAndChangeNothing(t *testing.T) {
	run(t, func(r *rig) {
		r.name(ours, r.pack(ours, "kept"))
		r.order(fast, ours)
		r.expectAfter(time.Second, "kept")
		bad := map[string]host.CopyOrder{"no range": {FleetID: fleetID, Ranges: []host.WantedCopy{{}}}}
		for _, id := range []string{"", ".", "..", "a/b", "/a"} {
			bad[id] = host.CopyOrder{FleetID: id}
			if r.Erase(t.Context(), id, nil) == nil {
				t.Errorf("an erasure for %q is taken", id)
			}
		}
		for _, name := range slices.Sorted(maps.Keys(bad)) {
			if _, err := r.Keep(bad[name]); err == nil {
				t.Errorf("the order with %q is taken", name)
			}
		}
		r.expectAfter(time.Minute, "kept")
	})
}
