package supervisor

import (
	"os"
	"path/filepath"
	"testing"

	"sluice.dev/sluice/internal/protocol/host"
	"sluice.dev/sluice/internal/protocol/launch"
	"sluice.dev/sluice/internal/testkit"
)

func TestANodeThatHasEndedIsListedWithItsBlackBox(t *testing.T) {
	h := newHost(t, Config{})
	dir := h.start(h.startOrder("a")).Dir
	testkit.Must(0, os.WriteFile(filepath.Join(dir, launch.BlackBoxFile), []byte("box"), 0o600))
	testkit.Must(0, h.Kill(t.Context(), host.NodeOrder{Order: h.order, Node: "a"}))
	p, _ := h.process("a")
	if got := p.Remains.Unpack(); string(got.Box) != "box" || !got.Killed {
		t.Errorf("it is listed with %+v", got)
	}
}
