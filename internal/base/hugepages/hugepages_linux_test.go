package hugepages

import (
	"bytes"
	"runtime"
	"testing"
	"unsafe"

	"sluice.dev/sluice/internal/base/clock"
)

func TestOnlyARegionThatIsNearlyAllInUseIsFull(t *testing.T) {
	for absent, want := range map[int]bool{0: true, 32: true, 33: false, 512: false} {
		pages := bytes.Repeat([]byte{1}, 512)
		if clear(pages[:absent]); isFull(pages) != want {
			t.Errorf("with %d pages absent, full is %v", absent, !want)
		}
	}
}

func TestAPassOffersTheUsedHeapAndKeepsItsBytes(t *testing.T) {
	used := bytes.Repeat([]byte{7}, 2*hugeBytes)
	m := merger{clock: clock.System()}
	m.pass(t.Context())
	if region := uintptr(unsafe.Pointer(&used[hugeBytes])) &^ (hugeBytes - 1); !m.offered[region] {
		t.Errorf("%#x is not among the %d regions that were offered", region, len(m.offered))
	}
	if bytes.Count(used, []byte{7}) != len(used) {
		t.Error("bytes have changed")
	}
	runtime.KeepAlive(used)
}
