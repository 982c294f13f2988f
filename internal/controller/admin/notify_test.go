package admin

import (
	"testing"

	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/testkit"
)

func TestNeitherAViewerNorAPreviewLearnsAReceiversPath(t *testing.T) {
	const url = "https://chat.test/services/T0KEN"
	w := newWorld(t)
	w.apply("name: notes\nnotify: [{url: '" + url + "', format: slack}]")
	for role, want := range map[Role]string{Viewer: "https://chat.test/…", Deployer: url} {
		if got := testkit.Must(Describe.Call(t.Context(), w.clientWith(w.token(string(role), role, "")), Ref{Fleet: "notes"})).Notify[0].URL; got != want {
			t.Errorf("a %s sees %s", role, got)
		}
	}
	if w.must(w.createPreview(w.client, "notes", "pr")); w.fleet("pr.notes").Spec.Notify != nil {
		t.Error("a preview has receivers")
	}
}

func TestACommitStaysWithItsProgram(t *testing.T) {
	w := newWorld(t)
	deploy := func(p fleet.Provenance) error {
		_, err := Deploy.Call(t.Context(), w.client, NewChange("notes", Program{Digest: w.program, Provenance: p}))
		return err
	}
	for _, bad := range []fleet.Provenance{{Link: "javascript:alert(1)"}, {Link: "https://a/\u202e"}, {Link: "https://u:p@a/"}, {Commit: "a\nb"}} {
		if deploy(bad) == nil {
			t.Errorf("%q is taken", bad)
		}
	}
	good := fleet.Provenance{Commit: "abc123", Link: "https://example.test/pull/1"}
	w.must(deploy(good))
	w.complete("notes")
	testkit.Must(Env.Call(t.Context(), w.client, NewChange("notes", fleet.Edit{Set: map[string]string{"A": "1"}})))
	if h := describe(caller{}, w.fleet("notes")).History; len(h) != 3 || h[0].Commit != "" || h[1].Provenance != good || h[2].Provenance != good {
		t.Errorf("the history is %+v", h)
	}
}
