package disk

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"sluice.dev/sluice/internal/testkit"
)

var quiet = slog.New(slog.DiscardHandler)

func open(t testing.TB, on vfs.FS, dir string) *Store {
	t.Helper()
	s, err := Open(on, dir, 4, quiet)
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func put(s *Store, w Write, data []byte) (err error) {
	if w.Body, err = s.Receive(w, bytes.NewReader(data), int64(len(data))); err != nil {
		return err
	}
	return s.Put(w)
}

func get(s *Store, key string) (Object, []byte, error) {
	r, err := s.Open(key)
	if err != nil {
		return Object{}, nil, err
	}
	defer r.Close()
	var data bytes.Buffer
	err = r.Copy(&data, 0, r.Size)
	return r.Object, data.Bytes(), err
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// content is every third time too large for the index.
func content(version int64) []byte {
	return bytes.Repeat(fmt.Appendf(nil, "%09d;", version), []int{1, 300, blockBytes / 4}[version%3])
}

// slowSyncs widens the time in which data is visible but not durable.
func slowSyncs(on vfs.FS) vfs.FS {
	return errorfs.Wrap(on, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData {
			time.Sleep(time.Millisecond)
		}
		return nil
	}))
}

// Whatever a writer was told, or a reader saw, before the power went must be there afterwards.
func TestPowerLoss(t *testing.T) {
	const keys = 6
	memory := vfs.NewCrashableMem()
	s := open(t, slowSyncs(memory), "/a/store")
	var known [keys]atomic.Int64
	learn := func(i int, etag string) {
		version, _ := strconv.ParseInt(etag, 10, 64)
		for old := known[i].Load(); old < version && !known[i].CompareAndSwap(old, version); old = known[i].Load() {
		}
	}
	var stopped atomic.Bool
	var clients sync.WaitGroup
	defer func() { stopped.Store(true); clients.Wait(); s.Close() }()
	for i := range keys {
		clients.Go(func() {
			for version, last := int64(1), ""; !stopped.Load(); version++ {
				w := Write{Key: fmt.Sprint(i), ETag: fmt.Sprint(version), IfAbsent: last == "", IfMatch: last}
				if err := put(s, w, content(version)); err != nil {
					t.Error(err)
					return
				}
				last = w.ETag
				learn(i, last)
			}
		})
	}
	clients.Go(func() {
		for i := 0; !stopped.Load(); i = (i + 1) % keys {
			object, _, err := get(s, fmt.Sprint(i))
			if err != nil && !errors.Is(err, ErrNotFound) {
				t.Error(err)
			}
			learn(i, object.ETag)
		}
	})
	clients.Go(func() {
		for !stopped.Load() {
			page, _ := s.List(Query{Limit: keys})
			for _, object := range page.Objects {
				learn(int(object.Key[0]-'0'), object.ETag)
			}
		}
	})
	testkit.Eventually(t, "every key is written", func() bool { return s.Summary().Objects == keys })
	for crash := range uint64(60) {
		var promised [keys]int64
		for i := range keys {
			promised[i] = known[i].Load()
		}
		position := s.Position()
		left := memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: int(crash%3) * 40, RNG: rand.New(rand.NewPCG(crash, 0))})
		after, files := open(t, left, "/a/store"), 0
		for i := range keys {
			object, data, err := get(after, fmt.Sprint(i))
			version, _ := strconv.ParseInt(object.ETag, 10, 64)
			if err != nil || version < promised[i] || !bytes.Equal(data, content(version)) {
				t.Fatalf("crash %d: key %d had reached version %d, and is at %d with %d bytes: %v", crash, i, promised[i], version, len(data), err)
			}
			if !object.inline() {
				files++
			}
		}
		if !after.Reached(position) || after.Summary().Objects != keys {
			t.Fatalf("crash %d: lost position %s, or miscounted: %+v", crash, position, after.Summary())
		}
		testkit.Eventually(t, "unused files are swept", func() bool {
			names, _ := left.List(after.bodies)
			return len(names) == files
		})
		check(t, after.Close())
	}
}

func TestDamagedBodyIsRefused(t *testing.T) {
	data := bytes.Repeat([]byte("0123456789"), blockBytes)
	for name, damage := range map[string]func(path string, stored []byte) error{
		"flipped": func(path string, stored []byte) error {
			stored[3*blockBytes] ^= 1
			return os.WriteFile(path, stored, 0)
		},
		"truncated": func(path string, stored []byte) error { return os.Truncate(path, int64(len(stored)-1)) },
		"shifted":   func(path string, stored []byte) error { return os.WriteFile(path, stored[blockBytes+sumBytes:], 0) },
		"missing":   func(path string, _ []byte) error { return os.Remove(path) },
	} {
		t.Run(name, func(t *testing.T) {
			s := open(t, vfs.Default, t.TempDir())
			defer s.Close()
			check(t, put(s, Write{Key: "k"}, data))
			object, _, err := get(s, "k")
			check(t, err)
			stored, err := os.ReadFile(s.pathOf(object.body))
			check(t, errors.Join(err, damage(s.pathOf(object.body), stored)))
			if _, got, err := get(s, "k"); !errors.Is(err, ErrDamaged) || !bytes.HasPrefix(data, got) {
				t.Errorf("read %d bytes with error %v", len(got), err)
			}
			if _, err := s.Open("k"); !errors.Is(err, ErrDamaged) {
				t.Errorf("a second read began with error %v", err)
			}
			check(t, put(s, Write{Key: "k"}, data))
			_, _, err = get(s, "k")
			check(t, err)
		})
	}
}

func TestDamagedIndexIsRefused(t *testing.T) {
	dir, data := t.TempDir(), bytes.Repeat([]byte("needle"), 2000)
	s := open(t, vfs.Default, dir)
	check(t, errors.Join(put(s, Write{Key: "k"}, data), put(s, Write{Key: "large"}, content(2)), s.db.Flush(), s.Close()))
	tables, _ := filepath.Glob(filepath.Join(dir, "index", "*.sst"))
	for _, table := range tables {
		stored, err := os.ReadFile(table)
		check(t, errors.Join(err, os.WriteFile(table, bytes.Replace(stored, []byte("needle"), []byte("noodle"), 1), 0)))
	}
	s = open(t, vfs.Default, dir)
	if _, _, err := get(s, "k"); !errors.Is(err, ErrDamaged) {
		t.Errorf("got %v, want ErrDamaged", err)
	}
	check(t, errors.Join(s.Close(), os.RemoveAll(filepath.Join(dir, "index"))))
	if _, err := Open(vfs.Default, dir, 4, quiet); err == nil || !strings.Contains(err.Error(), "index is gone") {
		t.Errorf("opened without an index: %v", err)
	}
}

// isTwinOfALog is false for a twin that has outlived its log.
func isTwinOfALog(path string) bool {
	return slices.ContainsFunc(testkit.Must(filepath.Glob(filepath.Dir(path)+"/*.log")), func(log string) bool {
		twin, _ := twinOf(filepath.Base(log))
		return twin == filepath.Base(path)
	})
}

func TestSpaceIsReclaimed(t *testing.T) {
	dir := t.TempDir()
	s := open(t, vfs.Default, dir)
	defer s.Close()
	var keys []string
	var writers sync.WaitGroup
	for i := range 1000 {
		key, size := fmt.Sprint(i), blockBytes
		if i%100 == 0 {
			size = 1 << 20
		}
		keys = append(keys, key)
		writers.Go(func() {
			if err := put(s, Write{Key: key}, make([]byte, size)); err != nil {
				t.Error(err)
			}
		})
	}
	writers.Wait()
	check(t, s.db.Flush())
	if err := put(s, Write{Key: "0", IfAbsent: true}, content(2)); !errors.Is(err, ErrPrecondition) {
		t.Fatal(err)
	}
	if _, err := s.Receive(Write{}, bytes.NewReader(content(2)), 1<<20); err == nil {
		t.Fatal("received a body that ended early")
	}
	check(t, s.Delete("", keys...))
	testkit.Eventually(t, "only write-ahead logs are large", func() bool {
		var used int64
		_ = filepath.Walk(dir, func(path string, info fs.FileInfo, err error) error {
			if err == nil && !info.IsDir() && filepath.Ext(path) != ".log" && !isTwinOfALog(path) {
				used += info.Size()
			}
			return nil
		})
		return used < 100<<10
	})
	if got := s.Summary(); got != (Summary{Commit: got.Commit}) {
		t.Errorf("an empty store has %+v", got)
	}
}

type nearlyFull struct {
	vfs.FS
	free *atomic.Uint64
}

func (n nearlyFull) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: n.free.Load()}, nil
}

func TestFullDiskRefusesOnlyWrites(t *testing.T) {
	var free atomic.Uint64
	free.Store(1 << 40)
	s := open(t, nearlyFull{vfs.NewMem(), &free}, "/store")
	defer s.Close()
	check(t, put(s, Write{Key: "old"}, content(2)))
	free.Store(1 << 20)
	testkit.Eventually(t, "writes are refused", func() bool { return errors.Is(put(s, Write{Key: "new"}, content(0)), ErrFull) })
	_, _, err := get(s, "old")
	check(t, errors.Join(err, s.Delete("", "old")))
	free.Store(1 << 40)
	testkit.Eventually(t, "writes resume", func() bool { return put(s, Write{Key: "new"}, content(2)) == nil })
}

func FuzzDecode(f *testing.F) {
	f.Add(Object{Size: 3, ETag: "etag", Metadata: "a:b\n"}.encode())
	f.Add(Summary{Commit: 7}.encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		if object, err := decodeObject("k", data); err == nil && !bytes.Equal(object.encode(), data) {
			t.Errorf("%x decoded to %+v", data, object)
		}
		if summary, err := decodeSummary(data); err == nil && !bytes.HasPrefix(data, summary.encode()) {
			t.Errorf("%x decoded to %+v", data, summary)
		}
	})
}
