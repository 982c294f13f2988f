package supervisor

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"sluice.dev/sluice/internal/base/clock"
)

const (
	// diskPatience is far longer than a busy disk takes to change a file's times.
	diskPatience = 5 * time.Second
	diskRest     = 500 * time.Millisecond
)

// diskWatch times a small write, again and again.
type diskWatch struct {
	mu sync.Mutex
	// began is when the write under way did, or zero. took is the sum of the earlier ones' times, and err is how the last ended.
	began time.Time
	took  time.Duration
	err   error
}

// run keeps trying write until ctx ends.
func (w *diskWatch) run(ctx context.Context, write func() error) {
	for clock.Sleep(ctx, clock.System(), diskRest) == nil {
		w.mu.Lock()
		w.began = time.Now()
		w.mu.Unlock()
		err := write()
		w.mu.Lock()
		w.began, w.took, w.err = time.Time{}, w.took+time.Since(w.began), err
		w.mu.Unlock()
	}
}

// underWay is how long the present write has taken. The caller has the lock.
func (w *diskWatch) underWay() time.Duration {
	if w.began.IsZero() {
		return 0
	}
	return time.Since(w.began)
}

func (w *diskWatch) hangs() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.underWay() >= diskPatience
}

func (w *diskWatch) waited() time.Duration {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.took + w.underWay()
}

// fault leaves out the errors of a disk that is only full or has been wiped.
func (w *diskWatch) fault() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	if errno, _ := errors.AsType[syscall.Errno](w.err); errno == syscall.EIO || errno == syscall.EROFS {
		return errno
	}
	return nil
}

// watchDisk notices a file system on which writes hang. A node's start would hang there too, while the supervisor goes on answering.
func (s *Supervisor) watchDisk() {
	s.disk.run(s.ctx, func() error { return os.Chtimes(s.config.Dir, time.Now(), time.Time{}) })
}

// watchDevice notices a disk that stalls or fails, by a write that goes all the way to it.
func (s *Supervisor) watchDevice() {
	s.device.run(s.ctx, func() error {
		file, err := os.OpenFile(filepath.Join(s.OwnDir(), "probe"), os.O_WRONLY|os.O_CREATE, 0o600)
		if err != nil {
			return err
		}
		_, err = file.Write([]byte{0})
		return errors.Join(err, writeOut(file), file.Close())
	})
}

// DiskFault returns the error with which the host's disk fails, if it does.
func (s *Supervisor) DiskFault() error { return cmp.Or(s.device.fault(), s.disk.fault()) }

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
		if s.disk.hangs() {
			return refuse(http.StatusUnprocessableEntity, "the disk of host %s does not answer", s.config.Name)
		}
	}
}

// diskFree is host.State.DiskFree. A disk that hangs has next to nothing to give, since zero means unknown.
func (s *Supervisor) diskFree() int64 {
	if s.disk.hangs() {
		return 1
	}
	var disk syscall.Statfs_t
	if syscall.Statfs(s.config.Dir, &disk) != nil {
		return 0
	}
	return int64(disk.Bavail * uint64(disk.Bsize))
}
