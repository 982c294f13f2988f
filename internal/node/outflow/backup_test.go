package outflow_test

import (
	"net/http"
	"testing"
	"time"

	"sluice.dev/sluice/internal/node/celldb"
	"sluice.dev/sluice/internal/node/celldb/cellfile"
	. "sluice.dev/sluice/internal/node/nodetest"
	"sluice.dev/sluice/internal/protocol/cellops"
)

func TestEntriesThatWaitedInABackupAreSentAfterItsRestore(t *testing.T) {
	inRig(t, func(t *testing.T, r *rig) {
		r.run("a", "emit taken")
		time.Sleep(time.Second)
		r.answer(http.StatusServiceUnavailable, "")
		r.run("a", "emit one", "emit two")
		raw := r.RawFile("a")
		file := celldb.NewSpool(raw)
		size := Must(cellfile.Shed(t.Context(), r.Kernel.Pool, file, int64(len(raw))))
		r.run("a", "emit later")
		for _, cell := range []string{"a", "lost"} {
			Check(r.Backups.PutBack(t.Context(), cellops.Parcel{Cell: cell, Bytes: size}, file, cellops.WriteTerms{Key: "k", Replace: true}))
		}
		r.answer(0, "")
		r.expect(time.Minute, "lost", "A2:one A3:two B1:restore")
		r.expect(0, "a", "A1:taken A2:one A3:two A4:later B1:restore")
	})
}
