package fleet

import (
	"strings"
	"testing"
)

func TestACheckNamesTheReleasesThatAreCompared(t *testing.T) {
	for check, want := range map[string]string{
		"http://a/{release}/{previous}?again={release}": "http://a/12/9?again=12",
		"http://r{release}.a/":                          "http://r12.a/",
		`http://a/?q=errors{release="{release}"}`:       `http://a/?q=errors{release="12"}`,
		"http://a/?q=%7Brelease%7D":                     "http://a/?q=%7Brelease%7D",
	} {
		if got, problem := (Check{URL: check}).For(12, 9).URL, checkProblem(check); got != want || problem != "" {
			t.Errorf("%s: got %s, with the problem %q", check, got, problem)
		}
	}
}

func TestAMisspeltPlaceholderIsRefused(t *testing.T) {
	_, err := ParseFile([]byte("name: a\nrollout: {checks: ['http://a/{release}/{prev}']}"))
	if err == nil || !strings.Contains(err.Error(), "line 2: rollout.checks[0]: want {release} or {previous} in place of {prev}") {
		t.Errorf("got %v", err)
	}
}
