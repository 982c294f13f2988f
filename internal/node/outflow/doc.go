// Package outflow takes the entries of a node's cells to the consumer of the fleet's feed, at least once and in order for each cell.
//
// [Emit] writes an entry to the cell's own outbox, in the app's transaction, and [Prepare] sets the feed's timer. After the
// commit, the [Sender] reads the outboxes of many cells, waits for their proofs, and sends the entries in one POST. It removes them
// once the consumer has answered 2xx. If the node dies or the cell moves, the next holder finds it by that timer, and goes on.
//
// A cell is in one POST at a time, which always begins with the first entry that the cell has. So whatever is repeated, or
// comes late from a node that has lost the cell, the consumer never gets an entry before it has had all earlier ones.
//
// Package overwrite adds the entries that tell of a restore, an import, a deletion or a purge.
package outflow
