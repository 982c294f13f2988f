package hugepages

import (
	"context"
	"os"
	"strings"
	"time"
	"unsafe"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/threads"
)

const (
	hugeBytes = 2 << 20
	// passEvery is the time between passes over the process's memory. A node's first comes after it has taken its cells.
	passEvery = 5 * time.Second
	// rest follows each merge, which holds up those who use that memory for about a millisecond.
	rest = 20 * time.Millisecond
	// A region may have been split and filled again between two passes. So after recheckPasses, each is offered to the kernel again.
	recheckPasses = 120
)

// Merge runs until ctx ends. It does nothing unless the kernel is set to give huge pages when asked, nor while the process is idle.
func Merge(ctx context.Context) {
	mode, _ := os.ReadFile("/sys/kernel/mm/transparent_hugepage/enabled") // A kernel without the file has none.
	if !strings.Contains(string(mode), "[madvise]") {
		return
	}
	m := merger{clock: clock.System()}
	for pass := 1; clock.Sleep(ctx, m.clock, passEvery) == nil; pass++ {
		if pass%recheckPasses == 0 {
			m.offered = nil
		}
		if threads.Watched() {
			m.pass(ctx)
		}
	}
}

type merger struct {
	clock clock.Clock
	// offered has the regions that the kernel has been asked to merge, and that have been full ever since.
	offered map[uintptr]bool
}

func (m *merger) pass(ctx context.Context) {
	full := fullRegions()
	for region := range full {
		if m.offered[region] {
			continue
		}
		_, _, _ = unix.Syscall(unix.SYS_MADVISE, region, hugeBytes, unix.MADV_COLLAPSE) // A region that is refused keeps its small pages.
		if clock.Sleep(ctx, m.clock, rest) != nil {
			return
		}
	}
	m.offered = full
}

// fullRegions returns the addresses at which a huge page would replace a part of Go's heap that is nearly all in use.
func fullRegions() map[uintptr]bool {
	self, err := procfs.Self()
	if err != nil {
		return nil
	}
	mappings, _ := self.ProcMaps() // After an error there are none.
	full, pages := map[uintptr]bool{}, make([]byte, hugeBytes/os.Getpagesize())
	for _, m := range mappings {
		inHeap := uintptr(unsafe.Pointer(m)) // The address of any object shows which mapping is the heap.
		if inHeap < m.StartAddr || inHeap >= m.EndAddr {
			continue
		}
		for region := (m.StartAddr + hugeBytes - 1) &^ (hugeBytes - 1); region+hugeBytes <= m.EndAddr; region += hugeBytes {
			_, _, errno := unix.Syscall(unix.SYS_MINCORE, region, hugeBytes, uintptr(unsafe.Pointer(&pages[0])))
			if errno == 0 && isFull(pages) {
				full[region] = true
			}
		}
	}
	return full
}

// isFull reads what mincore(2) says of a region's pages. Merging a full one adds at most a sixteenth of its size to the process's memory.
func isFull(pages []byte) bool {
	absent := 0
	for _, page := range pages {
		absent += int(^page & 1)
	}
	return absent <= len(pages)/16
}
