package admin

import (
	"fmt"
	"strings"
	"testing"
)

func TestOnlyAPreviewThatIsAwakeIsCompared(t *testing.T) {
	w := newWorld(t)
	w.must(w.createPreview(w.client, "notes", "pr"))
	ask := func(name string) string {
		result, err := ComparePreview.Call(t.Context(), w.client, NewChange(name, None{}))
		return fmt.Sprint(result.Reason, err)
	}
	if said := ask("pr.notes"); !strings.Contains(said, w.program) {
		t.Errorf("a preview got %s", said)
	}
	if said := ask("notes"); !strings.Contains(said, "is no preview") {
		t.Errorf("its parent got %s", said)
	}
	asleep := w.fleet("pr.notes")
	asleep.Progress.Asleep = true
	w.edit(func() { w.fleets["pr.notes"] = asleep })
	if said := ask("pr.notes"); !strings.Contains(said, "has lost its samples") {
		t.Errorf("a preview that sleeps got %s", said)
	}
}
