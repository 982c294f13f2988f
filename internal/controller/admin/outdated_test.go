package admin

import (
	"fmt"
	"io"
	"strings"
	"testing"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/protocol/cellmove"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/cluster"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/lease"
	"sluice.dev/sluice/internal/protocol/purge"
)

func TestAProgramOfProtocol6IsNotAskedToRepair(t *testing.T) {
	w := newWorld(t)
	w.edit(func() { w.holders = map[keyspace.Range]lease.Node{keyspace.Root: {Name: "n"}} })
	w.outdated.Store(true)
	if _, err := SurveyDamage.Call(t.Context(), w.client, Ref{"notes"}); !strings.Contains(fmt.Sprint(err), "which cannot repair") {
		t.Errorf("got %v", err)
	}
}

func TestAProgramOfProtocol6MovesNoCellAndOverwritesNoFence(t *testing.T) {
	w := newWorld(t)
	cell := CellRef{Ref: Ref{"notes"}, Target: cellops.Target{Cell: "a"}}
	w.outdated.Store(true)
	if _, err := moveLook.Call(t.Context(), w.client, cell); !strings.Contains(fmt.Sprint(err), "which cannot move cells") {
		t.Errorf("got %v", err)
	}
	data := record.Store{Bucket: bucket.Within(w.bucket, cluster.DataPrefix(w.fleet("notes").ID)), Clock: clock.System()}
	if err := cellmove.PutSign(t.Context(), data, "a"); err != nil {
		t.Fatal(err)
	}
	w.edit(func() { w.holders = map[keyspace.Range]lease.Node{keyspace.Root: {Name: "n"}} })
	_, purged := PurgeCell.Call(t.Context(), w.client, CellPurge{PurgeRef{Ref: cell.Ref, Purge: purge.NewID()}, cell.Cell})
	for call, err := range map[string]error{
		"an import":  w.client.Import(t.Context(), cell, io.NewSectionReader(strings.NewReader(""), 0, 0), ImportOptions{}),
		"a deletion": w.client.DeleteCell(t.Context(), cell),
		"a purge":    purged,
	} {
		if !strings.Contains(fmt.Sprint(err), "would overwrite") {
			t.Errorf("%s got %v", call, err)
		}
	}
}
