package supervisor

import (
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"

	"sluice.dev/sluice/internal/protocol/host"
	"sluice.dev/sluice/internal/protocol/launch"
	"sluice.dev/sluice/internal/supervisor/sandbox"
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

// noteInBox is a node's part. It makes a blank file of the note's length, and keeps the note in memory.
func noteInBox(note string) error {
	if err := os.WriteFile(launch.BlackBoxFile, make([]byte, len(note)), 0o600); err != nil {
		return err
	}
	_, err := syscall.Pwrite(launch.BoxFD, []byte(note), 0)
	return err
}

func TestABlackBoxInMemoryIsSavedWhenItsNodeEnds(t *testing.T) {
	h := newHost(t, Config{})
	for name, confined := range map[string]bool{"trusted": false, "preview": sandbox.Check() == nil, "unsupervised": false} {
		order := h.startOrder(name)
		order.Confined = confined
		p := h.start(order)
		testkit.Must(tell(p, "note "+name))
		exit := func() { _, _ = tell(p, "exit 1") } // It does not answer.
		if name == "unsupervised" {
			h.restart(exit)
		} else {
			exit()
		}
		if p = h.awaitExit(name); name != "unsupervised" && string(p.Remains.Unpack().Box) != name {
			t.Errorf("it is listed with %+v", p.Remains.Unpack())
		}
		testkit.Eventually(t, "the box of "+name+" is saved", func() bool { return string(launch.ReadRemains(p.Dir, false).Box) == name })
	}
}

func TestAConfinedNodesLargeRemainsAreLeftOut(t *testing.T) {
	if err := sandbox.Check(); err != nil {
		t.Skip("this machine cannot confine: ", err)
	}
	h, noise := newHost(t, Config{}), make([]byte, maxConfinedRemains)
	order := h.startOrder("a")
	order.Confined = true
	testkit.Must(rand.Read(noise))
	testkit.Must(0, os.WriteFile(filepath.Join(h.start(order).Dir, launch.BlackBoxFile), noise, 0o600))
	testkit.Must(0, h.Kill(t.Context(), host.NodeOrder{Order: h.order, Node: "a"}))
	if p, _ := h.process("a"); !p.Exited || p.Remains != "" {
		t.Errorf("it is listed with %d bytes, and has exited: %v", len(p.Remains), p.Exited)
	}
}

func TestABlackBoxIsNotSavedThroughALink(t *testing.T) {
	h, other := newHost(t, Config{}), filepath.Join(t.TempDir(), "other")
	p := h.start(h.startOrder("a"))
	testkit.Must(tell(p, "note box"))
	box := filepath.Join(p.Dir, launch.BlackBoxFile)
	testkit.Must(0, errors.Join(os.WriteFile(other, []byte("own"), 0o600), os.Remove(box), os.Symlink(other, box)))
	_, _ = tell(p, "exit 1") // It does not answer.
	h.awaitExit("a")
	if got := testkit.Must(os.ReadFile(other)); string(got) != "own" {
		t.Errorf("the other file has %q", got)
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
