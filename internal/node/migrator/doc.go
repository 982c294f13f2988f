// Package migrator migrates the cells that no request has woken, for `sluice fleet migrate`.
//
// Each order for a report says whether a job stands, and the [Migrator] stops one whose order lapses. A job lists the node's cells that
// may lack migrations, and gives each a transaction that runs none of the app's other code. It keeps nothing but the names of the cells
// that have failed, so a cell's next holder goes on by listing its own.
//
// It works in rounds, and rests between them for as long as requests and the store need.
package migrator
