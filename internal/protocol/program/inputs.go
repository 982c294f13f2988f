package program

import (
	"context"
	"strings"
)

// inputsFormat prints the files of each package that is not a copy of some version, and its go.mod.
const inputsFormat = `{{if and .Module (or .Module.Main (and .Module.Replace (not .Module.Replace.Version)))}}{{println .Module.GoMod}}` +
	`{{range .GoFiles}}{{println (print $.Dir "/" .)}}{{end}}{{range .EmbedFiles}}{{println (print $.Dir "/" .)}}{{end}}{{end}}`

// Inputs returns the files that the Go package in a folder is built from, and that someone may edit. If it does not build, some may be missing.
func Inputs(ctx context.Context, dir string) []string {
	listed, _ := goCommand(ctx, dir, "list", "-e", "-deps", "-f", inputsFormat, ".").Output() // The deploy reports that.
	return strings.FieldsFunc(string(listed), func(r rune) bool { return r == '\n' })
}
