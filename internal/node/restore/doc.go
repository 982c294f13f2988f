// Package restore has a node's part in a restore. The leader saves the plan and orders its phases: see controller/restorer.
//
// [Restorer.Find] reads the history of a range, and has undo.Decide say of each cell whether the restore takes it, and to which state.
// Where that would cost a cell later writes, it compares the values before and after the release's. It changes nothing.
//
// [Restorer.TakeBack] gives each planned cell one commit, of the bytes in which it differs from its past. It reads that past outside the
// cell's turn, and checks in the turn that the order still stands, that the cell has not had it, and that no purge has erased
// the past. So an order is safe to repeat, and a late one is refused.
//
// All of this gives way to requests, by one [Pace]. Package hold keeps the cells' timers and mail waiting meanwhile.
package restore
