package fleet

import (
	"fmt"
	"maps"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"
)

func TestAliasesCannotMakeAFileHuge(t *testing.T) {
	var many strings.Builder
	for i := range 2000 {
		fmt.Fprintf(&many, "  V%d: *a\n", i)
	}
	long := strings.Repeat("x", 30_000)
	for name, text := range map[string]string{
		"settings":           "name: notes\nenv:\n  A: &a " + long + "\n" + many.String(),
		"a list":             "name: notes\npreviews:\n  outbound: [&a " + long + strings.Repeat(", *a", 2000) + "]\n",
		"a merge of itself":  "name: notes\nenv: &a {<<: *a}\n",
		"an alias in itself": "name: notes\nenv: &a {A: *a}\n",
	} {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_, err := ParseFile([]byte(text))
		runtime.ReadMemStats(&after)
		if used := after.TotalAlloc - before.TotalAlloc; err == nil || !strings.Contains(err.Error(), "aliases") || used > 32<<20 {
			t.Errorf("%s: allocated %d bytes, and got %.200v", name, used, err)
		}
	}
	file, err := ParseFile([]byte("name: notes\nenv: {A: &a text, B: *a}\n"))
	if err != nil || file.Env["B"] != "text" {
		t.Errorf("a small alias gave %v, %v", file.Env, err)
	}
}

func TestAnAliasAsAKeyStandsForItsAnchorsValue(t *testing.T) {
	file, err := ParseFile([]byte("name: notes\nenv:\n  VARIABLE: &var API_TOKEN\n  *var : abc\n"))
	if err != nil || file.Env["API_TOKEN"] != "abc" || len(file.Env) != 2 {
		t.Errorf("got %v, %v", file.Env, err)
	}
}

func TestMergeKeysMergeAsInYAML(t *testing.T) {
	file := mustParse(t, `name: notes
rollout:
  stages:
    - &first {percent: 10, watch: 1m, manual: true}
    - &second {percent: 50, <<: *first}
    - <<: [{watch: 2m}, *second]
      percent: 90
env: {<<: {A: merged, B: merged}, B: own}
`)
	want := []Stage{{"", 10, time.Minute, true}, {"", 50, time.Minute, true}, {"", 90, 2 * time.Minute, true}}
	if !slices.Equal(file.Rollout.Stages, want) || !maps.Equal(file.Env, map[string]string{"A": "merged", "B": "own"}) {
		t.Errorf("got %v and %v", file.Rollout.Stages, file.Env)
	}
}
