package comparison

import (
	"context"

	"sluice.dev/sluice/internal/protocol/compare"
)

// usage asks the set's processes how often their programs spell some words. That is unknown if either is of a Sluice that cannot say.
func (t *trio) usage(ctx context.Context) compare.Usage {
	return func(words []string) []int {
		was, err := t.old.CountWords(ctx, words)
		if err != nil || len(was) != len(words) {
			return nil
		}
		now, err := t.new.CountWords(ctx, words)
		if err != nil || len(now) != len(words) {
			return nil
		}
		for i := range now {
			now[i] -= was[i]
		}
		return now
	}
}
