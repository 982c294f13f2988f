// Package purging has a node's part in a purge, which erases a cell and its past.
//
// A purge begins as a mark in the commit that deletes its cell, so there is neither without the other. The mark is a timer:
// whichever node holds the cell files the intent, and reminds the controller, until that has had the cell's past erased.
//
// The leader then orders the steps, which package controller/erasure describes. A [Purger] erases the cell from its range's packs
// and history, sweeps the packs that had it, and flushes the log. Each step is safe to repeat.
//
// A restore must not bring back what a purge has erased. So it notes [Purger.Erasures] before it reads a past, and asks
// [Purger.MayRestore] before it commits that.
package purging
