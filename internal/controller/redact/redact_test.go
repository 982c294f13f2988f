package redact

import (
	"bytes"
	"log/slog"
	"strings"
	"testing"
	"time"

	"sluice.dev/sluice/internal/controller/observe"
	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/evidence"
	"sluice.dev/sluice/internal/protocol/fleet"
)

func TestTheLabelsOfAChecksSeriesNameNoCellHoweverTheyAreCut(t *testing.T) {
	const answer = `errors is 5 for app:errors{a="x\"} ", cell="marker", zone="west"}, above its max of 1`
	var names Names
	names.Add([]string{"marker"})
	for length := range len(answer) + 1 {
		verdict := "release 2 is bad: checks: " + answer[:length] + "…"
		if told := NamelessText(verdict) + names.Text(verdict); strings.Contains(told, `"mar`) {
			t.Errorf("%s became %s", verdict, told)
		}
	}
	if got, want := names.Text(answer), strings.Replace(answer, `"marker"`, purged, 1); got != want {
		t.Errorf("after a purge it is %s", got)
	}
}

func TestAMonitorsOwnWordsNameNoCellHoweverTheyAreCut(t *testing.T) {
	const words = `found duplicate series for the match group {cell="marker"} on the right hand-side: [{cell="marker", node="a"}]`
	var names Names
	names.Add([]string{"marker"})
	for _, start := range []string{"errors has no value: Prometheus answered 422: ", "errors has only part of its data: "} {
		for length := range len(words) + 1 {
			held := "release 2 is held: " + start + words[:length] + "…"
			if told := NamelessText(held) + names.Text(held); strings.Contains(told, `"mar`) {
				t.Errorf("%s became %s", held, told)
			}
		}
		if got, want := names.Text(start+words), start+strings.ReplaceAll(words, `"marker"`, purged); got != want {
			t.Errorf("after a purge it is %s", got)
		}
	}
}

func TestOnlyPurgedNamesLeaveEventsAndVerdicts(t *testing.T) {
	long := strings.Repeat("marker\t\"é", 25)
	var names Names
	names.Add([]string{"marker", long})
	shown := evidence.Example{Cells: []string{long}}.Clean(func(s string) string { return s }).Cells[0]
	events := []fleet.Event{
		{Message: "ada: cell query", Cell: "marker"},
		{Message: observe.Describe(control.Suspension{Cell: long, Left: time.Minute})},
		{Message: control.Failure{Cell: shown, Cause: "it hangs"}.String()},
	}
	names.Events(events)
	for _, e := range events {
		if text := e.Text(); strings.Contains(text, "marker") || !strings.Contains(text, purged) {
			t.Errorf("an event says %s", text)
		}
	}

	const verdict, other = `errors; in cells such as "bob", "marker"; logged: private`, `errors; in cell "markers"; logged: why`
	before := fleet.Fleet{Progress: fleet.Progress{States: []fleet.State{{Release: 1, Verdict: verdict}, {Release: 2, Verdict: other}}}}
	after, want := names.Fleet(before), `errors; in cells such as "bob", (purged)`
	if after.Progress.Verdict(1) != want || after.Progress.Verdict(2) != other || before.Progress.Verdict(1) != verdict {
		t.Errorf("%+v became %+v", before, after)
	}
	if got := Nameless(before).Progress.Verdict(2); got != "errors; in cell (purged)" {
		t.Errorf("a record without names has %q", got)
	}
}

func TestTheLogNamesNoCell(t *testing.T) {
	var log bytes.Buffer
	Log(slog.New(slog.NewTextHandler(&log, nil))).With("fleet", "notes").Info(`release 2 is bad; in cell "marker"; logged: private`)
	if got := log.String(); strings.Contains(got, "marker") || strings.Contains(got, "private") || !strings.Contains(got, "release 2 is bad") {
		t.Errorf("the log has %s", got)
	}
}

func TestAVerdictsCellsCanBePurgedInAnyOrder(t *testing.T) {
	for _, order := range []string{"abc", "acb", "bac", "bca", "cab", "cba"} {
		verdict := `errors; in cells such as "a", "b", "c"`
		for cell := range strings.SplitSeq(order, "") {
			var names Names
			names.Add([]string{cell})
			verdict = names.Text(verdict)
		}
		if verdict != `errors; in cells such as (purged), (purged), (purged)` {
			t.Errorf("in the order %s: %s", order, verdict)
		}
	}
}

func TestANameIsPurgedThoughItWasMaskedOrCutOnItsWayToAVerdict(t *testing.T) {
	mask := evidence.Mask([]string{"example.com"}).Replace
	for _, cell := range []string{"marker@example.com", "marker" + strings.Repeat("\u00a0x", 40)} {
		var names Names
		names.Add([]string{cell})
		for _, shown := range []string{evidence.Example{Cells: []string{cell}}.Clean(mask).Cells[0], evidence.Printable(mask(cell), control.MaxCauseBytes)} {
			if text := names.Text(control.Failure{Cell: shown, Cause: "it hangs"}.String()); strings.Contains(text, "marker") {
				t.Errorf("the verdict says %s", text)
			}
		}
	}
}

func TestANameIsPurgedWhateverSecretsItWasMaskedWith(t *testing.T) {
	for length := range 120 {
		for _, filler := range []string{"x", "\u00a0"} {
			cell := "alice" + strings.Repeat(filler, length/len(filler)) + ".marker@example.com/secret/" + strings.Repeat("y", length%2*100)
			var names Names
			names.Add([]string{cell})
			for _, secrets := range [][]string{{"example.com"}, {"marker", "example.com"}, {"alice" + filler, "secret"}} {
				mask := evidence.Mask(secrets).Replace
				once := evidence.Example{Cells: []string{cell}}.Clean(mask)
				for _, shown := range []string{once.Cells[0], once.Clean(mask).Cells[0], evidence.Printable(mask(cell), control.MaxCauseBytes)} {
					if text := names.Text(control.Failure{Cell: shown, Cause: "it hangs"}.String()); text != "in cell (purged): it hangs" {
						t.Fatalf("%q is left as: %s", cell, text)
					}
				}
			}
		}
	}
}

func TestAMaskedNameStaysUntilACellThatFitsItIsPurged(t *testing.T) {
	const verdict = `errors; in cell "bob@[secret].org"`
	var names Names
	names.Add([]string{"alice@example.org", "bob@example.com", "bob@", "jim-bob@example.org"})
	if got := names.Text(verdict); got != verdict {
		t.Errorf("the verdict says %s", got)
	}
	names.Add([]string{"bob@example.org"})
	if got := names.Text(verdict); strings.Contains(got, "bob") {
		t.Errorf("the verdict says %s", got)
	}
}
