package replay

import (
	"net/http"
	"testing"

	"sluice.dev/sluice/internal/protocol/compare"
	"sluice.dev/sluice/internal/protocol/samples"
)

func answer(body string) compare.Outcome {
	return compare.Outcome{Ending: "200", Header: http.Header{"Content-Type": {"application/json"}}, Body: []byte(body)}
}

func TestAReplayIsJudgedByTheOldReleasesSavedRuns(t *testing.T) {
	runs := compare.Runs{
		Old: answer(`{"id": "a7", "at": 100, "total": 5}`), Again: answer(`{"id": "c2", "at": 100, "total": 5}`), New: answer(`{"id": "f9", "at": 100, "total": 6}`),
	}
	for name, c := range map[string]struct {
		saved string
		got   compare.Outcome
		want  Verdict
	}{
		"the bug":                  {"body.total", answer(`{"id": "b1", "at": 200, "total": 6}`), Differs},
		"the bug at a hidden key":  {"body.*", answer(`{"id": "b1", "at": 100, "total": 6}`), Differs},
		"its fix, at a later time": {"body.total", answer(`{"id": "b1", "at": 200, "total": 5}`), Same},
		"a fix that drops a key":   {"body.total", answer(`{"id": "b1", "total": 5}`), Differs},
		"a fix that fails":         {"body.total", compare.Outcome{Ending: compare.Fails}, Differs},
		"a run that was void":      {"body.total", compare.Outcome{Skip: compare.CellUnread}, Unknown},
		"no way back":              {"then GET /cart", runs.Old, Unknown},
	} {
		s := Sample{replay: samples.Replay{Runs: runs}, example: samples.Example{Differences: []compare.Difference{{Route: "GET /cart", Spot: compare.Spot{Path: c.saved}}}}}
		if got := s.judge(c.got); got.Verdict != c.want || (got.Why != "") != (c.want == Unknown) {
			t.Errorf("%s: want %s, and got %+v", name, c.want, got)
		}
	}
}
