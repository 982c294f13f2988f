package gateway

import (
	"slices"
	"strings"
)

// cookies returns the Set-Cookie lines that a client gets for those of the tenant's app.
// A parent's stay as they are, since its pages' scripts and its logout must find each cookie as it was set.
func (t *tenant) cookies(lines []string) []string {
	if t.view.Fleet().Preview {
		return hostOnly(lines)
	}
	return lines
}

// hostOnly drops the Domain of cookies, and whatever else a browser might take for it. A
// preview's host name lies under its parent's, so it could otherwise set the parent's cookies.
func hostOnly(lines []string) (kept []string) {
	for _, line := range lines {
		parts := strings.Split(line, ";")
		attributes := slices.DeleteFunc(parts[1:], func(attribute string) bool {
			name, _, _ := strings.Cut(attribute, "=")
			return !listed([]string{"Path, Expires, Max-Age, Secure, HttpOnly, SameSite, Partitioned, Priority"}, strings.TrimSpace(name))
		})
		kept = append(kept, strings.Join(parts[:1+len(attributes)], ";"))
	}
	return kept
}
