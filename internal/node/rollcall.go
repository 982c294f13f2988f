package node

import (
	"context"
	"log/slog"
	"sync/atomic"

	"sluice.dev/sluice/internal/protocol/rollcall"
)

// answerRollCalls answers the supervisor at path, until ctx ends.
func (n *Node) answerRollCalls(ctx context.Context, path string) {
	var knownRanges atomic.Uint64 // It spares the engine from listing them.
	err := rollcall.Serve(ctx, path, func(q rollcall.Question) (rollcall.Answer, error) {
		report, err := n.Engine.Report(ctx, q.Order(n.Kernel.Name, knownRanges.Load()))
		knownRanges.Store(report.Storage.RangesVersion)
		answer := rollcall.AnswerOf(&report)
		n.Kernel.Hanging() // This counts the handlers that have begun to hang.
		answer.Faults = n.Kernel.Evidence.Faults()
		return answer, err
	})
	if err != nil {
		slog.Warn("cannot answer roll calls, so each step of a rollout waits for this node's report", "err", err)
	}
}
