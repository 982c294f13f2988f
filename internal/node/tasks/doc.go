// Package tasks runs the app's work that outlasts a transaction. A task begins only once the transaction that asked for it is saved.
//
// A task from [Go] belongs to this node and to the cell's present life. Its context ends when the cell moves, or is
// deleted, replaced or restored. It reaches its cell through [Transact].
//
// A task from [Start] has a record in its cell, which is the payload of a timer. It goes on for limits.grace after its cell has moved,
// and sends its progress and then its result to whichever node holds the cell. The timer calls App.OnResult, in the transaction that
// removes the record. Until then it checks that the task is on this node's [Roster], has been heard from, or is on a node that the controller
// or the store shows to be alive, and otherwise records it as lost. So the app gets exactly one result.
//
// The [Runner] starts both kinds, and takes in the news of tasks that run elsewhere.
package tasks
