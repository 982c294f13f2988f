package vocabulary

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"sluice.dev/sluice/internal/testkit"
)

// A search of the bytes of most Go programs finds each of these after a slash.
const shortNames = "al ed tim max mark sha jo"

func check(t *testing.T, list string, has func(string) bool, present, absent string) {
	t.Helper()
	for want, words := range map[bool]string{true: present, false: absent} {
		for word := range strings.FieldsSeq(words) {
			if has(word) != want {
				t.Errorf("%s(%q) is not %v", list, word, want)
			}
		}
	}
}

func TestAnExecutableHasOnlyItsWholeWords(t *testing.T) {
	testkit.Slow(t)
	for _, build := range [][2]string{{"amd64", "-ldflags=-s"}, {"amd64", "-buildmode=pie"}, {"arm64", "-trimpath"}} {
		t.Run(build[0]+build[1], func(t *testing.T) {
			program := filepath.Join(t.TempDir(), "app")
			cmd := exec.CommandContext(t.Context(), "go", "build", "-buildvcs=false", build[1], "-o", program, "./testdata/app")
			cmd.Env = append(os.Environ(), "GOOS=linux", "GOARCH="+build[0], "CGO_ENABLED=0")
			if output, err := cmd.CombinedOutput(); err != nil {
				t.Fatalf("%v\n%s", err, output)
			}
			v := of(textsOfFile(program))
			check(t, "BeginsPath", v.BeginsPath, "timesheets invoices baskets", shortNames+" times approvals basket north")
			check(t, "Has", v.Has, "Subtotal order_lines overtime basket X-Shop-Region", "tim jo overt bask Sub")
			check(t, "NamesField", v.NamesField, "order_lines", "omitempty overtime Subtotal")
		})
	}
}

func TestAScriptHasOnlyItsWholeWords(t *testing.T) {
	script := filepath.Join(t.TempDir(), "script")
	if err := os.WriteFile(script, []byte("app.get('/timesheets/:id/approvals', (c) => c.json({ overtime: a/max })); app.get(`/api/marks/${id}`)"), 0o600); err != nil {
		t.Fatal(err)
	}
	v := of(scriptTexts(script))
	check(t, "BeginsPath", v.BeginsPath, "timesheets marks", shortNames+" approvals overtime")
	check(t, "Has", v.Has, "overtime", "tim over mark")
}

func BenchmarkReadingThePathsOfThisProgram(b *testing.B) {
	for b.Loop() {
		of(executableTexts).paths()
	}
}

func TestAWordFollowsOnlyTheSegmentsThatAreBeforeItInTheProgram(t *testing.T) {
	v := of(slices.Values([][]byte{[]byte("GET /rooms/:id/notes/:note"), []byte("/rooms/:id/api/tags"), []byte("a/b/ada")}))
	check(t, "Follows", func(word string) bool { return v.Follows(2, word) }, "notes tags", "rooms note ada")
	check(t, "BeginsPath", v.BeginsPath, "rooms", "notes tags")
}
