package role

import (
	"io"
	"os"
	"os/signal"
	"syscall"
)

// collectedOutput returns standard output. If its reader goes away, writes fail and the process lives on.
func collectedOutput() io.Writer {
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE) // Children would inherit signal.Ignore.
	return os.Stdout
}
