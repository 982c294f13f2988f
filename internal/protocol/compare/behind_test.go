package compare

import (
	"slices"
	"testing"
)

// Somebody may accept one path alone, so no difference must stand for another.
func TestAnotherStatusOrANewCallHidesNoOtherDifference(t *testing.T) {
	run := func(ending Ending, text, body string) Outcome {
		o := jsonAnswer(body)
		if o.Ending = ending; text != "" {
			o.Tables = wrote("text", []any{text}).Tables
		}
		return o
	}
	calling := func(o Outcome) Outcome {
		o.ReachedOut = true
		return o
	}
	const body, other = `{"total":1}`, `{"total":2}`
	old := run("200", "milk", body)
	for name, c := range map[string]struct {
		next Outcome
		want []Kind
	}{
		"201":                        {run("201", "milk", body), []Kind{Status}},
		"201 and a wrong write":      {run("201", "wiped", body), []Kind{Status, Value}},
		"201 and a wrong answer":     {run("201", "milk", other), []Kind{Status, Value}},
		"a redirect":                 {run("303", "milk", ""), []Kind{Status}},
		"a redirect, a wrong write":  {run("303", "wiped", ""), []Kind{Status, Value}},
		"a redirect and no write":    {run("303", "", ""), []Kind{Status, Length}},
		"a refusal":                  {run("404", "", ""), []Kind{Status}},
		"a refusal that writes":      {run("404", "wiped", ""), []Kind{Status, Value}},
		"a failure":                  {run(Fails, "", ""), []Kind{Status}},
		"a call":                     {calling(old), []Kind{CallsOut}},
		"a call and a wrong write":   {calling(run("200", "wiped", body)), []Kind{CallsOut, Value}},
		"a call, and failure for it": {calling(run(Fails, "", "")), []Kind{CallsOut}},
	} {
		var got []Kind
		for _, at := range (Runs{Old: old, New: c.next, Again: old, Served: "200"}).Compare(program).Differing() {
			got = append(got, at.Kind)
		}
		if got = slices.Compact(got); !slices.Equal(got, c.want) {
			t.Errorf("%s: it differs in %v, not in %v", name, got, c.want)
		}
	}
}

func TestAStatusRowNamesEachNewEnding(t *testing.T) {
	const route = "GET /cart"
	all, old := Findings{}, Outcome{Ending: "200"}
	for _, endings := range [][]Ending{slices.Repeat([]Ending{"404"}, Repeats), {Fails, "200", "404", "401"}} {
		holder := Findings{}
		for _, now := range endings {
			holder.Note(route, Runs{Old: old, New: Outcome{Ending: now}, Again: old}.Compare(program))
		}
		all.Add(holder)
	}
	if got := all.Differences(); len(got) != 1 || got[0].New != "401 or 404 or fails" {
		t.Errorf("got %v", got)
	}
}
