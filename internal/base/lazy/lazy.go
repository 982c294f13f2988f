// Package lazy puts off work that would otherwise be done at the start of every node, though few need it. journal/cheap-starts.md has the figures.
package lazy

import (
	"regexp"
	"sync"
)

// Regexp is regexp.MustCompile at the first call. A counted repeat, as in {1,64}, takes up to a millisecond to compile.
func Regexp(expr string) func() *regexp.Regexp {
	return sync.OnceValue(func() *regexp.Regexp { return regexp.MustCompile(expr) })
}
