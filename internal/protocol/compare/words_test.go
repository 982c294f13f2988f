package compare

import (
	"fmt"
	"testing"
)

func TestNoiseUnderOneHiddenKeyCoversNoDifferenceUnderAnother(t *testing.T) {
	answer := func(id string, score int) Outcome {
		return Outcome{Ending: "200", Body: fmt.Appendf(nil, `{"ann":%q,"bob":%[2]d,"cat":%[2]d}`, id, score)}
	}
	found := Findings{}
	for range Repeats {
		found.Note("GET /", Runs{Old: answer("x", 1), New: answer("y", 2), Again: answer("z", 1)}.Compare(func(string) bool { return false }))
	}
	if got := fmt.Sprint(found.Differences()); got != "[GET /: body.*: value (12 of 12 samples)]" {
		t.Errorf("got %s", got)
	}
}
