package evidence

import (
	"encoding/base32"
	"strings"
	"testing"

	"sluice.dev/sluice/internal/testkit"
)

func TestK3_15ASecretShowsInAnotherEncoding(t *testing.T) {
	const secret = "a-long-secret-key"
	encoded := base32.StdEncoding.EncodeToString([]byte(secret))
	got := Mask([]string{secret}).Replace("key=" + encoded)
	testkit.KnownIssue(t, strings.Contains(got, encoded), "the line is %s", got)
}
