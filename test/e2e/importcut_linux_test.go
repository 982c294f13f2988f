package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"sluice.dev/sluice/internal/controller/admin"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/cluster"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/testkit"
)

// cutImport ends an import between its offer and its receipt. The file is a pipe, which is gone once it has been read for the offer.
func (s *shelf) cutImport(t *testing.T, cell, path string, file []byte) {
	s.Must(syscall.Mkfifo(path, 0o600))
	go func() {
		pipe := testkit.Must(os.OpenFile(path, os.O_WRONLY, 0))
		defer pipe.Close()
		testkit.Must(0, os.Remove(path))
		testkit.Must(pipe.Write(file))
	}()
	bulk, err := admin.NewClient(testkit.Must(cluster.ReadContext(s.Rig.Context))).Bulk(t.Context(), fleet)
	s.Must(err)
	bulk.See = func(keyspace.Range, cellops.Page) error { return nil }
	if err := bulk.Import(t.Context(), []admin.CellFile{{Cell: cell, Path: path}}, admin.ImportOptions{}); err == nil {
		t.Fatal("the import was not cut")
	}
	s.Must(os.WriteFile(path, file, 0o600))
}

func TestAFileWithoutItsReceiptIsSentAgainOnlyIfItsCellNeverHadIt(t *testing.T) {
	s, folder, export := startShelf(t, ""), t.TempDir(), filepath.Join(t.TempDir(), "export.db")
	s.Run("cell", "export", fleet, "shelf-0", export)
	for _, cell := range []string{"unreached", "deleted"} {
		s.cutImport(t, cell, filepath.Join(folder, cell+".db"), testkit.Must(os.ReadFile(export)))
	}
	s.Run("cell", "import", fleet, "deleted", export) // To its history, this is the commit that the cut import has made.
	s.Run("cell", "delete", fleet, "deleted", "--yes")

	s.says("fleet import notes "+folder, 1, "deleted: an interrupted import may have given the cell this file")
	if listed := s.Run("cell", "list", fleet); strings.Contains(listed, "deleted") || !strings.Contains(listed, "unreached") {
		t.Errorf("the fleet has:\n%s", listed)
	}
	s.says("fleet import notes "+folder+" --replace --key again", 0, "2 cells were imported\n")
}
