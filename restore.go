package sluice

import "sluice.dev/sluice/internal/node/app"

// RestoreCause tells [App.OnRestore] what has replaced the cell's content.
type RestoreCause = app.RestoreCause

const (
	// FromHistory is `sluice fleet restore` or `sluice cell restore`, and also the undoing of one.
	FromHistory = app.FromHistory
	// FromBackup is `sluice backup restore`.
	FromBackup = app.FromBackup
	// FromImport is `sluice fleet import` or `sluice cell import`.
	FromImport = app.FromImport
)
