package fleet

import (
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"sluice.dev/sluice/internal/protocol/compare"
	"sluice.dev/sluice/internal/protocol/evidence"
)

// SamplesLost is why a preview that has been idle cannot be compared.
const SamplesLost = "its node has slept or ended, and so has lost its samples: send it requests, and compare it within previews.idle"

// These keep the report on a preview within the 65,536 characters of a pull request's comment.
const (
	mostShownRows, mostShownGaps                  = 100, 40
	longestRoute, longestPath, longestWord, prose = 120, 160, 40, 150
)

// Showable returns a preview's comparison with only the differences that a comment can show exactly. The rest count in More,
// and so no Report accepts them. The preview's code has chosen every text.
func (c Comparison) Showable() *Comparison {
	shown := slices.DeleteFunc(slices.Clone(c.Differences), func(d compare.Difference) bool {
		return !isPlain(d.Route, longestRoute) || !isPlain(d.Path, longestPath) ||
			!isPlain(string(d.Kind), longestWord) || !isPlain(d.Old, longestWord) || !isPlain(d.New, longestWord)
	})
	all := len(c.Differences) + c.More
	c.Differences = shown[:min(len(shown), mostShownRows)]
	c.More, c.Unaccepted = all-len(c.Differences), all
	gaps := slices.Clone(c.Gaps)
	if len(gaps) > mostShownGaps {
		gaps = append(gaps[:mostShownGaps-1], compare.Gap{Route: compare.OtherRoutes, Why: "the report has no room to name them"})
	}
	for i, gap := range gaps {
		gaps[i].Route, gaps[i].Why = evidence.Printable(gap.Route, longestRoute), compare.Skip(evidence.Printable(string(gap.Why), prose))
	}
	c.Gaps, c.Unfinished, c.Omitted = gaps, evidence.Printable(c.Unfinished, 2*prose), evidence.Printable(c.Omitted, 2*prose)
	return &c
}

// isPlain refuses what a reader would not see as it is, such as a line's end or a change of direction.
func isPlain(text string, longest int) bool {
	return len(text) <= longest && utf8.ValidString(text) && !strings.ContainsFunc(text, func(r rune) bool { return !unicode.IsPrint(r) })
}
