package logs

import (
	"bytes"
	"log/slog"
	"strings"
	"testing"
	"time"

	"sluice.dev/sluice/internal/protocol/evidence"
)

func logged(json bool, message string, args ...any) string {
	var out bytes.Buffer
	var handler slog.Handler = slog.NewTextHandler(&out, nil)
	if json {
		handler = slog.NewJSONHandler(&out, nil)
	}
	slog.New(handler).Warn(message, args...)
	return strings.TrimSuffix(out.String(), "\n")
}

func TestAnyCellIsFoundInEitherFormatAndNoOther(t *testing.T) {
	cells := []string{"a", "ab", "a b", `a"b`, `a\b`, "é", "a=b", "a/b", "<a>", `x cell=a`, "'a'", "`a`"}
	for _, json := range []bool{false, true} {
		for _, cell := range cells {
			text := logged(json, "a user wrote cell=a request=r2", "cell", cell, "request", "r1", "status", 500)
			line := Parse(text)
			if line.Time.IsZero() || line.Level != slog.LevelWarn || line.Message != "a user wrote cell=a request=r2" || len(line.Fields) != 3 {
				t.Errorf("%s is read as %+v", text, line)
			}
			for _, sought := range cells {
				if got := (Filter{Cell: sought, Request: "r1"}).Matches(text); got != (sought == cell) {
					t.Errorf("a search for %q in %s gives %v", sought, text, got)
				}
			}
			if (Filter{Request: "r2"}).Matches(text) || (Filter{Request: "r"}).Matches(text) {
				t.Errorf("%s passes for another request's", text)
			}
		}
	}
}

func TestALineThatIsNoRecordKeepsAllItsWords(t *testing.T) {
	for _, text := range []string{"", "panic: oops", `it broke cell=a x="open`, "{", "= =", "time=2027-01-01T00:00:00Z and more", `{"cell":"a"}`} {
		if line := Parse(text); line.Message != text || !line.Time.IsZero() {
			t.Errorf("%q is read as %+v", text, line)
		}
	}
	if !(Filter{Cell: "a"}).Matches("it broke cell=a") {
		t.Error("an app's own line with the field is not found")
	}
}

func TestAMergeKeepsTheNewestWithinItsRoom(t *testing.T) {
	at := func(second int64, line string) Entry { return Entry{Time: time.Unix(second, 0), Line: line} }
	var found Found
	found.Merge(Found{Entries: []Entry{at(1, "a"), at(4, "d")}}, 3)
	if found.More {
		t.Error("nothing was left out yet")
	}
	found.Merge(Found{Entries: []Entry{at(2, "b"), at(3, "c")}}, 3)
	if got := found.Entries; len(got) != 3 || got[0].Line+got[1].Line+got[2].Line != "bcd" || !found.More {
		t.Errorf("got %+v", found)
	}
	found.Merge(Found{Entries: []Entry{at(5, strings.Repeat("e", MostBytes-1))}}, 0)
	if len(found.Entries) != 2 {
		t.Errorf("%d entries are over the bytes allowed", len(found.Entries))
	}
}

func TestExplainingDecodesNoSecret(t *testing.T) {
	e := Entry{Line: `{"time":"2027-01-01T00:00:01Z","msg":"db:\/\/hunter2","dsn":"db:\/\/hunter2"}`}
	if e.Explain(evidence.Mask([]string{"db://hunter2"})); e.Message != evidence.Masked || e.Fields["dsn"] != evidence.Masked {
		t.Errorf("got %+v", e)
	}
}

func TestAKeyMayBeQuoted(t *testing.T) {
	for _, key := range []string{"order id", "a=b", `"`, ""} {
		line := Parse(strings.TrimSpace(logged(false, "failed", key, "7 8", CellKey, "ada")))
		if line.Time.IsZero() || line.Message != "failed" || line.Field(key) != "7 8" || line.Field(CellKey) != "ada" {
			t.Errorf("with the key %q, the line is %+v", key, line)
		}
	}
}
