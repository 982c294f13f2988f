// Package overwrite replaces all of a cell: by a deletion, an import, a restore or a purge.
//
// The new [Content] inherits what must outlast the old one:
//
//   - the ids of recent requests, and the answers and receipts under keys, so that no repeat runs one again;
//   - what the cell has had by mail, so that no letter is taken twice;
//   - the entries that wait for the feed's consumer, and one more that tells of the new content;
//   - the commit by which the cell arrived from another fleet, since no restore may go back beyond that;
//   - the marks of purges, and the number of a restore that may not have ended.
//
// A deleted cell that has any of those is a remnant. The app sees it as empty, and it goes once they have expired.
// What it has had from a sender expires only after that has been seen without those letters: see [OpenRuns].
//
// [Writer.Apply] does this inside a transaction, and [Writer.Transact] in one of its own. The app's own [Delete] takes
// effect at the end of its transaction, in [Writer.Prepare].
package overwrite
