package operator_test

import (
	"bytes"
	"io"
	"syscall"
	"testing"

	"sluice.dev/sluice/internal/engine/spool"
	. "sluice.dev/sluice/internal/node/nodetest"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/launch"
)

func TestACellIsExportedAndImportedThoughTheDiskIsFull(t *testing.T) {
	w := NewWorld(t, Scripted(`CREATE TABLE t (v)`), func(l *launch.Limits) { l.MemoryBytes = 128 << 20 })
	w.Copier.CreateIn = func(string) (spool.Local, error) { return nil, syscall.ENOSPC }
	w.Expect(w.Script("a", `INSERT INTO t SELECT format('%1000d', value) FROM generate_series(1, 6000)`), "200")
	op := w.OperatorClient()
	file := Must(io.ReadAll(Must(op.Export(t.Context(), "a"))))
	Check(op.Import(t.Context(), cellops.ImportTerms{Cell: "b"}, bytes.NewReader(file)))
	w.Crash()
	w.Expect(w.Script("b", `SELECT count(*) FROM t WHERE v = format('%1000d', rowid)`), "200 6000.")
	Eventually(t, "the store has no spool", func() bool { return len(Must(w.Store.List(t.Context(), "spools/", ""))) == 0 })
}
