package e2e

import (
	"encoding/binary"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/bench/testcluster"
)

const atUserVersion = 60

func TestAnExportOfALaterReleaseGoesIntoAnEarlierOne(t *testing.T) {
	t.Parallel()
	c, file := testcluster.Start(t, rig.Options{Hosts: 1}), filepath.Join(t.TempDir(), "a.db")
	first := testcluster.Program(t, "./examples/notes", "")
	for _, name := range []string{fleet, "other"} {
		c.Apply("name: " + name + "\nrollout: {watch: 0s}")
		c.Run("deploy", name, first, "--wait")
	}
	c.Run("deploy", fleet, notesWith(t, `CREATE TABLE tags (name)`), "--wait")
	wantAnswer(t, c, post("/a/notes", "kept", nil), http.StatusCreated, "")
	c.Run("cell", "export", fleet, "a", file)
	c.Run("rollback", fleet, "--wait")

	c.Run("cell", "import", fleet, "b", file)
	wantAnswer(t, c, get("/b/notes"), http.StatusOK, "kept")
	wantRefusal(t, c, "no release of this fleet has had more than 1", "cell", "import", "other", "b", file)
}

// Of the cells that get each file, some are on the release with the second migration, and most on the one without.
func TestAFileThatIsAheadOfItsCellsReleaseIsCheckedInARollout(t *testing.T) {
	s, _ := startCanaryWithAMigration(t)
	s.wantAll(s.write, http.StatusOK, "")
	exports := map[uint32][]byte{}
	for cell := 0; len(exports) < 2; cell++ {
		name, path := fmt.Sprint("shelf-", cell), filepath.Join(t.TempDir(), "export.db")
		s.Run("cell", "export", fleet, name, path)
		file, err := os.ReadFile(path)
		s.Must(err)
		exports[binary.BigEndian.Uint32(file[atUserVersion:])] = file
	}
	sound, overstated := exports[2], exports[1]
	binary.BigEndian.PutUint32(overstated[atUserVersion:], 2)
	folderOf := func(prefix string, file []byte) string {
		folder := t.TempDir()
		for cell := range shelves {
			s.Must(os.WriteFile(filepath.Join(folder, fmt.Sprint(prefix, cell, ".db")), file, 0o600))
		}
		return folder
	}

	s.says("fleet import notes "+folderOf("sound-", sound), 0, "40 cells were imported")
	bad := folderOf("bad-", overstated)
	s.says("fleet import notes "+bad, 1, "it lacks column colour of items")
	for cell := range 8 {
		s.says(fmt.Sprintf("cell import notes bad-%d %s/bad-0.db", cell, bad), 2, "it lacks column colour of items")
	}
	s.says("fleet import notes "+bad+" --force", 0, "40 cells were imported\n")
}

func TestAFileThatIsAheadOfItsCellsReleaseIsCheckedAfterARollback(t *testing.T) {
	s, path := startShelf(t, ""), filepath.Join(t.TempDir(), "export.db")
	s.Run("cell", "export", fleet, "shelf-0", path)
	file, err := os.ReadFile(path)
	s.Must(err)
	binary.BigEndian.PutUint32(file[atUserVersion:], 2)
	s.Must(os.WriteFile(path, file, 0o600))
	s.deploy("adds", "--wait")
	s.rollBackFrom(2)
	s.says("cell import notes bad "+path, 2, "no running release has that migration")
	s.says("fleet import notes "+filepath.Dir(path), 1, "no running release has that migration")
	s.says("cell import notes bad "+path+" --force", 0)
}

func TestARepeatedImportLeavesCellsThatWereDeletedSince(t *testing.T) {
	s, folder := startShelf(t, ""), t.TempDir()
	for _, cell := range []string{"kept", "deleted", "purged", "made-anew"} {
		s.Run("cell", "export", fleet, "shelf-0", filepath.Join(folder, cell+".db"))
	}
	importing := "fleet import notes " + folder
	s.says(importing, 0, "4 cells were imported")
	s.Run("cell", "delete", fleet, "deleted", "--yes")
	s.Run("cell", "delete", fleet, "made-anew", "--yes")
	s.Run("cell", "delete", fleet, "purged", "--purge", "--yes", "--wait")
	wantAnswer(t, s.Cluster, post("/made-anew/items", "", nil), http.StatusOK, "")
	s.Run("cell", "exec", fleet, "made-anew", "UPDATE items SET name = 'new life'")

	for _, flags := range []string{"", " --replace"} {
		s.says(importing+flags, 0, "0 cells were imported, and 4 had been before", "deleted: left as it is", "purged: left as it is", "made-anew: left as it is")
	}
	if listed := s.Run("cell", "list", fleet); strings.Contains(listed, "deleted") || strings.Contains(listed, "purged") {
		t.Errorf("a cell has come back:\n%s", listed)
	}
	if got := s.Run("cell", "query", fleet, "made-anew", "SELECT name FROM items"); !strings.Contains(got, "new life") {
		t.Errorf("the cell that was made anew has %s", got)
	}
	s.says(importing+" --replace --key again", 0, "4 cells were imported\n")
}

func TestARestoredFleetLeavesADeletedCell(t *testing.T) {
	s, folder, backups := startShelf(t, ""), t.TempDir(), t.TempDir()
	s.Run("cell", "export", fleet, "shelf-0", filepath.Join(folder, "deleted.db"))
	s.Run("fleet", "import", fleet, folder)
	s.Run("cell", "delete", fleet, "deleted", "--yes")
	s.Run("backup", "create", fleet, backups)

	s.Apply("name: copy")
	s.Run("deploy", "copy", testcluster.Program(t, "./test/e2e/testdata/shelf", ""), "--wait")
	s.Run("backup", "restore", "copy", backups)
	s.says("fleet import copy "+folder, 0, "deleted: left as it is")
	if listed := s.Run("cell", "list", "copy"); strings.Contains(listed, "deleted") {
		t.Errorf("the cell has come back:\n%s", listed)
	}
}
