package replay

import (
	"regexp"
	"slices"
	"strings"

	"sluice.dev/sluice/internal/protocol/compare"
)

// Verdict says how the app has done on a sample, beside the old release.
type Verdict string

// The verdicts.
const (
	Same    Verdict = "same"
	Differs Verdict = "differs"
	Unknown Verdict = "unknown"
)

// Result is what came of one sample.
type Result struct {
	Sample  string  `json:"sample"`
	Route   string  `json:"route"`
	Cell    string  `json:"cell"`
	Verdict Verdict `json:"verdict"`
	// Why explains Unknown.
	Why         string               `json:"why,omitempty"`
	Differences []compare.Difference `json:"differences,omitempty"`
	// OtherValues has the paths at which only a value differs, and the release that was held did not.
	// The old release ran at another time and with other secrets, so those decide nothing.
	OtherValues []string        `json:"otherValues,omitempty"`
	Old         compare.Account `json:"old,omitzero"`
	New         compare.Account `json:"new,omitzero"`
}

func (s Sample) unknown(why string) Result {
	return Result{Sample: s.Name, Route: s.example.Differences[0].Route, Cell: s.example.Cell, Verdict: Unknown, Why: why}
}

// judge compares an outcome with the old release's saved ones.
func (s Sample) judge(got compare.Outcome) Result {
	runs, r := s.replay.Runs, s.unknown("")
	held := differencesOf(runs)
	runs.New = got
	r.Old, r.New = compare.Accounts(runs.Old, got)
	for _, d := range differencesOf(runs) {
		if d.Kind == compare.Value && !slices.ContainsFunc(s.example.Differences, func(saved compare.Difference) bool { return overlap(saved, d) }) {
			r.OtherValues = append(r.OtherValues, d.Path)
			continue
		}
		d.Route = r.Route
		r.Differences = append(r.Differences, d)
	}
	// Some kinds take more than one event, or the old release's own process.
	unseen := slices.IndexFunc(s.example.Differences, func(saved compare.Difference) bool {
		return !slices.ContainsFunc(held, func(d compare.Difference) bool { return overlap(saved, d) })
	})
	switch seen := runs.Compare(anyWord); {
	case len(r.Differences) > 0:
		r.Verdict = Differs
	case got.Skip == compare.CellUnread:
		r.Why = "its cell cannot be read, or the app has asked another cell a question that the sample has no answer to"
	case !seen.Compared && (seen.Skip != compare.NeedsNetwork || len(held) == 0):
		r.Why = string(seen.Skip)
	case unseen >= 0:
		r.Why = "one run of the event does not show its difference at " + s.example.Differences[unseen].Path
	default:
		r.Verdict = Same
	}
	return r
}

// anyWord shows every key, since the person has the cell anyway.
func anyWord(string) bool { return true }

func differencesOf(runs compare.Runs) []compare.Difference {
	all := compare.Findings{"": {Compared: 1}}
	for _, c := range runs.Compare(anyWord).Counts {
		if c.Differed > 0 {
			c.Proven = 1
			all[""].Counts = append(all[""].Counts, c)
		}
	}
	return all.Differences()
}

// overlap reports whether a difference is at or within the path of a saved one, in which a star hides a word.
func overlap(saved, d compare.Difference) bool {
	pattern := "^" + strings.ReplaceAll(regexp.QuoteMeta(saved.Path), `\*`, `[^.]+`) + `($|[.\[])`
	matches, _ := regexp.MatchString(pattern, d.Path) // It fails only for a path that is no text, and that matches nothing.
	return matches
}
