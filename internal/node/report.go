package node

import (
	"context"
	"syscall"
	"time"

	"sluice.dev/sluice/internal/base/build"
	"sluice.dev/sluice/internal/base/threads"
	"sluice.dev/sluice/internal/node/sched"
	"sluice.dev/sluice/internal/protocol/control"
)

// Traffic says what the app has done since the start.
func (n *Node) Traffic() control.Traffic {
	t := n.Kernel.Traffic()
	t.Sockets, t.OldestTask, t.Refused = n.Features.Hubs.Sockets(), n.Features.Roster.Oldest(), n.Admission.Counts.UsersRefused.Load()
	t.Arrived, t.Unserved = n.Admission.Counts.UsersArrived.Load(), n.Admission.Counts.UsersUnserved.Load()
	t.Invalid = n.Admission.Counts.UsersInvalid.Load()
	t.MailStalled, t.TimersOverQuota = n.Mail.Stalled(), n.Timers.OverQuota()
	t.StoppedRuns = n.Runs.Stopped()
	return t
}

// Usage says what the process uses, and those of its app.
func (n *Node) Usage() control.Usage {
	var self syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &self) // It fails only for a bad argument.
	handlers, _ := n.Kernel.Running.Count()
	outside := n.outsideUsage()
	return control.Usage{
		CPU:          time.Duration(self.Utime.Nano()+self.Stime.Nano()) + outside.CPU,
		Cores:        float64(threads.Cores()),
		MemoryBytes:  liveBytes() + int64(handlers)*sched.ConnectionBytes + outside.MemoryBytes,
		MemoryLimit:  n.Kernel.Limits.MemoryBytes,
		ProgramBytes: programBytes.Load() + outside.ProgramBytes,
		SocketsNeed:  n.Features.Hubs.MemoryNeeded(),
		Outgrown:     outside.Outgrown,
		QueueTime:    n.Kernel.Scheduler.Gate.Waited(),
		Shed:         n.Admission.Counts.Shed.Load(),
	}
}

// Report adds the app's behaviour and the process's usage to the engine's report.
func (n *Node) Report(ctx context.Context, order control.ReportOrder) (control.Report, error) {
	if report, ok := n.farewell(order); ok {
		return report, nil
	}
	counted := time.Now()
	report, err := n.Engine.Report(ctx, order)
	if err != nil {
		return report, err
	}
	// Safeguard: a starved node queues requests until its host is emptied.
	if order.ReliefExpected {
		n.Kernel.Scheduler.Gate.CatchUp()
	}
	n.introduce(order.Successor)
	if order.Restores != nil {
		n.Holds.Restores.Hear(*order.Restores)
	}
	if order.FeedURL != nil {
		n.Outflow.SetURL(*order.FeedURL)
		n.Features.Overwriter.LeastEpoch.Store(order.LeastEpoch)
		n.Features.Overwriter.HasConsumer.Store(*order.FeedURL != "")
	}
	report.Feed = n.Outflow.Report()
	n.Timers.NoteRanges()
	// Safeguard: a step on a dead node is not waited for.
	if n.Features.Roster.NoteExits(order.DeadNodes...) {
		n.Arrivals.Revisit()
	}
	n.Arrivals.Greet()
	n.Timers.RetryFailed(order.RetryFailedFor)
	hanging := n.Kernel.Hanging()
	if order.WithEvidence {
		n.Kernel.Evidence.Try(order.Lowered)
		found := n.Kernel.Evidence.Report(order.KnownEvidence, hanging)
		found.Migrations, report.Evidence = len(n.Kernel.App.Migrations), &found
	}
	report.Traffic, report.Usage, report.Suspended = n.Traffic(), n.Usage(), n.Kernel.Running.Suspended()
	report.Schema, report.Rehearsal = n.Rehearsal.Obey(order)
	report.Comparison, report.Offers = n.Comparison.Obey(order.Comparison), n.Comparison.Offers(order.Samples)
	report.Build, report.LeaseReads = build.Version, n.followRoutes(order.Atlas)
	report.TaskNodes = n.Features.Roster.Witness.Exchange(order.LiveTaskNodes)
	report.DeadTaskNodes = n.Features.Roster.Witness.Dead()
	report.Purges, report.Spent = n.Purger.Filed(), n.FormFiles.Spent()
	n.Surveyor.StartIfNeeded(report.Storage)
	report.Migrations, report.Migrate = n.Kernel.Migrations.Report(order), n.Migrator.Obey(order, report.Storage, counted)
	if order.KnownStatements != nil {
		report.Statements = n.Kernel.Pool.Statements(*order.KnownStatements)
	}
	// The live heap is as of the last collection, and the cache may have grown since.
	report.Usage.MemoryBytes = max(report.Usage.MemoryBytes-report.Storage.CachedBytes, 0)
	return report, nil
}
