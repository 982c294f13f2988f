package admission_test

import (
	"fmt"
	"log/slog"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"

	. "sluice.dev/sluice/internal/node/nodetest"
)

func TestEachFailedRequestLeavesALineEvenInAFlood(t *testing.T) {
	var logged strings.Builder
	defer slog.SetDefault(slog.Default())
	slog.SetDefault(slog.New(slog.NewTextHandler(&logged, nil)))
	var want []string
	synctest.Test(t, func(t *testing.T) {
		w := NewWorld(t, Counter(map[string]http.HandlerFunc{
			"/fail":    func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusBadGateway) },
			"/missing": http.NotFound,
		}))
		for i := range 200 {
			r := w.Request("a", "/fail?token=secret")
			w.Expect(r, "502")
			w.Expect(w.Request("a", "/missing"), "404")
			want = append(want, fmt.Sprintf(`msg="a request failed" cell=a request=%s handler="%s /fail" status=502 error="n=%d."`, r.Cause().Request, r.Method, i+1))
		}
	})
	lines := strings.Split(strings.TrimSpace(logged.String()), "\n")
	if len(lines) != len(want) {
		t.Fatalf("%d lines for %d failures", len(lines), len(want))
	}
	for i, line := range lines {
		if !strings.HasSuffix(line, want[i]) {
			t.Fatalf("got %s, want %s", line, want[i])
		}
	}
}
