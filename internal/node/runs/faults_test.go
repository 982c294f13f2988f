package runs_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	. "sluice.dev/sluice/internal/node/nodetest"
)

// Each outside call is counted. A rollout may repeat none, and a crash one for each run.
func TestRunsThroughRandomMovesAndCrashes(t *testing.T) {
	const cells, rounds, faults = 4, 8, 12
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			inWorld(t, func(t *testing.T, w *World, s *service) {
				random := rand.New(rand.NewPCG(seed, 0))
				w.Store.Latency.Store(int64(30 * time.Millisecond))
				var wantNotes, wantOutput []string
				for cell := range cells {
					var calls []string
					wantNotes, wantOutput = nil, nil
					for round := range rounds {
						calls = append(calls, fmt.Sprint("step:", random.IntN(3)), fmt.Sprint("write:w", round), fmt.Sprint("note:", round), fmt.Sprint("sleep:", random.IntN(2)))
						wantNotes, wantOutput = append(wantNotes, fmt.Sprint(round)), append(wantOutput, fmt.Sprint("s", 4*round), fmt.Sprint("w", round))
					}
					r := w.Request(CellName(cell), "/start")
					r.Body = []byte(strings.Join(calls, " "))
					w.Expect(r, "200")
				}
				crashes := 0
				for range faults {
					if time.Sleep(time.Duration(random.IntN(1500)) * time.Millisecond); seed%2 == 1 && random.IntN(3) == 0 {
						crashes++
						crash(w)
					} else {
						rollOut(w)
					}
				}
				w.Store.Latency.Store(0) // A write that sleeps would outlast the test.
				time.Sleep(time.Minute)
				for cell := range cells {
					name := CellName(cell)
					w.Expect(w.Request(name, "/state"), "200 done.")
					w.Expect(w.Script(name, `SELECT group_concat(substr(text, 1, 1), ' ') FROM log`), "200 "+strings.Join(wantNotes, " ")+".")
					w.Expect(w.Script(name, `SELECT group_concat(data, ' ' ORDER BY seq) FROM _sluice_run_items`), "200 "+strings.Join(wantOutput, " ")+".")
				}
				keys := s.seen(&s.keys)
				distinct := len(slices.Compact(slices.Sorted(slices.Values(keys))))
				t.Logf("%d calls of %d steps, through %d rollouts and %d crashes", len(keys), distinct, faults-crashes, crashes)
				if distinct != cells*rounds || len(keys)-distinct > crashes*cells {
					t.Errorf("want %d steps, and at most %d repeats", cells*rounds, crashes*cells)
				}
			})
		})
	}
}
