package shelf_test

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"testing"
	"testing/synctest"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/sparse"
	"sluice.dev/sluice/internal/engine/shelf"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/lease"
	"sluice.dev/sluice/internal/testkit"
)

// The large pack has 100 parts, the last of which is its index. A shelf has room for ten.
const partBytes, indexPart, budget = 16 << 10, 99, 10 * partBytes

var large = lease.Pack{Range: keyspace.Root, Revision: 2, Size: 100 * partBytes, IndexSize: partBytes}

func part(n int) (sparse.Span, []byte) {
	return sparse.Span{From: int64(n) * partBytes, To: int64(n+1) * partBytes}, bytes.Repeat([]byte{byte(n + 1)}, partBytes)
}

func addParts(t *testing.T, s *shelf.Shelf, parts ...int) {
	t.Helper()
	for _, n := range parts {
		span, data := part(n)
		if err := s.Add(s.Ticket(), large, span.From, data); err != nil {
			t.Fatal(err)
		}
	}
}

func readPart(s *shelf.Shelf, n int) error {
	span, want := part(n)
	_, err := s.Read(large, span, func(data []byte) error {
		if !bytes.Equal(data, want) {
			return errors.New("wrong bytes")
		}
		return nil
	})
	return err
}

func onDisk(dir shelf.Dir) int64 {
	file, err := dir.Open(large.FileName())
	if err != nil {
		return 0
	}
	defer file.Close()
	return testkit.Must(file.Pages(large.Size)).Bytes(large.Size)
}

func TestPagesInUseAndTheIndexOutlastAScan(t *testing.T) {
	dir := shelf.Dir(t.TempDir())
	synctest.Test(t, func(t *testing.T) {
		s := shelf.New(dir, clock.System(), budget)
		hot, _ := part(0)
		addParts(t, s, indexPart, 0)
		for n := 1; n < indexPart; n++ {
			s.Use(large, hot)
			if addParts(t, s, n); s.Bytes() > budget || onDisk(dir) != s.Bytes() {
				t.Fatalf("the shelf counts %d bytes, and its file has %d", s.Bytes(), onDisk(dir))
			}
		}
		if err := errors.Join(readPart(s, 0), readPart(s, indexPart), readPart(s, indexPart-1)); err != nil || !errors.Is(readPart(s, 1), fs.ErrNotExist) {
			t.Errorf("what should have stayed gets %v, and the start of the scan %v", err, readPart(s, 1))
		}
	})
}

func TestDamageCostsOnlyItsPagesAndIsWrittenOver(t *testing.T) {
	dir := shelf.Dir(t.TempDir())
	synctest.Test(t, func(t *testing.T) {
		s := shelf.New(dir, clock.System(), budget)
		addParts(t, s, 0, 1)
		file := testkit.Must(dir.Open(large.FileName()))
		defer file.Close()
		testkit.Must(file.WriteAt([]byte("rot"), 100))
		if first, second := readPart(s, 0), readPart(s, 0); !errors.Is(first, shelf.ErrUnsound) || !errors.Is(second, fs.ErrNotExist) {
			t.Errorf("the damaged part gets %v, and then %v", first, second)
		}
		if addParts(t, s, 0); readPart(s, 0) != nil || readPart(s, 1) != nil {
			t.Error("the mended part, or its neighbour, cannot be read")
		}
	})
}

func TestALinkFollowsWhatTheOtherNodeDoesAndTakesNothingFromIt(t *testing.T) {
	dir, next := t.TempDir(), shelf.Dir(t.TempDir())
	synctest.Test(t, func(t *testing.T) {
		giver, heir := shelf.New(shelf.Dir(dir), clock.System(), budget), shelf.New(next, clock.System(), budget/2)
		addParts(t, giver, 1, 3, 5, 7, 9, 11, indexPart)
		if !heir.Link(dir, large) || heir.Bytes() != giver.Bytes() {
			t.Fatalf("the link has %d bytes of %d", heir.Bytes(), giver.Bytes())
		}
		addParts(t, giver, 20, 30)
		own := lease.Pack{Range: keyspace.Root, Revision: 3, Size: budget}
		for span := range (sparse.Span{To: own.Size}).Chunks(partBytes) {
			if err := heir.Add(heir.Ticket(), own, span.From, make([]byte, partBytes)); err != nil {
				t.Fatal(err)
			}
		}
		heir.Drop(own)
		if heir.Tidy(nil); onDisk(next) != giver.Bytes() || readPart(heir, 20) != nil || readPart(heir, 21) == nil {
			t.Fatal("the heir has evicted the giver's pages, or is wrong about those that came after the link")
		}
		heir.Link(dir, large)
		if heir.Tidy([]lease.Pack{large}); heir.Bytes() != budget/2 || onDisk(next) != budget/2 {
			t.Errorf("once the range is its own, the heir counts %d bytes and has %d", heir.Bytes(), onDisk(next))
		}
	})
}

// holelessDisk cannot make holes, as some file systems and a preview's sandbox cannot.
type holelessDisk struct{ shelf.Dir }

type holelessFile struct{ sparse.File }

func (holelessFile) Punch(sparse.Span) error { return errors.ErrUnsupported }

func (d holelessDisk) Create(name string) (sparse.File, error) {
	return holelessFile{testkit.Must(d.Dir.Create(name))}, nil
}

func TestADiskWithoutHolesKeepsToTheBudget(t *testing.T) {
	dir := shelf.Dir(t.TempDir())
	synctest.Test(t, func(t *testing.T) {
		s := shelf.New(holelessDisk{dir}, clock.System(), budget)
		for n := range 30 {
			if addParts(t, s, n); onDisk(dir) > budget || readPart(s, n) != nil {
				t.Fatalf("the file has %d bytes, and part %d gets %v", onDisk(dir), n, readPart(s, n))
			}
		}
	})
}

func TestNoReadFromBeforeAPurgeBringsItsPackBack(t *testing.T) {
	span, data := part(0)
	for name, race := range map[string]func(s *shelf.Shelf, purge func()){
		"the purge comes during the read": func(s *shelf.Shelf, purge func()) {
			ticket := s.Ticket()
			purge()
			s.AddLater(ticket, aPack, 0, []byte(content))
			go s.Add(ticket, large, span.From, data) //nolint:errcheck // The directory shows the outcome.
		},
		"it comes as the file is made": func(s *shelf.Shelf, purge func()) {
			s.AddLater(s.Ticket(), large, span.From, data)
			synctest.Wait()
			purge()
		},
	} {
		dir := t.TempDir()
		synctest.Test(t, func(t *testing.T) {
			disk := hungDisk{shelf.Dir(dir), make(chan struct{})}
			s := shelf.New(disk, clock.System(), budget)
			race(s, func() { s.DropAllBut(nil, func(lease.Pack) bool { return false }) })
			close(disk.thawed)
			synctest.Wait()
			if left := testkit.Must(os.ReadDir(dir)); len(left) > 0 || s.Bytes() > 0 {
				t.Errorf("%s: the disk has %v, and the shelf %d bytes", name, left, s.Bytes())
			}
		})
	}
}
