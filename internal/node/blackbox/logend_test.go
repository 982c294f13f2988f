package blackbox_test

import (
	"errors"
	"path"
	"testing"

	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/engine/nodelog"
	. "sluice.dev/sluice/internal/node/nodetest"
	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/launch"
)

func TestASuccessorNoticesThatTheVeryLastSlotIsLost(t *testing.T) {
	for name, leave := range map[string]func(order *control.RecoverOrder, dir string){
		"on the same host": func(order *control.RecoverOrder, dir string) { order.Dir = dir },
		"on another host":  func(order *control.RecoverOrder, dir string) { order.Remains = launch.ReadRemains(dir, true).Pack() },
	} {
		t.Run(name, func(t *testing.T) {
			InWorld(t, Counter(nil), func(t *testing.T, w *World) {
				w.Expect(w.Request("a", "/"), "200 n=1.")
				w.Expect(w.Request("a", "/"), "200 n=2.")
				lost, dir := w.Kernel.Name, w.Copier.Dir
				w.Kill()
				slots := Must(w.Store.List(t.Context(), path.Dir(nodelog.SlotKey(lost, 0))+"/", ""))
				Check(w.Store.Delete(t.Context(), slots[len(slots)-1].Key))
				order := control.RecoverOrder{Lost: lost, Exited: true, Moves: w.Start(1)}
				order.Target = w.Kernel.Name
				leave(&order, dir)
				if err := w.Recover(t.Context(), order); !errors.Is(err, record.ErrDamaged) {
					t.Errorf("the recovery ends with %v", err)
				}
			})
		})
	}
}
