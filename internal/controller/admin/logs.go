package admin

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"

	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/host"
)

// LogSources lists a fleet's nodes that may have a log: ended ones that its events tell of, oldest first, then the rest.
const LogSources Endpoint[SourcesQuery, []LogSource] = "/v1/logs/sources"

const logsPath = "/v1/logs"

// SourcesQuery asks for the LogSources of a fleet.
type SourcesQuery struct {
	Ref
	Pin
}

// LogSource is a node that has a log.
type LogSource struct {
	Node    string `json:"node"`
	Host    string `json:"host"`
	Release int    `json:"release"`
	Ended   bool   `json:"ended,omitempty"`
}

// LogQuery asks for the log of one of a fleet's nodes.
type LogQuery struct {
	Ref
	host.LogQuery
}

// Logs copies a node's log to w.
func (c *Client) Logs(ctx context.Context, q LogQuery, w io.Writer) error {
	return download(ctx, c, logsPath, q, w)
}

func (s *server) mountLogs() {
	serve(s, LogSources, looks(Deployer).orPreviewToken(ownPreview), s.logSources)
	serve(s, SearchLogs, looks(Deployer).orPreviewToken(ownPreview).onDashboard(), s.searchLogs)
	serveStream(s, logsPath, looks(Deployer).orPreviewToken(ownPreview), s.copyLog)
}

func (s *server) logSources(ctx context.Context, r SourcesQuery) ([]LogSource, error) {
	status, err := s.Controller.Status(ctx, r.Fleet, 0)
	if err != nil {
		return nil, err
	}
	f, err := s.Controller.Fleet(r.Fleet)
	if err != nil {
		return nil, err
	}
	events, err := s.Controller.Events(ctx, r.Fleet, 0)
	seen := map[string]bool{"": true}
	var ended, running []LogSource
	for _, node := range status.NodeList {
		seen[node.Name] = true
		running = append(running, LogSource{Node: node.Name, Host: node.Host, Release: node.Release})
	}
	slices.SortFunc(running, func(a, b LogSource) int { return cmp.Or(a.Release-b.Release, cmp.Compare(a.Node, b.Node)) })
	latest := map[string]int{}
	for _, e := range events {
		latest[e.Node] = max(latest[e.Node], e.Release)
	}
	for _, e := range events {
		// The secrets of a release that has left the history cannot be masked.
		if _, known := f.Release(latest[e.Node]); known && !seen[e.Node] && e.Host != "" {
			seen[e.Node] = true
			ended = append(ended, LogSource{Node: e.Node, Host: e.Host, Release: latest[e.Node], Ended: true})
		}
	}
	return append(ended, running...), err
}

// sourcesOf fails if the name is no longer that fleet's, since a mask must be of the same fleet as the node.
func (s *server) sourcesOf(ctx context.Context, name Ref, f fleet.Fleet) ([]LogSource, error) {
	of := SourcesQuery{name, Pin{f.ID}}
	sources, err := s.logSources(ctx, of)
	if err != nil {
		return nil, err
	}
	return sources, s.checkPin(of, name.Fleet)
}

// copyLog takes only a node of the named fleet, since the caller's rights were checked against that name.
func (s *server) copyLog(ctx context.Context, q LogQuery, w io.Writer) error {
	f, err := s.Controller.Fleet(q.Fleet)
	if err != nil {
		return err
	}
	sources, err := s.sourcesOf(ctx, q.Ref, f)
	if err != nil {
		return err
	}
	i := slices.IndexFunc(sources, func(source LogSource) bool { return source.Node == q.Node })
	if i < 0 {
		return &rpc.Error{Status: http.StatusNotFound, Message: fmt.Sprintf("%s has no node %q", q.Fleet, q.Node)}
	}
	hosts, err := s.Controller.Hosts()
	if err != nil {
		return err
	}
	j := slices.IndexFunc(hosts, func(h fleet.HostStatus) bool { return h.Name == sources[i].Host && h.Reachable })
	if j < 0 {
		return fmt.Errorf("its host %s is out of reach", sources[i].Host)
	}
	log, err := host.Logs(ctx, s.peers, hosts[j].Addr, f.ID, q.LogQuery)
	if err != nil {
		return err
	}
	defer log.Close()
	return copyMasked(w, log, s.vault.Mask(f))
}
