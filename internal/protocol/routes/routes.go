// Package routes says which node holds each cell. The leading controller
// publishes a table, and gateways follow it. A cell's node is a hint: a wrong one costs
// time, never a right answer. A domain's fleet and a path's cell are not, so gateways know those under a lease.
package routes

import (
	"strings"
	"time"

	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/launch"
	"sluice.dev/sluice/internal/protocol/lease"
)

// Fleet is what a gateway needs to know of a fleet, apart from its routes.
type Fleet struct {
	// Name is NAME.FLEET for a preview.
	Name string `json:"name"`
	ID   string `json:"id"`
	// Depth is that of the ranges that the fleet began with.
	Depth  int           `json:"depth"`
	Limits launch.Limits `json:"limits"`
	// Domains has its further host names, with spaces between.
	Domains string `json:"domains,omitempty"`
	// Newest is the number of its newest release.
	Newest int `json:"newest,omitempty"`
	// FrontDoor is nil unless it has had routes, or has assets.
	FrontDoor *fleet.FrontDoor `json:"frontDoor,omitempty"`
	// Preview marks a fleet whose nodes and lease records are untrusted.
	Preview bool `json:"preview,omitempty"`
	// Asleep makes a request ask the leader to wake the fleet.
	Asleep bool `json:"asleep,omitempty"`
	// Barred, unless empty, is why the fleet may not wake yet. A request that waits in vain is told so.
	Barred string `json:"barred,omitempty"`
	// Unavailable, unless empty, is why requests are refused at once, such as the lack of a release.
	Unavailable string `json:"unavailable,omitempty"`
}

// Describe returns what a gateway needs to know of a fleet's record.
func Describe(f fleet.Fleet) Fleet {
	described := Fleet{
		Name: f.Name, ID: f.ID, Depth: f.Depth, Limits: f.GatewayLimits().Launch(), Newest: f.Newest().Number, FrontDoor: f.FrontDoor(),
		Preview: f.Parent != "", Asleep: f.Progress.Asleep, Domains: strings.Join(f.Spec.Domains, " "),
	}
	switch {
	case f.Deleted:
		described.Unavailable = "the fleet is being deleted"
	case f.Newest().Number == 0:
		described.Unavailable = "the fleet has no release yet: run sluice deploy"
	}
	return described
}

// Delta brings a follower up to Version.
type Delta struct {
	Version Version `json:"version"`
	// Whole says that Fleets has all that the publisher knows.
	Whole   bool         `json:"whole,omitempty"`
	Fleets  []FleetDelta `json:"fleets,omitempty"`
	Removed []string     `json:"removed,omitempty"`
	// StoreLatency is how long the store has lately taken to answer the leader. A gateway seldom asks it anything.
	StoreLatency time.Duration `json:"storeLatency,omitempty"`
}

// Version is a point in one publisher's history.
type Version struct {
	Publisher string `json:"publisher"`
	Changes   uint64 `json:"changes"`
}

// FleetDelta is a fleet with those of its routes that changed, grouped by holder.
type FleetDelta struct {
	Fleet    Fleet     `json:"fleet"`
	Holdings []Holding `json:"holdings,omitempty"`
	// Damaged names every lost node whose cells cannot be recovered from what the store has.
	Damaged []string `json:"damaged,omitempty"`
	// Introduced has every node that gateways are to call, since it is about to be given cells.
	Introduced []lease.Node `json:"introduced,omitempty"`
	// SinceMove is how long the leader has known the paths to keep their cells.
	SinceMove time.Duration `json:"sinceMove,omitempty"`
}

// Holding lists ranges of one node.
type Holding struct {
	Node   lease.Node `json:"node"`
	Ranges []Tenure   `json:"ranges"`
}

// Tenure is a range at an epoch.
type Tenure struct {
	Range keyspace.Range `json:"r"`
	Epoch uint64         `json:"e"`
}

func group(routes []lease.Route) []Holding {
	var holdings []Holding
	index := map[lease.Node]int{}
	for _, route := range routes {
		i, ok := index[route.Node]
		if !ok {
			i = len(holdings)
			index[route.Node] = i
			holdings = append(holdings, Holding{Node: route.Node})
		}
		holdings[i].Ranges = append(holdings[i].Ranges, Tenure{route.Range, route.Epoch})
	}
	return holdings
}

func ungroup(holdings []Holding) []lease.Route {
	var routes []lease.Route
	for _, holding := range holdings {
		for _, t := range holding.Ranges {
			routes = append(routes, lease.Route{Range: t.Range, Epoch: t.Epoch, Node: holding.Node})
		}
	}
	return routes
}
