// Package sched decides when a node's work runs, and what is refused.
//
// Past its capacity a node must refuse quickly, go on appending to its log, and still let many handlers wait for the store or for
// a slow service. A [Scheduler] has three rules for that, and work that any of them refuses has had no effect.
//
//  1. Memory. Requests in progress hold at most a quarter of it, and large ones half of that: see [Budget].
//     Only a few transactions move large values at once: see [Slots] and [Uploads].
//  2. The cell. Its jobs run one at a time, each in a [Turn]. One is refused if it would wait longer than
//     expectedCellWait, or if the cell's queue would hold over half of what large requests may. Jobs that only read take
//     no turn: see [Reader].
//  3. The processor. Jobs pass the [Gate] in the order in which they came to the node: two for each core, and more while a core
//     is idle. A new request is refused once the oldest that has not had a look at its cell has waited for maxGateWait.
//     If that goes on, the node is in a flood, and keeps only the newest requests, until it has caught up.
//
// # Shares
//
// A job keeps its place while it waits, so no one cause of waiting may have all the places:
//
//	a cell's reads and App.Admit   have no more places than are free, and only two of the last eighth
//	a cell's reads that compute    have half of the cores, until one of them has ended in time. They then leave a quarter to other cells.
//	a range that waits for data    leaves the last eighth. Its further jobs wait aside, and hold up nobody.
//	a slow cell's askers           are refused, the latest first, when the gate is full, other jobs want in, and the cell has stopped answering
//	all askers together            keep half of the places in the same way, once a full gate has had to refuse a job
//
// Work that such askers wait for is [Awaited], and needs none of their places.
//
// # Classes
//
// All work names its [Class] when it asks for a turn. Work that is no request is recorded somewhere, and so waits rather than
// have a request refused. Before it joins its cell's requests, it passes two more queues:
//
//	others   one for each cell. Only the first goes on, so a request waits behind at most one such job.
//	backlog  one for the node. It has no turn yet, so a request for its cell does not wait for the processor with it.
//
// The backlog lets one job for each core be active, and more while a core is idle, up to half of the gate. While requests wait at
// the gate, it lets them have all but an eighth of the time. So such work fills what requests leave, and is never starved.
// Timers have a line of their own, and half of the backlog's time while other jobs wait too, so a burst of either does not stop the other.
// Requests with a heavy migration take all but an eighth of the other jobs' time. Among those jobs, work that is due passes work that can wait, unless that is over a second older.
// Parcels of mail share a quarter of the memory for requests.
//
// The backlog knows only the processor. Work that can wait also rests for the sake of the store and the host, by [Pressure].
//
// The backlog's mu is taken before the gate's.
package sched
