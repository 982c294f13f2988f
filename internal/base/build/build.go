// Package build names the versions of Sluice.
package build

import (
	"fmt"
)

// Version is this build's, in an app too. The changelog has an entry for each.
const Version = "0.7.0"

// Retired is the version that the last one could run beside, and this one cannot.
const Retired = "0.5.0"

// Of names the version of another process from what it has stated. A preview's node may state anything, so the name is cut short.
func Of(stated string) string {
	return fmt.Sprintf("%.64s", stated)
}
