package undo

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"sluice.dev/sluice/internal/protocol/cellops"
)

func TestACellGoesBackToBeforeTheReleasesFirstLeg(t *testing.T) {
	expect(t, releaseTwo,
		row{"1leg 2upkeep 2leg 2leg 2write", "take to:2"},
		row{"2leg 2exec 2write", "take to:0 +loses"},
		row{"2write 2leg", "take to:0"},
		row{"2leg 2import 2write", "take to:2"},
		row{"2leg 2write 3deleted", "staysDeleted to:0 +loses +revives"},
		row{"2leg 3write", "stepsOnly to:0 +loses"},
		row{"2leg 3import", "untouched"},
		row{"1leg 3leg", "untouched"},
	)
	if d := Decide(stepsOf("2leg 2leg"), cellops.Question{}); d.Verdict != cellops.Untouched {
		t.Errorf("a restore to a time finds %s", describe(d))
	}
}

// The model keeps each state whole, as the list of the writes and legs that it has.
func TestNoLegOfTheReleaseStaysUnnamed(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var words []string
		states, release := [][]string{nil}, 1
		for i := range rapid.IntRange(1, 12).Draw(t, "steps") {
			release = min(release+rapid.SampledFrom([]int{0, 0, 1}).Draw(t, "releases"), 9)
			word := fmt.Sprint(release, rapid.SampledFrom([]string{"write", "leg", "leg", "exec", "import", "back"}).Draw(t, "kind"))
			state := append(slices.Clip(states[i]), word)
			if strings.HasSuffix(word, "back") {
				to := rapid.IntRange(0, max(i-1, 0)).Draw(t, "to")
				word, state = fmt.Sprint(word, ":", to), states[to]
				if i == 0 {
					word = "1upkeep"
				}
			} else if strings.HasSuffix(word, "import") {
				state = nil
			}
			words, states = append(words, word), append(states, state)
		}
		q, now := releaseTwo, states[len(words)]
		q.IncludeUnknown = rapid.Bool().Draw(t, "include")
		d := Decide(stepsOf(strings.Join(words, " ")), q)
		hasLeg := slices.Contains(now, "2leg")
		taken := slices.Contains(now, "2write") || hasLeg && q.IncludeUnknown
		if (d.Verdict == cellops.Take) != taken || (d.Verdict == cellops.StepsOnly) != (hasLeg && !taken) {
			t.Fatalf("%q got %s", words, describe(d))
		}
		first := slices.IndexFunc(now, func(word string) bool { return word == "2leg" || word == "2write" })
		if taken && !slices.Equal(states[d.To.Commit], now[:first]) {
			t.Fatalf("%q got %s", words, describe(d))
		}
	})
}
