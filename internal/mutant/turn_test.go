package mutant

import (
	"slices"
	"testing"
)

func TestAShareDoesNotDependOnTheOrderOfItsList(t *testing.T) {
	for _, list := range [][]string{{"a", "b", "c", "d", "e"}, {"e", "c", "a", "d", "b"}} {
		for turn, want := range [][]string{{"a", "d"}, {"b", "e"}, {"c"}, {"a", "d"}} {
			if got := shareOf(list, func(name string) string { return name }, 3, turn); !slices.Equal(got, want) {
				t.Errorf("turn %d of %v is %v, want %v", turn, list, got, want)
			}
		}
	}
}
