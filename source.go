package sluice

import (
	"embed"
	"io/fs"
)

//go:embed go.mod go.sum LICENSE *.go internal/*/*.go internal/*/*/*.go internal/*/*/*/*.go sluiceazure/*.go sluicefeed/*.go sluicegcs/*.go sluicetest/*.go examples/*/*.go
var source embed.FS

// Source returns the source of this module, from which `sluice init` copies the
// library into a new app. A program that does not call it does not contain it.
func Source() fs.FS { return source }
