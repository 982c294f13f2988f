package fleet

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"
)

// This file refuses a watch that ends before a query has seen it. rate(errors[5m]) spreads what ten seconds have brought over five
// minutes, and those ten seconds may have had no scrape at all.

const quotedText = `"(?:\\.|[^"\\])*"|'(?:\\.|[^'\\])*'|` + "`[^`]*`"

var (
	// rangePattern finds a query's ranges, each with its labels and its offset. It also matches strings and comments, to pass over them.
	rangePattern = regexp.MustCompile(quotedText + `|#.*|(\{(?:` + quotedText + `|[^}"'])*\})?\s*\[([^\]:]*)[^\]]*\](\s*offset\b)?`)
	// durationPattern matches one part of a duration such as 1h30m. A bare number is seconds.
	durationPattern = regexp.MustCompile(`([0-9.]+)(ms|[smhdwy]|)`)
	durationUnits   = map[string]time.Duration{
		"": time.Second, "ms": time.Millisecond, "s": time.Second, "m": time.Minute, "h": time.Hour, "d": 24 * time.Hour, "w": 7 * 24 * time.Hour, "y": 365 * 24 * time.Hour,
	}
)

// longestRange returns how far back a query looks at the new release, and that range as it is written.
// A range with an offset, or of the previous release alone, is about the past, which no watch adds to.
func longestRange(query string) (longest time.Duration, written string) {
	const century = 100 * 365 * 24 * time.Hour
	for _, match := range rangePattern.FindAllStringSubmatch(query, -1) {
		labels, text, offset := match[1], strings.TrimSpace(match[2]), match[3]
		if offset != "" || strings.Contains(labels, "{previous}") && !strings.Contains(labels, "{release}") {
			continue
		}
		var length float64
		for _, part := range durationPattern.FindAllStringSubmatch(text, -1) {
			count, _ := strconv.ParseFloat(part[1], 64) // Prometheus refuses what is no number, and that holds the rollout.
			length += count * float64(durationUnits[part[2]])
		}
		if d := time.Duration(min(length, float64(century))); d > longest {
			longest, written = d, text
		}
	}
	return longest, written
}

// watchProblem says why a stop's watch is too short for the checks, or is empty.
func (p Policy) watchProblem(watch time.Duration) string {
	for _, c := range p.Checks {
		if needed, written := longestRange(c.Prometheus.Query); watch < needed {
			return fmt.Sprintf("want a watch of at least %s: that is the range in the query of %s, and a shorter watch would end before the query has seen the release", written, c.Label())
		}
	}
	return ""
}
