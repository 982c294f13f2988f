package direct

import (
	"math/bits"
	"os"
	"runtime"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// mostBytes keeps a call short, since nothing can interrupt it.
const mostBytes = 64 << 10

// NoReadAhead has the kernel read only what is asked of a file. Otherwise it marks pages whose next reader must ask the disk for more,
// even in ReadCached, and that waits while the disk's queue is full.
func NoReadAhead(file *os.File) {
	_ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_RANDOM) // It fails only for what is no file.
}

// ReadAhead asks the disk for some bytes of a file, without marking a page. It waits while the disk's queue is full.
func ReadAhead(file *os.File, offset, length int64) {
	_ = unix.Fadvise(int(file.Fd()), offset, length, unix.FADV_WILLNEED)
}

// ReadCached fills p from a file if the kernel has all of those bytes in memory, and reports whether it has. It waits for no disk.
// It needs Linux 6.5. The file must not be closed meanwhile, and its other readers must use NoReadAhead.
func ReadCached(file *os.File, p []byte, offset int64) bool {
	if len(p) == 0 || len(p) > mostBytes {
		return false
	}
	defer runtime.KeepAlive(file)
	fd := file.Fd()
	// RWF_NOWAIT alone would ask the disk for missing pages, and so wait while the disk's queue is full.
	if !isCached(fd, offset, int64(len(p))) {
		return false
	}
	vector := syscall.Iovec{Base: &p[0]}
	vector.SetLen(len(p))
	low, high := uintptr(offset), uintptr(offset>>(bits.UintSize-1)>>1)
	n, _, errno := syscall.RawSyscall6(unix.SYS_PREADV2, fd, uintptr(unsafe.Pointer(&vector)), 1, low, high, unix.RWF_NOWAIT)
	return errno == 0 && int(n) == len(p)
}

func isCached(fd uintptr, offset, length int64) bool {
	span, page := unix.CachestatRange{Off: uint64(offset), Len: uint64(length)}, int64(os.Getpagesize())
	var pages unix.Cachestat_t
	_, _, errno := syscall.RawSyscall6(unix.SYS_CACHESTAT, fd, uintptr(unsafe.Pointer(&span)), uintptr(unsafe.Pointer(&pages)), 0, 0, 0)
	return errno == 0 && int64(pages.Cache) == (offset+length-1)/page-offset/page+1
}
