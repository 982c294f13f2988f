package sim

import (
	"context"
	"log/slog"
	"strings"
	"testing"
	"time"

	"sluice.dev/sluice/internal/sim/world"
)

func TestAFencedNodeTakesNoReplacedCatalogForDamage(t *testing.T) {
	var log strings.Builder
	tune := func(s *simulation) {
		s.log, s.tuning.SweepGrace = slog.New(slog.NewTextHandler(&log, nil)), 15*time.Second
	}
	playTuned(t, tune, func(s *script) {
		s.Run(10 * time.Second)
		s.writeMany(s.a, 60)
		s.pass(s.a, s.b, false)
		s.Run(10 * time.Second)
		catalog := s.archivesOf(s.leases(0)[0])[0]

		// Node b is cut off as its compaction asks for the catalog. That request is the first to get through again.
		var back time.Duration
		s.rules = append(s.rules, func(m world.Message, f *world.Fate) {
			if matches(m, s.b, "GET", catalog) {
				if back == 0 {
					back = s.Now() + 50*time.Second
				}
				f.There = max(f.There, back-s.Now())
			} else if m.From == s.b.Process && back != 0 {
				f.There = max(f.There, back+time.Second-s.Now())
			}
		})
		for s.count(s.b, "GET", catalog) == 0 {
			write := s.write(s.b)
			s.RunUntil(time.Second, func() bool { return len(write) > 0 })
			s.Run(50 * time.Millisecond)
		}
		s.must(s.wait(s.recover(s.b, s.c)))
		s.Run(10 * time.Second)
		s.writeMany(s.c, 100)
		s.Run(back - s.Now() - time.Second)
		if _, err := s.objects.Get(context.Background(), catalog); err == nil {
			t.Fatal("the next holder has not replaced the catalog")
		}
		if s.Run(10 * time.Second); strings.Contains(log.String(), "damaged") {
			t.Errorf("nothing is damaged, but the nodes logged:\n%s", &log)
		}
	})
}

func init() {
	const safeguard = "no damage is reported by a fenced node"
	mutants = append(mutants, removal{safeguard, "fenced != nil", "fenced != nil && false"})
	scripted[safeguard] = "TestAFencedNodeTakesNoReplacedCatalogForDamage"
}
