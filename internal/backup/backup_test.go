package backup

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"sluice.dev/sluice/internal/controller/admin"
	"sluice.dev/sluice/internal/controller/sweep"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/migration"
	"sluice.dev/sluice/internal/testkit"
)

// fakeFleet has ranges of one depth. It cuts each stream once before it sends it whole.
type fakeFleet struct {
	// Source is nil: a backup of cells that have no mail must not pause it.
	Source
	depth      int
	unreadable string
	migrations migration.Ledger
	mu         sync.Mutex
	cells      map[string][]byte
	// commit is the number that each cell is sent with, or that the last one came with.
	commit uint64
}

func newFleet(depth, cells int) *fakeFleet {
	f := &fakeFleet{depth: depth, cells: map[string][]byte{}}
	for i := range cells {
		f.cells[fmt.Sprint("cell/", i)] = random(1 + 97*i)
	}
	return f
}

func random(n int) []byte {
	data := make([]byte, n)
	rand.Read(data)
	return data
}

func layoutAt(depth int) admin.Layout {
	return admin.Layout{Holders: map[string][]keyspace.Range{"node": keyspace.Level(depth)}}
}

func (f *fakeFleet) SurveyMail(_ context.Context, ranges cellops.MailSurvey) (admin.MailSurveyed, error) {
	answer := admin.MailSurveyed{Ranges: map[keyspace.Range]cellops.RangeMail{}}
	for span := range ranges {
		var present []keyspace.Hash
		for name := range f.cells {
			if hash := keyspace.HashOf(name); span.Contains(hash) {
				present = append(present, hash)
			}
		}
		slices.Sort(present)
		answer.Ranges[span] = cellops.RangeMail{Version: sha256.Sum256(fmt.Append(nil, present)), Present: present}
	}
	return answer, nil
}

func (f *fakeFleet) Read(_ context.Context, q cellops.RangeQuery, see func(io.Reader) error) error {
	if q.Range.Depth() < f.depth {
		return sweep.ErrSplit
	}
	if !q.KnowsWaiting {
		return errors.New("a node would leave out the feed entries of deleted cells")
	}
	var stream bytes.Buffer
	out := cellops.NewParcelWriter(&stream)
	for name, file := range f.cells {
		switch p := (cellops.Parcel{Cell: name, Print: sha256.Sum256(file), Commit: f.commit, Bytes: int64(len(file))}); {
		case !q.Range.Contains(keyspace.HashOf(name)):
		case name == f.unreadable:
			_ = out.Parcel(cellops.Parcel{Cell: name, Failure: "its pack is missing"})
		case q.Known[name].Print == p.Print:
			_ = out.Parcel(cellops.Parcel{Cell: name, Same: true, Commit: f.commit})
		default:
			_ = out.Parcel(p)
			for data := range slices.Chunk(file, cellops.ChunkBytes) {
				_ = out.Chunk(cellops.Chunk{Sum: sha256.Sum256(data), Packed: cellops.Pack(data)})
			}
		}
	}
	if see(bytes.NewReader(stream.Bytes())) == nil {
		return errors.New("a stream with no end was taken as whole")
	}
	_ = out.End()
	return see(&stream)
}

func (f *fakeFleet) Write(_ context.Context, span keyspace.Range, _ bool, fill func(io.Writer) error) error {
	if span.Depth() < f.depth {
		return sweep.ErrSplit
	}
	var stream bytes.Buffer
	if err := fill(&stream); err != nil {
		return err
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	return cellops.ReadParcels(&stream, func(p cellops.Parcel, next func() (cellops.Chunk, error)) error {
		if span.Depth() != f.depth || !span.Contains(keyspace.HashOf(p.Cell)) || f.cells[p.Cell] != nil {
			return fmt.Errorf("%s came twice, or in %s", p.Cell, span)
		}
		f.commit = p.Commit
		for range p.Chunks() {
			f.cells[p.Cell] = append(f.cells[p.Cell], testkit.Must(testkit.Must(next()).Unpack())...)
		}
		return nil
	})
}

func (f *fakeFleet) Layout(context.Context) (admin.Layout, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	return admin.Layout{Migrations: f.migrations}, nil
}

func (*fakeFleet) Receipts(context.Context) ([]byte, error) { return nil, nil }

func (*fakeFleet) RestoreMark(context.Context) (fleet.RestoreMark, error) {
	return fleet.RestoreMark{}, nil
}

func unseen(float64) {}

func create(t *testing.T, a Archive, f *fakeFleet) Created {
	return testkit.Must(a.Create(t.Context(), "notes", layoutAt(2), f, unseen))
}

func wantRestored(t *testing.T, a Archive, id string, want map[string][]byte) {
	t.Helper()
	b := testkit.Must(a.Open(t.Context(), id))
	for _, depth := range []int{0, 5} {
		into := newFleet(depth, 0)
		if err := errors.Join(a.Verify(t.Context(), b, unseen), a.Restore(t.Context(), b, layoutAt(0), into, false, unseen)); err != nil {
			t.Fatal(err)
		}
		if !maps.EqualFunc(into.cells, want, bytes.Equal) {
			t.Errorf("a fleet of depth %d got %d cells, and not the %d that were saved", depth, len(into.cells), len(want))
		}
	}
}

func TestABackupIsAsOfTheClustersTime(t *testing.T) {
	a, layout := Archive{Folder(t.TempDir())}, layoutAt(2)
	layout.At = time.Now().Add(-time.Hour)
	testkit.Must(a.Create(t.Context(), "notes", layout, newFleet(2, 1), unseen))
	b := testkit.Must(a.Open(t.Context(), ""))
	if !b.AsOf().Equal(layout.At) {
		t.Errorf("it is as of %v, and the cluster's time was %v", b.AsOf(), layout.At)
	}
	if b.Since = (time.Time{}); !b.AsOf().Equal(b.Began) {
		t.Errorf("one of an earlier version is as of %v", b.AsOf())
	}
}

func TestALaterBackupSavesOnlyWhatChanged(t *testing.T) {
	testkit.Slow(t)
	a, f := Archive{Folder(filepath.Join(t.TempDir(), "a", "b"))}, newFleet(2, 100)
	f.cells["large"] = random(5 * blobBytes)
	first, before := create(t, a, f), maps.Clone(f.cells)
	if again := create(t, a, f); again.NewBytes != 0 || again.Cells != 101 || again.ID() <= first.ID() {
		t.Errorf("with no change, %s saved %d bytes of %d cells", again.ID(), again.NewBytes, again.Cells)
	}

	f.depth, f.cells["large"], f.cells["new"] = 4, bytes.Clone(f.cells["large"]), random(10)
	f.cells["large"][blobBytes]++
	delete(f.cells, "cell/7")
	if later := create(t, a, f); later.ChangedCells != 2 || later.NewBytes > cellops.ChunkBytes+32<<10 {
		t.Errorf("%d cells changed, and took %d bytes", later.ChangedCells, later.NewBytes)
	}
	wantRestored(t, a, "", f.cells)
	wantRestored(t, a, first.ID(), before)
}

func TestAnyDamageIsFoundAndTheNextBackupIsWhole(t *testing.T) {
	testkit.Slow(t)
	harms := map[string]func(path string) error{
		"lost": os.Remove,
		"cut":  func(path string) error { return os.Truncate(path, 9) },
		"changed": func(path string) error {
			data := testkit.Must(os.ReadFile(path))
			data[len(data)/2]++
			return os.WriteFile(path, data, 0o600)
		},
	}
	for name, harm := range harms {
		const objects = 9 // A blob and an index for each range, and the backup's own.
		for i := range objects {
			dir, f := t.TempDir(), newFleet(2, 40)
			a := Archive{Folder(dir)}
			create(t, a, f)
			paths := append(testkit.Must(filepath.Glob(dir+"/data/*/*")), testkit.Must(filepath.Glob(dir+"/backups/*"))...)
			if err := harm(paths[i]); err != nil || len(paths) != objects {
				t.Fatal(len(paths), err)
			}
			b, err := a.Open(t.Context(), "")
			if err == nil {
				err = a.Verify(t.Context(), b, unseen)
			}
			if !errors.Is(err, ErrDamaged) && !errors.Is(err, ErrNone) {
				t.Errorf("with %s %s: %v", paths[i], name, err)
			}
			create(t, a, f)
			wantRestored(t, a, "", f.cells)
		}
	}
}

func TestABackupThatDoesNotFitIsRefused(t *testing.T) {
	testkit.Slow(t)
	a, f := Archive{Folder(t.TempDir())}, newFleet(2, 10)
	f.unreadable = "cell/3"
	made := create(t, a, f)
	if objection := testkit.Must(a.Objection(t.Context(), made.Backup, nil)); made.Cells != 9 || made.Unread["cell/3"] == "" || !strings.Contains(objection, "lacks 1 cells") {
		t.Errorf("%d cells, unread %v: %s", made.Cells, made.Unread, objection)
	}
	if _, err := a.Create(t.Context(), "other", layoutAt(2), f, unseen); err == nil {
		t.Error("two fleets shared an archive")
	}
	if _, err := a.Open(t.Context(), "../elsewhere"); !errors.Is(err, ErrNone) {
		t.Error(err)
	}
	ledger := func(scripts ...migration.Digest) migration.Ledger {
		return migration.Ledger{}.With(1, migration.List{Scripts: scripts})
	}
	for want, had := range map[string]migration.Ledger{"": ledger(1, 2, 3), "only 1": ledger(1), "another migration 2": ledger(1, 3, 2)} {
		if got := (Backup{Migrations: ledger(1, 2)}).disagreement(had); !strings.Contains(got, want) || want == "" && got != "" {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}

func TestAMigrationThatWasDisplacedDoesNotMakeABackupFit(t *testing.T) {
	list := func(script migration.Digest) migration.List {
		return migration.List{Scripts: []migration.Digest{script}, Schemas: []migration.Digest{script}}
	}
	first := migration.Ledger{}.Admit(1, list(1))
	forced := first.Admit(2, list(2))
	for _, c := range []struct {
		backup, fleet migration.Ledger
		fits          bool
	}{{forced, first, false}, {first, forced, false}, {forced, forced, true}, {forced, migration.Ledger{}.Admit(1, list(2)), true}} {
		if got := (Backup{Migrations: c.backup}).disagreement(c.fleet); c.fits != (got == "") {
			t.Errorf("a backup with %+v, in a fleet with %+v: %q", c.backup, c.fleet, got)
		}
	}
}

func TestABackupNeedsOnlyTheMigrationsThatItsCellsHave(t *testing.T) {
	first := migration.Ledger{}.With(1, migration.List{Scripts: []migration.Digest{1}})
	for most, want := range map[byte]string{1: "", 2: "have had 2 migrations"} {
		a, f, layout := Archive{Folder(t.TempDir())}, newFleet(2, 0), layoutAt(2)
		layout.Migrations = first.With(2, migration.List{Scripts: []migration.Digest{1, 2}}).With(3, migration.List{Scripts: []migration.Digest{1, 2, 3}})
		f.migrations = layout.Migrations
		for name, count := range map[string]byte{"a": 1, "b": most, "c": 0} {
			f.cells[name] = make([]byte, 512)
			f.cells[name][63] = count
		}
		b := testkit.Must(a.Create(t.Context(), "notes", layout, f, unseen))
		if got := testkit.Must(a.Objection(t.Context(), b.Backup, first)); !strings.Contains(got, want) || want == "" && got != "" {
			t.Errorf("with a cell of %d migrations: got %q, want %q", most, got, want)
		}
	}
}

func TestABackupKnowsTheMigrationsOfARolloutThatOvertookIt(t *testing.T) {
	a, f, layout := Archive{Folder(t.TempDir())}, newFleet(2, 10), layoutAt(2)
	layout.Migrations = migration.Ledger{}.With(1, migration.List{Scripts: []migration.Digest{1}})
	f.migrations = layout.Migrations
	testkit.Must(a.Create(t.Context(), "notes", layout, f, func(float64) {
		f.mu.Lock()
		defer f.mu.Unlock()
		f.migrations = layout.Migrations.With(2, migration.List{Scripts: []migration.Digest{1, 2}})
	}))
	other := layout.Migrations.With(2, migration.List{Scripts: []migration.Digest{1, 3}})
	if objection := testkit.Must(a.Open(t.Context(), "")).disagreement(other); !strings.Contains(objection, "another migration 2") {
		t.Errorf("the objection to a fleet with another second migration is %q", objection)
	}
}

func TestACellGoesBackToItsOwnFleetWithTheNumberOfItsCopy(t *testing.T) {
	a, f := Archive{Folder(t.TempDir())}, newFleet(2, 1)
	for f.commit = 1; f.commit <= 2; f.commit++ { // The second backup finds the same file.
		b := create(t, a, f).Backup
		for id, want := range map[string]uint64{b.FleetID: f.commit, "another": 0} {
			into, layout := newFleet(0, 0), layoutAt(0)
			layout.ID = id
			if err := a.Restore(t.Context(), b, layout, into, true, unseen); err != nil || into.commit != want {
				t.Errorf("fleet %q got commit %d (%v), want %d", id, into.commit, err, want)
			}
		}
	}
}

// unlisted is a medium whose listings are empty.
type unlisted struct{ Medium }

func (unlisted) List(context.Context, string) ([]string, error) { return nil, nil }

func TestABackupThatItsDestinationDoesNotListHasFailed(t *testing.T) {
	_, err := Archive{unlisted{Folder(t.TempDir())}}.Create(t.Context(), "notes", layoutAt(2), newFleet(2, 1), unseen)
	if err == nil || !strings.Contains(err.Error(), "does not list the backup") {
		t.Errorf("got %v", err)
	}
}
