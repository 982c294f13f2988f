package proc

import (
	"os"

	"golang.org/x/sys/unix"
)

// Leash has the kernel kill a process group once the write end of a pipe is closed, as it is when its holder dies. The group
// must keep the read end open. So a process can end another that it may not signal, and that is not its child. See fcntl(2) on F_SETSIG.
func Leash(readEnd *os.File, group int) error {
	for _, setting := range [][2]int{{unix.F_SETOWN, -group}, {unix.F_SETSIG, int(unix.SIGKILL)}, {unix.F_SETFL, unix.O_ASYNC}} {
		if _, err := unix.FcntlInt(readEnd.Fd(), setting[0], setting[1]); err != nil {
			return os.NewSyscallError("fcntl", err)
		}
	}
	return nil
}
