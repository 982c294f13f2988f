package link

import (
	"strconv"
	"testing"
	"testing/synctest"
	"time"
)

func TestBodiesWaitUnreadOnceTheirKindHasUsedItsMemory(t *testing.T) {
	for name, c := range map[string]struct {
		bytes, otherKind int64
		atOnce           int
	}{
		"long":     {bytes: LargeBytes, otherKind: 8e6, atOnce: 8},
		"large":    {bytes: 8 << 20, otherKind: LargeBytes, atOnce: 3},
		"oversize": {bytes: 64 << 20, otherKind: 8e6, atOnce: 1},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				const sent = 12
				in, reading := newIntake(64<<20), make(chan func(), sent)
				for cell := range sent {
					go func() {
						release, err := in.await(t.Context(), strconv.Itoa(cell), c.bytes)
						if err != nil {
							t.Error(err)
							release = func() {}
						}
						reading <- release
					}()
				}
				synctest.Wait()
				if len(reading) != c.atOnce {
					t.Errorf("%d bodies are read at once", len(reading))
				}
				if _, err := in.await(t.Context(), "other", c.otherKind); err != nil {
					t.Errorf("a body of another kind was kept out: %v", err)
				}
				for range sent {
					(<-reading)()
				}
			})
		})
	}
}

func TestABodyThatIsRefusedHoldsNoMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		in := newIntake(64 << 20)
		var releases []func()
		for cell := range 3 {
			release, err := in.await(t.Context(), strconv.Itoa(cell), 8<<20)
			if err != nil {
				t.Fatal(err)
			}
			releases = append(releases, release)
		}
		began := time.Now()
		if _, err := in.await(t.Context(), "late", 64<<20); err == nil || time.Since(began) != memoryWait {
			t.Fatalf("after %v: %v", time.Since(began), err)
		}
		for _, release := range releases {
			release()
		}
		if _, err := in.await(t.Context(), "late", 64<<20); err != nil {
			t.Error(err)
		}
	})
}
