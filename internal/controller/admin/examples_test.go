package admin

import (
	"encoding/json"
	"net/http"
	"slices"
	"strings"
	"testing"

	"sluice.dev/sluice/internal/protocol/compare"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/samples"
	"sluice.dev/sluice/internal/testkit"
)

func TestEachCellThatADiffShowsIsAudited(t *testing.T) {
	w := newWorld(t)
	differences := make([]compare.Difference, 1)
	differences[0].Path = "status"
	w.progress("notes", func(p *fleet.Progress, newest int) {
		p.Rollout.Release, p.Rollout.Comparison = newest, &fleet.Comparison{Differences: differences}
	})
	w.holdEverythingAt(func(rw http.ResponseWriter, r *http.Request) {
		var answer any = []samples.Example{{Cell: "ada", Differences: differences}}
		if r.URL.Path == samples.ExampleCellPath {
			answer = samples.ExampleCell{Cells: []string{"ada", "bob"}, Replay: testkit.Must(samples.Replay{}.Encode())}
		}
		_ = json.NewEncoder(rw).Encode(answer)
	})
	testkit.Must(Diff.Call(t.Context(), w.client, Ref{"notes"}))
	testkit.Must(DiffCell.Call(t.Context(), w.client, ExampleRef{Ref: Ref{"notes"}, Node: w.holders[keyspace.Root].Name}))
	for _, want := range []string{`rollout diff "ada"`, `rollout diff --save "ada"`, `rollout diff --save "bob"`} {
		if !slices.ContainsFunc(w.deeds, func(deed string) bool { return strings.HasSuffix(deed, want) }) {
			t.Errorf("there is no %s among %q", want, w.deeds)
		}
	}
}
