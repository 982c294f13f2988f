// Package blackbox tells a node's successor which cells may have killed it.
//
// A [Box] is a file that is mapped into memory, and that has the cell and event of each handler and task that is running. [TraceCrashes]
// has the runtime leave its last trace beside it. After a death, [ReadDeath] and [Read] give a strike to each cell that may have caused it.
// A cell's second strike suspends it, and each further one does so for longer. A strike is taken back once its event has been handled without harm.
//
// A thread that writes to a mapping of a hung disk stops the whole process, since the collector waits for it. So under a supervisor the mapped
// file is in memory, and the node's parent saves it after the death. See [OpenInMemory].
//
// A successor on another host gets both files as launch.PackedRemains.
//
// A box does no locking, which is left to kernel.Running. Losing the file loses only the strikes.
package blackbox
