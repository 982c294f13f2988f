package upkeep_test

import (
	"bytes"
	"io"
	"strconv"
	"testing"
	"time"

	. "sluice.dev/sluice/internal/node/nodetest"
	"sluice.dev/sluice/internal/node/overwrite"
)

const searchable = `CREATE VIRTUAL TABLE search USING fts5(text); CREATE VIRTUAL TABLE places USING rtree(id, x0, x1)`

func TestDeletedWordsLeaveACellThatNobodyUses(t *testing.T) {
	InWorld(t, Scripted(searchable), func(t *testing.T, w *World) {
		has := func(cell, word string) bool { return bytes.Contains(w.RawFile(cell), []byte(word)) }
		w.Expect(w.Script("a", `INSERT INTO search (rowid, text) VALUES (1, 'kept'), (2, 'xylophone'), (3, 'zeppelin')`), "200 ")
		for row, word := range []string{"xylophone", "zeppelin"} {
			w.Expect(w.Script("a", `DELETE FROM search WHERE rowid = `+strconv.Itoa(2+row)), "200 ")
			if !has("a", word) {
				t.Fatalf("%s has left the cell at once, so this test shows nothing", word)
			}
			dirty := w.RawFile("a")
			Check(w.Overwrite("restored", io.NewSectionReader(bytes.NewReader(dirty), 0, int64(len(dirty))), 0, overwrite.UnlessEmpty(true)))
			w.Kill() // Thirteen hours of a node's ticks would take minutes.
			time.Sleep(13 * time.Hour)
			w.Crash()
			time.Sleep(time.Minute)
			for _, cell := range []string{"a", "restored"} {
				if wake := Must(w.Begin(t.Context(), cell)).Info().Wake; has(cell, word) || wake != 0 {
					t.Errorf("13 hours after its deletion, %s is in cell %s (%v), which wakes at %d", word, cell, has(cell, word), wake)
				}
			}
		}
		w.Expect(w.Script("a", `SELECT group_concat(rowid) FROM search('kept OR zeppelin')`), "200 1.")
	})
}
