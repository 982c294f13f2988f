//go:build linux

package heavy

import (
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

var (
	cellMB  = flag.Int("cell-mb", 1000, "how many `MB` of rows the large cell gets")
	diskGiB = flag.Int("disk-gib", 16, "its node's limits.disk")
)

const rowBytes, rowsInACommit = 4000, 4000

func serveALargeCell(b *testing.B, memory string) *fleet {
	return serve(b, fmt.Sprintf("nodes: 1\nlimits: {cell: %dGiB, disk: %dGiB, memory: %s}", min(*cellMB/1000+1, 16), *diskGiB, memory))
}

// grow adds random rows, in one commit of 16 MB after another.
func (f *fleet) grow() (commits *tally) {
	commits = new(tally)
	for range *cellMB * 1e6 / (rowBytes * rowsInACommit) {
		commits.time(func() error {
			_, err := f.call(http.MethodPost, fmt.Sprintf("/large/add?rows=%d&bytes=%d", rowsInACommit, rowBytes))
			return err
		})
	}
	return commits
}

// BenchmarkALargeCell times 20 small writes a second to a cell while it grows, is inspected, gets a new release and moves to another host.
func BenchmarkALargeCell(b *testing.B) {
	f, rows := serveALargeCell(b, "2GiB"), 0
	measure := func(name string, work func()) {
		writes, took := during(work, 20, func() error {
			_, err := f.call(http.MethodPost, "/large"+smallWrite)
			return err
		})
		fmt.Printf("%-7s %5.1f s; writes: %v\n", name, took.Seconds(), writes)
		rows += writes.succeeded()
		if last, err := f.call(http.MethodGet, "/large/last"); last != rows {
			b.Fatalf("the cell has %d rows, and %d were saved: %v", last, rows, err)
		}
	}
	measure("growth", func() {
		commits := f.grow()
		rows += commits.succeeded() * rowsInACommit
		fmt.Printf("commits of 16 MB: %v; the node's peak: %d MB\n", commits, f.peakMB(f.holder()))
	})
	measure("inspect", func() { f.Run("cell", "inspect", fleetName, "large") })
	measure("rollout", f.rollOut)
	measure("drain", func() {
		_, err := f.Rig.Run(b.Context(), "drain", f.holder().Host, "--wait")
		f.Must(err)
	})
}

// BenchmarkAColdScan reads all of a cell that is on its node's disk, with and without the kernel's cache.
func BenchmarkAColdScan(b *testing.B) {
	f := serveALargeCell(b, "256MiB") // The node's own cache must not hold the cell.
	rows := f.grow().succeeded() * rowsInACommit
	time.Sleep(20 * time.Second) // Merges follow the growth.
	scan := func() float64 {
		began := time.Now()
		if found, err := f.call(http.MethodGet, fmt.Sprint("/large/scan?rows=", rows)); found != rows {
			b.Fatalf("a scan found %d rows of %d: %v", found, rows, err)
		}
		return time.Since(began).Seconds()
	}
	for range 3 {
		f.Must(filepath.WalkDir(f.holder().Dir, uncache))
		fmt.Printf("from the disk %.2f s, from the kernel's cache %.2f s\n", scan(), scan())
	}
}

func uncache(path string, entry fs.DirEntry, err error) error {
	if err != nil || !entry.Type().IsRegular() {
		return err
	}
	file, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return errors.Join(file.Sync(), unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED), file.Close())
}
