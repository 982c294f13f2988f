package fleet

import (
	"fmt"
	"testing"
	"time"

	"sluice.dev/sluice/internal/protocol/cluster"
)

func TestPreviewsGetWhatIsSharedAndNothingElse(t *testing.T) {
	vault, now := NewVault(cluster.Config{Secret: "secret"}), time.Unix(1, 0)
	must := func(f Fleet, err error) Fleet {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
		return f
	}
	env := func(e Edit) func(Fleet) (Fleet, error) {
		return func(f Fleet) (Fleet, error) { return f.EditEnv(e, now) }
	}
	secrets := func(e Edit) func(Fleet) (Fleet, error) {
		return func(f Fleet) (Fleet, error) { return f.EditSecrets(e, vault, now) }
	}
	expect := func(f Fleet, want string) {
		t.Helper()
		if got, err := vault.Environ(f.ID, f.Newest().Config); fmt.Sprint(got) != want || err != nil {
			t.Errorf("%s runs with %v, %v; want %s", f.Name, got, err, want)
		}
	}
	parent := must(Fleet{}.Apply(File{Name: "notes", Spec: DefaultSpec(), Limits: DefaultLimits()}, "id", now)).Deploy("digest", "", Options{}, now)
	parent = must(secrets(Edit{Set: map[string]string{"KEY": "live", "LIVE": "live"}})(parent))
	parent = must(parent.EditShared(secrets(Edit{Set: map[string]string{"KEY": "test-key", "OWN": "shared"}})))
	parent = must(parent.EditShared(env(Edit{Set: map[string]string{"MODE": "test"}})))
	if expect(parent, "map[KEY:live LIVE:live]"); parent.Newest().Number != 2 {
		t.Errorf("the parent is at release %d", parent.Newest().Number)
	}

	order := PreviewOrder{Name: "pr", Digest: "digest", TTL: time.Hour, Env: map[string]string{"OWN": "own"}}
	preview := must(Fleet{}.DeployPreview(parent, order, "preview", now))
	expect(preview, "map[KEY:test-key MODE:test OWN:own]")
	if got := vault.Mask(preview).Replace("a test-key"); got != "a [secret]" {
		t.Errorf("its log says %q", got)
	}
	parent = must(parent.EditShared(secrets(Edit{Unset: []string{"KEY"}})))
	preview = must(preview.DeployPreview(parent, order, "", now))
	if expect(preview, "map[MODE:test OWN:own]"); preview.Newest().Config.same(preview.Releases[0].Config) {
		t.Error("its node would be kept, with the secret that was removed")
	}

	moved := Config{Shared: Shared{Owner: parent.ForPreviews.Owner, Secrets: parent.Config.Secrets}}
	if got, err := vault.Environ(preview.ID, moved); err == nil {
		t.Errorf("the parent's secrets open as shared ones: %v", got)
	}
}
