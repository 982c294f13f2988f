package supervisor

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"os"
	"time"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/proc"
	"sluice.dev/sluice/internal/protocol/host"
	"sluice.dev/sluice/internal/protocol/logs"
)

const keptLogBytes = logs.KeptBytes

// trimLog frees all but the end of a log. It leaves a hole, so that the writer
// loses nothing and readers keep their place.
func trimLog(path string) error {
	if info, err := os.Stat(path); err != nil || info.Size() <= keptLogBytes {
		return nil //nolint:nilerr // A log that has been deleted takes no space.
	}
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	size, err := file.Seek(0, io.SeekEnd)
	if err == nil && proc.Discard(file, size-keptLogBytes) != nil {
		err = file.Truncate(0) // The file system cannot make holes.
	}
	return errors.Join(err, file.Close())
}

func (s *Supervisor) logs(ctx context.Context, q host.LogOrder, w io.Writer) error {
	if !validNodeName.MatchString(q.Node) {
		return refuse(http.StatusBadRequest, "%q is not a node's name", q.Node)
	}
	missing := refuse(http.StatusNotFound, "host %s has no log of node %s", s.config.Name, q.Node)
	if !s.belongs(q.Node, q.FleetID) {
		return missing
	}
	file, err := os.Open(s.home(q.Node).log())
	if err != nil {
		return missing
	}
	defer file.Close()
	kept, err := readKept(file)
	if err != nil {
		return err
	}
	if _, err := w.Write(lastLines(kept, q.Lines)); err != nil || !q.Follow {
		return err
	}
	return follow(ctx, w, file, 100*time.Millisecond, func() bool {
		n, process := s.find(q.Node)
		return n != nil && !process.Exited
	})
}

// readKept returns the lines of a log that are kept, and leaves the file at its end.
func readKept(file *os.File) ([]byte, error) {
	size, err := file.Seek(0, io.SeekEnd)
	if err != nil {
		return nil, err
	}
	kept := make([]byte, min(size, keptLogBytes))
	if _, err := file.ReadAt(kept, size-int64(len(kept))); err != nil {
		return nil, err
	}
	if size > keptLogBytes {
		kept = kept[bytes.IndexByte(kept, '\n')+1:]
	}
	return kept, nil
}

// lastLines returns the last count lines of text, or all of it if count is not above zero.
func lastLines(text []byte, count int) []byte {
	if count <= 0 {
		return text
	}
	start := len(bytes.TrimSuffix(text, []byte("\n")))
	for ; count > 0 && start >= 0; count-- {
		start = bytes.LastIndexByte(text[:start], '\n')
	}
	return text[start+1:]
}

// follow copies the rest of a file, and what is added for as long as it is growing.
func follow(ctx context.Context, w io.Writer, file *os.File, poll time.Duration, growing func() bool) error {
	buffer := make([]byte, 256<<10)
	for {
		more := growing()
		// Hiding the file's WriteTo makes the copy use the buffer.
		if _, err := io.CopyBuffer(w, struct{ io.Reader }{file}, buffer); err != nil || !more {
			return err
		}
		if err := clock.Sleep(ctx, clock.System(), poll); err != nil {
			return err
		}
	}
}
