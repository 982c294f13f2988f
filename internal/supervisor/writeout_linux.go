package supervisor

import (
	"os"

	"golang.org/x/sys/unix"
)

// writeOut waits until the device has a file's data. Unlike a sync, it does not wait for what others have written.
func writeOut(file *os.File) error {
	return unix.SyncFileRange(int(file.Fd()), 0, 0, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT)
}
