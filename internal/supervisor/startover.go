package supervisor

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"

	"sluice.dev/sluice/internal/base/checked"
	"sluice.dev/sluice/internal/supervisor/sandbox"
)

func (s *Supervisor) acceptedFile() string { return filepath.Join(s.OwnDir(), "accepted.json") }

// Accepted returns what StartOver was last given in this directory, or zero.
func (s *Supervisor) Accepted() uint64 {
	accepted, _ := checked.ReadFile[uint64](s.acceptedFile()) // Without the file, it starts over once more.
	return accepted
}

// StartOver ends every node, and deletes all that the host knows of them and of leaders. That is of a history which a person has given up,
// and the store's may use the same names again. Only Close may follow.
func (s *Supervisor) StartOver(accepted uint64) error {
	s.KillAll()
	s.work.Wait()
	if err := errors.Join(sandbox.RemoveTree(s.homes()), os.RemoveAll(filepath.Join(s.OwnDir(), "copies")), os.RemoveAll(s.leaderFile())); err != nil {
		return err
	}
	if err := errors.Join(os.MkdirAll(s.OwnDir(), 0o700), checked.WriteFile(s.acceptedFile(), accepted, true)); err != nil {
		slog.Error("this host will end its nodes at its next start too", "err", err)
	}
	return nil
}
