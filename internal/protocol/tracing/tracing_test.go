package tracing

import (
	"net/http"
	"strings"
	"testing"
)

const example = "00-4bf92f3577b34da6a3ce929d0e0e4736-00f067aa0ba902b7-01"

func TestAnInvalidTraceparentIsIgnored(t *testing.T) {
	for _, text := range []string{example, "01" + example[2:] + "-more", example[:53] + "03"} {
		if got := ParseParent(text).String(); got != example {
			t.Errorf("%q is read as %q", text, got)
		}
	}
	for _, text := range []string{
		"", example[:54], example + "-more", "ff" + example[2:], strings.ToUpper(example), strings.Replace(example, "4b", "4x", 1),
		"00-" + strings.Repeat("0", 32) + example[35:], example[:36] + strings.Repeat("0", 16) + "-01",
	} {
		if got := ParseParent(text); got != (Parent{}) {
			t.Errorf("%q is read as %v", text, got)
		}
	}
}

func TestACauseCrossesToAnotherNode(t *testing.T) {
	for _, c := range []Cause{{}, CauseOf("one", nil), CauseOf("two", http.Header{ParentHeader: {example}})} {
		if got := DecodeCause(c.Encode()); got != c {
			t.Errorf("%q is read as %q", c.Encode(), got.Encode())
		}
	}
}

func TestSpansThatNobodyTakesStayBounded(t *testing.T) {
	var r Recorder
	if r.Wants(ParseParent(example)) {
		t.Error("a client can turn tracing on")
	}
	for range mostWaiting + 3 {
		r.Add(Span{Cell: "a"})
	}
	if len(r.waiting) != mostWaiting || r.Dropped() != 3 {
		t.Errorf("%d wait, and %d were dropped", len(r.waiting), r.Dropped())
	}
	if r.Forget(func(cell string) bool { return cell == "a" }); len(r.waiting) != 0 {
		t.Error("a purged cell's spans still wait")
	}
}
