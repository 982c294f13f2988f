// Package maildb has the tables of a cell's mail: an [Outbox] of the letters that it has sent, and an [Inbox] of those that it has had.
// Package letters explains their numbers, and what a restore makes of them.
package maildb

// TableNames lists all of the package's tables. They have a meaning in a backup, which has all cells of a fleet, and none in an export.
var TableNames = []string{OutboxTables.Name, "_sluice_recipients", sentTable, InboxTables.Name, hadTable, abroad.Name}
