// Package kernel runs transactions on cells. It knows SQLite sessions, the app's migrations and how to run the app's code safely.
// It knows nothing of sockets, mail, tasks or timers, which take part through [Hooks], [LiveHooks] and [State].
//
// There are two kernels, which share [Call] and so run the app alike.
//
//	[Live]  serves the node's cells, and commits what is written
//	[Copy]  runs on a copy of one cell, for a rehearsal, and cannot commit
//
// # A transaction
//
// A [Job] is a function of a [Call]. [Commit] is the way into a cell, and names the job's sched.Class. It does this:
//
//  1. It waits for the cell's turn, begins the engine's transaction, and waits for the processor. Any of those may refuse the job.
//  2. A worker opens a session on a [View] of the cell, and runs the job. [Call.RunApp] first applies the migrations that the cell lacks.
//  3. If the job fails, its writes are undone, and its Undone settles the matter in a clean session. If it failed for
//     lack of room, [LiveHooks] may free some, and the job runs again.
//  4. [Hooks] make their last writes. The change is labelled with its origin, and committed.
//  5. [LiveHooks] start what was left to be done, and the cell's next job may begin.
//
// Nothing that the job has learnt may leave the node before [Prove] has succeeded. [Transact] does both. [ErrUnproved] is the only
// error after which a job may have taken effect. A caller that needs several transactions in one turn takes that
// from the scheduler, and calls [CommitInTurn].
//
// # A read
//
// [Read] runs a job on a snapshot of the cell's latest commit. It takes no turn, so any number run beside the cell's writer. It is supervised and
// proved as a transaction is, but steps 4 and 5 are left out.
//
// # The app
//
// The app is behind an app.Runtime. [Call.Deliver] gives it an event, and it answers through the call's [Host].
//
// # App code that misbehaves
//
// Go cannot stop a goroutine. So a job runs on a worker, and its caller abandons that when its time is up or its cell moves. That is
// the only change of goroutine, and supervise is the only place that makes it. An abandoned worker's view is closed, so it can
// read no more, and what it returns is dropped. A job therefore gives its results only by returning them.
//
// [Running] knows where the app's code is running. It suspends a cell whose abandoned handlers pile up, or that
// the black box blames for the deaths of earlier nodes.
//
// # App code without a transaction
//
// [Beside] runs App.Admit and App.OnSignal, which are supervised as handlers are but have no session. [Live.RunTask] runs a task, which
// has no time limit.
//
// # Evidence
//
// Each view has a [Conduct], which notes what the app was asked and how that ended. The live kernel adds it to [Stats], and
// to the evidence by which a release is judged.
package kernel
