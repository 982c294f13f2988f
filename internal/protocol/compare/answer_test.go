package compare

import "testing"

func TestEveryVisibleCharacterCounts(t *testing.T) {
	for _, c := range [][3]string{
		{"Balance: -120.50", "Balance: 120.50", "body.numbers: missing"},
		{"Balance: 120.50", "Balance: -120.50", "body.numbers: missing"},
		{"Weight: 12kg", "Weight: 0.12kg", "body.numbers: missing"},
		{"Total: €12", "Total: ¥12", "body.numbers: missing"},
		{"Total: 12 €", "Total: 12 &yen;", "body.signs: missing"},
		{"ann ✓ bob ✗", "ann ✗ bob ✓", "body.signs: order"},
		{"कुल दिन 5", "कुल दान 5", "body.words: missing"},
		{"Total 12", "Total:  12. Thanks!", ""},
		{"Total $19.99", "Total <span>$</span>19.99", ""},
		{"Total -$19.99", "Total <i>-</i><b>$<!-- -->19<sup>.99</sup></b>", ""},
		{"19,99€ or 5%.", "19<i>,</i>99<b>€</b> or <b>5</b>%.", ""},
		{"Total $19.99", "Total -<b>$19.99</b>", "body.numbers: missing"},
		{"<b>Total</b><b>5</b>", "<b>Total</b><i>&minus;</i><b>5</b>", "body.numbers: missing"},
		{"<b>19</b>", "<b>19</b>.99", "body.numbers: missing"},
		{"<td><td>5", "<td>-<td>5", ""},
		{"<a>1</a><a>3</a>", "<a>1</a><a>2</a><a>3</a>", ""},
		{"3 items, page 2", "(3 items), [page 2].", ""},
		{"Balance 120.50", "Balance (120.50)", "body.numbers: missing"},
		{"Balance 120.50", "Balance (<b>120.50</b>)", "body.numbers: missing"},
	} {
		page := func(token, text string) Outcome { return answer("text/html", "<p>"+token+"<p>"+text) }
		if got := differences(Runs{Old: page("a1", c[0]), New: page("b2", c[1]), Again: page("c3", c[0])}.Compare(program)); got != c[2] {
			t.Errorf("%q, now %q: got %q, want %q", c[0], c[1], got, c[2])
		}
	}
}

func TestTheValuesOfHeadersThatBrowsersActOnCount(t *testing.T) {
	for _, c := range [][4]string{
		{"Access-Control-Allow-Methods", "GET, PUT", "GET", "header.Access-Control-Allow-Methods: value"},
		{"Access-Control-Allow-Headers", "authorization,link", "link", "header.Access-Control-Allow-Headers: value"},
		{"Access-Control-Allow-Headers", "authorization,link", "Link, Authorization", ""},
		{"Access-Control-Expose-Headers", "link", "etag", "header.Access-Control-Expose-Headers: value"},
		{"Access-Control-Max-Age", "600", "0", "header.Access-Control-Max-Age: value"},
		{"Set-Cookie", "session=a; Expires=Fri, 15 Jan 2027 08:00:00 GMT", "session=a; Expires=Wed, 21 Jan 1970 20:00:00 GMT", "header.Set-Cookie.session.Expires: value"},
		{"Set-Cookie", "session=a; Partitioned", "session=a", "header.Set-Cookie.session.Partitioned: value"},
		{"Content-Type", "text/html; charset=utf-8", "text/html", "header.Content-Type: value"},
		{"Content-Type", "text/csv", "text/csv; charset=latin1", "header.Content-Type: value"},
		{"Content-Type", "application/json", "application/json; charset=UTF-8", ""},
	} {
		old := withHeader(c[0], c[1])
		if got := differences(Runs{Old: old, New: withHeader(c[0], c[2]), Again: old}.Compare(program)); got != c[3] {
			t.Errorf("%q: got %q", c, got)
		}
	}
	old, mislabelled := jsonAnswer(`1`), jsonAnswer(`1`)
	mislabelled.Header.Set("Content-Encoding", "br")
	if got := differences(Runs{Old: old, New: mislabelled, Again: old}.Compare(program)); got != "body: type JSON bytes" {
		t.Errorf("a body that is not compressed as it says: got %q", got)
	}
}

func TestARouteThatAsksTooMuchIsUntried(t *testing.T) {
	found := Findings{}
	if found.Note("GET /", Observation{Skip: AsksTooMuch}); found.HasTried("GET /") {
		t.Error("a trial that never got its answers has finished its route")
	}
}
