package steps

import (
	"fmt"

	"sluice.dev/sluice/internal/controller/autoscale"
	"sluice.dev/sluice/internal/controller/diagnose"
	"sluice.dev/sluice/internal/controller/plan/rollout"
)

// Size is the number of nodes that the fleet is meant to have, and why.
type Size struct {
	Nodes int
	Why   string
	// shrink is a smaller size that waits for the rollout, or nil.
	shrink *Size
}

// SizeOf settles the number of nodes. A rollout lets it rise, and makes a fall wait unless its release bakes.
func SizeOf(f *diagnose.Fleet, advice autoscale.Advice, r *rollout.State) Size {
	bounds, saved := f.Record.Spec.Nodes, Size{Nodes: f.Record.Progress.Size, Why: f.Record.Progress.SizeReason}
	s := saved
	if advice.Size != 0 && advice.Size != s.Nodes {
		s = Size{Nodes: advice.Size, Why: advice.Reason}
	}
	switch {
	case f.Sleeps:
		s = Size{Nodes: 1, Why: "a preview has one node"}
	case bounds.Min == bounds.Max:
		s = Size{Nodes: bounds.Min, Why: "nodes.min and nodes.max are equal"}
	case s.Nodes < bounds.Min:
		s = Size{Nodes: bounds.Min, Why: "nodes.min"}
	case s.Nodes > bounds.Max:
		s = Size{Nodes: bounds.Max, Why: "nodes.max"}
	}
	// Safeguard: a shrink that waits for the rollout.
	if s.Nodes < saved.Nodes && r.Ended.IsZero() && len(f.Holders) > 0 && !r.Bakes() {
		saved.shrink = new(s)
		return saved
	}
	return s
}

// Explain adds any shrink that waits to the status's reason.
func (s Size) Explain(reason string) string {
	if reason == "" || s.shrink == nil {
		return reason
	}
	return fmt.Sprintf("%s; the shrink to %d nodes waits for the rollout to end", reason, s.shrink.Nodes)
}
