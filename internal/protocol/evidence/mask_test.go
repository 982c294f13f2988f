package evidence

import (
	"fmt"
	"log/slog"
	"strings"
	"testing"
)

func TestASecretIsMaskedInALoggedErrorThatQuotesIt(t *testing.T) {
	const secret = `corp\ada:"hunter2"`
	var log strings.Builder
	slog.New(slog.NewTextHandler(&log, nil)).Error("a timer failed", "error", fmt.Errorf("parse %q", secret))
	if shown := Mask([]string{secret}).Replace(log.String()); strings.Contains(shown, "hunter2") || !strings.Contains(shown, masked) {
		t.Error(shown)
	}
}
