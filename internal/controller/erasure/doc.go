// Package erasure decides what a fleet's purges do next, and what each of them waits for. It does no I/O.
//
// A purge has these steps:
//
//  1. The cell's holder erases it from its range's packs and history. If the name must stay for a while, the holder is
//     asked again, and once it has erased the name too, the other steps are repeated.
//  2. Every node flushes its log and disk. After that, nobody begins an upload that has the cell.
//  3. The purge waits timing.LateWrite for uploads that were cut off. If a node is late with step 2, this begins again when that node is done.
//  4. The holder sweeps what has landed in the range, every node flushes again, and the lanes are trimmed.
//  5. After each round of flushes, the logs of nodes that the controller does not know are deleted, and the hosts scrub their nodes' output.
//  6. The controller takes the name out of its own records, and replaces the intent with a receipt.
//
// Purges share orders, but not their fate. Each remembers when it reached a step, and any order that began after that, and
// succeeded, counts for it. So a node that is stuck keeps a purge from no step that others can carry out. One that cannot
// be recovered keeps a purge from ending only if its log may have the cell.
//
// Only the purges of one cell end together, since each intent has its name.
//
// Every order is safe to repeat. A new leader takes a purge up in step 3 if the last has saved it there, and otherwise begins it again.
package erasure
