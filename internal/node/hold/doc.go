// Package hold knows which cells' timers and mail must wait. Their requests go on.
//
// A restore holds the cells that it may take back, until their mail is settled. The leader says so in numbered notices, which
// [Restores] takes in. A notice also says which restores may take cells back, and an order that it no longer allows is cancelled.
// A backup may pause all mail for a moment.
//
// [Holds.Acknowledge] returns once nothing that a notice forbids is still on its way to the store. The leader goes on to a
// restore's next phase only when every node has acknowledged it. All of this is in memory, and each order for a report repeats the notice.
package hold
