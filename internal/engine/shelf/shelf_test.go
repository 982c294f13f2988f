package shelf_test

import (
	"context"
	"errors"
	"io"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/engine/shelf"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/lease"
	"sluice.dev/sluice/internal/testkit"
)

const content = "a pack"

var aPack = lease.Pack{Range: keyspace.Root, Revision: 1, Size: int64(len(content))}

func open(t *testing.T, s *shelf.Shelf) shelf.File {
	t.Helper()
	file, err := s.Open(aPack)
	if err != nil {
		t.Fatal(err)
	}
	return file
}

func readAndClose(t *testing.T, file shelf.File) {
	t.Helper()
	if data, err := io.ReadAll(io.NewSectionReader(file, 0, aPack.Size)); string(data) != content || file.Close() != nil {
		t.Fatalf("read %q, %v", data, err)
	}
}

func TestACopyThatWasPutOffIsReadableAtOnceAndReachesTheDisk(t *testing.T) {
	dir, next := t.TempDir(), shelf.Dir(t.TempDir())
	synctest.Test(t, func(t *testing.T) {
		s, heir := shelf.New(shelf.Dir(dir), clock.System(), 1<<20), shelf.New(next, clock.System(), 1<<20)
		s.PutLater(aPack, []byte(content))
		readAndClose(t, open(t, s))
		if heir.Link(dir, aPack) {
			t.Fatal("the file was created at once")
		}
		time.Sleep(2 * time.Second)
		s.Tidy([]lease.Pack{aPack})
		if !heir.Link(dir, aPack) || s.Bytes() != aPack.Size {
			t.Fatalf("the file was not written, or the shelf counts %d bytes", s.Bytes())
		}
		readAndClose(t, open(t, s))
		readAndClose(t, open(t, heir))
	})
}

func TestADroppedCopyStaysOpenUntilItsLastReaderIsDone(t *testing.T) {
	s := shelf.New(shelf.Dir(t.TempDir()), clock.System(), 1<<20)
	s.Put(aPack, []byte(content))
	first, second := open(t, s), open(t, s)
	readAndClose(t, first)
	s.Drop(aPack)
	readAndClose(t, second)
	if _, err := second.ReadAt(make([]byte, 1), 0); err == nil {
		t.Fatal("the descriptor has leaked")
	}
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
		needed = append(needed, lease.Pack{Range: keyspace.Root, Revision: i, Size: 100})
	}
	for _, step := range []struct{ others, want int64 }{{0, 9000}, {400, 9000}, {1000, 8500}, {7000, 2500}, {10_000, 0}, {0, 9000}} {
		disk.others = step.others
		s.Tidy(needed)
		for _, p := range needed {
			if !s.Has(p) && s.Fits(p) {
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

func (d hungDisk) Write(name string, fill func(io.Writer) error) error {
	<-d.thawed
	return d.Disk.Write(name, fill)
}

func (d hungDisk) Link(dir, name string) error {
	<-d.thawed
	return d.Disk.Link(dir, name)
}

func TestNothingWaitsLongForADiskThatHangs(t *testing.T) {
	write := func(size int) func(*shelf.Shelf) bool {
		return func(s *shelf.Shelf) bool {
			return s.Write(func(w io.Writer) (lease.Pack, error) {
				_, err := w.Write(make([]byte, size))
				return aPack, err
			}) == nil
		}
	}
	other := t.TempDir()
	shelf.New(shelf.Dir(other), clock.System(), 1<<20).Put(aPack, []byte(content))
	for name, add := range map[string]func(*shelf.Shelf) bool{
		"a short write": write(len(content)), "a long write": write(3 << 20), "a link": func(s *shelf.Shelf) bool { return s.Link(other, aPack) },
	} {
		dir := t.TempDir()
		synctest.Test(t, func(t *testing.T) {
			disk := hungDisk{shelf.Dir(dir), make(chan struct{})}
			s, began := shelf.New(disk, clock.System(), 1<<20), time.Now()
			for range 10 {
				if add(s) || s.Fits(aPack) || time.Since(began) > 5*time.Second {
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
		readAndClose(t, open(t, s))
	})
}

// frozenDisk opens and removes no file until it is thawed.
type frozenDisk struct {
	shelf.Disk
	thawed chan struct{}
}

func (d frozenDisk) Open(name string) (shelf.File, error) {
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
			if _, err := s.Read(aPack, 0, aPack.Size); !errors.Is(err, shelf.ErrHung) {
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
		if data, err := s.Read(aPack, 0, aPack.Size); string(data) != content {
			t.Errorf("then it reads %q, %v", data, err)
		}
	})
}
