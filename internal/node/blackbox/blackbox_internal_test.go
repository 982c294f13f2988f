package blackbox

import (
	"testing"
	"time"

	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/launch"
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

func TestNoFlippedBitAddsToACellsStrikes(t *testing.T) {
	const suspected, running = 7, 9
	box := Open(t.TempDir(), 1, 1)
	box.Inherit(map[keyspace.Hash]Sighting{suspected: {strikes: 1}})
	box.Set(0, running, 8)
	for _, death := range []Death{{}, deathOf(launch.Remains{Killed: true})} {
		sound := decode(box.words, 1, death)
		for _, span := range [][2]int{{0, firstSuspect + suspectWords}, {firstSlot, firstSlot + slotWords}} {
			for bit := 64 * span[0]; bit < 64*span[1]; bit++ {
				box.words[bit/8] ^= 1 << (bit % 8)
				for cell, seen := range decode(box.words, 1, death) {
					if seen.strikes > sound[cell].strikes {
						t.Fatalf("bit %d gives the cell %d %d strikes", bit, cell, seen.strikes)
					}
				}
				box.words[bit/8] ^= 1 << (bit % 8)
			}
		}
	}
}
