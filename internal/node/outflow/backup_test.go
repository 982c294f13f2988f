package outflow_test

import (
	"bytes"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"sluice.dev/sluice/internal/node/celldb"
	"sluice.dev/sluice/internal/node/celldb/cellfile"
	. "sluice.dev/sluice/internal/node/nodetest"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/keyspace"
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

func TestABackupSaysWhichCellsHaveWaitingEntries(t *testing.T) {
	inRig(t, func(t *testing.T, r *rig) {
		r.run("taken", "emit one")
		time.Sleep(time.Minute)
		r.answer(http.StatusServiceUnavailable, "")
		r.run("waiting", "emit two")
		mux, stream := http.NewServeMux(), httptest.NewRecorder()
		r.Backups.Mount(mux)
		query := bytes.NewReader(Must(json.Marshal(cellops.RangeQuery{Range: keyspace.Root})))
		mux.ServeHTTP(stream, httptest.NewRequestWithContext(t.Context(), http.MethodPost, cellops.ReadRangePath, query))
		has := map[string]bool{}
		Check(cellops.ReadParcels(stream.Body, func(p cellops.Parcel, next func() (cellops.Chunk, error)) error {
			has[p.Cell] = p.HasEntries
			return p.Unpack(io.Discard, next)
		}))
		if len(has) != 2 || has["taken"] || !has["waiting"] {
			t.Errorf("got %v", has)
		}
	})
}

func TestABackupKeepsTheEntriesOfADeletedCell(t *testing.T) {
	inRig(t, func(t *testing.T, r *rig) {
		r.answer(http.StatusServiceUnavailable, "")
		r.run("a", "emit bill", "delete")
		mux, stream := http.NewServeMux(), httptest.NewRecorder()
		r.Backups.Mount(mux)
		query := bytes.NewReader(Must(json.Marshal(cellops.RangeQuery{Range: keyspace.Root, KnowsWaiting: true})))
		mux.ServeHTTP(stream, httptest.NewRequestWithContext(t.Context(), http.MethodPost, cellops.ReadRangePath, query))
		r.run("used", "INSERT INTO t VALUES (7)")
		Check(cellops.ReadParcels(stream.Body, func(p cellops.Parcel, _ func() (cellops.Chunk, error)) error {
			for _, p.Cell = range []string{"lost", "used"} {
				Check(r.Backups.PutBack(t.Context(), p, nil, cellops.WriteTerms{Key: "k", Replace: true}))
			}
			return nil
		}))
		r.answer(0, "")
		r.expect(time.Minute, "lost", "A1:bill B1:delete C1:delete")
		r.Expect(r.Script("used", "SELECT n FROM t"), "200 7.")
	})
}

func TestAnEarlierCommandIsSentNoDeletedCell(t *testing.T) {
	inRig(t, func(t *testing.T, r *rig) {
		r.answer(http.StatusServiceUnavailable, "")
		r.run("a", "emit bill", "delete")
		mux, stream := http.NewServeMux(), httptest.NewRecorder()
		r.Backups.Mount(mux)
		query := bytes.NewReader(Must(json.Marshal(cellops.RangeQuery{Range: keyspace.Root})))
		mux.ServeHTTP(stream, httptest.NewRequestWithContext(t.Context(), http.MethodPost, cellops.ReadRangePath, query))
		Check(cellops.ReadParcels(stream.Body, func(p cellops.Parcel, _ func() (cellops.Chunk, error)) error {
			t.Errorf("got %+v", p)
			return nil
		}))
	})
}
