package supervisor

import (
	"bytes"
	"context"
	"errors"
	"io"
	"io/fs"
	"net/http"
	"os"
	"slices"
	"syscall"

	"sluice.dev/sluice/internal/protocol/host"
	"sluice.dev/sluice/internal/protocol/logs"
)

const erasedLine = "(purged)"

func (s *Supervisor) scrub(ctx context.Context, o host.ScrubOrder) error {
	if err := s.admit(o.Order); err != nil {
		return err
	}
	s.seals.drop(errPurged, func(p *seal) bool { return p.fleetID == o.FleetID })
	// Safeguard: a purge that reaches warm copies.
	return errors.Join(s.copies.Erase(ctx, o.FleetID, o.Cells), s.scrubLogs(o), s.scrubFiles(o))
}

// scrubFiles deletes those of the nodes that an order names. An order for all cells takes those of all the fleet's nodes that have exited.
func (s *Supervisor) scrubFiles(o host.ScrubOrder) (err error) {
	for _, n := range s.running() {
		if slices.Contains(o.Nodes, n.Node.Name) {
			return refuse(http.StatusPreconditionFailed, "node %s is still running", n.Node.Name)
		}
	}
	for _, entry := range listDir(s.homes()) {
		if slices.Contains(o.Nodes, entry.name) || len(o.Cells) == 0 && s.belongs(entry.name, o.FleetID) {
			err = errors.Join(err, s.deleteFilesIfExited(entry.name))
		}
	}
	return err
}

// deleteFilesIfExited leaves the node listed, since it may not have been recovered yet.
func (s *Supervisor) deleteFilesIfExited(name string) error {
	n, process := s.find(name)
	if n == nil || !process.Exited {
		return nil
	}
	<-n.exited
	return n.home.deleteFiles()
}

func (s *Supervisor) scrubLogs(o host.ScrubOrder) (err error) {
	doomed := map[string]bool{}
	for _, cell := range o.Cells {
		doomed[cell] = true
	}
	for _, entry := range listDir(s.homes()) {
		if s.belongs(entry.name, o.FleetID) {
			err = errors.Join(err, scrubLog(s.home(entry.name).log(), func(cell string) bool { return len(doomed) == 0 || doomed[cell] }))
		}
	}
	return err
}

// ScrubAll deletes all warm copies and the files of nodes that have exited, and erases the lines about all cells from the logs of all nodes, removed ones included.
func (s *Supervisor) ScrubAll(ctx context.Context) error {
	// Safeguard: no warm copies on a host that was forgotten.
	err := s.copies.EraseAll(ctx)
	for _, entry := range listDir(s.homes()) {
		err = errors.Join(err, scrubLog(s.home(entry.name).log(), anyCell), s.deleteFilesIfExited(entry.name))
	}
	return err
}

func anyCell(string) bool { return true }

// scrubLog overwrites lines where they stand, so that the writer loses nothing and readers keep their place.
func scrubLog(path string, doomed func(cell string) bool) (err error) {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR) {
		return nil
	} else if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	size, err := file.Seek(0, io.SeekEnd)
	if err == nil {
		err = trimLog(path)
	}
	if err != nil {
		return err
	}
	at := max(size-keptLogBytes, 0)
	text, err := io.ReadAll(io.NewSectionReader(file, at, size-at))
	if err != nil {
		return err
	}
	// The first line may have lost the field that names its cell.
	cut, changed := at > 0, false
	for line := range bytes.Lines(text) {
		words := string(bytes.TrimSuffix(line, []byte("\n")))
		if cut || logs.MayBeAboutAnyCell(words) || slices.ContainsFunc(logs.CellsIn(words), doomed) {
			blank := bytes.Repeat([]byte(" "), len(words))
			copy(blank, erasedLine)
			if _, err := file.WriteAt(blank, at); err != nil {
				return err
			}
			changed = true
		}
		at, cut = at+int64(len(line)), false
	}
	if !changed {
		return nil
	}
	return file.Sync()
}
