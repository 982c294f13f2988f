package sluice

import (
	"embed"
	"io/fs"
)

// A pattern cannot leave files out, so these spell the endings that are not "_test.go".
//
//go:embed go.mod go.sum LICENSE
//go:embed *[^t].go *[^s]t.go *[^e]st.go examples/*/*[^t].go examples/*/*[^s]t.go sluiceazure/*[^t].go sluicefeed/*[^t].go sluicegcs/*[^t].go sluicetest/*[^t].go sluicetest/*[^_]test.go
//go:embed internal/*/*[^t].go internal/*/*[^s]t.go internal/*/*[^e]st.go internal/*/*[^t]est.go
//go:embed internal/*/*/*[^t].go internal/*/*/*[^s]t.go internal/*/*/*[^e]st.go internal/*/*/*[^t]est.go internal/*/*/*[^_]test.go
//go:embed internal/*/*/*/*[^t].go internal/*/*/*/*[^s]t.go internal/*/*/*/*[^e]st.go internal/*/*/*/*[^_]test.go
var source embed.FS

// Source returns the source of this module without its tests, from which `sluice init` copies the
// library into a new app. A program that does not call it does not contain it.
func Source() fs.FS { return source }
