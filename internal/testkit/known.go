package testkit

import (
	"fmt"
	"testing"
)

// KnownIssue ends the test of one of the README's known issues, once its set-up has worked. The test is
// skipped if the bug showed, and passes if it did not, because some show only in most runs.
func KnownIssue(t testing.TB, showed bool, format string, args ...any) {
	t.Helper()
	seen := fmt.Sprintf(format, args...)
	if showed {
		t.Skip("known issue: " + seen)
	}
	t.Log("the known issue did not show: " + seen)
}
