package e2e

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"
	"time"

	"sluice.dev/sluice/internal/bench/testcluster"
	record "sluice.dev/sluice/internal/protocol/fleet"
)

func TestTheHistorySaysWhereARolloutsTimeWent(t *testing.T) {
	c, load := loadedFleet(t)
	c.Apply("name: notes\nnodes: 3\nrollout: {watch: 1s, rehearse: 1s}")
	program := testcluster.Notes(t, "v2")
	began := time.Now()
	c.Run("deploy", fleet, program, "--wait")
	took := time.Since(began)
	wantRelease(t, c, load, 2, "v2")

	var history []struct{ Trace *record.Trace }
	c.Must(json.Unmarshal([]byte(c.Run("rollout", "history", fleet, "--json")), &history))
	trace, text := history[1].Trace, c.Run("rollout", "history", fleet)
	t.Log(text)
	if trace == nil || trace.Took() > took || trace.Took() < 2*time.Second || len(trace.Slowest) == 0 {
		t.Fatalf("the deploy took %s, and its trace is %+v", took, trace)
	}
	for _, name := range []string{"upload", "first_start", "rehearsal", "canary", "steps", "last_exit", "append"} {
		named := func(p record.Part) bool { return p.Name == name && p.Took > 0 }
		if !slices.ContainsFunc(slices.Concat(trace.Phases, trace.Slowest[0].Parts), named) || !strings.Contains(text, name+" ") {
			t.Errorf("%s is missing from %+v, or from the text", name, trace)
		}
	}
}
