package audit

import (
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"strings"

	"sluice.dev/sluice/internal/base/checked"
	"sluice.dev/sluice/internal/base/record"
)

const keptSuffix = ".json"

// KeepIn gives Keep a directory, and begins to save what an earlier process has left there.
func (r *Refusals) KeepIn(dir string) {
	r.keeping.Lock()
	defer r.keeping.Unlock()
	r.dir = dir
	files, _ := os.ReadDir(dir) // There is none until something is kept.
	go func() {
		for _, file := range files {
			if err := r.saveKept(filepath.Join(dir, file.Name())); err != nil && r.ctx.Err() == nil {
				slog.Error("some refusals may not be in the audit trail", "file", file.Name(), "err", err)
			}
		}
	}()
}

// saveKept saves a file's batch, unless the store has a later version of it, and removes the file.
func (r *Refusals) saveKept(path string) error {
	name, isBatch := strings.CutSuffix(filepath.Base(path), keptSuffix)
	entries, err := checked.ReadFile[[]Entry](path)
	if !isBatch {
		err = nil // Its write was cut short, and the last version stands.
	} else if err == nil {
		stored := record.Record[[]Entry]{}
		for err = record.ErrConflict; errors.Is(err, record.ErrConflict); {
			if err = nil; countOf(stored.Value) < countOf(entries) {
				stored, err = record.Swap(r.ctx, r.trail.Store, batchesPrefix+name, stored, entries)
			}
		}
	}
	if err == nil || errors.Is(err, checked.ErrDamaged) {
		err = errors.Join(err, os.Remove(path))
	}
	return err
}

func countOf(entries []Entry) (count int) {
	for _, e := range entries {
		count += e.Count
	}
	return count
}

// Keep returns once all that have been noted are in the store or on the disk, where they outlast the process. Callers who wait together share one write.
func (r *Refusals) Keep() {
	r.keeping.Lock()
	defer r.keeping.Unlock()
	if r.dir == "" {
		return
	}
	due := map[*batch][]Entry{}
	r.mu.Lock()
	for b := range r.pending {
		if b.kept < b.noted {
			due[b], b.kept = b.entries(), b.noted
		}
	}
	r.mu.Unlock()
	for b, entries := range due {
		if err := errors.Join(os.MkdirAll(r.dir, 0o700), checked.WriteFile(r.fileOf(b), entries, true)); err != nil {
			slog.Error("some refusals are only in memory", "err", err)
		}
	}
}

func (r *Refusals) fileOf(b *batch) string {
	return filepath.Join(r.dir, strings.TrimPrefix(b.key, batchesPrefix)+keptSuffix)
}

// release is told that the store has so many of a batch's refusals.
func (r *Refusals) release(b *batch, saved int) {
	r.keeping.Lock()
	defer r.keeping.Unlock()
	r.mu.Lock()
	needless := b.kept > 0 && b.kept <= saved
	if saved == b.noted {
		delete(r.pending, b)
	}
	r.mu.Unlock()
	if !needless {
		return
	}
	if err := os.Remove(r.fileOf(b)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		slog.Warn("cannot remove a file of refusals that are saved", "err", err)
	}
}
