package audit

import (
	"flag"
	"testing"

	"sluice.dev/sluice/internal/bench/testcluster"
	"sluice.dev/sluice/internal/testkit/tsapp"
)

var inTypeScript = flag.Bool("typescript", false, "run the ledger's twin in TypeScript in its place")

// ledger returns a build of the app, which may have a flaw.
func ledger(t *testing.T, build Flaw) string {
	switch {
	case *inTypeScript:
		return ledgerTwin(t, build)
	case build == "":
		return testcluster.Program(t, "./test/audit/ledger", "")
	}
	return testcluster.Program(t, "./test/audit/ledger", "-X main.build="+string(build))
}

func ledgerTwin(t *testing.T, build Flaw) string {
	return tsapp.Release(t, "ledger", map[string]any{"build": build, "stateQuery": StateQuery, "logQuery": LogQuery})
}
