package up

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"time"

	"sluice.dev/sluice/internal/store/disk"
)

// slowStart is how long a start may take before the operator is told what its processes wait for.
const slowStart = 15 * time.Second

// checkRoom fails if a store would take no write, since no role could then join.
func checkRoom(stores []*member) error {
	for _, m := range stores {
		err := disk.CheckRoom(m.dir)
		if errors.Is(err, fs.ErrNotExist) { // The store is yet to make it.
			err = disk.CheckRoom(filepath.Dir(m.dir))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func tellOfSlowStart(w io.Writer, members []*member) {
	text := fmt.Sprintf("The cluster is not ready after %s. Its processes last said:\n", slowStart)
	for _, m := range members {
		if said := lastLine(m.log); len(said) > 0 {
			text += fmt.Sprintf("%s: %s\n", m.name, said)
		}
	}
	fmt.Fprint(w, text)
}
