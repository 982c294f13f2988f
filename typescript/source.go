// Package typescript holds the source of the npm package "sluice", which `sluice init` packs into a new app.
package typescript

import (
	"embed"
	"io/fs"
)

//go:embed package.json src
var source embed.FS

// Source returns the package's package.json and its folder src.
func Source() fs.FS { return source }
