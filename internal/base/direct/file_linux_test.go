package direct_test

import (
	"bytes"
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"golang.org/x/sys/unix"

	"sluice.dev/sluice/internal/base/direct"
	"sluice.dev/sluice/internal/base/sparse"
	"sluice.dev/sluice/internal/testkit"
)

// A kernel may drop pages at any time, or lack the calls, so any read may be declined.
func TestACachedReadIsWholeOrDeclined(t *testing.T) {
	content := make([]byte, 100_000)
	rand.Read(content)
	file, err := os.Create(filepath.Join(t.TempDir(), "file"))
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	if _, err := file.Write(content); err != nil {
		t.Fatal(err)
	}
	readAll := func() (read int) {
		for _, offset := range []int{0, 1, 4095, 4096, 50_000, 99_999, 100_000, 200_000} {
			for _, length := range []int{1, 2, 4096, 20_000, 64 << 10} {
				p := make([]byte, length)
				if !direct.ReadCached(file, p, int64(offset)) {
					continue
				}
				if read++; offset+length > len(content) || !bytes.Equal(p, content[offset:offset+length]) {
					t.Errorf("%d bytes at %d are wrong", length, offset)
				}
			}
		}
		return read
	}
	t.Logf("%d reads came from memory", readAll())
	if err := errors.Join(file.Sync(), unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED)); err != nil {
		t.Fatal(err)
	}
	t.Logf("%d did once the pages were dropped", readAll())
}

// diskBytes is how much the calling thread has asked disks for.
func diskBytes(t *testing.T) int64 {
	var usage unix.Rusage
	if err := unix.Getrusage(unix.RUSAGE_THREAD, &usage); err != nil {
		t.Fatal(err)
	}
	return usage.Inblock * 512
}

// An ordinary read has the kernel read ahead, and mark a page. Whoever reads that page then asks the disk for more.
func TestACachedReadAsksNothingOfTheDisk(t *testing.T) {
	const size, piece = 32 << 20, 16 << 10
	path := filepath.Join(t.TempDir(), "file")
	if err := os.WriteFile(path, bytes.Repeat([]byte{1}, size), 0o600); err != nil {
		t.Fatal(err)
	}
	file, err := sparse.Open(path)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	p := make([]byte, piece)
	sparse.ReadCached(file, p, 0) // Its code may have to be read too.
	other := testkit.Must(os.Open(path))
	if err := errors.Join(other.Sync(), unix.Fadvise(int(other.Fd()), 0, 0, unix.FADV_DONTNEED), other.Close()); err != nil {
		t.Fatal(err)
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	for offset := int64(0); offset < size; offset += piece {
		before := diskBytes(t)
		if sparse.ReadCached(file, p, offset) {
			if asked := diskBytes(t) - before; asked > 0 {
				t.Fatalf("the cached read at %d asked the disk for %d bytes", offset, asked)
			}
		} else if _, err := file.ReadAt(p, offset); err != nil {
			t.Fatal(err)
		}
	}
}
