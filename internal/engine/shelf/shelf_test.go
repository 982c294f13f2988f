package shelf_test

import (
	"context"
	"errors"
	"os"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/sparse"
	"sluice.dev/sluice/internal/engine/shelf"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/lease"
	"sluice.dev/sluice/internal/testkit"
)

const content = "a pack"

var aPack = lease.Pack{Range: keyspace.Root, Revision: 1, Size: int64(len(content))}

// read returns all of aPack.
func read(s *shelf.Shelf) ([]byte, error) {
	return s.Read(aPack, sparse.Span{To: aPack.Size}, func([]byte) error { return nil })
}

func expectContent(t *testing.T, s *shelf.Shelf) {
	t.Helper()
	if data, err := read(s); string(data) != content {
		t.Fatalf("read %q, %v", data, err)
	}
}

func TestACopyThatWasPutOffIsReadableAtOnceAndReachesTheDisk(t *testing.T) {
	dir, next := t.TempDir(), shelf.Dir(t.TempDir())
	synctest.Test(t, func(t *testing.T) {
		s, heir := shelf.New(shelf.Dir(dir), clock.System(), 1<<20), shelf.New(next, clock.System(), 1<<20)
		s.PutLater(aPack, []byte(content))
		expectContent(t, s)
		if heir.Link(dir, aPack) {
			t.Fatal("the file was created at once")
		}
		time.Sleep(2 * time.Second)
		s.Tidy([]lease.Pack{aPack})
		if !heir.Link(dir, aPack) || s.Bytes() != aPack.Size {
			t.Fatalf("the file was not written, or the shelf counts %d bytes", s.Bytes())
		}
		expectContent(t, s)
		expectContent(t, heir)
	})
}

// gatedDisk counts its open files, whose reads wait for the gate to be closed.
type gatedDisk struct {
	shelf.Disk
	open *atomic.Int64
	gate chan struct{}
}

type gatedFile struct {
	sparse.File
	disk gatedDisk
}

func (d gatedDisk) Open(name string) (sparse.File, error) {
	d.open.Add(1)
	return gatedFile{testkit.Must(d.Disk.Open(name)), d}, nil
}

func (f gatedFile) ReadAt(p []byte, offset int64) (int, error) {
	<-f.disk.gate
	return f.File.ReadAt(p, offset)
}

func (f gatedFile) Close() error {
	f.disk.open.Add(-1)
	return f.File.Close()
}

func TestADroppedCopyStaysOpenUntilItsLastReaderIsDone(t *testing.T) {
	dir := shelf.Dir(t.TempDir())
	synctest.Test(t, func(t *testing.T) {
		disk := gatedDisk{dir, new(atomic.Int64), make(chan struct{})}
		s := shelf.New(disk, clock.System(), 1<<20)
		s.Put(aPack, []byte(content))
		time.AfterFunc(time.Second, func() {
			s.Drop(aPack)
			close(disk.gate)
		})
		if expectContent(t, s); disk.open.Load() != 0 {
			t.Fatal("the descriptor has leaked")
		}
	})
}

// smallDisk has less room than the shelf's budget, and others may take some of it.
type smallDisk struct {
	shelf.Dir
	capacity, others int64
}

func (d *smallDisk) Room() shelf.Room {
	room := shelf.Room{Capacity: d.capacity, Free: d.capacity - d.others}
	files, _ := os.ReadDir(string(d.Dir)) // The test's counts would show a failure.
	for _, file := range files {
		room.Free -= testkit.Must(file.Info()).Size()
	}
	return room
}

func TestTheShelfShrinksAndGrowsWithTheRoomOnItsDisk(t *testing.T) {
	disk := &smallDisk{Dir: shelf.Dir(t.TempDir()), capacity: 10_000}
	s := shelf.New(disk, clock.System(), 1<<30)
	var needed []lease.Pack
	for i := range uint64(200) {
		needed = append(needed, lease.Pack{Range: keyspace.Root, Revision: i, Size: 100, IndexSize: 10})
	}
	for _, step := range []struct{ others, want int64 }{{0, 9000}, {400, 9000}, {1000, 8500}, {7000, 2500}, {10_000, 0}, {0, 9000}} {
		disk.others = step.others
		s.Tidy(needed)
		for _, p := range needed {
			if !s.Has(p) && s.Fits(p.Size) {
				s.Put(p, make([]byte, p.Size))
			}
		}
		if s.Bytes() != step.want {
			t.Errorf("while others take %d bytes the shelf has %d, want %d", step.others, s.Bytes(), step.want)
		}
	}
}

func TestADirKnowsItsRoom(t *testing.T) {
	if room := shelf.Dir(t.TempDir()).Room(); room.Free <= 0 || room.Free > room.Capacity {
		t.Errorf("got %+v", room)
	}
}

// hungDisk creates no file until it is thawed.
type hungDisk struct {
	shelf.Disk
	thawed chan struct{}
}

func (d hungDisk) Create(name string) (sparse.File, error) {
	<-d.thawed
	return d.Disk.Create(name)
}

func (d hungDisk) Link(dir, name string) error {
	<-d.thawed
	return d.Disk.Link(dir, name)
}

func TestNothingWaitsLongForADiskThatHangs(t *testing.T) {
	write := func(size int) func(*shelf.Shelf) bool {
		return func(s *shelf.Shelf) bool {
			draft := s.Draft()
			draft.Want(sparse.Span{To: aPack.Size})
			testkit.Must(draft.Write(make([]byte, size)))
			draft.Finish(aPack)
			return s.Has(aPack)
		}
	}
	other := t.TempDir()
	shelf.New(shelf.Dir(other), clock.System(), 1<<20).Put(aPack, []byte(content))
	for name, add := range map[string]func(*shelf.Shelf) bool{
		"a short write": write(len(content)), "a long write": write(3 << 20), "a link": func(s *shelf.Shelf) bool { return s.Link(other, aPack) },
		"some pages": func(s *shelf.Shelf) bool { return s.Add(s.Ticket(), aPack, 0, []byte(content)) == nil },
	} {
		dir := t.TempDir()
		synctest.Test(t, func(t *testing.T) {
			disk := hungDisk{shelf.Dir(dir), make(chan struct{})}
			s, began := shelf.New(disk, clock.System(), 1<<20), time.Now()
			for range 10 {
				if add(s) || s.Fits(aPack.Size) || time.Since(began) > 5*time.Second {
					t.Fatalf("%s: after %s the disk still counts as working", name, time.Since(began))
				}
			}
			ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
			defer cancel()
			if s.AwaitWrites(ctx) == nil {
				t.Errorf("%s: a purge would not wait for what may still land", name)
			}
			close(disk.thawed)
			synctest.Wait()
			s.Drop(aPack)
			if left, err := os.ReadDir(dir); len(left) > 0 || err != nil || !add(s) {
				t.Errorf("%s: once the disk answers it has %v (%v), or takes no copy", name, left, err)
			}
		})
	}
}

func TestPutDoesNotWaitForADiskThatHangs(t *testing.T) {
	dir := shelf.Dir(t.TempDir())
	synctest.Test(t, func(t *testing.T) {
		disk := hungDisk{dir, make(chan struct{})}
		s, began := shelf.New(disk, clock.System(), 1<<20), time.Now()
		for range 10 {
			s.Put(aPack, []byte(content))
		}
		if took := time.Since(began); took > 2*time.Second {
			t.Errorf("it took %s", took)
		}
		close(disk.thawed)
		synctest.Wait()
		s.Drop(aPack)
		s.Put(aPack, []byte(content))
		expectContent(t, s)
	})
}

// frozenDisk opens and removes no file until it is thawed.
type frozenDisk struct {
	shelf.Disk
	thawed chan struct{}
}

func (d frozenDisk) Open(name string) (sparse.File, error) {
	<-d.thawed
	return d.Disk.Open(name)
}

func (d frozenDisk) Remove(name string) error {
	<-d.thawed
	return d.Disk.Remove(name)
}

func TestNeitherAReadNorADropWaitsLongForADiskThatHangs(t *testing.T) {
	dir := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		disk := frozenDisk{shelf.Dir(dir), make(chan struct{})}
		s, began := shelf.New(disk, clock.System(), 1<<20), time.Now()
		s.Put(aPack, []byte(content))
		for range 10 {
			if _, err := read(s); !errors.Is(err, shelf.ErrHung) {
				t.Errorf("a read got %v", err)
			}
		}
		s.Drop(aPack)
		if took := time.Since(began); took > 10*time.Second || s.Has(aPack) {
			t.Errorf("after %s, the shelf has the copy: %v", took, s.Has(aPack))
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		if s.AwaitWrites(ctx) == nil {
			t.Error("a purge would not wait for the deletion")
		}
		close(disk.thawed)
		synctest.Wait()
		if left, err := os.ReadDir(dir); len(left) > 0 || err != nil {
			t.Errorf("once the disk answers it has %v (%v)", left, err)
		}
		s.Put(aPack, []byte(content))
		if data, err := read(s); string(data) != content {
			t.Errorf("then it reads %q, %v", data, err)
		}
	})
}
