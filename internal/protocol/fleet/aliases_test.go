package fleet

import (
	"fmt"
	"runtime"
	"strings"
	"testing"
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
