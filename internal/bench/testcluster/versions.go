package testcluster

import (
	"os/exec"
	"testing"
)

// revisions has the commit of each released version.
var revisions = map[string]string{"0.1.0": "aa98192", "0.2.0": "fa2ef7c", "0.3.0": "7275b43", "0.4.0": "870be305", "0.5.0": "4eee515e", "0.6.0": "4127a35c"}

// SourceOfVersion is SourceOf for a released version. It skips the test in a checkout that lacks the project's history.
func SourceOfVersion(t testing.TB, version string) string {
	t.Helper()
	SkipIfShort(t)
	revision, released := revisions[version]
	if !released {
		t.Fatalf("no version %q has been released", version)
	}
	if exec.Command("git", "-C", mustWorkspace(t).source, "cat-file", "-e", revision+"^{commit}").Run() != nil {
		t.Skip("needs a git history that has version " + version)
	}
	return SourceOf(t, revision)
}
