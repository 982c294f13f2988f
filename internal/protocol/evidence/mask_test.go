package evidence

import (
	"encoding/json"
	"fmt"
	"log/slog"
	"os/exec"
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

func TestASecretIsMaskedInJSON(t *testing.T) {
	for _, secret := range []string{"hunter2&pool=<5>", "hunter2\x1b", "hunter2\b&", "hunter2\u2028\"&"} {
		var log strings.Builder
		marshalled, _ := json.Marshal(secret)
		log.Write(marshalled)
		plain := json.NewEncoder(&log)
		plain.SetEscapeHTML(false)
		_ = plain.Encode(secret)
		for _, h := range []slog.Handler{slog.NewJSONHandler(&log, nil), slog.NewTextHandler(&log, nil)} {
			slog.New(h).Info(secret, "error", fmt.Errorf("parse %q", secret), "body", string(marshalled))
		}
		if shown := Mask([]string{secret}).Replace(log.String()); strings.Contains(shown, "hunter2") {
			t.Error(shown)
		}
	}
}

func TestASecretIsMaskedAsNodeJSQuotesIt(t *testing.T) {
	if _, err := exec.LookPath("node"); err != nil {
		t.Skip(err)
	}
	secrets := []string{`{"hunter2":"a\nb"}`, "hunter2'\"`", "hunter2\"\x1b\t\v\u0085\x7f"}
	logged, err := exec.CommandContext(t.Context(), "node", append([]string{"-e", "console.log(process.argv)"}, secrets...)...).Output()
	if shown := Mask(secrets).Replace(string(logged)); err != nil || strings.Count(shown, masked) != len(secrets) {
		t.Error(shown, err)
	}
}
