package admin

import (
	"testing"

	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/testkit"
)

func TestKN11APreviewTokenHasItsParentsProgramRunOnThePreviewsSamples(t *testing.T) {
	w, token := newWorld(t), NewPreviewToken("notes")
	_, err := AddToken.Call(t.Context(), w.client, NewChange("notes", fleet.Token{Name: "ci", Hash: fleet.HashToken(token)}))
	w.must(err)
	w.must(w.createPreview(w.client, "notes", "pr"))
	result, err := ComparePreview.Call(t.Context(), w.clientWith(token), NewChange("pr.notes", None{}))
	testkit.KnownIssue(t, result.Reason == w.program, "the comparison runs the program %q, and its error is %v", result.Reason, err)
}
