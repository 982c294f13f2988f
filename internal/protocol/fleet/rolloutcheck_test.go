package fleet

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"
	"time"

	"sluice.dev/sluice/internal/testkit"
)

func TestChecksAreStoredAsWrittenAndAPlainOneAsInVersion5(t *testing.T) {
	checks := mustParse(t, `name: a
rollout:
  checks:
    - http://a/
    - {name: smoke, url: "http://b/{release}", interval: 1m, failures: 5, authorization: TOKEN}
    - prometheus: {address: "http://c", query: 'errors{release="{release}"}', min: -1.5, max: 0}
`).Rollout.Checks
	want := []Check{
		{URL: "http://a/"},
		{Name: "smoke", URL: "http://b/{release}", Interval: time.Minute, Failures: 5, Authorization: "TOKEN"},
		{Prometheus: Prometheus{"http://c", `errors{release="{release}"}`, Bound{true, -1.5}, Bound{true, 0}}},
	}
	var read []Check
	stored := testkit.Must(json.Marshal(checks))
	if err := json.Unmarshal(stored, &read); err != nil || !slices.Equal(checks, want) || !slices.Equal(read, want) || !strings.HasPrefix(string(stored), `["http://a/",`) {
		t.Errorf("got %+v, stored as %s, which reads as %+v: %v", checks, stored, read, err)
	}
	if got := checks[2].For(7, 6).Prometheus.Query; got != `errors{release="7"}` {
		t.Errorf("the query is %s", got)
	}
}

func TestACheckThatMakesNoSenseIsRefused(t *testing.T) {
	for checks, want := range map[string]string{
		"{name: a}": "[0]: want a URL, or else prometheus",
		"{url: 'http://a', prometheus: {address: 'http://a'}}": "[0]: want a URL, or else prometheus",
		"{name: a, url: a}": "[0].url: want a URL that begins",
		"{name: a, url: 'http://a'}, {name: a, url: 'http://b'}":         "[1].name: another check",
		"{url: 'http://a', interval: 0s}":                                "[0].interval: want 100ms to 24h",
		"{url: 'http://a', failures: 0}":                                 "[0].failures: want at least 1",
		"{url: 'http://a', authorization: Bearer x}":                     "[0].authorization: want the name of a secret",
		"{url: 'http://r{release}.a', authorization: T}":                 "[0].url: want a host with no placeholder",
		"{prometheus: {query: up, min: 1}}":                              "[0].prometheus.address: want a URL",
		"{prometheus: {address: 'http://a', min: 1}}":                    "[0].prometheus.query: want a query",
		"{prometheus: {address: 'http://a', query: 'up{r=\"{new}\"}'}}":  "[0].prometheus.query: want {release} or {previous} in place of {new}",
		"{prometheus: {address: 'http://a', query: up}}":                 "[0].prometheus: want min, max or both",
		"{prometheus: {address: 'http://a', query: up, max: NaN}}":       "[0].prometheus.max: want a number",
		"{prometheus: {address: 'http://a', query: up, min: 2, max: 1}}": "[0].prometheus.max: want at least min",
	} {
		if _, err := ParseFile([]byte("name: a\nrollout: {checks: [" + checks + "]}")); err == nil || !strings.Contains(err.Error(), "line 2: rollout.checks"+want) {
			t.Errorf("%s: got %v", checks, err)
		}
	}
}
