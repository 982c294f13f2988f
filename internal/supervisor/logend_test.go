package supervisor

import (
	"path/filepath"
	"testing"

	"sluice.dev/sluice/internal/base/checked"
	"sluice.dev/sluice/internal/node/blackbox"
	"sluice.dev/sluice/internal/protocol/host"
	"sluice.dev/sluice/internal/supervisor/sandbox"
	"sluice.dev/sluice/internal/testkit"
)

func TestAHostTellsHowFarANodesLogIsSaved(t *testing.T) {
	h := newHost(t, Config{})
	told := func() uint64 { return testkit.Must(h.Watch(t.Context(), host.WatchOrder{Order: h.order})).LogNext["a"] }
	dir := h.start(h.startOrder("a")).Dir
	box := blackbox.Open(dir, 1, 1)
	box.SetLogNext("a", 25)
	testkit.Eventually(t, "the host tells of a running node", func() bool { return told() == 25 })
	h.restart(func() {
		box.SetLogNext("a", 30)
		end(testkit.Must(checked.ReadFile[saved](home(filepath.Dir(dir)).saved())).ID)
	})
	if got := told(); got != 30 {
		t.Errorf("after an exit that it did not see, it tells %d", got)
	}
}

func TestAHostTellsHowFarAPreviewsLogIsSaved(t *testing.T) {
	if err := sandbox.Check(); err != nil {
		t.Skip("this machine cannot confine: ", err)
	}
	h := newHost(t, Config{})
	order := h.startOrder("a")
	order.Confined = true
	blackbox.Open(h.start(order).Dir, 1, 1).SetLogNext("a", 25)
	testkit.Eventually(t, "the host tells of it", func() bool {
		return testkit.Must(h.Watch(t.Context(), host.WatchOrder{Order: h.order})).LogNext["a"] == 25
	})
}
