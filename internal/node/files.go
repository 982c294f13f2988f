package node

import (
	"errors"
	"os"
	"syscall"
	"time"
)

const (
	// A node is short of files if it cannot open sparePipes, and ends once it has been at so many checks in a row.
	sparePipes, shortChecks = 4, 5
	filesCheck              = 2 * time.Second
)

var errNoFiles = errors.New("the process has had no file descriptor to spare for 10 s: the app may be leaking files or connections")

// awaitLackOfFiles returns errNoFiles. Such a node goes on reporting and saving over the connections that it has, so nobody
// would give it up. But it takes no new gateway, and cannot call a successor.
func awaitLackOfFiles() error {
	for short := 0; short < shortChecks; {
		time.Sleep(filesCheck)
		if short++; !isShortOfFiles() {
			short = 0
		}
	}
	return errNoFiles
}

func isShortOfFiles() bool {
	for range sparePipes {
		r, w, err := os.Pipe()
		if err != nil {
			return errors.Is(err, syscall.EMFILE)
		}
		defer r.Close()
		defer w.Close()
	}
	return false
}
