package routes

import (
	"maps"
	"slices"

	"sluice.dev/sluice/internal/base/codec"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/lease"
)

// An atlas is all the routes of one fleet, in about four bytes each. The leader sends it to nodes that look for other nodes' cells.
// There are far more nodes than gateways, so all of them get the same bytes, and none gets a delta of its own.

// Atlas returns that of a fleet, or nil if the fleet is unknown.
func (p *Publisher) Atlas(fleetID string) (atlas []byte) {
	var routes []lease.Route
	p.mu.Lock()
	if f := p.byID[fleetID]; f != nil {
		routes = slices.Collect(maps.Values(f.routes))
	}
	p.mu.Unlock()
	for _, h := range group(routes) {
		atlas = codec.AppendBytes(codec.AppendBytes(atlas, h.Node.Name), h.Node.Addr)
		atlas = codec.AppendInt(codec.AppendInt(atlas, h.Node.Release), len(h.Ranges))
		for _, t := range h.Ranges {
			atlas = codec.AppendInt(codec.AppendInt(atlas, uint64(t.Range)), t.Epoch)
		}
	}
	return atlas
}

// LearnAtlas takes in an atlas, unless it is damaged. It keeps the newer routes that the view has.
func (v *View) LearnAtlas(atlas []byte) error {
	var routes []lease.Route
	r := codec.NewReader(atlas)
	for r.More() {
		node := lease.Node{Name: string(r.Bytes()), Addr: string(r.Bytes()), Release: int(r.Int())}
		for range r.Count() {
			routes = append(routes, lease.Route{Range: keyspace.Range(r.Uint()), Epoch: r.Uint(), Node: node})
		}
	}
	if err := r.Finish(); err != nil {
		return err
	}
	v.Learn(routes)
	return nil
}

// LeaseReads counts the times that the view has had to look for a route in the store.
func (v *View) LeaseReads() uint64 { return v.leaseReads.Load() }
