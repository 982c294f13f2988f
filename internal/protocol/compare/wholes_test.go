package compare

import "testing"

func TestRowsAndLettersCountAsWholesAndInTheirPromisedOrder(t *testing.T) {
	booked := func(id string, first, second int64) Outcome {
		return wrote("id name total", []any{id + "1", "ann", first}, []any{id + "2", "bob", second})
	}
	mailed := func(letters ...string) (o Outcome) {
		for _, letter := range letters {
			o.Letters = append(o.Letters, Letter{letter[:1], []byte(letter[1:])})
		}
		return o
	}
	emitted := func(first, second string) Outcome { return Outcome{Entries: [][]byte{[]byte(first), []byte(second)}} }
	against := func(old, next Outcome) Runs { return Runs{Old: old, New: next, Again: old} }
	for name, c := range map[string]struct {
		runs Runs
		want string
	}{
		"a transfer booked backwards": {Runs{Old: booked("a", -1, 1), New: booked("b", 1, -1), Again: booked("c", -1, 1)}, "rows.orders.written[].name with total: value"},
		"the same, with random ids":   {Runs{Old: booked("a", -1, 1), New: booked("b", -1, 1), Again: booked("c", -1, 1)}, ""},
		"each gets the other's":       {against(mailed("a1", "b2"), mailed("b1", "a2")), "mail: order; mail[].payload with to: value"},
		"one's letters reversed":      {against(mailed("a1", "a2"), mailed("a2", "a1")), "mail: order"},
		"recipients in another order": {against(mailed("a1", "b2"), mailed("b2", "a1")), ""},
		"a reversed feed":             {against(emitted("open", "paid"), emitted("paid", "open")), "feed: order"},
		"a column's list reversed":    {against(wrote("tags", []any{`[1,2]`}), wrote("tags", []any{`[2,1]`})), "rows.orders.written[].tags: order"},
	} {
		if got := differences(c.runs.Compare(program)); got != c.want {
			t.Errorf("%s: got %q, want %q", name, got, c.want)
		}
	}
}

func TestTwoValuesThatChangePlacesAmongManyRowsAreADifference(t *testing.T) {
	var was, now [][]any
	for i := range int64(10_001) {
		was, now = append(was, []any{i, -i}), append(now, []any{i, -i})
	}
	now[5][1], now[9000][1] = now[9000][1], now[5][1]
	runs := Runs{Old: wrote("id total", was...), New: wrote("id total", now...), Again: wrote("id total", was...)}
	if got, want := differences(runs.Compare(program)), "rows.orders.written[].id with total: value"; got != want {
		t.Errorf("got %q, want %q", got, want)
	}
}
