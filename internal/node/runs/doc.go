// Package runs has the app's durable functions. A run is a journal in its cell, over tasks, timers and streams. All its rules are here:
// a runtime only passes on the calls of the app's function.
//
// # Legs
//
// A leg is one call of the run's function, in a task. It begins with a copy of the journal, and answers the function's calls from that, in
// order. Past the journal's end it does them, and reports each to the cell. It begins no call until the last is saved. It ends when the function
// does, when that has to wait, or when the cell has moved. The step under way still finishes then, and reports to the cell's new node.
//
// The run's row names its one leg, and the cell takes no other's reports. So a result takes effect once, however often its step has run.
//
// # The timer
//
// All of a cell's runs share timerdb.Runs, whose [Keeper.Fire] is the only way in which a leg begins. It also ends waits, checks on legs,
// retries stuck runs and forgets those that have ended. A run that waits is a row and a due time, and nothing in any process.
//
// # Restores
//
// Every ending of a run is a change of data. A step is none, but the commit that begins a leg says so: see cellops.Origin.BeginsLeg.
//
// # Signals
//
// A signal waits until a wait takes it. Those that a run leaves go to its successor: a run that one of its own transactions has
// started with its function, or while cancelling it.
//
// # Output
//
// Chunks are numbered from the time of the run's start, and no number comes twice. Those of a step that is lost are removed. A follower then gets
// the event "restart", with the number of the last chunk that stands. A reader that resumes from a chunk which is gone gets all the output again.
//
// journal/durable-runs.md has the options that were weighed.
package runs
