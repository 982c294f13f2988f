// Package delivery takes letters and tasks' news to a cell, on this node or another.
//
// A [Sender] sends a [Parcel] as one request. The cell's holder takes it in with an [Intake], which gives each item a transaction
// of its own and waits once for them all to be saved. The [Receipt] says how many items that was.
//
// A parcel may arrive twice, or late. So its items are numbered, and packages mail and tasks skip those that the cell has had.
// It may begin to run only within its [Window], which is shorter than the time for which a cell remembers that.
package delivery
