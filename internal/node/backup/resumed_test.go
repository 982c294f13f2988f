package backup_test

import (
	"testing"

	"sluice.dev/sluice/internal/node/celldb"
	. "sluice.dev/sluice/internal/node/nodetest"
	"sluice.dev/sluice/internal/protocol/cellops"
)

func TestOnlyTheFirstRunOfALoadReplacesADamagedCell(t *testing.T) {
	InWorld(t, Counter(nil), func(t *testing.T, w *World) {
		w.Expect(w.Request("model", "/"), "200 n=1.")
		file := w.RawFile("model")
		load := func(key, cell string, resumed bool) error {
			w.Announce(cellops.Notice{HoldsAll: true, Load: key})
			terms := cellops.ParseWrite(cellops.WriteTerms{Key: key, Replace: true, OfLoad: true, Resumed: resumed}.Query())
			return w.Backups.PutBack(t.Context(), cellops.Parcel{Cell: cell, Bytes: int64(len(file))}, celldb.NewSpool(file), terms)
		}
		Check(load("first", "a", false))
		w.Expect(w.Request("a", "/"), "200 n=2.")
		w.Damage("a")
		ExpectRefusal(t, load("first", "a", true), 409, "may be in place")
		w.Expect(w.Request("b", "/"), "200 n=1.")
		w.Expect(w.Request("b", "/"), "200 n=2.")
		Check(load("first", "b", true))
		w.Expect(w.Request("b", "/"), "200 n=2.")

		Check(load("second", "a", false))
		w.Expect(w.Request("a", "/"), "200 n=2.")
	})
}
