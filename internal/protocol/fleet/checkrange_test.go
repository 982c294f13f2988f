package fleet

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

func TestHowFarAQueryLooksBack(t *testing.T) {
	for query, want := range map[string]time.Duration{
		`up`: 0,
		`sum(rate(errors{fleet="notes", release="{release}"}[5m]))`:                              5 * time.Minute,
		`rate(a[ 1h30m ]) / rate(b[500ms])`:                                                      90 * time.Minute,
		`rate(a[90])`:                                                                            90 * time.Second,
		`max_over_time(rate(a[1m])[10m:30s])`:                                                    10 * time.Minute,
		`a{path=~"/x[0-9]+", other='[7d]'} # [1w]`:                                               0,
		`rate(a{path=~"[1-9]}"}[2m])`:                                                            2 * time.Minute,
		`rate(a{release="{release}"}[1m]) / rate(a{release="{previous}"}[1d])`:                   time.Minute,
		`rate(a{release=~"{release}|{previous}"}[3m]) - avg_over_time(b{job="x"}[1d] offset 1w)`: 3 * time.Minute,
	} {
		if got, _ := longestRange(query); got != want {
			t.Errorf("%s looks back %s, want %s", query, got, want)
		}
	}
}

func queryFile(rollout, query string) error {
	_, err := ParseFile(fmt.Appendf(nil, "name: a\ngroups: {staff: [ada]}\nrollout: {checks: [{prometheus: {address: 'http://a', query: %q, max: 1}}], %s}", query, rollout))
	return err
}

func TestAWatchThatEndsBeforeItsQueryHasSeenItIsRefused(t *testing.T) {
	for rollout, key := range map[string]string{
		"stages: [{group: staff, watch: 24h}]":              "rollout.watch",
		"watch: 5m, stages: [10, {percent: 25, watch: 2m}]": "rollout.stages[1].watch",
		"watch: 5m, stages: [{group: staff, watch: 5s}]":    "rollout.stages[0].watch",
	} {
		if err := queryFile(rollout, "rate(errors[5m])"); err == nil || !strings.Contains(err.Error(), key+": want a watch of at least 5m") {
			t.Errorf("%s: got %v", rollout, err)
		}
	}
	if err := queryFile("watch: 5m, stages: [{group: staff, watch: 24h}, 25%]", "rate(errors[5m])"); err != nil {
		t.Error(err)
	}
}

func TestAnotherToolsPlaceholderIsRefused(t *testing.T) {
	for _, spelling := range []string{
		"{{release}}", "{{ release }}", "${release}", "$release", "$RELEASE", "{{args.release}}", "{ release }", "{Release}", "{.Release}",
		"%{release}", "#{previous}", "$(release)", "<release>", "%RELEASE%", "[[release]]", "{{ .Values.release }}",
	} {
		if err := queryFile("", `errors{release="`+spelling+`"} or vector(0)`); err == nil || !strings.Contains(err.Error(), "want {release} or {previous}") {
			t.Errorf("in a query, %s: got %v", spelling, err)
		}
		if checkProblem("http://a/?new="+spelling) == "" {
			t.Errorf("in a URL, %s is accepted", spelling)
		}
	}
	for _, query := range []string{
		`sum by (release) (errors{branch="release",release=~"^{release}$",code=~"5[0-9]{2}"})`, `label_replace(a{release="{previous}"}, "b", "${1}", "c", "(.*)")`,
	} {
		if err := queryFile("", query); err != nil {
			t.Errorf("%s: %v", query, err)
		}
	}
}
