package supervisor

import (
	"bytes"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"sluice.dev/sluice/internal/protocol/host"
	"sluice.dev/sluice/internal/testkit"
)

func TestScrubbingErasesOnlyTheLinesAboutACell(t *testing.T) {
	for _, name := range []string{"marker", "marker \"two\"\n", "märker=\\<\u2028marker"} {
		var log bytes.Buffer
		for _, l := range []*slog.Logger{slog.New(slog.NewTextHandler(&log, nil)), slog.New(slog.NewJSONHandler(&log, nil))} {
			l.Error("a handler panicked", "cell", name, "error", "private")
			l.Error("mail was not delivered", "cell", "other", "error", "private", "to", name)
			l.Error("a handler is stuck", "cell", "other", "handler", "OnMail "+name, "error", "private")
			l.Error("stays", "cell", "other")
			l.Error("stays", "cell", name+"2")
		}
		path := filepath.Join(t.TempDir(), "output.log")
		testkit.Must(0, os.WriteFile(path, log.Bytes(), 0o600))
		testkit.Must(0, scrubLog(path, func(cell string) bool { return cell == name }))
		got := string(testkit.Must(os.ReadFile(path)))
		if len(got) != log.Len() || strings.Contains(got, "private") || strings.Count(got, "stays") != 4 || strings.Count(got, erasedLine) != 6 {
			t.Errorf("for %q the log is\n%s", name, got)
		}
	}
}

func TestAScrubDeletesTheFilesOfANodeThatHasExited(t *testing.T) {
	for name, scrub := range map[string]func(*testHost) error{
		"that cannot be recovered": func(h *testHost) error {
			return host.ScrubLogs(t.Context(), client, h.addr, host.ScrubOrder{Order: h.order, FleetID: notesID, Cells: []string{"x"}, Nodes: []string{"n1"}})
		},
		"on a host that was away": func(h *testHost) error {
			return host.ScrubLogs(t.Context(), client, h.addr, host.ScrubOrder{Order: h.order, FleetID: notesID})
		},
		"on a host that was forgotten": func(h *testHost) error { return h.running.ScrubAll(t.Context()) },
	} {
		t.Run(name, func(t *testing.T) {
			h := newHost(t, Config{})
			testkit.Must(tell(h.start(h.startOrder("n1")), "print ready"))
			file := filepath.Join(h.running.home("n1").data(), "pack")
			testkit.Must(0, errors.Join(os.MkdirAll(filepath.Dir(file), 0o700), os.WriteFile(file, []byte("private"), 0o600)))
			if err := scrub(h); (err != nil) != (name == "that cannot be recovered") || failure(os.Stat(file)) != nil {
				t.Fatalf("while the node runs, the scrub ends with %v, or takes its file", err)
			}
			testkit.Must(0, h.Kill(t.Context(), host.NodeOrder{Order: h.order, Node: "n1"}))
			if err := scrub(h); err != nil || failure(os.Stat(file)) == nil {
				t.Errorf("the scrub ends with %v, or leaves the file", err)
			}
		})
	}
}

func TestScrubbingFindsACellWhateverElseItsLineHas(t *testing.T) {
	long := strings.Repeat("x", 256)
	lines := []string{
		`{"msg":"private","to":["bob","eve"],"cell":"ada"}`,
		`{"msg":"private to=bob","handler":7,"cell":"ada"}`,
		`{"msg": "private", "cell" : "\u0061da"}`,
		`{"msg":"private","cell":"ada","cell":"B7"}`,
		`{"msg":"private","user":{"cell":"ada"}}`,
		`{"msg":"private","cell":42}`,
		`2027/01/01 00:00:00 {"cell":"ada","msg":"private, and cut sh`,
		`cell=ada msg=private`,
		`msg=private stack="at a.ts:1" anyCell=true`,
		`msg="private to=" cell=ada error="it failed"`,
		`msg=private cell=other from=ada`,
		`msg=private cell=other handler="OnAsk ada"`,
		`msg=private cell=other handler="OnMail ` + long[:200] + `" from=` + long,
	}
	path := filepath.Join(t.TempDir(), "output.log")
	testkit.Must(0, os.WriteFile(path, []byte("msg=stays from=ada\n"+strings.Join(lines, "\n")), 0o600))
	testkit.Must(0, scrubLog(path, func(cell string) bool { return cell == "ada" || cell == "42" || cell == long }))
	if got := string(testkit.Must(os.ReadFile(path))); strings.Contains(got, "private") || !strings.Contains(got, "stays") {
		t.Errorf("the log is\n%s", got)
	}
}

func TestAKilledNodeLeavesNothingInTheTMPDIROfItsFleet(t *testing.T) {
	h, shared := newHost(t, Config{}), t.TempDir()
	testkit.Must(0, os.WriteFile(filepath.Join(shared, "a stranger's"), nil, 0o600))
	order := h.startOrder("n1")
	order.Env = map[string]string{"TMPDIR": shared}
	testkit.Must(tell(h.start(order), "spill private"))
	h.restart(func() {})
	if left := listDir(shared); len(left) != 2 {
		t.Fatalf("while the node runs, the folder has %v", left)
	}
	testkit.Must(0, h.Kill(t.Context(), host.NodeOrder{Order: h.order, Node: "n1"}))
	testkit.Must(0, h.Remove(t.Context(), host.NodeOrder{Order: h.order, Node: "n1"}))
	if left := listDir(shared); len(left) != 1 || left[0].name != "a stranger's" {
		t.Errorf("the folder has %v", left)
	}
}

func TestATMPDIRThatCannotBeChangedHoldsANodeOnlyWhileItHasFiles(t *testing.T) {
	h, temp := home(t.TempDir()), t.TempDir()
	testkit.Must(0, os.Symlink(temp+"/.", h.tempLink())) // Not even root can remove that path, as on a read-only disk.
	testkit.Must(0, os.Mkdir(filepath.Join(temp, "inner"), 0o700))
	if err := h.deleteFiles(); err != nil {
		t.Errorf("with only folders left: %v", err)
	}
	testkit.Must(0, os.WriteFile(filepath.Join(temp, "inner", "upload"), []byte("private"), 0o600))
	if h.deleteFiles() == nil {
		t.Error("an upload that stays counts as deleted")
	}
}
