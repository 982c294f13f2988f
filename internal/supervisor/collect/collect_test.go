package collect

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/protocol/evidence"
	"sluice.dev/sluice/internal/protocol/logs"
)

// forwarded returns what a new supervisor forwards of a node that has exited with a log.
func forwarded(t *testing.T, dir, log string) string {
	exited := make(chan struct{})
	close(exited)
	n := Node{Name: "n1", Fleet: "notes", Log: filepath.Join(dir, "log"), Bookmark: filepath.Join(dir, "mark"), Exited: exited}
	if err := os.WriteFile(n.Log, []byte(log), 0o600); err != nil {
		t.Fatal(err)
	}
	var out bytes.Buffer
	f := &Forwarder{
		Out: &out, Format: func(w io.Writer) slog.Handler { return slog.NewJSONHandler(w, nil) },
		Mask: func(context.Context, Node) (*evidence.Masker, error) {
			return evidence.Mask([]string{"hunter22"}), nil
		},
	}
	synctest.Test(t, func(t *testing.T) { f.Follow(t.Context(), n) })
	return out.String()
}

func TestALogIsForwardedOnceWithItsFieldsAndWithoutSecrets(t *testing.T) {
	const first = `time=2027-01-01T00:00:01.000Z level=ERROR msg="it failed" cell="a b" key=hunter22 node=forged fleet=notes` + "\n"
	const want = `{"time":"2027-01-01T00:00:01Z","level":"ERROR","msg":"it failed","fleet":"notes","node":"n1","cell":"a b","key":"[secret]","exported_node":"forged"}` + "\n"
	dir := t.TempDir()
	if got := forwarded(t, dir, first); got != want {
		t.Errorf("got %s", got)
	}
	if got := forwarded(t, dir, first+`last "words"`); strings.Count(got, "\n") != 1 || !strings.Contains(got, `"msg":"last \"words\"","fleet":"notes"`) {
		t.Errorf("after a restart: %s", got)
	}
}

func TestNoPartOfALineIsForwarded(t *testing.T) {
	for _, length := range []int{batchBytes - 4, logs.KeptBytes} {
		got := forwarded(t, t.TempDir(), strings.Repeat("x", length)+"hunter22\nnext\n")
		if strings.Contains(got, "hunt") || strings.Contains(got, "er22") || !strings.Contains(got, "was not forwarded") || !strings.Contains(got, `"msg":"next"`) {
			t.Errorf("after %d bytes: %.1000s", length, got)
		}
	}
}

func TestNodesMetricsAreServedTogether(t *testing.T) {
	credentials := rpc.Credentials{Token: "token"}
	node := func(name, metrics string) Node {
		server := httptest.NewServer(credentials.Guard(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, metrics) })))
		t.Cleanup(server.Close)
		return Node{Name: name, Fleet: "notes", Addr: server.Listener.Addr().String(), Confined: name == "preview"}
	}
	nodes := []Node{
		node("old", "# HELP orders One wording.\n# TYPE orders counter\norders{node=\"own\"} 1\n"), node("new", "# HELP orders Another.\n# TYPE orders counter\norders 2\n"),
		node("odd", "# TYPE orders gauge\norders 3\n"), node("broken", "no metrics {"), node("preview", "orders 4\n"),
	}
	answer := httptest.NewRecorder()
	Metrics(func() []Node { return nodes }, func(string) rpc.Credentials { return credentials }).ServeHTTP(answer, httptest.NewRequest(http.MethodGet, MetricsPath, nil))
	got := answer.Body.String()
	for _, want := range []string{
		`orders{exported_node="own",fleet="notes",node="old"} 1`, `orders{fleet="notes",node="new"} 2`,
		`sluice_node_up{fleet="notes",node="new"} 1`, `sluice_node_up{fleet="notes",node="broken"} 0`,
	} {
		if !strings.Contains(got, want) || strings.Contains(got, "preview") {
			t.Errorf("want %s, and no preview, in:\n%s", want, got)
		}
	}
}

func TestForwardingDecodesNoSecret(t *testing.T) {
	got := forwarded(t, t.TempDir(), `{"time":"2027-01-01T00:00:01Z","msg":"\u0068unter22","\u0068unter22":"\u0068unter22"}`)
	if strings.Count(got, "[secret]") != 3 {
		t.Errorf("got %s", got)
	}
}

// gappy is an output that fails until a time.
type gappy struct {
	bytes.Buffer
	until time.Time
}

func (g *gappy) Write(p []byte) (int, error) {
	if time.Now().Before(g.until) {
		return 0, io.ErrClosedPipe
	}
	return g.Buffer.Write(p)
}

func TestForwardingGoesOnOnceItsOutputIsBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir, exited, out := t.TempDir(), make(chan struct{}), &gappy{until: time.Now().Add(time.Second)}
		n := Node{Name: "n1", Log: filepath.Join(dir, "log"), Bookmark: filepath.Join(dir, "mark"), Exited: exited}
		if err := os.WriteFile(n.Log, []byte("in the gap\n"), 0o600); err != nil {
			t.Fatal(err)
		}
		time.AfterFunc(time.Minute, func() { close(exited) })
		f := &Forwarder{
			Out: out, Format: func(w io.Writer) slog.Handler { return slog.NewJSONHandler(w, nil) },
			Mask: func(context.Context, Node) (*evidence.Masker, error) { return evidence.Mask(nil), nil },
		}
		if f.Follow(t.Context(), n); strings.Count(out.String(), "in the gap") != 1 {
			t.Errorf("the output has %q", out)
		}
	})
}
