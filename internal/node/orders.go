package node

import (
	"context"
	"log/slog"

	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/launch"
)

// Handoff first rehearses the cells that were written since their turn, if an order for that stands.
func (n *Node) Handoff(ctx context.Context, order control.HandoffOrder) error {
	departure, err := n.Rehearsal.BeforeHandoff(ctx, order.Moves)
	if err == nil {
		err = n.handOver(ctx, order)
	}
	if err != nil {
		order.Moves = nil
	}
	// Safeguard: trying the states that moved untried.
	departure.End(ctx, order.Moves)
	return err
}

func (n *Node) handOver(ctx context.Context, order control.HandoffOrder) error {
	// The order may have been withdrawn, or its leader deposed, during the last look.
	if err := n.CheckOrder(order.Order); err != nil {
		return err
	}
	n.sendHistory(order)
	return n.Engine.Handoff(ctx, order)
}

// Acquire first learns whether a cell killed the node before this one.
func (n *Node) Acquire(ctx context.Context, order control.AcquireOrder) error {
	n.Kernel.Running.Inherit(order.Dir, order.Killed)
	return n.Engine.Acquire(ctx, order)
}

// Recover first learns how far the lost node's log was saved, and whether a cell killed that node. One that was only cut off or frozen blames none.
func (n *Node) Recover(ctx context.Context, order control.RecoverOrder) error {
	var remains launch.Remains
	if order.Remains != "" {
		remains = order.Remains.Unpack()
	} else if order.Dir != "" && (order.Exited || order.Killed) {
		remains = launch.ReadRemains(order.Dir, order.Killed)
	}
	n.Kernel.Running.InheritRemains(remains)
	if order.Exited {
		n.Features.Roster.NoteExits(order.Lost)
	}
	order.LogNext = max(order.LogNext, remains.LogNext(order.Lost))
	defer n.Arrivals.Greet() // The next report may be a second away.
	return n.Engine.Recover(ctx, order)
}

// Renumber also tells the evidence, the log and the black box.
func (n *Node) Renumber(ctx context.Context, order control.RenumberOrder) error {
	before := n.Release()
	if order.Target == n.Kernel.Name && order.Release > before { // The node may be given cells as soon as it has the number.
		n.Kernel.Evidence.Stay(order.Release, order.Kept)
	}
	err := n.Engine.Renumber(ctx, order)
	if now := n.Release(); now != before {
		n.Kernel.Running.Renumber(now)
		slog.Info("node renumbered", "node", n.Kernel.Name, "release", now)
	}
	return err
}
