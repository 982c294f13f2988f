// Package timers fires the timers of a node's cells.
//
// A timer is a row in its cell, and each commit tells the engine when the cell's first is due. The [Loop] asks the engine
// for the cells that are due, and runs one transaction for each timer. The transaction that calls App.OnTimer also removes the timer,
// so it takes effect once. One that fails is set again, later each time. So is one that is refused for a cause that may last.
//
// Sluice sets timers of its own, so that a cell's next holder goes on with its mail, its tasks and its purge. The [Table] says what
// those do. A cell that a restore holds fires none.
package timers
