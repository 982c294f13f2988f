package bucket

import "strings"

// tigrisConsistent sends a request through the bucket's one leader. By default Tigris is consistent only
// within a region, which no probe from one machine can see.
const tigrisConsistent = "X-Tigris-Consistent"

func isTigris(host string) bool {
	host = "." + strings.TrimSuffix(strings.ToLower(host), ".")
	return strings.HasSuffix(host, ".tigris.dev") || strings.HasSuffix(host, ".storage.dev")
}
