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

func TestPendingCausesStayBoundedAndSampledOnesOutlastAFlood(t *testing.T) {
	var p, elsewhere Pending
	sampled, plain := CauseOf("one", http.Header{ParentHeader: {example}}).Under(NewID()), CauseOf("two", nil).Under(ID{})
	p.Set(KeyOf("a", "traced", 0), sampled)
	header := http.Header{}
	for i := range int64(3 * generation) {
		p.Set(KeyOf("a", "timer", i), plain)
		p.Send(header, KeyOf("a", "timer", i))
	}
	if p.Get(KeyOf("a", "traced", 0)) != sampled || p.Get(KeyOf("a", "timer", 0)) != (Cause{}) || p.Get(KeyOf("a", "timer", 2*generation)) != plain {
		t.Error("the wrong causes are kept")
	}
	if elsewhere.Receive(header); elsewhere.Get(KeyOf("a", "timer", 0)) != plain || len(header[pendingHeader]) != mostSent {
		t.Errorf("%d causes went to another node", len(header[pendingHeader]))
	}
	if p.Set(KeyOf("a", "traced", 0), Cause{}); p.Get(KeyOf("a", "traced", 0)) != (Cause{}) {
		t.Error("work that was asked for again keeps its earlier cause")
	}
}

func TestAChainOfWorkEnds(t *testing.T) {
	hops := 0
	for c := CauseOf("one", nil).Under(ID{}); c != (Cause{}) && hops < 1000; c = DecodeCause(c.Encode()).Under(ID{}) {
		hops++
	}
	if hops != mostHops {
		t.Errorf("it ended after %d", hops)
	}
}
