package rehearse

import (
	"fmt"
	"time"
)

// MigratingEmpty is the reason to wait for a node that has yet to finish its migrations of an empty database.
type MigratingEmpty struct{ Node string }

func (r MigratingEmpty) String() string { return r.Node + " is migrating an empty database" }

type rangesRemain struct {
	node               string
	ranges, cellsTried int
	obstacle           string
}

func (r rangesRemain) String() string {
	return hindered(fmt.Sprintf("%d ranges remain on %s, after %d cells", r.ranges, r.node, r.cellsTried), r.obstacle)
}

// samplingFor is a rollout's wait for a holder, and sampling that of a dry run.
type (
	samplingFor struct {
		node string
		span time.Duration
	}
	sampling     struct{ node, obstacle string }
	cannotSample struct{ node, obstacle string }
)

func (r samplingFor) String() string {
	return fmt.Sprintf("%s is sampling its requests for %s", r.node, r.span)
}

func (r sampling) String() string { return hindered(r.node+" is sampling its requests", r.obstacle) }

func (r cannotSample) String() string {
	return hindered(r.node+" cannot sample its requests", r.obstacle)
}

func hindered(what, obstacle string) string {
	if obstacle == "" {
		return what
	}
	return what + ": " + obstacle
}

type noGateway struct{}

func (noGateway) String() string {
	return "no request was tried, and no gateway was there to bring any"
}
