package fleet

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"regexp"
	"slices"
)

// Report is what a comparison has shown before a deploy, which can then accept it by its ID.
// It is bound to no program, since merging a branch makes another.
type Report struct {
	// ID is a digest of the fleet's ID and the Rows, so nobody can give it other rows.
	ID   string       `json:"id"`
	Rows []Acceptance `json:"rows,omitempty"`
}

// reportIDBytes is too many for the author of a preview to find two reports with one ID.
const reportIDBytes = 20

var validReportID = regexp.MustCompile(fmt.Sprintf("^[0-9a-f]{%d}$", 2*reportIDBytes))

// CheckReportID says why a text is no report's ID. An empty one is likely a script's unset variable.
func CheckReportID(id string) error {
	if !validReportID.MatchString(id) {
		return invalid("a report's id has %d hexadecimal digits, as the report prints it: not %.50q", 2*reportIDBytes, id)
	}
	return nil
}

// ReportOf returns the report on the differences that a comparison shows. What is unfinished is left out, since nobody has seen it.
func (f Fleet) ReportOf(c *Comparison) (r Report) {
	r.Rows = rowsOf(cmp.Or(c, &Comparison{}).Differences)
	slices.SortFunc(r.Rows, func(a, b Acceptance) int {
		return cmp.Or(cmp.Compare(a.Route, b.Route), cmp.Compare(a.Path, b.Path), cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.New, b.New))
	})
	sum := sha256.Sum256(fmt.Appendf(nil, "%q %q", f.ID, r.Rows))
	r.ID = hex.EncodeToString(sum[:reportIDBytes])
	return r
}

// Reports has a fleet's latest, the oldest first.
type Reports []Report

// These bound Reports. The newest is kept whatever its size.
const mostReports, mostReportsBytes = 200, 1 << 20

// With returns the reports with r as the newest.
func (all Reports) With(r Report) Reports {
	all = append(slices.DeleteFunc(slices.Clone(all), func(kept Report) bool { return kept.ID == r.ID }), r)
	first, size := len(all)-1, r.size()
	for ; first > 0 && len(all)-first < mostReports; first-- {
		if size += all[first-1].size(); size > mostReportsBytes {
			break
		}
	}
	return all[first:]
}

func (r Report) size() (bytes int) {
	for _, row := range r.Rows {
		bytes += len(`{"route":"","path":"","kind":"","new":""},`) + len(row.Route) + len(row.Path) + len(row.Kind) + len(row.New)
	}
	return bytes
}
