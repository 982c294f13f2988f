package cli

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"

	"sluice.dev/sluice/internal/base/atomicfile"
	"sluice.dev/sluice/internal/controller/admin"
	"sluice.dev/sluice/internal/protocol/fleet"
)

// exportCell leaves a whole file or none.
func exportCell(ctx context.Context, s session, cell admin.CellRef, path string, overwrite bool) error {
	if path == "-" {
		if _, ok := terminal(s.cmd.OutOrStdout()); ok {
			return badInput("a SQLite file cannot be shown on a terminal: name a file, or use a pipe")
		}
		return s.Export(ctx, cell, s.cmd.OutOrStdout())
	}
	file, err := beginDatabaseFile(path, overwrite)
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	if err := errors.Join(s.Export(ctx, cell, file), file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := os.Rename(file.Name(), path); err != nil {
		return err
	}
	if err := atomicfile.SyncDir(filepath.Dir(path)); err != nil {
		return err
	}
	return say(s, cell, "%s: saved as %s", printable(cell.Cell), path)
}

func importCell(ctx context.Context, s session, cell admin.CellRef, path string, options admin.ImportOptions) error {
	path, info, err := wholeDatabase(path)
	if err != nil {
		return err
	}
	file, err := os.Open(path)
	if err != nil {
		return badInput("%w", err)
	}
	defer file.Close()
	if options.Key != "" { // Another file under the same key is no repeat.
		sum := sha256.New()
		if _, err := io.Copy(sum, file); err != nil {
			return badInput("%w", err)
		}
		options.Key = fmt.Sprintf("import %x %s", sum.Sum(nil), options.Key)
	}
	switch err := s.Import(ctx, cell, io.NewSectionReader(file, 0, info.Size()), options); {
	case refusalStatus(err) == http.StatusConflict && !options.Replace:
		return fmt.Errorf("%w (--replace overwrites a cell)", err)
	case err != nil:
		return err
	}
	return say(s, cell, "%s: imported %s", printable(cell.Cell), fleet.Bytes(info.Size()))
}

// journalOf returns the write-ahead log or rollback journal that SQLite would read with the database at path.
func journalOf(path string) (string, bool) {
	for _, journal := range []string{path + "-wal", path + "-journal"} {
		if info, err := os.Stat(journal); err == nil && info.Size() > 0 {
			return journal, true
		}
	}
	return "", false
}

// beginDatabaseFile returns a temporary file beside path, if a new database may take that name.
func beginDatabaseFile(path string, overwrite bool) (*os.File, error) {
	switch old, err := os.Lstat(path); {
	case err == nil && !old.Mode().IsRegular():
		return nil, badInput("%s exists, and is not a regular file", path)
	case err == nil && !overwrite:
		return nil, badInput("%s exists: --force overwrites it", path)
	}
	if journal, ok := journalOf(path); ok {
		return nil, badInput("%s belongs to another database, and SQLite would apply it to the export: remove it, or name another file", journal)
	}
	file, err := os.CreateTemp(filepath.Dir(path), ".sluice-export-*")
	if err != nil {
		return nil, badInput("cannot write %s: %w", path, errors.Unwrap(err))
	}
	return file, nil
}

// wholeDatabase follows links to a file, and refuses one that may lack part of its database.
func wholeDatabase(path string) (string, os.FileInfo, error) {
	// SQLite keeps a journal beside the file itself, not beside a link to it.
	path, err := filepath.EvalSymlinks(path)
	if err != nil {
		return "", nil, badInput("%w", err)
	}
	if journal, ok := journalOf(path); ok {
		return "", nil, badInput("part of the database may be in %s: import a copy made with `sqlite3 %s \"VACUUM INTO 'copy.db'\"`", journal, path)
	}
	info, err := os.Stat(path)
	if err != nil || !info.Mode().IsRegular() {
		return "", nil, badInput("%s is not a regular file", path)
	}
	return path, info, nil
}
