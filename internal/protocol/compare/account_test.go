package compare

import (
	"slices"
	"strings"
	"testing"
)

func TestAnAccountKeepsWhatOnlyItsReleaseDidHoweverMuchBothDid(t *testing.T) {
	removing := func(rows ...[]any) Outcome {
		return Outcome{Ending: "200", Body: []byte(strings.Repeat("é", mostLineBytes)), Tables: map[string]Table{"t": {Columns: []string{"a", "b"}, Removed: rows}}}
	}
	common := slices.Repeat([][]any{{int64(1), nil}}, 2*mostLines)
	old, next := Accounts(removing(common...), removing(append(common, []any{"x\n", []byte{255}}, []any{int64(1), nil})...))
	want := []Line{{Path: "rows.t.removed", Text: `a="x\n" b=x'ff'`}, {Path: "rows.t.removed", Text: "a=1 b=NULL"}}
	if own := slices.DeleteFunc(slices.Clone(next.Lines), func(l Line) bool { return l.Shared }); !slices.Equal(own, want) || len(next.Lines) != mostLines {
		t.Errorf("of %d lines, its own are %v", len(next.Lines), own)
	}
	if body := old.Lines[1].Text; old.More != mostLines+2 || !strings.HasSuffix(body, "é… and 65536 bytes more") {
		t.Errorf("%d are left out, and the body ends with %q", old.More, body[len(body)-30:])
	}
}
