package admin

import (
	"strings"
	"testing"

	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/testkit"
)

func TestOnlyAnAdminChoosesWhereACheckSendsASecret(t *testing.T) {
	const text = "name: notes\nrollout: {checks: [{authorization: TOKEN, prometheus: {address: 'http://prometheus.test', query: up, min: 1}}]}"
	w := newWorld(t)
	w.apply(text)
	deployer := w.clientWith(w.token("ci", Deployer, ""))
	for _, c := range []struct {
		old, new string
		refused  bool
	}{
		{"prometheus.test", "other.test", true},
		{"prometheus.test", "prometheus.test/other", true},
		{"TOKEN", "STRIPE_KEY", true},
		{"checks: [", "checks: [{url: 'http://prometheus.test', authorization: TOKEN}, ", true},
		{"checks: [", "checks: ['http://other.test', ", false},
		{"query: up", "query: down", false},
	} {
		change := NewChange("notes", testkit.Must(fleet.ParseFile([]byte(strings.Replace(text, c.old, c.new, 1)))))
		_, planned := PlanApply.Call(t.Context(), deployer, change)
		_, applied := Apply.Call(t.Context(), deployer, change)
		for _, err := range []error{planned, applied} {
			if (err != nil) != c.refused || err != nil && !strings.Contains(err.Error(), "needs the role admin") {
				t.Errorf("with %s: %v", c.new, err)
			}
		}
	}
	w.deploy(fleet.Options{})
	w.must(w.createPreview(deployer, "notes", "pr"))
	if spec := w.fleet("pr.notes").Spec; len(spec.Rollout.Checks) > 0 {
		t.Errorf("a preview has the checks %v", spec.Rollout.Checks)
	}
}
