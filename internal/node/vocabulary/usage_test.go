package vocabulary

import (
	"embed"
	"slices"
	"strings"
	"testing"

	"sluice.dev/sluice/internal/testkit"
)

//go:embed testdata/page.html
var pages embed.FS

func TestTheWordsOfAnEmbeddedPageAreCounted(t *testing.T) {
	words := strings.FieldsFunc(string(testkit.Must(pages.ReadFile("testdata/page.html"))), func(r rune) bool { return strings.ContainsRune("<>, ", r) })
	greeting, animal := words[1], words[3]
	if got := OfNode(t.TempDir()).Count([]string{greeting, animal, animal + animal}); !slices.Equal(got, []int{1, 2, 0}) {
		t.Errorf("%s and %s are counted as %v", greeting, animal, got)
	}
}
