package parent

import (
	"io"
	"os"
	"slices"
	"syscall"
)

// Keepsake has the helper save a file in memory when its child has ended, before it saves the status. So the child
// can keep notes that outlive it, and never wait for a disk. The zero Keepsake saves nothing.
type Keepsake struct {
	// FD is the child's descriptor for the file in memory.
	FD int
	// Path is a file that the child has made. It is overwritten, and keeps its length.
	Path string
}

// save does nothing if the child has left the memory blank. A child may have put anything at Path, so no link is followed.
func (k Keepsake) save(memory *os.File) {
	file, err := os.OpenFile(k.Path, os.O_WRONLY|syscall.O_NOFOLLOW|syscall.O_NONBLOCK, 0)
	if err != nil {
		return
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil || !info.Mode().IsRegular() {
		return
	}
	notes, err := io.ReadAll(io.NewSectionReader(memory, 0, info.Size()))
	if err == nil && slices.ContainsFunc(notes, func(b byte) bool { return b != 0 }) {
		_, _ = file.WriteAt(notes, 0) // The file then keeps what the child wrote there.
	}
}
