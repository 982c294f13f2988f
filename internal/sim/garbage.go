package sim

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/engine/nodelog"
)

// tidyWithin is how long garbage may outlast the faults. An offer spares a split parent's packs for three minutes.
const tidyWithin = 5 * time.Minute

// garbage lists what the fleet stores to no purpose: packs and history that no lease names, packs of
// ranges that have split, and slots other than a seal and tail objects that no live node may need.
func (s *simulation) garbage(depth int) []string {
	ctx, wanted := context.Background(), map[string]bool{}
	for _, l := range s.leases(depth) {
		for _, p := range l.Packs {
			wanted[p.Key()] = p.Range == l.Range
		}
		for _, key := range s.archivesOf(l) {
			wanted[key] = true
		}
	}
	firstSlot := map[string]string{}
	for _, n := range s.allNodes() {
		switch state, _ := record.Read[nodelog.State](ctx, s.truth(), nodelog.StateKey(n.Name)); {
		case !n.Dead():
			firstSlot[n.Name] = nodelog.SlotKey(n.Name, state.Value.Trim)
			for _, loan := range state.Value.Borrowed {
				for number := loan.From; number < loan.To; number++ {
					wanted[nodelog.TailKey(loan.Author, number)] = true
				}
			}
			// The one after the last may be on its way into the record.
			for number := state.Value.Tails.From; number <= state.Value.Tails.To; number++ {
				wanted[nodelog.TailKey(n.Name, number)] = true
			}
		case state.Value.Phase != nodelog.Open: // A fence that was cut short on an empty log leaves its seal too.
			end := nodelog.SlotKey(n.Name, state.Value.End)
			seal, _ := s.truth().Get(ctx, end)
			wanted[end] = strings.HasSuffix(string(seal.Data), "seal")
		}
	}
	garbage := s.laneGarbage()
	listed, _ := s.truth().List(ctx, "", "") // The store is in memory.
	for _, info := range listed {
		path := strings.Split(info.Key, "/")
		first, live := firstSlot[path[min(1, len(path)-1)]]
		if slices.Contains([]string{"packs", "history", "tails", "log"}, path[0]) && !wanted[info.Key] && (path[0] != "log" || !live || info.Key < first) {
			garbage = append(garbage, info.Key)
		}
	}
	return garbage
}

// awaitTidy expects the store to hold no garbage at some moment within the limit.
func (s *simulation) awaitTidy(depth int, limit time.Duration) error {
	for deadline := s.Now() + limit; ; s.Run(time.Second) {
		if garbage := s.garbage(depth); len(garbage) == 0 {
			return nil
		} else if s.Now() > deadline {
			return fmt.Errorf("after %s the store still has %d objects of garbage, such as %s", limit, len(garbage), garbage[0])
		}
	}
}
