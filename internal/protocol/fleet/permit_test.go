package fleet

import (
	"slices"
	"testing"
	"time"
)

func TestWhichChangesWeakenARollout(t *testing.T) {
	spec := func(rollout string) Spec {
		file, err := ParseFile([]byte("name: notes\nrollout: {" + rollout + "}"))
		if err != nil {
			t.Fatal(err)
		}
		return file.Spec
	}
	// In each pair the first is the stricter.
	for key, pairs := range map[string][][2]string{
		"watch":          {{"watch: 1m", ""}},
		"rehearse":       {{"", "rehearse: 0s"}},
		"canary":         {{"", "canary: 50%"}},
		"compare":        {{"", "compare: report"}},
		"keepSamples":    {{"", "keepSamples: 0s"}},
		"step":           {{"step: 1", "step: 100%"}},
		"rehearseWrites": {{"", "rehearseWrites: never"}, {"rehearseWrites: true", ""}},
		"checks":         {{"checks: ['http://a.test/', 'http://b.test/']", "checks: ['http://b.test/']"}},
		"thresholds":     {{"", "thresholds: {errorRate: 50%}"}, {"", "thresholds: {minRequests: 1}"}, {"", "thresholds: {crashes: 3}"}},
		"stages": {
			{"stages: [10, 50]", "stages: [50]"}, {"stages: [{percent: 50, manual: true}]", "stages: [50]"}, {"stages: [{percent: 50, watch: 1h}]", "stages: [50]"},
		},
	} {
		for _, pair := range pairs {
			strict, lax := spec(pair[0]), spec(pair[1])
			if weaker, stronger := lax.weakerKey(strict), strict.weakerKey(lax); weaker != "rollout."+key || stronger != "" {
				t.Errorf("from %q to %q weakens %q, and back %q", pair[0], pair[1], weaker, stronger)
			}
		}
	}
	if key := spec("surge: 3, bytesPerSecond: 1MB").weakerKey(spec("")); key != "" {
		t.Errorf("a rollout's resources weaken %s", key)
	}
}

func TestAnAuthorIsWhoeverHasSomethingUnprovenInARelease(t *testing.T) {
	f := Fleet{ID: "id", Name: "notes"}
	release := func(person, program, setting string, want ...string) {
		t.Helper()
		next := f
		if setting != "" {
			next, _ = f.With(Alongside{Env: map[string]string{setting: person}}, Vault{})
		}
		f = next.Deploy(program, "", Options{}, time.Time{}).Credit(f, person+"-token", person)
		if got := f.Authors(f.Newest()); !slices.Equal(got, want) {
			t.Errorf("release %d has the authors %v; want %v", f.Newest().Number, got, want)
		}
	}
	complete := func() { f.Progress = f.Progress.After(f.Newest().Number, Completed{}).EndTrial() }
	release("ada", "one", "", "ada")
	complete()
	release("bob", "one", "A", "bob")
	release("cy", "two", "", "bob", "cy")
	release("dee", "three", "A", "dee")
	complete()
	release("ada", "two", "", "ada", "cy")
}
