package program

import (
	"fmt"
	"io/fs"
	"strings"
	"testing"
	"testing/fstest"
)

func TestMigrationsThatGoLeavesOutAreNamed(t *testing.T) {
	link := func(to string) *fstest.MapFile { return &fstest.MapFile{Mode: fs.ModeSymlink, Data: []byte(to)} }
	journal := func(entries string) *fstest.MapFile {
		return &fstest.MapFile{Data: []byte(`{"entries": [` + entries + `]}`)}
	}
	for _, c := range []struct {
		path string
		file *fstest.MapFile
		want string
	}{
		{"db/_3_c.sql", &fstest.MapFile{}, "db/_3_c.sql is among the migrations"},
		{"db/3_c.sql", link("../common/c.sql"), "db/3_c.sql is among the migrations"},
		{"db/3_c", link("../common"), "db/3_c is among the migrations"},
		{"db/meta/_journal.json", journal(`{"tag": "1_a"}`), "db/2_b.sql is not listed"},
		{"db/meta/_journal.json", journal(`{"tag": "2_b"}, {"tag": "1_a"}`), "another order"},
		{"db/meta/_journal.json", journal(`{"tag": "1_a"}, {"tag": "2_b"}`), "<nil>"},
		{"db/_notes.md", &fstest.MapFile{}, "<nil>"},
		{"db/.old/3_c.sql", &fstest.MapFile{}, "<nil>"},
		{"common/_part.sql", &fstest.MapFile{}, "<nil>"},
	} {
		e := embedder{EmbedPatterns: []string{"db", "shared"}, EmbedFiles: []string{"db/1_a.sql", "db/2_b.sql", "common/c.sql"}}
		err := e.check(fstest.MapFS{"db/1_a.sql": {}, "db/2_b.sql": {}, "common/c.sql": {}, c.path: c.file})
		if !strings.Contains(fmt.Sprint(err), c.want) {
			t.Errorf("%s: got %v, want %q", c.path, err, c.want)
		}
	}
}
