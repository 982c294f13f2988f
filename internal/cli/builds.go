package cli

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
)

// printBuilds counts a fleet's nodes by their version of Sluice, which tells whether its app has been rebuilt.
func printBuilds(w io.Writer, counts map[string]int) {
	var parts []string
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		parts = append(parts, fmt.Sprintf("%s in %d", printable(name), counts[name]))
	}
	if len(parts) > 0 {
		fmt.Fprintf(w, "Sluice in the nodes: %s\n", strings.Join(parts, ", "))
	}
}
