// Package seeds keeps a fleet's seeds: scrubbed copies of some cells, with which its previews begin.
//
// They are stored among the fleet's data, which no preview can read, and go when the fleet does. An index names the seeds, and
// each cell is one object, whose key has a digest of its name. A seed is in the index before it has an object, so an object of any other is a stray.
package seeds

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/frames"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/migration"
	"sluice.dev/sluice/internal/protocol/purge"
)

const (
	indexKey    = "seed-index"
	cellsPrefix = "seeds/"
	mostSeeds   = 16
	// MostCells bounds one seed.
	MostCells = 256
)

// Seed is one entry of the index.
type Seed struct {
	Name string `json:"name"`
	// ID is new each time that a seed is made.
	ID      string    `json:"id"`
	Created time.Time `json:"created"`
	By      string    `json:"by"`
	// Unfinished seeds are given to no preview. An earlier one of the same name stands meanwhile.
	Unfinished bool `json:"unfinished,omitempty"`
	// Migrations are those that each cell had when the script ran. A seed that 0.6.0 made does not say, and neither does List.
	Migrations *migration.Applied `json:"migrations,omitempty"`
	// Cells is only set by List.
	Cells int `json:"cells"`
}

// Shelf has the seeds of the fleet whose data its store is.
type Shelf struct{ Store record.Store }

func digestOf(cell string) string { return fmt.Sprintf("%x", cellops.IDOf(cell).Check) }

func prefixOf(id string) string { return cellsPrefix + id + "/" }

func conflict(format string, args ...any) error {
	return fleet.ConflictError(fmt.Sprintf(format, args...))
}

// read takes a damaged index for an empty one, since seeds can be made again.
func (s Shelf) read(ctx context.Context) (record.Record[[]Seed], error) {
	index, err := record.Read[[]Seed](ctx, s.Store, indexKey)
	switch {
	case errors.Is(err, record.ErrDamaged):
		return record.Record[[]Seed]{}, s.Store.Delete(ctx, []string{indexKey})
	case errors.Is(err, bucket.ErrNotFound):
		err = nil
	}
	return index, err
}

// change edits the index, and then deletes the strays.
func (s Shelf) change(ctx context.Context, edit func([]Seed) ([]Seed, error)) error {
	for {
		index, err := s.read(ctx)
		if err != nil {
			return err
		}
		next, err := edit(slices.Clone(index.Value))
		if err != nil {
			return err
		}
		if _, err = record.Swap(ctx, s.Store, indexKey, index, next); err == nil {
			return s.sweep(ctx)
		} else if !errors.Is(err, record.ErrConflict) {
			return err
		}
	}
}

// sweep lists before it reads the index, so it spares a seed that is begun meanwhile.
func (s Shelf) sweep(ctx context.Context) error {
	keys, err := s.keys(ctx, cellsPrefix)
	if err != nil {
		return err
	}
	index, err := s.read(ctx)
	if err != nil {
		return err
	}
	return s.Store.Delete(ctx, slices.DeleteFunc(keys, func(key string) bool {
		return slices.ContainsFunc(index.Value, func(seed Seed) bool { return strings.HasPrefix(key, prefixOf(seed.ID)) })
	}))
}

func (s Shelf) keys(ctx context.Context, prefix string) (keys []string, _ error) {
	err := s.Store.Walk(ctx, prefix, "", func(info bucket.Info) error {
		keys = append(keys, info.Key)
		return nil
	})
	return keys, err
}

// Begin adds an unfinished seed, in the place of any other unfinished one of its name.
func (s Shelf) Begin(ctx context.Context, seed Seed) error {
	seed.Unfinished = true
	return s.change(ctx, func(all []Seed) ([]Seed, error) {
		if slices.ContainsFunc(all, func(other Seed) bool { return other.ID == seed.ID }) {
			return all, nil
		}
		all = slices.DeleteFunc(all, func(other Seed) bool { return other.Name == seed.Name && other.Unfinished })
		if len(all) >= mostSeeds && !slices.ContainsFunc(all, func(other Seed) bool { return other.Name == seed.Name }) {
			return nil, conflict("the fleet has %d seeds, which is the limit: delete one first", len(all))
		}
		return append(all, seed), nil
	})
}

var errAbandoned = conflict("the seed has been deleted or begun again meanwhile")

// Finish gives a seed to previews, in the place of any earlier one of its name.
func (s Shelf) Finish(ctx context.Context, id string) error {
	return s.change(ctx, func(all []Seed) ([]Seed, error) {
		i := slices.IndexFunc(all, func(seed Seed) bool { return seed.ID == id })
		if i < 0 {
			return nil, errAbandoned
		}
		all[i].Unfinished = false
		name := all[i].Name
		return slices.DeleteFunc(all, func(seed Seed) bool { return seed.Name == name && seed.ID != id && !seed.Unfinished }), nil
	})
}

// Delete removes any seeds of a name.
func (s Shelf) Delete(ctx context.Context, name string) error {
	return s.change(ctx, func(all []Seed) ([]Seed, error) {
		return slices.DeleteFunc(all, func(seed Seed) bool { return seed.Name == name }), nil
	})
}

// List counts each seed's cells too.
func (s Shelf) List(ctx context.Context) ([]Seed, error) {
	index, err := s.read(ctx)
	if err != nil {
		return nil, err
	}
	all := append([]Seed{}, index.Value...)
	for i := range all {
		keys, err := s.Cells(ctx, all[i].ID)
		if err != nil {
			return nil, err
		}
		all[i].Cells, all[i].Migrations = len(keys), nil
	}
	return all, nil
}

// Find returns the finished seed of a name.
func (s Shelf) Find(ctx context.Context, name string) (Seed, error) {
	index, err := s.read(ctx)
	if err != nil {
		return Seed{}, err
	}
	if i := slices.IndexFunc(index.Value, func(seed Seed) bool { return seed.Name == name && !seed.Unfinished }); i >= 0 {
		return index.Value[i], nil
	}
	return Seed{}, fleet.InvalidError(fmt.Sprintf("there is no seed named %.80q: an admin makes one with `sluice preview seed`", name))
}

// Cells returns the keys of a seed's cells, in order.
func (s Shelf) Cells(ctx context.Context, id string) ([]string, error) {
	return s.keys(ctx, prefixOf(id))
}

// Add stores what export returns as a cell of an unfinished seed, if that has had the seed's migrations.
//
// A purge notes its cell's name before it erases anything, and calls Erase only once uploads that were under way then have landed.
// So either that finds the object, or the note has changed between the export and the upload.
func (s Shelf) Add(ctx context.Context, id, cell string, export func() ([]byte, error)) error {
	seed, err := s.withRoomFor(ctx, id, cell)
	if err != nil {
		return err
	}
	name := cellops.IDOf(cell).Check
	before, err := purge.Last(ctx, s.Store, name)
	if err != nil {
		return err
	}
	unpurged := func() error {
		last, err := purge.Last(ctx, s.Store, name)
		if err == nil && (last != before || last == purge.UnderWay) {
			return conflict("the cell is being purged")
		}
		return err
	}
	file, err := export()
	if err != nil {
		return err
	}
	if err := CheckMigrated(file, *seed.Migrations); err != nil {
		return fmt.Errorf("%w: leave the cell out", err)
	}
	var object bytes.Buffer
	whole := append([]byte(strconv.Quote(cell)+"\n"), file...)
	if err := frames.Compress(&object, bytes.NewReader(whole), int64(len(whole))); err != nil {
		return err
	}
	key := prefixOf(id) + digestOf(cell)
	var purged error
	_, err = bucket.RetryTransfer(ctx, s.Store.Clock, int64(object.Len()), func(ctx context.Context) (string, error) {
		if purged = unpurged(); purged != nil {
			return "", nil
		}
		return s.Store.Bucket.Put(ctx, key, object.Bytes(), bucket.Condition{})
	})
	if err != nil {
		return err
	}
	if err := cmp.Or(purged, unpurged()); err != nil { // The upload may have been slower than the purge's wait.
		return errors.Join(err, s.Store.Delete(ctx, []string{key}))
	}
	return nil
}

// withRoomFor returns an unfinished seed that can take a cell.
func (s Shelf) withRoomFor(ctx context.Context, id, cell string) (Seed, error) {
	index, err := s.read(ctx)
	if err != nil {
		return Seed{}, err
	}
	i := slices.IndexFunc(index.Value, func(seed Seed) bool { return seed.ID == id && seed.Unfinished && seed.Migrations != nil })
	if i < 0 {
		return Seed{}, errAbandoned
	}
	keys, err := s.Cells(ctx, id)
	if len(keys) >= MostCells && !slices.Contains(keys, prefixOf(id)+digestOf(cell)) {
		return Seed{}, conflict("a seed has up to %d cells", MostCells)
	}
	return index.Value[i], err
}

// Read returns one of the cells that Cells has listed. It fails with bucket.ErrNotFound if that has been purged since.
func (s Shelf) Read(ctx context.Context, key string) (cell string, file []byte, _ error) {
	object, err := s.Store.Get(ctx, key)
	if err != nil {
		return "", nil, err
	}
	var whole bytes.Buffer
	err = frames.Decompress(frames.Limit(&whole, 2*cellops.MaxSeedBytes), bytes.NewReader(object.Data))
	quoted, file, _ := bytes.Cut(whole.Bytes(), []byte("\n"))
	cell, _ = strconv.Unquote(string(quoted)) // The digest shows any fault.
	if err != nil || digestOf(cell) != path.Base(key) {
		return "", nil, conflict("the seed is damaged: make it again")
	}
	return cell, file, nil
}

// Erase removes some cells from every seed, and from what is left of any.
func (s Shelf) Erase(ctx context.Context, cells []string) error {
	keys, err := s.keys(ctx, cellsPrefix)
	if err != nil || len(keys) == 0 {
		return err
	}
	purged := map[string]bool{}
	for _, cell := range cells {
		purged[digestOf(cell)] = true
	}
	return s.Store.Delete(ctx, slices.DeleteFunc(keys, func(key string) bool { return !purged[path.Base(key)] }))
}
