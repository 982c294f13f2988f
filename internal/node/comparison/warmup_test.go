package comparison_test

import (
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	. "sluice.dev/sluice/internal/node/nodetest"
	"sluice.dev/sluice/internal/protocol/evidence"
)

// coldAtFirst fails so many requests in each process.
func coldAtFirst(calls int64, answer string) func() App {
	return func() App {
		var had atomic.Int64
		return answering(func(*http.Request) string {
			if had.Add(1) <= calls {
				panic("the cache is empty")
			}
			return answer
		})
	}
}

func TestSealedProcessesGetTheTimeToWarmUpThatTheHolderNeeded(t *testing.T) {
	for name, c := range map[string]struct {
		warmedUp    bool
		answer      string
		owed, found []string
	}{
		"a sound release":        {warmedUp: true, answer: `{"n":1}`},
		"one that differs":       {warmedUp: true, answer: `{"n":2}`, found: []string{"GET /: body.n: value"}},
		"a holder that had none": {answer: `{"n":1}`, owed: []string{"GET /"}},
	} {
		t.Run(name, func(t *testing.T) {
			th := NewTheatre(t, coldAtFirst(0, `{"n":1}`)(), keepingSamples)
			for i, ending := range []evidence.Ending{evidence.Failure, evidence.Failure, evidence.Failure, evidence.Success} {
				if c.warmedUp {
					th.Old.Kernel.Evidence.Add(&evidence.Call{Route: "GET /first", Cell: "ada", At: time.Duration(i) * 10 * time.Second, Ending: ending})
				}
			}
			th.Must(http.MethodGet, "ada", "/", "")
			Eventually(t, "the request is a sample", func() bool { return th.Old.Comparison.SampledCells()["ada"] })
			found := await(th, supervised(th, coldAtFirst(2, `{"n":1}`), coldAtFirst(3, c.answer)), ended)
			if !slices.Equal(found.Owed, c.owed) || !slices.Equal(spots(found), c.found) || c.warmedUp != (found.WarmUp == 20*time.Second) {
				t.Errorf("it owes %q, has found %q, and tells of a warm-up of %v", found.Owed, spots(found), found.WarmUp)
			}
		})
	}
}
