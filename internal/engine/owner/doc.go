// Package owner is a node's storage engine: it holds range leases, saves commits
// to the node's log, folds them into packs, and gives and takes ranges.
//
// Each job is a type, which calls only those that Start makes before it. Locks are taken in this
// order: a holding's turn, the number's, the table's mu, a holding's mu, then those of the log, cache and shelf.
// [Tuning] says when the upkeep runs, package governor how fast, and [rangeState] what a range goes through.
// A job that changes a lease first takes the range's turn, in the one queue that [leaseChange] describes.
//
//	serve cells          table finds a range's holding; books runs transactions, over the cache
//	read and copy packs  library, copier, sender; stock and workingSets say what belongs on the disk
//	keep the store small checkpointer, compactor, sweeper, janitor
//	keep the past        archivist, historian and eraser, over volumes
//	hand ranges over     giver, feeder, heir, settler, receiver, granter, rewriter
//	take or split them   taker, splitter
//	deal with damage     damageWatch, inspector, repairer
//	keep the floor       number
//
// # A range's data
//
// It is the packs of its lease, with any wills applied, then the holder's log entries of the lease's epoch from the lease's position
// on. If a mark ends them, the heir's follow. A slot is deleted only after the trim mark has passed it.
// By then each of its commits is in a pack that a lease names, or in a tail object that the node's
// record names. A log is damaged if it ends before its trim mark, a checkpoint, its node's last report, or
// the slot that its record or a lane's says is saved. The record also has the revision of each lease that the log
// was trimmed for, so a lease that is put back from an older copy is damage too.
//
// A commit and a pack's index carry each cell's size, wake time and number of migrations, so a node
// knows them without reading the cell. A large commit, or an imported file, skips the log: it is saved
// as a pack, and the lease's swap commits it. See [largeCommit].
//
// The sweeper deletes packs and history that no lease names, and appends that landed late. The janitor
// deletes the logs of dead nodes and the lanes of dead relays once nothing needs them, but never their seals.
//
// # Handoff
//
// The giver streams the heir the commits that are in no pack, closes the ranges, and appends a mark:
// these ranges, this heir, this floor. The heir serves only once the mark is saved. The giver then packs
// each tail and swaps each lease, and does not exit before. If it is lost, its fencer does that, or
// the heir once it has stopped, and grants the range to the heir alone. While a lease lags, the mark and the
// heir's log are kept, and the heir does not pack, split or hand on the range.
//
// A giver of all its ranges makes a will instead, if the leader allows. The heir first carries the tails: it saves them in
// its own log, under lease.CarriedSlot, but for those in the giver's tail objects, which its record borrows. The giver then swaps the will into its record, which only works while that is open.
// The leases stay as they are, and their ETags with them. So a giver makes a will or packs, never both, and a fencer heeds the
// will in the record that it froze. A grant starts the position after the carried slot. journal/wills.md has the invariants.
//
// # Failover
//
// The fencer freezes the lost node's record, closes the node in its lanes, and seals its next slot. It reads
// the log, and swaps the log's end into the record, which also proves that nothing was deleted meanwhile.
//
// No lease is swapped until the longest read lease that the record allows, and 0.1 s, have passed since the last
// batch was first seen. The fencer skips that wait only if the supervisor has witnessed the exit and the node's port is
// closed too. Meanwhile it reads the leases and the packs' indexes, saves each tail as a pack, and settles any
// marks. So one swap of each lease is all that follows. Beside those it marks the record Sealed, which tells later
// fencers that they need not wait.
//
// # Splits and renumbering
//
// The swap that marks a range split is the commit point. Both halves inherit its epoch, floor, packs
// and position, and any node can create them. A second swap records that both exist, so that a lost
// one is never made afresh.
//
// A node that takes a rollback's number swaps it into its record before it answers with it. That
// number is a floor for every range that leaves the node, and a fencer reads it in the frozen record.
// A handoff and a change of number never overlap.
package owner
