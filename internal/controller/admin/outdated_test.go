package admin

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/lease"
)

func TestAProgramThatARollbackBringsBackGetsNoCellsThatItWouldHarm(t *testing.T) {
	w := newWorld(t)
	var calls atomic.Int64
	node := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { calls.Add(1) }))
	defer node.Close()
	w.edit(func() {
		w.holders = map[keyspace.Range]lease.Node{keyspace.Root: {Name: "n", Addr: node.Listener.Addr().String()}}
	})
	transfer, nothing := w.client.Transfer("notes", w.fleet("notes").ID), func(io.Writer) error { return nil }
	w.progress("notes", func(p *fleet.Progress, _ int) { p.Upgraded = 1 })
	w.outdated.Store(true)

	offer := bulkCall[cellops.Offer]{Ref: transfer.ref, Pin: transfer.pin, Order: cellops.Offer{Range: keyspace.Root, Replace: true}}
	_, offering := rpc.Open(t.Context(), w.client.rpc, w.addrs[0], offerFilesPath, offer)
	_, importing := transfer.upload(t.Context(), w.addrs[0], importFilesPath, cellops.ImportTerms{Replace: true}.Query(), keyspace.Root, new(headway), nothing)
	_, restoring := transfer.upload(t.Context(), w.addrs[0], writeRangePath, cellops.WriteTerms{KeepsEntries: true}.Query(), keyspace.Root, new(headway), nothing)
	for name, err := range map[string]error{"an offer": offering, "an import": importing, "a backup's restore": restoring} {
		if statusOf(err)/100 != 4 || !strings.Contains(err.Error(), "built with an earlier Sluice") {
			t.Errorf("%s gives %v", name, err)
		}
	}
	if calls.Load() > 0 {
		t.Error("the node was called")
	}
}
