package seeds

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"testing"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/migration"
	"sluice.dev/sluice/internal/protocol/purge"
)

type testShelf struct {
	Shelf
	t *testing.T
}

func newShelf(t *testing.T) testShelf {
	return testShelf{Shelf{record.Store{Bucket: bucket.NewMemory(), Clock: clock.System()}}, t}
}

const headerBytes = 100

// fileAfter stands for a database that has had some migrations.
func fileAfter(migrations int, content string) []byte {
	header := make([]byte, headerBytes)
	binary.BigEndian.PutUint32(header[60:], uint32(migrations))
	return slices.Concat(header, []byte(content))
}

func (s testShelf) must(err error) {
	s.t.Helper()
	if err != nil {
		s.t.Fatal(err)
	}
}

func (s testShelf) begin(name, id string, cells ...string) {
	s.t.Helper()
	s.must(s.Begin(s.t.Context(), Seed{Name: name, ID: id, Migrations: &migration.Applied{}}))
	for _, cell := range cells {
		s.must(s.Add(s.t.Context(), id, cell, func() ([]byte, error) { return fileAfter(0, id), nil }))
	}
}

// expect takes all that is stored, each as CELL=FILE.
func (s testShelf) expect(want ...string) {
	s.t.Helper()
	keys, err := s.keys(s.t.Context(), cellsPrefix)
	s.must(err)
	var got []string
	for _, key := range keys {
		cell, file, err := s.Read(s.t.Context(), key)
		s.must(err)
		got = append(got, fmt.Sprintf("%s=%s", cell, file[headerBytes:]))
	}
	if slices.Sort(got); !slices.Equal(got, want) {
		s.t.Fatalf("the store has %q; want %q", got, want)
	}
}

func TestASeedStandsUntilTheNextOfItsNameIsFinished(t *testing.T) {
	s, ctx := newShelf(t), t.Context()
	s.begin("demo", "first", "a\n\x00/", "b")
	if _, err := s.Find(ctx, "demo"); err == nil {
		t.Error("an unfinished seed is given out")
	}
	s.must(s.Finish(ctx, "first"))
	s.begin("demo", "cut", "c")
	s.begin("demo", "third", "d")
	if found, err := s.Find(ctx, "demo"); found.ID != "first" || s.Finish(ctx, "cut") == nil {
		t.Errorf("found %+v, %v", found, err)
	}
	s.expect("a\n\x00/=first", "b=first", "d=third")
	s.must(s.Finish(ctx, "third"))
	s.must(s.Finish(ctx, "third"))
	s.expect("d=third")
	s.must(s.Delete(ctx, "demo"))
	s.expect()
}

func TestASeedTakesOnlyCellsThatHaveHadJustItsMigrations(t *testing.T) {
	s, ctx := newShelf(t), t.Context()
	s.must(s.Begin(ctx, Seed{Name: "demo", ID: "id", Migrations: &migration.Applied{Count: 2}}))
	for migrations, cell := range []string{"new", "held", "level", "ahead"} {
		err := s.Add(ctx, "id", cell, func() ([]byte, error) { return fileAfter(migrations, "rows"), nil })
		if errors.As(err, new(fleet.ConflictError)) == (cell == "level") {
			t.Errorf("%s: %v", cell, err)
		}
	}
	s.expect("level=rows")
}

func TestAPurgeReachesEverySeed(t *testing.T) {
	s, ctx := newShelf(t), t.Context()
	s.begin("one", "done", "ada", "bob")
	s.must(s.Finish(ctx, "done"))
	s.begin("two", "unfinished", "ada")
	s.must(s.Erase(ctx, []string{"ada"}))
	s.expect("bob=done")

	// A whole purge passes between the export and its upload.
	for _, noted := range []int64{1000, 2000, purge.UnderWay} {
		err := s.Add(ctx, "unfinished", "cy", func() ([]byte, error) {
			return fileAfter(0, "erased"), errors.Join(purge.NoteLast(ctx, s.Store, cellops.IDOf("cy").Check, noted), s.Erase(ctx, []string{"cy"}))
		})
		if !errors.As(err, new(fleet.ConflictError)) {
			t.Errorf("after a purge at %d: %v", noted, err)
		}
		s.expect("bob=done")
	}
}
