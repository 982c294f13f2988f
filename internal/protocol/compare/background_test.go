package compare

import (
	"fmt"
	"testing"

	"sluice.dev/sluice/internal/mutant"
)

// The new release's runs take longer, as when it has a migration, so an exporter's call falls into each of them.
func TestACallThatTheIdleOldReleaseMakesTooIsNoDifference(t *testing.T) {
	for body, want := range map[string]string{`{"total":1}`: "[]", `{}`: "[GET /: body.total: missing (12 of 12 samples)]"} {
		old, found := Outcome{Ending: "200", Body: []byte(`{"total":1}`), Restless: true}, Findings{}
		runs := Runs{Old: old, New: Outcome{Ending: "200", Body: []byte(body), ReachedOut: true}, Again: old, Served: "200"}
		for range Repeats {
			found.Note("GET /", runs.Compare(func(string) bool { return true }))
		}
		if got := fmt.Sprint(found.Differences()); got != want {
			t.Errorf("got %s, want %s", got, want)
		}
	}
}

func TestChanceDiffersWithoutEachSafeguard(t *testing.T) {
	mutant.MustFail(t, []mutant.Case{{
		Removal: mutant.Removal{Safeguard: "a call in the background is no difference", Old: "r.Again.Restless", New: "false"},
		Package: ".", Test: "TestACallThatTheIdleOldReleaseMakesTooIsNoDifference",
	}})
}
