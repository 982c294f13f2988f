package owner

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/engine/shelf"
	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/lease"
	"sluice.dev/sluice/internal/testkit"
)

func TestKN3ALogsLostSlotsArePutBackOldestFirst(t *testing.T) {
	withWreckage(t, func(t *testing.T, w *wreckage) {
		ctx := t.Context()
		w.write("a", "known;")
		order := control.RecoverOrder{Order: control.Order{Target: "taker"}, Lost: StandaloneName, LogNext: reported(w.Engine).LogNext}
		w.write("a", "last")
		w.stop(errors.New("a crash"))
		slots := succeed(w.Store.List(ctx, "log/", ""))
		slots = slots[slices.IndexFunc(slots, func(slot bucket.Info) bool {
			return bytes.Contains(succeed(w.Store.Get(ctx, slot.Key)).Data, []byte("known;"))
		}):]
		copies := map[string][]byte{}
		for _, slot := range slots {
			copies[slot.Key] = succeed(w.Store.Get(ctx, slot.Key)).Data
			w.lose(slot.Key)
		}
		w.Engine = succeed(Start(ctx, Config{Node: lease.Node{Name: "taker", Release: 1}, Store: w.Store, Disk: shelf.Dir(w.dirs[0]), Log: w.Log, Tuning: w.Tuning}))
		order.Moves = []control.Move{{To: w.Node, Ranges: onlyRoot}}
		for _, slot := range slots {
			_ = w.Recover(ctx, order) // The leader repeats its order for as long as that fails.
			succeed(w.Store.Bucket.Put(ctx, slot.Key, copies[slot.Key], bucket.Condition{}))
		}
		succeed(0, w.Recover(ctx, order))
		got := textOf(w.Begin(ctx, "a"))
		testkit.KnownIssue(t, got != "known;last", "with every slot back, the cell has %q", got)
	})
}

func TestKN8ACellWhoseDeletionIsLostComesBack(t *testing.T) {
	withWreckage(t, func(t *testing.T, w *wreckage) {
		w.add("a", "deleted since")
		w.pack()
		w.add("a", "=")
		w.lose(w.pack().Key())
		w.move()
		w.repair("a")
		got := textOf(w.Begin(t.Context(), "a"))
		testkit.KnownIssue(t, got != "", "after the repair, the cell has %q", got)
	})
}
