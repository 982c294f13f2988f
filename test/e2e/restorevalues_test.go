package e2e

import (
	"net/http"
	"strings"
	"testing"

	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/bench/testcluster"
)

// The release's migration updates every note, and so indexes each again. It changes only a note that says "long".
func TestARestoreLeavesACellWhoseNotesWereOnlyIndexedAgain(t *testing.T) {
	t.Parallel()
	const (
		index = `CREATE VIRTUAL TABLE words USING fts5(text);
			CREATE TRIGGER added AFTER INSERT ON notes BEGIN INSERT INTO words (rowid, text) VALUES (new.seq, new.text); END;
			CREATE TRIGGER edited AFTER UPDATE ON notes BEGIN UPDATE words SET text = new.text WHERE rowid = new.seq; END`
		cut = "/* next */ UPDATE notes SET text = substr(text, 1, 3)\n-- migrate:down"
	)
	c := testcluster.Start(t, rig.Options{Hosts: 1})
	c.Apply("name: notes\nrollout: {watch: 0s}")
	c.Run("deploy", fleet, notesWith(t, index), "--wait")
	write := func(short, long string) {
		wantAnswer(t, c, post("/spared/notes", short, nil), http.StatusCreated, "")
		wantAnswer(t, c, post("/harmed/notes", long, nil), http.StatusCreated, "")
	}
	write("old", "long")
	c.Run("deploy", fleet, notesWith(t, index+cut), "--urgent", "--wait")
	wantAnswer(t, c, get("/spared/notes"), http.StatusOK, "old")
	wantAnswer(t, c, get("/harmed/notes"), http.StatusOK, "lon")
	c.Run("rollback", fleet, "--wait")
	write("later", "later")

	c.Run("fleet", "restore", fleet, "--before-release", "2", "--yes", "--wait")
	for cell, want := range map[string]string{"spared": "old+later.", "harmed": "long."} {
		if got := c.Run("cell", "query", fleet, cell, "SELECT group_concat(text, '+') || '.' FROM notes"); !strings.Contains(got, want) {
			t.Errorf("%s has %s, want %s", cell, got, want)
		}
	}
}
