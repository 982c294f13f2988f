package e2e

import (
	"net/http"
	"strings"
	"testing"

	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/bench/testcluster"
	"sluice.dev/sluice/internal/supervisor/sandbox"
)

func TestACellThatCrashesItsPreviewIsSuspended(t *testing.T) {
	if err := sandbox.Check(); err != nil {
		t.Skip("this machine cannot confine: ", err)
	}
	t.Parallel()
	c := testcluster.Start(t, rig.Options{Hosts: 1})
	c.Apply("name: notes")
	c.Run("preview", "create", fleet, "pr", diaryWith(t, ""), "--wait")
	wantAnswer(t, c, testcluster.Request{Fleet: "pr.notes", Method: http.MethodPost, Path: "/bob/entries", Body: "kept"}, http.StatusOK, "")

	var answer testcluster.Answer
	for range 4 {
		if answer = c.Do(testcluster.Request{Fleet: "pr.notes", Method: http.MethodPost, Path: "/ada/entries", Body: "exit"}); strings.Contains(answer.Body, "suspended") {
			break
		}
	}
	if !strings.Contains(answer.Body, "suspended") {
		t.Fatalf("the cell that crashes gets %d %q", answer.Status, answer.Body)
	}
	wantAnswer(t, c, testcluster.Request{Fleet: "pr.notes", Method: http.MethodGet, Path: "/bob/entries"}, http.StatusOK, "1")
}
