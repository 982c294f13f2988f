package shelf

import (
	"os"

	"golang.org/x/sys/unix"
)

// StartFlush implements Disk.
func (d Dir) StartFlush(name string, offset, length int64) {
	if file, err := os.Open(d.path(name)); err == nil {
		_ = unix.SyncFileRange(int(file.Fd()), offset, length, unix.SYNC_FILE_RANGE_WRITE)
		_ = file.Close()
	}
}
