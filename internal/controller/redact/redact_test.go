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
