// Package upkeep does what a cell needs although nobody has asked for it.
//
// A commit carries the time at which its cell must next be woken. [Sweep] and [FinalWake] work that out from the cell's first timer,
// its expired answers and its next cleaning. Waking a cell runs a transaction, whose end does what is due.
//
// A [Shrinker] takes the free pages out of a cell that is mostly hollow, and removes what virtual tables keep of deleted rows. A
// [Surveyor] learns the schemas of cells that an earlier version stored without one.
//
// None of this changes the data that the app can see, so a restore takes no cell back for it.
package upkeep
