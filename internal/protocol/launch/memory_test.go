package launch

import "testing"

func TestASmallNodeSetsAsideWhatEveryNodeNeeds(t *testing.T) {
	for mib, want := range map[int64]int64{64: 64, 128: 128, 192: 128, 256: 160, 512: 416, 1024: 1024, 2048: 2048} {
		if got := (Limits{MemoryBytes: mib << 20}).SharedBytes() >> 20; got != want {
			t.Errorf("a node of %d MiB shares out %d, want %d", mib, got, want)
		}
	}
}
