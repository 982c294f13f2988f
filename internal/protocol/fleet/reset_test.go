package fleet

import (
	"errors"
	"testing"
	"time"

	"sluice.dev/sluice/internal/testkit"
)

func TestAResetKeepsThePreviewsOrdersAndSettings(t *testing.T) {
	parent := serving(t)
	parent.FixedTimes = true
	push := func(f Fleet, request string, order PreviewOrder) (Fleet, error) {
		order.Name, order.Digest, order.TTL = "pr", request, time.Hour
		return f.Once(request, func(f Fleet) (Fleet, error) { return f.DeployPreview(parent, order, "old", noon) })
	}
	refuse := func(f Fleet) Fleet {
		f = condemn(f)
		f.Progress.Rollout.Refused = true
		return f.resetIfRefused()
	}
	f := complete(testkit.Must(push(Fleet{}, "first", PreviewOrder{Reset: true})))
	f = complete(testkit.Must(f.EditSecrets(Edit{Set: map[string]string{"KEY": "kept"}}, vault, noon)))
	if refuse(testkit.Must(push(f, "unasked", PreviewOrder{}))).Deleted {
		t.Error("a preview is reset without being asked")
	}
	f = testkit.Must(push(f, "second", PreviewOrder{Reset: true}))
	if condemn(f).resetIfRefused().Deleted {
		t.Error("a preview is reset for a crash")
	}
	if f = refuse(f); !f.Deleted || f.Delete().AfterRemoval("new", vault, noon).Exists() {
		t.Fatalf("it is not removed, or outlasts a deletion: %+v", f)
	}
	f = f.AfterRemoval("new", vault, noon)
	environ, err := vault.Environ(f.ID, f.Newest().Config)
	if f.ID != "new" || !f.FixedTimes || !f.Answers("old") || !f.IsPreviewOf(parent) || runs(f) != "3: second KEY=kept" || f.Verdict(f.Newest()) != "" || err != nil {
		t.Fatalf("got %+v, with %v (%v)", f, environ, err)
	}
	if retried, err := push(f, "first", PreviewOrder{Reset: true}); err != nil || retried.Newest().Number != 3 {
		t.Errorf("a late retry made release %d (%v)", retried.Newest().Number, err)
	}
	if _, err := push(Fleet{}, "second", PreviewOrder{Again: true}); !errors.Is(err, ErrUnknown) {
		t.Errorf("asking after a deleted preview: %v", err)
	}
}

func TestALateRepeatBringsNoDeletedPreviewBack(t *testing.T) {
	parent := Fleet{ID: "parent", Name: "notes", Spec: Spec{Previews: Previews{MaxTTL: time.Hour}}}
	create := func(f Fleet, request string) (Fleet, error) {
		return f.Once(request, func(f Fleet) (Fleet, error) {
			return f.DeployPreview(parent, PreviewOrder{Name: "pr", Digest: request, TTL: time.Hour}, NewID(), noon)
		})
	}
	var f Fleet
	var earlier []string
	for _, request := range []string{"unkeyed", KeyedRequest("job 1", nil), KeyedRequest("job 2", nil)} {
		living := testkit.Must(create(f, request))
		f = living.Delete().AfterRemoval(NewID(), Vault{}, noon)
		for _, late := range earlier {
			if _, err := create(living, late); err == nil {
				t.Errorf("%s takes the preview that %s has made back to its program", late, request)
			}
		}
		earlier = append(earlier, request)
		for _, late := range earlier {
			if next, err := create(f, late); err == nil || next.Exists() {
				t.Errorf("%s brings the preview back", late)
			}
		}
	}
	if _, err := create(f, KeyedRequest("job 1", []any{"built anew"})); err == nil {
		t.Error("a used key brings the preview back with another program")
	}
}
