package supervisor

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestADiskThatHangsOffersNoRoom(t *testing.T) {
	s := &Supervisor{config: Config{Dir: t.TempDir()}}
	synctest.Test(t, func(t *testing.T) {
		thawed := make(chan struct{})
		go s.disk.run(t.Context(), func() { <-thawed })
		time.Sleep(2 * diskPatience)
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
