package spool

import (
	"context"
	"maps"
	"slices"
	"strings"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/engine/nodelog"
)

// prefix is followed by a node's name and a slash.
const prefix = "spools/"

// Sweep deletes what the spools of nodes that have ended have left in a fleet's store.
func Sweep(ctx context.Context, s record.Store) error {
	nodes := map[string]bool{}
	err := s.Walk(ctx, prefix, "", func(object bucket.Info) error {
		node, _, _ := strings.Cut(strings.TrimPrefix(object.Key, prefix), "/")
		nodes[node] = true
		return nil
	})
	if err != nil {
		return err
	}
	for _, node := range slices.Sorted(maps.Keys(nodes)) {
		state, err := record.Read[nodelog.State](ctx, s, nodelog.StateKey(node))
		if err == nil && state.Value.Phase != nodelog.Open {
			if err := s.DeleteAll(ctx, prefix+node+"/"); err != nil {
				return err
			}
		}
	}
	return nil
}
