package supervisor

import (
	"testing"
	"testing/synctest"
)

func TestADiskThatHangsOffersNoRoom(t *testing.T) {
	s := &Supervisor{config: Config{Dir: t.TempDir()}}
	synctest.Test(t, func(t *testing.T) {
		thawed := make(chan struct{})
		go s.disk.run(t.Context(), func() { <-thawed })
		start := func() error {
			<-thawed
			return nil
		}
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
