// Package build names the versions of Sluice.
package build

import (
	"fmt"
	"strings"
)

const (
	// Version is this build's, in an app too. The changelog has an entry for each.
	Version = "0.6.0"
	// Previous is the last version of the previous stored format, and the oldest that can run beside this one.
	Previous = "0.3.0"
)

// Of names the version of another process from what it has stated. A preview's node may state anything, so the name is cut short.
func Of(stated string) string {
	// Before versions had numbers, a process stated Go's version of the module, or else its protocol.
	if stated == "" || strings.HasPrefix(stated, "v") || strings.HasPrefix(stated, "protocol-") {
		return Previous
	}
	return fmt.Sprintf("%.64s", stated)
}
