package fleet

import (
	"cmp"
	"encoding/json"
	"errors"
	"maps"
	"strconv"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"sluice.dev/sluice/internal/protocol/cluster"
	"sluice.dev/sluice/internal/testkit"
)

var (
	noon  = time.Date(2027, 1, 1, 12, 0, 0, 0, time.UTC)
	vault = NewVault(cluster.Config{Secret: "cluster secret"})
)

// complete gives the newest release every cell, and its minute.
func complete(f Fleet) Fleet {
	f = reach(f)
	f.Progress = f.Progress.EndTrial()
	return f
}

// reach gives the newest release every cell, and puts it on trial.
func reach(f Fleet) Fleet {
	f.Progress.Baseline = cmp.Or(f.Progress.Baseline, &Baseline{Release: f.Progress.CompletedBefore(f.Newest().Number)})
	n := f.Newest().Number
	f.Progress.Rollout = Rollout{Release: n, Ended: noon}
	f.Progress = f.Progress.After(n, Completed{})
	return f
}

func condemn(f Fleet) Fleet {
	n := f.Newest().Number
	if f.Progress.Rollout.Release != n {
		f.Progress.Rollout = Rollout{Release: n}
	}
	if f.Progress.State(n).Standing == OnTrial {
		f.Progress = f.FailIncumbent(f.Progress, "it crashed", 0)
	}
	f.Progress = f.Progress.After(n, Judged{"it crashed"})
	return f
}

func deploy(f Fleet, digest string) Fleet { return f.Deploy(digest, "deploy", Options{}, noon) }

// serving returns a fleet whose release 1 has reached every cell.
func serving(t *testing.T) Fleet {
	return complete(deploy(testkit.Must(Fleet{}.Apply(mustParse(t, smallest+"env: {MODE: a}"), "id", noon)), "v1"))
}

func TestApplyReleasesOnlyWhenNodesMustRestart(t *testing.T) {
	f := serving(t)
	for text, want := range map[string]int{
		"name: notes\nnodes: 9\nenv: {MODE: a}": 1,
		smallest:                                1,
		smallest + "env: {}":                    2,
		smallest + "env: {MODE: b}":             2,
		smallest + "limits: {memory: 1GiB}":     2,
	} {
		got := testkit.Must(f.Apply(mustParse(t, text), "other id", noon))
		if got.Newest().Number != want || got.Newest().Digest != "v1" || got.ID != f.ID || got.Depth != f.Depth {
			t.Errorf("%q: got %+v, want release %d of the same fleet and program", text, got, want)
		}
	}
}

func TestRollbackSkipsReleasesThatNeverCompleted(t *testing.T) {
	f := testkit.Must(serving(t).EditEnv(Edit{Set: map[string]string{"MODE": "b"}}, noon))
	f = condemn(deploy(f, "v3"))
	f.Paused = true
	f = testkit.Must(f.Rollback(0, noon))
	if r := f.Newest(); r.Number != 4 || r.RollbackTo != 1 || r.Digest != "v1" || r.Config.Env["MODE"] != "a" || f.Paused {
		t.Errorf("got %+v, paused %v", r, f.Paused)
	}
	if bad, _ := f.Release(3); f.Verdict(bad) != "it crashed" {
		t.Errorf("the history lost its verdict: %+v", bad)
	}
	if next := deploy(f, "v5").Newest(); next.Config.Env["MODE"] != "a" {
		t.Errorf("the next deploy brought back the settings that were rolled back: %+v", next)
	}
	for _, to := range []int{0, 7, -1} {
		if _, err := serving(t).Rollback(to, noon); !errors.As(err, new(InvalidError)) {
			t.Errorf("rollback to %d: %v", to, err)
		}
	}
}

func TestAPauseOutlastsLaterReleases(t *testing.T) {
	idle, rolling := serving(t), deploy(serving(t), "v2")
	idle.Paused, rolling.Paused = true, true
	if !deploy(deploy(idle, "v2"), "v3").Paused {
		t.Error("a pause between rollouts did not hold the next two")
	}
	if !deploy(rolling, "v3").Paused {
		t.Error("a deploy lifted the pause of the rollout that it superseded")
	}
	if !testkit.Must(rolling.EditEnv(Edit{Unset: []string{"MODE"}}, noon)).Paused {
		t.Error("a change of settings let a paused program spread")
	}
}

func TestOnlyForceOverrulesAVerdict(t *testing.T) {
	f := condemn(deploy(serving(t), "v2"))
	if _, err := f.Resume(false); !errors.As(err, new(ConflictError)) {
		t.Errorf("resume: %v", err)
	}
	if _, err := (Order{Seen: f.Seen()}).Promote(f); !errors.As(err, new(ConflictError)) {
		t.Errorf("promote: %v", err)
	}
	if f = testkit.Must(f.Resume(true)); f.Progress.Verdict(2) != "" {
		t.Error("the verdict stands")
	}
}

func TestSecretsOpenOnlyWhereTheyWereSealed(t *testing.T) {
	f := testkit.Must(serving(t).EditSecrets(Edit{Set: map[string]string{"KEY": "hunter2"}}, vault, noon))
	if stored, _ := json.Marshal(f); strings.Contains(string(stored), "hunter2") || f.Newest().Number != 2 {
		t.Fatalf("stored: %s", stored)
	}
	config := f.Newest().Config
	if got, err := vault.Environ(f.ID, config); err != nil || !maps.Equal(got, map[string]string{"MODE": "a", "KEY": "hunter2"}) {
		t.Errorf("got %v, %v", got, err)
	}
	if _, err := vault.Environ("another fleet", config); err == nil {
		t.Error("it opened in another fleet")
	}
	if _, err := NewVault(cluster.Config{Secret: "another cluster"}).Environ(f.ID, config); err == nil {
		t.Error("it opened in another cluster")
	}
	if _, err := f.EditEnv(Edit{Set: map[string]string{"KEY": "plain"}}, noon); err == nil {
		t.Error("a setting took a secret's name")
	}
}

func TestAPreviewInheritsOnlyLimits(t *testing.T) {
	parent := testkit.Must(serving(t).EditSecrets(Edit{Set: map[string]string{"KEY": "hunter2"}}, vault, noon))
	order := PreviewOrder{Name: "pr-1", Digest: "v9", TTL: time.Hour}
	preview := testkit.Must(Fleet{}.DeployPreview(parent, order, "preview id", noon))
	want := parent.Config.Limits
	want.Memory, want.Body, want.Storage, want.Disk, want.Cores = 256<<20, 32<<20, 1<<30, 4<<30, 1
	if c := preview.Newest().Config; len(c.Env)+len(c.Secrets) > 0 || c.Limits != want {
		t.Errorf("config: %+v", c)
	}
	again := testkit.Must(preview.DeployPreview(parent, order, "unused id", noon.Add(time.Hour)))
	if again.Name != "pr-1.notes" || again.ID != "preview id" || again.Newest().Number != 2 || !again.Expires.Equal(noon.Add(2*time.Hour)) {
		t.Errorf("after a second create: %+v", again)
	}
	if _, err := (Fleet{}).DeployPreview(preview, order, "id", noon); err == nil {
		t.Error("a preview got a preview")
	}
}

// Controllers share a Fleet between goroutines, repeat changes, and need every release that a cell may be on.
func TestChangesArePureAndApplyOnce(t *testing.T) {
	start := serving(t)
	changes := []func(Fleet) (Fleet, error){
		func(f Fleet) (Fleet, error) { return deploy(f, "v"), nil },
		func(f Fleet) (Fleet, error) { return f.Rollback(0, noon) },
		func(f Fleet) (Fleet, error) { return complete(f), nil },
		func(f Fleet) (Fleet, error) { return condemn(f), nil },
		func(f Fleet) (Fleet, error) { return f.Resume(true) },
		func(f Fleet) (Fleet, error) { return f.EditEnv(Edit{Unset: []string{"MODE"}}, noon) },
		func(f Fleet) (Fleet, error) {
			return f.EditSecrets(Edit{Set: map[string]string{"K": "v"}}, vault, noon)
		},
		func(f Fleet) (Fleet, error) { return f.AddToken(Token{Name: "ci"}) },
		func(f Fleet) (Fleet, error) { return f.RevokeToken("ci") },
	}
	encoded := func(f Fleet) string {
		data, _ := json.Marshal(f)
		return string(data)
	}
	rapid.Check(t, func(t *rapid.T) {
		f, oldestInUse := start, 1
		for i, pick := range rapid.SliceOfN(rapid.IntRange(0, len(changes)-1), 80, 100).Draw(t, "changes") {
			before := encoded(f)
			next, _ := f.Once(strconv.Itoa(i), changes[pick])
			if encoded(f) != before {
				t.Fatal("the change altered its receiver")
			}
			if again, _ := next.Once(strconv.Itoa(i), changes[pick]); encoded(again) != encoded(next) {
				t.Fatal("the change applied twice")
			}
			if f = next; f.Progress.Reached(f.Newest().Number) {
				oldestInUse = f.Newest().Number
			}
			if first := f.Releases[0].Number; first > oldestInUse || len(f.Releases) != f.Newest().Number-first+1 {
				t.Fatalf("the history begins at %d, and release %d may be in use", first, oldestInUse)
			}
		}
	})
}

func TestASmallFleetBeginsWithFewRangesWhateverItsMaximum(t *testing.T) {
	for nodes, ranges := range map[string]int{"{min: 2, max: 4096}": 2048, "{min: 2, max: 8}": 512, "1024": 65536} {
		if f := testkit.Must(Fleet{}.Apply(mustParse(t, "name: notes\nnodes: "+nodes), "id", noon)); 1<<f.Depth != ranges {
			t.Errorf("nodes: %s begins with %d ranges", nodes, 1<<f.Depth)
		}
	}
}

func TestAPauseOfAProgramOutlastsAChangeOfItsSettings(t *testing.T) {
	f := deploy(serving(t), "v2")
	if f.Paused = true; !f.PausedAtNewest() || deploy(f, "v3").PausedAtNewest() {
		t.Error("a pause that names no release must be of the newest")
	}
	f = testkit.Must(Order{Seen: f.Seen()}.Pause(f))
	if !testkit.Must(f.EditEnv(Edit{Unset: []string{"MODE"}}, noon)).PausedAtNewest() || deploy(f, "v3").PausedAtNewest() {
		t.Error("the pause must be of the program that it was set for, and of no other")
	}
}
