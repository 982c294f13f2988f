package owner

import (
	"fmt"
	"strings"
	"testing"

	"sluice.dev/sluice/internal/engine/history"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/lease"
)

func TestWhichHiddenChaptersAreFromBeforeAnErasure(t *testing.T) {
	// A word is a chapter: its revision, its first commit, and whether it begins, empties or deletes.
	for story, want := range map[string]string{
		"11b 24":          "[] []",
		"11b 24b 36":      "[0] []",
		"21b 24b":         "[0] []",
		"21be 24b 24b":    "[] [0]",
		"11b 24b 36d 48b": "[0] []",
		"11bd 24b":        "[] []",
		"24 36":           "[] []",
	} {
		var l lives
		for i, word := range strings.Fields(story) {
			l = append(l, chapter{lease.Archive{Range: keyspace.Root, Revision: uint64(word[0]), Sum: uint64(i)}, history.Outline{
				First:  cellops.Position{Commit: uint64(word[1])},
				Begins: strings.Contains(word, "b"), Empties: strings.Contains(word, "e"), Deletes: strings.Contains(word, "d"),
			}})
		}
		indexes := func(some lives) (sums []uint64) {
			for _, c := range some {
				sums = append(sums, c.part.Sum)
			}
			return sums
		}
		if whole, partly := l.erased(true); fmt.Sprint(indexes(whole), indexes(partly)) != want {
			t.Errorf("%q: all of %v goes, and some of %v, want %s", story, indexes(whole), indexes(partly), want)
		}
	}
}
