package sim

import (
	"bytes"
	"fmt"
	"io"
	"testing"
	"time"

	"sluice.dev/sluice/internal/engine"
	"sluice.dev/sluice/internal/engine/patch"
)

// A restore commits a range's large cells together. If each made the last give way, it would never end.
func TestWholeFilesOfOneRangeAreCommittedInTurn(t *testing.T) {
	play(t, func(s *script) {
		const cells = 40 // More than there are ranges.
		fileOf := func(i int) []byte { return bytes.Repeat([]byte{byte(i + 1)}, 10_000) }
		var commits []func() error
		for i := range cells {
			done := background(func() error {
				txn, err := s.a.engine.Begin(s.a.Context(), fmt.Sprint("cell-", i))
				if err != nil {
					return err
				}
				proof, err := txn.Commit(&engine.Change{File: io.NewSectionReader(bytes.NewReader(fileOf(i)), 0, 10_000)})
				if err != nil {
					return err
				}
				return proof.Wait(s.a.Context())
			})
			commits = append(commits, func() error { return s.wait(done) })
		}
		for i, wait := range commits {
			s.must(wait())
			s.must(s.wait(background(func() error { return compareAndChange(s.a, fmt.Sprint("cell-", i), fileOf(i), patch.Patch{}) })))
		}
	})
}

// Both are tried again when they are interrupted, so a large file and a purge in one range could keep each other from ever ending.
func TestAnErasureInterruptsNoWholeFile(t *testing.T) {
	play(t, func(s *script) {
		file := bytes.Repeat([]byte{1}, 10_000)
		readable := make(chan struct{})
		commit := background(func() error {
			txn, err := s.a.engine.Begin(s.a.Context(), "large")
			if err != nil {
				return err
			}
			slow := slowFile{bytes.NewReader(file), readable}
			proof, err := txn.Commit(&engine.Change{File: io.NewSectionReader(slow, 0, 10_000)})
			if err != nil {
				return err
			}
			return proof.Wait(s.a.Context())
		})
		s.Run(time.Second)
		erasure := background(func() error { return s.a.engine.Erase(s.a.Context(), "large") })
		s.Run(time.Second)
		close(readable)
		s.must(s.wait(commit))
		s.must(s.wait(erasure))
		s.must(s.wait(background(func() error { return compareAndChange(s.a, "large", file, patch.Patch{}) })))
	})
}

// slowFile can be read only once its channel is closed.
type slowFile struct {
	io.ReaderAt
	readable <-chan struct{}
}

func (f slowFile) ReadAt(p []byte, offset int64) (int, error) {
	<-f.readable
	return f.ReaderAt.ReadAt(p, offset)
}
