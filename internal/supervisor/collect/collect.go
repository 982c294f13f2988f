// Package collect passes the logs, metrics and spans of a host's nodes on to ordinary collectors, which have none of the cluster's secrets.
package collect

import (
	"context"
	"time"

	"sluice.dev/sluice/internal/base/rpc"
)

// Node is one of the host's.
type Node struct {
	Name, Addr     string
	Fleet, FleetID string
	Release        int
	// Secrets are those that the node was started with, unless it is Adopted from an earlier supervisor.
	Secrets []string
	Adopted bool
	// Confined says that the node is a preview's, and not trusted.
	Confined bool
	// Log is the file that has the node's output, and Bookmark the one that says how far that has been forwarded.
	Log, Bookmark string
	// Exited is closed once the node has.
	Exited <-chan struct{}
}

// Credentials returns those of a fleet's nodes.
type Credentials func(fleetID string) rpc.Credentials

func (n Node) hasExited() bool {
	select {
	case <-n.Exited:
		return true
	default:
		return false
	}
}

// rest waits for a while, and reports whether the node and its supervisor still run.
func (n Node) rest(ctx context.Context, pause time.Duration) bool {
	select {
	case <-time.After(pause):
		return true
	case <-n.Exited:
	case <-ctx.Done():
	}
	return false
}
