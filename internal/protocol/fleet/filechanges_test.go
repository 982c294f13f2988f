package fleet

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"sluice.dev/sluice/internal/testkit"
)

func TestAFileNamesWhatItChanges(t *testing.T) {
	const env = "env: {REGION: eu, BILLING_OFF: '1'}\n"
	f := testkit.Must(Fleet{}.Apply(mustParse(t, smallest+env+"history: 30d"), "id", time.Time{}))
	for text, want := range map[string][]string{
		env + "history: 30d": nil,
		"history: 30d":       nil,
		env:                  {"changes history from 720h0m0s to 168h0m0s"},
		"history: 30d\nenv: {A: secret, REGION: us}": {"removes env.BILLING_OFF", "adds env.A", "changes env.REGION"},
		"history: 30d\nlimits: {memory: 2050MiB, cell: 1GB, body: 1025B}": {
			"changes limits.body from 64MiB to 1025B", "changes limits.cell from 1GiB to 1GB", "changes limits.memory from 2GiB to 2050MiB",
		},
		"history: 30d\nlimits: {storage: 1.5GiB}": {"changes limits.storage from 0B to 1536MiB"},
		"history: 30d\nlimits: {memory: 1GiB}\nrollout: {step: 0.5%, canary: 7%, checks: ['https://example.com/?key=secret']}": {
			"changes limits.memory from 2GiB to 1GiB", "changes rollout.canary from 2% to 7%", "changes rollout.checks", "changes rollout.step from auto to 0.5%",
		},
	} {
		if got := f.ChangesBy(mustParse(t, smallest+text)); !slices.Equal(got, want) {
			t.Errorf("%q: got %q, want %q", text, got, want)
		}
	}

	many := mustParse(t, smallest+"history: 30d\nenv: {REGION: eu}")
	for i := range 100 {
		many.Env[fmt.Sprint("A", i)] = ""
	}
	if got := f.ChangesBy(many); got[0] != "removes env.BILLING_OFF" || got[len(got)-1] != "makes 81 more changes" {
		t.Errorf("got %q", got)
	}
}
