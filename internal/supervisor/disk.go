package supervisor

import (
	"context"
	"net/http"
	"os"
	"sync/atomic"
	"syscall"
	"time"

	"sluice.dev/sluice/internal/base/clock"
)

// diskPatience is far longer than a busy disk takes to change a file's times.
const diskPatience = 5 * time.Second

// diskWatch notices a disk on which writes hang. A node's start would hang there too, while the supervisor goes on answering.
type diskWatch struct{ hung atomic.Bool }

// run tries write every second, until ctx ends.
func (w *diskWatch) run(ctx context.Context, write func()) {
	for clock.Sleep(ctx, clock.System(), time.Second) == nil {
		overdue := time.AfterFunc(diskPatience, func() { w.hung.Store(true) })
		write()
		overdue.Stop()
		w.hung.Store(false)
	}
}

func (s *Supervisor) watchDisk() {
	s.disk.run(s.ctx, func() { _ = os.Chtimes(s.config.Dir, time.Now(), time.Time{}) }) // A disk that fails says so itself, to each start.
}

// unlessDiskHangs waits for work only while the disk answers. The work goes on regardless, so the node that it starts may turn up as a spare.
func (s *Supervisor) unlessDiskHangs(work func() error) error {
	done := make(chan error, 1)
	go func() { done <- work() }()
	for {
		select {
		case err := <-done:
			return err
		case <-time.After(time.Second):
		}
		if s.disk.hung.Load() {
			return refuse(http.StatusUnprocessableEntity, "the disk of host %s does not answer", s.config.Name)
		}
	}
}

// diskFree is host.State.DiskFree. A disk that hangs has next to nothing to give, since zero means unknown.
func (s *Supervisor) diskFree() int64 {
	if s.disk.hung.Load() {
		return 1
	}
	var disk syscall.Statfs_t
	if syscall.Statfs(s.config.Dir, &disk) != nil {
		return 0
	}
	return int64(disk.Bavail * uint64(disk.Bsize))
}
