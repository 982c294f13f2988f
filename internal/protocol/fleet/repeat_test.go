package fleet

import (
	"strconv"
	"testing"
	"time"

	"sluice.dev/sluice/internal/protocol/cluster"
)

// deployedTwice has release 1 on every cell, and release 2 paused on its way.
func deployedTwice(t *testing.T) Fleet {
	f, err := Fleet{}.Apply(File{Name: "notes", Spec: DefaultSpec(), Limits: DefaultLimits()}, "id", time.Time{})
	if err != nil {
		t.Fatal(err)
	}
	f = f.Deploy("old", "", Options{}, time.Time{})
	f = complete(f)
	f = f.Deploy("new", "", Options{}, time.Time{})
	f.Paused, f.Promoted = true, 2
	return f
}

func TestADeployJoinsOnlyARolloutThatDoesAllItAsks(t *testing.T) {
	for name, c := range map[string]struct {
		digest   string
		options  Options
		force    bool
		progress Progress
		joins    bool
	}{
		"the same":        {digest: "new", joins: true},
		"another program": {digest: "other"},
		"other options":   {digest: "new", options: Options{ReplaceHosts: true}},
		"with force":      {digest: "new", force: true},
		"finished":        {digest: "new", progress: Progress{}.After(2, Completed{})},
	} {
		f := deployedTwice(t)
		f.Progress = c.progress
		next, err := Order{Join: true, Force: c.force}.Release(f, func(f Fleet) (Fleet, error) { return f.Deploy(c.digest, "", c.options, time.Time{}), nil })
		if joined := next.Newest().Number == 2 && next.Paused && next.Promoted == 2; err != nil || joined != c.joins {
			t.Errorf("%s: release %d, paused %t, %v", name, next.Newest().Number, next.Paused, err)
		}
	}
}

func TestASecretThatWasJudgedBadIsNotReleasedAgainByARetry(t *testing.T) {
	set := func(f Fleet) (Fleet, error) {
		return Order{}.Release(f, func(f Fleet) (Fleet, error) {
			return f.EditSecrets(Edit{Set: map[string]string{"KEY": "wrong"}}, NewVault(cluster.Config{Secret: "secret"}), time.Time{})
		})
	}
	f := deployedTwice(t)
	f = complete(f)
	f, err := set(f)
	if err != nil {
		t.Fatal(err)
	}
	f = condemn(f)
	if f, err = f.Rollback(0, time.Time{}); err != nil {
		t.Fatal(err)
	}
	if next, err := set(f); err == nil {
		t.Errorf("the retry made release %d", next.Newest().Number)
	}
}

func TestAnOrdersEventIsMissingOnlyIfItWasNeverCopied(t *testing.T) {
	at := func(second int) Event {
		return Event{By: "ada", Call: strconv.Itoa(second), Time: time.Unix(int64(second), 0)}
	}
	reused := at(2)
	reused.Call = at(1).Call
	if missing := MissingOrders([]Event{at(1), reused}, []Event{at(1)}); len(missing) != 1 || missing[0] != reused {
		t.Errorf("with a request id that was used again, %v are missing", missing)
	}
	var full []Event
	for second := range KeptEvents {
		full = append(full, at(10+second))
	}
	if missing := MissingOrders([]Event{at(1), at(20), at(5000)}, full); len(missing) != 1 || missing[0] != at(5000) {
		t.Errorf("with an event that has been trimmed, %v are missing", missing)
	}
}
