package observe

import (
	"encoding/json"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"

	"sluice.dev/sluice/internal/protocol/compare"
	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/testkit"
)

func TestWhatAPreviewSaysOfAComparisonIsBoundedAndThenUnfinished(t *testing.T) {
	differs := compare.Count{Spot: compare.Spot{Path: "body.total", Kind: compare.Value}, Differed: compare.Repeats}
	honest := control.Comparison{Owed: []string{}, Missed: map[uint32]string{}, Findings: compare.Findings{"GET /cart": {Compared: 1, Counts: []compare.Count{differs}}}}
	if kept := boundComparison(honest); !reflect.DeepEqual(*kept, honest) {
		t.Errorf("an honest report has become %+v", kept)
	}

	long := strings.Repeat("a", 1<<20)
	said := control.Comparison{Findings: compare.Findings{" no route": nil, long: {}}, Owed: []string{long}, Missed: map[uint32]string{1: long}, Stored: map[string]bool{long: true}}
	for i := range 2000 {
		said.Findings[fmt.Sprint(i)] = &compare.Route{Counts: slices.Repeat([]compare.Count{differs}, 100), Skipped: map[compare.Skip]int{compare.Skip(long[:2000]): 1}}
		said.Hurried = append(said.Hurried, fmt.Sprint(i))
	}
	kept := boundComparison(said)
	if size := len(testkit.Must(json.Marshal(kept))); size > 1<<18 {
		t.Errorf("%d bytes are kept", size)
	}
	if doubts := kept.Findings.Doubts(); len(doubts) != 1 || doubts[0].Route != compare.OtherRoutes {
		t.Errorf("what is unfinished is %v", doubts)
	}
}
