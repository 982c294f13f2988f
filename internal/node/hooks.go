package node

import (
	"context"

	"sluice.dev/sluice/internal/engine"
	"sluice.dev/sluice/internal/node/answers"
	"sluice.dev/sluice/internal/node/kernel"
	"sluice.dev/sluice/internal/node/sched"
)

// liveHooks tells the node's parts of the transactions that are committed. It is a kernel.LiveHooks.
type liveHooks struct{ node *Node }

func (h liveHooks) BeforeCommit(c *kernel.Call, txn engine.Txn, change *engine.Change) func(any, engine.Proof) {
	if c.Overwrites {
		h.node.Mail.VoidReceipts(c.Cell)
	}
	return h.node.Rehearsal.BeforeCommit(c, txn, change)
}

func (h liveHooks) Committed(c *kernel.Call, proof engine.Proof) {
	n := h.node
	n.Shrinker.Committed(c)
	n.Sockets.Committed(c)
	n.Mail.Committed(c)
	n.Outflow.Committed(c)
	n.Inquirer.Committed(c)
	n.Purger.Committed(c)
	n.Tasks.Committed(c, proof)
	n.Features.Roster.RecheckIfAsked(c)
	n.Runs.Committed(c)
}

func (liveHooks) CanMakeRoom(c *kernel.Call, excess int64) (bool, error) {
	return answers.CanMakeRoom(c, excess)
}

func (h liveHooks) MakeRoom(ctx context.Context, turn sched.Turn, excess int64) error {
	return answers.MakeRoom(ctx, h.node.Kernel, turn, excess, h.node.Features.Hubs.PositionsIn(turn.Cell()))
}
