package supervisor

import (
	"os"

	"golang.org/x/sys/unix"

	"sluice.dev/sluice/internal/protocol/launch"
)

// newBoxMemory returns what a node gets as launch.BoxFD, or nil if the host cannot make that. The node cannot change its size.
func newBoxMemory() *os.File {
	fd, err := unix.MemfdCreate(launch.BlackBoxFile, unix.MFD_CLOEXEC|unix.MFD_ALLOW_SEALING)
	if err != nil {
		return nil
	}
	file := os.NewFile(uintptr(fd), launch.BlackBoxFile)
	if err = file.Truncate(launch.MaxBoxBytes); err == nil {
		_, err = unix.FcntlInt(file.Fd(), unix.F_ADD_SEALS, unix.F_SEAL_GROW|unix.F_SEAL_SHRINK|unix.F_SEAL_SEAL)
	}
	if err != nil {
		_ = file.Close() // Nothing was written to it.
		return nil
	}
	return file
}
