package bench

import (
	"fmt"
	"io"
	"math"
	"strconv"
	"strings"

	"sluice.dev/sluice/internal/bench/check"
	"sluice.dev/sluice/internal/bench/plot"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/store"
)

// Report is the outcome of a run.
type Report struct {
	Workload Workload `json:"workload"`
	Results  []Result `json:"results"`
	// Verdict covers every request since the seeding, those of earlier runs included.
	Verdict check.Verdict `json:"verdict"`
}

// Result is what one step measured.
type Result struct {
	Step    string   `json:"step"`
	Figures []Figure `json:"figures"`
	// Failures has the commonest reasons why requests failed.
	Failures []string `json:"failures,omitempty"`
	// Misses has the reasons why the figures do not count.
	Misses []string `json:"misses,omitempty"`
	// StoppedFor is the reason that the status gave for stopping a bad release.
	StoppedFor string `json:"stoppedFor,omitempty"`
	// Trace is the controller's account of a rollout's time.
	Trace *fleet.Trace `json:"trace,omitempty"`
	// Store is all that the store did while the step was measured.
	Store []store.Row `json:"store,omitempty"`
	// Bill prices that, if the traffic was steady.
	Bill  *Bill       `json:"bill,omitempty"`
	Chart *plot.Chart `json:"-"`
}

// Figure is one measurement. Its name ends in its unit, if it has one.
type Figure struct {
	Name     string  `json:"name"`
	Label    string  `json:"label"`
	Value    float64 `json:"value"`
	Headline bool    `json:"-"`
}

func (r *Result) add(name, label string, value float64) {
	if !math.IsNaN(value) && !math.IsInf(value, 0) {
		r.Figures = append(r.Figures, Figure{Name: name, Label: label, Value: value})
	}
}

func (r *Result) headline(name, label string, value float64) {
	before := len(r.Figures)
	if r.add(name, label, value); len(r.Figures) > before {
		r.Figures[before].Headline = true
	}
}

func (r *Result) missf(format string, args ...any) {
	r.Misses = append(r.Misses, fmt.Sprintf(format, args...))
}

// Figure returns the value of the first figure of that name in any step, or zero.
func (r Report) Figure(name string) float64 {
	for _, result := range r.Results {
		for _, figure := range result.Figures {
			if figure.Name == name {
				return figure.Value
			}
		}
	}
	return 0
}

// Print writes the result as a table.
func (r Result) Print(w io.Writer) {
	fmt.Fprintf(w, "\n%s\n", r.Step)
	for _, f := range r.Figures {
		unit := map[string]string{"s": " s", "ms": " ms", "us": " µs", "mb": " MB"}[f.Name[strings.LastIndexByte(f.Name, '_')+1:]]
		if strings.Contains(f.Name, "_per_") {
			unit = ""
		}
		fmt.Fprintf(w, "  %-48s %12s%s\n", f.Label, grouped(f.Value), unit)
	}
	if r.Trace != nil && len(r.Trace.Checks) > 0 {
		fmt.Fprintf(w, "    trace: %s\n", r.Trace.Rehearsal())
	}
	if r.Trace != nil && r.Trace.Steps > 0 {
		fmt.Fprintf(w, "    trace: %s\n", r.Trace.MeanStep())
		for _, step := range r.Trace.Slowest {
			fmt.Fprintf(w, "    trace: %s\n", step)
		}
	}
	for _, row := range r.Store {
		fmt.Fprintf(w, "    store: %-8s %-8s %9d requests %10.2f MB\n", row.Op, row.Kind, row.Requests, float64(row.BytesIn+row.BytesOut)/1e6)
	}
	if r.Bill != nil {
		r.Bill.print(w)
	}
	for _, failure := range r.Failures {
		fmt.Fprintf(w, "  failed %s\n", failure)
	}
	for _, miss := range r.Misses {
		fmt.Fprintf(w, "  DOES NOT COUNT: %s\n", miss)
	}
}

// Checked says in a sentence what the verdict rests on.
func (r Report) Checked() string {
	return fmt.Sprintf("Checked %s requests and %s socket messages on %s cells",
		grouped(float64(r.Verdict.Requests)), grouped(float64(r.Verdict.Messages)), grouped(float64(r.Verdict.Cells)))
}

// Line sums up the run for scripts.
func (r Report) Line() string {
	line, counts, promises := "RESULT "+r.Workload.Name, true, "held"
	for _, result := range r.Results {
		step := " step=" + result.Step
		for _, f := range result.Figures {
			if f.Headline {
				line, step = line+step+" "+f.Name+"="+rounded(f.Value), ""
			}
		}
		if result.Bill != nil {
			line += result.Bill.fields()
		}
		counts = counts && len(result.Misses) == 0
	}
	if r.Verdict.Err() != nil {
		counts, promises = false, "BROKEN"
	}
	return fmt.Sprintf("%s counts=%v promises=%s", line, counts, promises)
}

// rounded keeps about three significant digits, and every digit before the point.
func rounded(value float64) string {
	decimals := 2
	switch size := math.Abs(value); {
	case size >= 100 || value == math.Trunc(value):
		decimals = 0
	case size >= 10:
		decimals = 1
	}
	return strconv.FormatFloat(value, 'f', decimals, 64)
}

// grouped is rounded with commas between the thousands.
func grouped(value float64) string {
	text := rounded(value)
	for i := len(text) - 3; math.Abs(value) >= 1000 && i > 0 && text[i-1] != '-'; i -= 3 {
		text = text[:i] + "," + text[i:]
	}
	return text
}
