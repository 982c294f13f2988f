package kernel_test

import (
	"errors"
	"testing"
	"time"

	"sluice.dev/sluice/internal/node/kernel"
	. "sluice.dev/sluice/internal/node/nodetest"
	"sluice.dev/sluice/internal/node/sched"
)

func TestAJobThatIgnoresItsOwnLimitIsSettledThen(t *testing.T) {
	InWorld(t, Scripted(`CREATE TABLE t (v)`), func(t *testing.T, w *World) {
		errSlow, began := errors.New("slow"), time.Now()
		failure, err := kernel.Transact(t.Context(), w.Kernel, sched.Request, "x", kernel.Job[error]{
			Run: func(c *kernel.Call) (error, error) {
				defer c.AbandonAfter(100*time.Millisecond, errSlow)()
				time.Sleep(time.Minute)
				return nil, nil
			},
			Undone: func(_ *kernel.Call, _, failure error) (error, error) { return failure, nil },
		})
		w.Expect(w.Script("x", `SELECT 1`), "200 1.")
		if took := time.Since(began); err != nil || !errors.Is(failure, errSlow) || took > time.Second {
			t.Errorf("the cell was free after %v, with the failure %v and the error %v", took, failure, err)
		}
		time.Sleep(time.Minute)
	})
}
