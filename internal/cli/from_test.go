package cli

import (
	"strings"
	"testing"

	"sluice.dev/sluice/internal/controller/admin"
)

func TestOnlyAProgramThatHasReachedEveryCellIsPromoted(t *testing.T) {
	// Each history is its releases' programs and outcomes. Zero stands for a refusal.
	for history, want := range map[string]int{
		"":                                      0,
		"a=InProgress":                          0,
		"a=Completed b=Completed":               2,
		"a=Completed b=InProgress":              0,
		"a=Completed b=Bad":                     0,
		"a=Completed a=Bad":                     0,
		"a=Completed a=InProgress":              1,
		"a=Completed b=Bad a=Completed":         3,
		"a=Completed b=Superseded b=Bad":        0,
		"a=Completed b=Superseded a=InProgress": 0,
	} {
		var d admin.Description
		for i, release := range strings.Fields(history) {
			digest, outcome, _ := strings.Cut(release, "=")
			d.History = append(d.History, admin.Release{Release: i + 1, Digest: digest, Outcome: admin.Outcome(outcome)})
		}
		if got, err := releaseToPromote(d); (err != nil) != (want == 0) || err == nil && got.Release != want {
			t.Errorf("%s gives release %d, %v; want %d", history, got.Release, err, want)
		}
	}
}
