// Package lostlogs finds the dead nodes' logs that only a repair can end.
//
// It goes by the store alone. The leader gives such a log up with GiveUp, and the recoveries that it keeps ordering do the rest.
package lostlogs

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/engine/nodelog"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/lease"
)

// Log is one that may have lost writes.
type Log struct {
	Node  string `json:"node"`
	Cause string `json:"cause"`
	// Ranges has those that have no node because of it. With none, the log only holds up purges.
	Ranges []keyspace.Range `json:"ranges,omitempty"`
}

// Stranding returns the logs that keep ranges from being recovered. That includes a log whose node's record is lost.
// The other ranges have lost their lease, or have an older one. Nothing then says what their data is, so they are beyond repair.
func Stranding(ctx context.Context, s record.Store, stranded cellops.Damaged) (logs []Log, beyond cellops.Damaged, _ error) {
	read, recordless, beyond := map[string]*nodelog.Remains{}, map[string]bool{}, cellops.Damaged{}
	for _, span := range slices.Sorted(maps.Keys(stranded)) {
		stored, err := lease.Read(ctx, s, span)
		node := stored.Value.Holder.Name
		if err == nil && node != "" && read[node] == nil && !recordless[node] {
			if _, err = lease.ReadWill(ctx, s, node); nodelog.IsRecordLost(err) {
				recordless[node], err = true, nil
			} else if err == nil {
				read[node], err = nodelog.Inspect(ctx, s, node)
			}
		}
		if err != nil && !errors.Is(err, record.ErrDamaged) && !errors.Is(err, bucket.ErrNotFound) {
			return nil, nil, err
		}
		if err != nil || node == "" || !recordless[node] && !mayHaveLost(read[node], stored) {
			beyond[span] = stranded[span]
			continue
		}
		at := slices.IndexFunc(logs, func(l Log) bool { return l.Node == node })
		if at < 0 {
			at, logs = len(logs), append(logs, Log{Node: node, Cause: stranded[span]})
		}
		logs[at].Ranges = append(logs[at].Ranges, span)
	}
	return logs, beyond, nil
}

// GiveUp accepts the loss of whatever a log lacks, or its node's record had. Reporting names the nodes that are known not to hold the log's ranges.
func GiveUp(ctx context.Context, s record.Store, log Log, reporting []string, now time.Time) error {
	if _, err := lease.ReadWill(ctx, s, log.Node); !nodelog.IsRecordLost(err) {
		return nodelog.GiveUp(ctx, s, log.Node)
	}
	return nodelog.GiveUpRecord(ctx, s, log.Node, log.Ranges, reporting, now)
}

func mayHaveLost(log *nodelog.Remains, stored lease.Record) bool {
	_, err := log.Tail(stored.Value)
	return log.CheckRevision(stored) == nil && (err != nil || log.PredatesRevisions())
}

// Unneeded returns the fenced logs that cannot be deleted because they cannot be read. It is for a fleet whose ranges all have nodes.
func Unneeded(ctx context.Context, s record.Store) (logs []Log, _ error) {
	stored, err := nodelog.Survey(ctx, s)
	if err != nil {
		return nil, err
	}
	for _, node := range slices.Sorted(maps.Keys(stored)) {
		state, err := record.Read[nodelog.State](ctx, s, nodelog.StateKey(node))
		if err == nil && state.Value.Phase != nodelog.Open && !state.Value.GivenUp {
			var remains *nodelog.Remains
			if remains, err = nodelog.Inspect(ctx, s, node); err == nil {
				// A log that is being deleted lacks slots too.
				if _, damage := remains.Epochs(); damage != nil && !nodelog.Ended(ctx, s, node) {
					logs = append(logs, Log{Node: node, Cause: damage.Error()})
				}
			}
		}
		if err != nil && !errors.Is(err, record.ErrDamaged) && !errors.Is(err, bucket.ErrNotFound) {
			return nil, err
		}
	}
	return logs, nil
}
