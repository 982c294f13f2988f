package spool_test

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"syscall"
	"testing"

	"sluice.dev/sluice/internal/engine/spool"
	"sluice.dev/sluice/internal/testkit"
)

// filling is a disk that can be made full.
type filling struct {
	spool.Local
	full bool
}

func (f *filling) WriteAt(p []byte, offset int64) (int, error) {
	if f.full {
		return 0, syscall.ENOSPC
	}
	return f.Local.WriteAt(p, offset)
}

func TestASpoolNeverReturnsWhatItsDiskHasDamaged(t *testing.T) {
	const written, hole = 5000, 30_000
	errorOf := func(_ int, err error) error { return err }
	harms := map[string]func(spool.Local) (at int64){
		"a changed byte":   func(disk spool.Local) int64 { testkit.Must(disk.WriteAt([]byte("y"), written)); return written },
		"a byte in a hole": func(disk spool.Local) int64 { testkit.Must(disk.WriteAt([]byte("y"), hole)); return hole },
		"a lost end":       func(disk spool.Local) int64 { return testkit.Must[int64](written, disk.Truncate(written)) },
	}
	sequels := map[string]func(file *spool.File, disk *filling, at int64) error{
		"nothing":           func(*spool.File, *filling, int64) error { return nil },
		"a write before it": func(file *spool.File, _ *filling, at int64) error { return errorOf(file.WriteAt([]byte("z"), at-9)) },
		"a write after it":  func(file *spool.File, _ *filling, at int64) error { return errorOf(file.WriteAt([]byte("z"), at+9)) },
		"a cut after it":    func(file *spool.File, _ *filling, at int64) error { return file.Truncate(at + 9) },
		"a full disk": func(file *spool.File, disk *filling, _ int64) error {
			disk.full = true
			return errorOf(file.WriteAt([]byte("z"), 0))
		},
	}
	for harmName, harm := range harms {
		for sequelName, sequel := range sequels {
			disk := &filling{Local: testkit.Must(spool.CreateIn(t.TempDir()))}
			file := testkit.Must(spool.New(t.Context(), func() (spool.Local, error) { return disk, nil }, spool.Overflow{}))
			testkit.Must(file.Write(bytes.Repeat([]byte("x"), 2*written)))
			testkit.Must(0, file.Truncate(2*hole))
			err := sequel(file, disk, harm(disk.Local))
			_, unread := io.ReadAll(io.NewSectionReader(file, 0, 2*hole))
			if err = cmp.Or(err, unread); !errors.Is(err, spool.ErrDamaged) {
				t.Errorf("%s, and then %s: got %v", harmName, sequelName, err)
			}
		}
	}
}
