package admin

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/logs"
)

// SearchLogs finds lines in the logs of all of a fleet's nodes, ended ones too, and among the failures of gateways.
const SearchLogs Endpoint[LogSearch, LogsFound] = "/v1/logs/search"

// LogSearch asks for the newest lines that a filter picks.
type LogSearch struct {
	Ref
	Pin
	logs.Filter
	// Lines is how many, or zero for logs.MostLines.
	Lines int `json:"lines,omitempty"`
}

// LogsFound answers a LogSearch.
type LogsFound struct {
	logs.Found
	// Missing has a sentence for each place whose lines are left out.
	Missing []string `json:"missing,omitempty"`
}

const (
	parallelSearches = 64
	// searchTime is how long each host and gateway has to answer.
	searchTime = 8 * time.Second
)

func (s *server) searchLogs(ctx context.Context, q LogSearch) (LogsFound, error) {
	if err := keyspace.CheckName(q.Cell); q.Cell != "" && err != nil {
		return LogsFound{}, invalid("%v", err)
	}
	f, err := s.Controller.Fleet(q.Fleet)
	if err != nil {
		return LogsFound{}, err
	}
	sources, err := s.sourcesOf(ctx, q.Ref, f)
	if err != nil {
		return LogsFound{}, err
	}
	keepers, missing, err := s.logKeepers(ctx)
	if err != nil {
		return LogsFound{}, err
	}
	all := LogsFound{Found: logs.Found{Entries: []logs.Entry{}}, Missing: missing}
	var merging sync.Mutex
	var searches errgroup.Group
	searches.SetLimit(parallelSearches)
	for _, keeper := range keepers {
		searches.Go(func() error {
			found, err := s.searchAt(ctx, keeper, logs.Order{Filter: q.Filter, FleetID: f.ID, Lines: q.Lines})
			merging.Lock()
			defer merging.Unlock()
			if all.Merge(found, q.Lines); err != nil {
				all.Missing = append(all.Missing, fmt.Sprintf("The %s %s was not searched: %v.", keeper.Role, keeper.Name, err))
			}
			return nil
		})
	}
	_ = searches.Wait() // None fails.
	slices.Sort(all.Missing)
	return s.masked(all, f, sources), context.Cause(ctx)
}

// logKeepers lists the supervisors and the gateways, and says which hosts are out of reach.
func (s *server) logKeepers(ctx context.Context) (keepers []fleet.Process, missing []string, _ error) {
	hosts, err := s.Controller.Hosts()
	if err != nil {
		return nil, nil, err
	}
	for _, h := range hosts {
		if !h.Reachable {
			missing = append(missing, fmt.Sprintf("The supervisor %s was not searched: it is out of reach.", h.Name))
		}
	}
	processes, err := s.Controller.Processes(ctx)
	return slices.DeleteFunc(processes, func(p fleet.Process) bool { return p.Role != "supervisor" && p.Role != "gateway" }), missing, err
}

func (s *server) searchAt(ctx context.Context, keeper fleet.Process, o logs.Order) (logs.Found, error) {
	ctx, cancel := context.WithTimeout(ctx, searchTime)
	defer cancel()
	found, err := logs.Search(ctx, s.peers, keeper.Addr, o)
	if refusal, refused := errors.AsType[*rpc.Error](err); refused && refusal.Status == http.StatusNotFound {
		return logs.Found{}, errors.New("its version of Sluice is too old")
	} else if err != nil && !refused {
		return logs.Found{}, errors.New("it does not answer")
	}
	for i := range found.Entries {
		if keeper.Role == "gateway" {
			found.Entries[i].Gateway = keeper.Name
		}
	}
	return found, err
}

// masked hides secrets. It leaves out the nodes of a release that has left the history, whose secrets are no longer known.
func (s *server) masked(found LogsFound, f fleet.Fleet, sources []LogSource) LogsFound {
	// A node may have taken a later release's number since it started.
	listed := map[string]bool{"": true}
	for _, source := range sources {
		listed[source.Node] = true
	}
	count := len(found.Entries)
	found.Entries = slices.DeleteFunc(found.Entries, func(e logs.Entry) bool {
		_, known := f.Release(e.Release)
		return !known && !listed[e.Node]
	})
	if len(found.Entries) < count {
		found.More, found.Missing = false, append(found.Missing, "Lines of releases that have left the fleet's history are left out.")
	}
	mask := s.vault.Mask(f)
	for i := range found.Entries {
		found.Entries[i].Explain(mask)
	}
	return found
}
