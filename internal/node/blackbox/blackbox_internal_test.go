package blackbox

import (
	"testing"
	"time"

	"sluice.dev/sluice/internal/protocol/keyspace"
)

func FuzzDecodeBlackBox(f *testing.F) {
	box := Open(f.TempDir(), 1, 4)
	box.Set(0, 7, 8)
	f.Add([]byte(string(box.words)))
	f.Fuzz(func(t *testing.T, words []byte) {
		box.suspects = map[keyspace.Hash]suspect{}
		box.Inherit(decode(words, 1, Death{}))
		for cell := range box.suspects {
			if left := box.Quarantine(cell); left > 8*time.Minute {
				t.Errorf("a cell is suspended for %v", left)
			}
		}
	})
}
