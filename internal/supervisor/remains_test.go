package supervisor

import (
	"os"
	"path/filepath"
	"sync/atomic"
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

func TestAKillForLackOfMemoryIsToldFromAnOperators(t *testing.T) {
	var kills atomic.Int64
	kills.Store(5)
	h := newHost(t, Config{MemoryKills: kills.Load})
	for _, name := range []string{"before", "hit", "after"} {
		testkit.Must(0, os.WriteFile(filepath.Join(h.start(h.startOrder(name)).Dir, launch.BlackBoxFile), []byte("box"), 0o600))
	}
	for _, name := range []string{"before", "hit", "after"} {
		hit := name == "hit"
		if hit {
			kills.Add(1)
		}
		testkit.Must(0, h.Kill(t.Context(), host.NodeOrder{Order: h.order, Node: name}))
		if p, _ := h.process(name); !p.Killed || p.OutOfMemory != hit || p.Remains.Unpack().Killed == hit {
			t.Errorf("%s is listed as %+v", name, p)
		}
	}
}
