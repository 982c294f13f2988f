// Package redact takes the names of cells out of what the controller has written for people. It does no I/O.
//
// Such text names a cell in one of two ways: cell "NAME", or cells such as "NAME", "NAME". The labels of a check's series may do so too.
package redact

import (
	"regexp"
	"slices"
	"strconv"
	"strings"

	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/evidence"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/keyspace"
)

const quotedName = `"(?:[^"\\]|\\.)*"`

var (
	quoted = regexp.MustCompile(quotedName)
	// listed is a name, or what an earlier purge has left of one.
	listed  = `(?:` + quotedName + `|` + regexp.QuoteMeta(purged) + `)`
	mention = regexp.MustCompile(`\bcell(?:s such as)? ` + listed + `(?:, ` + listed + `)*`)
	// series is as a check's answer quotes one: is 5 for errors{cell="NAME"}. The answer may have been cut anywhere.
	// A monitor's own error or warning can quote series in any form, up to the text's end.
	series = regexp.MustCompile(`\bis \S+ for [^\s{]*\{(?:` + quotedName + `|[^"}])*(?:\}|(?s:.*))|\b(?:Prometheus answered \d+|only part of its data): (?s:.*)`)
	label  = regexp.MustCompile(quotedName + `|"(?s:.*)`)
)

const (
	// stemBytes is less than any text cuts a name to.
	stemBytes = 90
	// mostNames bounds the memory of Names.
	mostNames = 1 << 16
	purged    = evidence.Purged
)

// without also drops what a cell that it hides has logged.
func without(text, instead string, hides func(name string) bool) string {
	hidden := mention.ReplaceAllStringFunc(text, func(names string) string {
		return quoted.ReplaceAllStringFunc(names, func(q string) string {
			if name, err := strconv.Unquote(q); err != nil || !hides(name) {
				return q
			}
			return instead
		})
	})
	if hidden != text {
		hidden, _, _ = strings.Cut(hidden, "; logged: ")
	}
	return series.ReplaceAllStringFunc(hidden, func(labels string) string {
		return label.ReplaceAllStringFunc(labels, func(q string) string {
			if value, err := strconv.Unquote(q); err == nil && !hides(value) {
				return q
			}
			return instead // What is left of a label that was cut could be anyone's name.
		})
	})
}

// Names has cells that have lately been purged. The zero value has none.
type Names struct {
	whole, stems map[string]bool
	// printed has each name as it is before a mask or a cut, and fits what has been found out about masked ones.
	printed []string
	fits    map[string]bool
}

func stem(name string) string {
	name = evidence.Printable(name, keyspace.MaxNameBytes)
	return name[:min(len(name), stemBytes)]
}

// Add may forget the names of earlier calls.
func (n *Names) Add(cells []string) {
	if n.whole == nil || len(n.whole) > mostNames {
		n.whole, n.stems, n.printed = map[string]bool{}, map[string]bool{}, nil
	}
	n.fits = map[string]bool{}
	for _, cell := range cells {
		if !n.whole[cell] {
			n.whole[cell], n.printed = true, append(n.printed, evidence.Printable(cell, keyspace.MaxNameBytes))
			n.stems[stem(cell)] = true
			n.stems[stem(evidence.Example{Cells: []string{cell}}.Clean(strings.Clone).Cells[0])] = true
		}
	}
}

// has reports whether a text's spelling of a name may stand for one of the cells. The secrets that it was masked with may be long gone.
func (n *Names) has(shown string) bool {
	if n.stems[stem(shown)] {
		return true
	}
	parts := unmaskedParts(shown)
	if parts == nil || len(n.printed) == 0 {
		return false
	}
	fits, known := n.fits[shown]
	if !known {
		fits = slices.ContainsFunc(n.printed, func(name string) bool { return hasParts(name, parts) })
		if len(n.fits) < mostNames {
			n.fits[shown] = fits
		}
	}
	return fits
}

// Text returns text without the names.
func (n *Names) Text(text string) string {
	if len(n.stems) == 0 {
		return text
	}
	return without(text, purged, n.has)
}

// Events takes the names out of events. Each still says who did what, and when.
func (n *Names) Events(events []fleet.Event) {
	for i := range events {
		e := &events[i]
		if e.Message = n.Text(e.Message); n.whole[e.Cell] {
			e.Message, e.Cell = e.Message+" "+purged, ""
		}
	}
}

// Fleet returns f without the names in its verdicts, and in the failures of its migration job.
func (n *Names) Fleet(f fleet.Fleet) fleet.Fleet { return fleetWithout(f, n.has) }

// Nameless is Names.Fleet as if every cell had been purged.
func Nameless(f fleet.Fleet) fleet.Fleet { return fleetWithout(f, func(string) bool { return true }) }

// NamelessText is a text without the name of any cell, or what one has logged.
func NamelessText(text string) string {
	return without(text, "(see the events)", func(string) bool { return true })
}

func fleetWithout(f fleet.Fleet, hides func(name string) bool) fleet.Fleet {
	f.Progress = f.Progress.EditVerdicts(func(s fleet.State) string { return without(s.Verdict, purged, hides) })
	if f.Migration != nil {
		job := *f.Migration
		job.Failures = slices.Clone(job.Failures)
		for i, failure := range job.Failures {
			if hides(failure.Cell) {
				job.Failures[i] = control.CellFailure{Cell: purged, Cause: "it has been erased since"}
			}
		}
		f.Migration = &job
	}
	return f
}
