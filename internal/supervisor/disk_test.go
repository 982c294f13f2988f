package supervisor

import (
	"io/fs"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"sluice.dev/sluice/internal/supervisor/warm"
)

func TestADiskThatHangsOffersNoRoom(t *testing.T) {
	s := &Supervisor{config: Config{Dir: t.TempDir()}}
	synctest.Test(t, func(t *testing.T) {
		thawed := make(chan struct{})
		start := func() error {
			<-thawed
			return nil
		}
		go s.disk.run(t.Context(), start)
		if s.unlessDiskHangs(start) == nil {
			t.Error("a start that hangs is not refused")
		}
		if free := s.diskFree(); free != 1 {
			t.Errorf("while it hangs, %d bytes are free", free)
		}
		close(thawed)
		synctest.Wait()
		if free := s.diskFree(); free <= 1 {
			t.Errorf("afterwards, %d bytes are free", free)
		}
	})
}

func TestAPulseTellsOfADiskThatStallsOrFails(t *testing.T) {
	for failure, want := range map[syscall.Errno]string{syscall.EIO: "input/output error", syscall.EROFS: "read-only file system", syscall.ENOSPC: "", syscall.ENOENT: ""} {
		synctest.Test(t, func(t *testing.T) {
			s, thawed := &Supervisor{copies: new(warm.Keeper)}, make(chan struct{})
			go s.device.run(t.Context(), func() error {
				<-thawed
				return &fs.PathError{Op: "write", Err: failure}
			})
			time.Sleep(diskRest + time.Second)
			if v, _ := s.pulse(t.Context(), struct{}{}); v.DiskWait != time.Second {
				t.Errorf("a second into a stall, the vitals are %+v", v)
			}
			close(thawed)
			synctest.Wait()
			if v, _ := s.pulse(t.Context(), struct{}{}); v.DiskError != want {
				t.Errorf("after %v, the disk's error is %q", failure, v.DiskError)
			}
		})
	}
}
