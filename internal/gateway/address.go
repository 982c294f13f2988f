package gateway

import (
	"errors"
	"net/url"
	"strings"

	"sluice.dev/sluice/internal/protocol/keyspace"
)

// fleetOf returns the name of the fleet or preview that a Host header picks.
func fleetOf(host, domain string) (string, bool) {
	host, _, _ = strings.Cut(strings.ToLower(host), ":")
	name, ok := strings.CutSuffix(strings.TrimSuffix(host, "."), domain)
	name, dotted := strings.CutSuffix(name, ".")
	first, second, preview := strings.Cut(name, ".")
	return name, ok && dotted && isLabel(first) && (!preview || isLabel(second))
}

func isLabel(s string) bool {
	return s != "" && len(s) <= 63 && !strings.ContainsFunc(s, func(r rune) bool {
		return (r < 'a' || r > 'z') && (r < '0' || r > '9') && r != '-'
	})
}

// cellOf returns the cell that a request's target names, and the target without
// any scheme and host. It works on the bytes that were sent: net/url would
// re-encode some paths, and an escaped slash would then end the name.
func cellOf(target string) (cell, uri string, err error) {
	if !strings.HasPrefix(target, "/") {
		scheme, rest, _ := strings.Cut(target, "://")
		target = ""
		// A target may lack a host, and have another URL in its path or query.
		if i := strings.IndexAny(rest, "/?"); i >= 0 && !strings.ContainsAny(scheme, ":/?") {
			target = rest[i:]
		}
	}
	segment, ok := strings.CutPrefix(target, "/")
	if i := strings.IndexAny(segment, "/?"); i >= 0 {
		segment = segment[:i]
	}
	if !ok || segment == "" {
		return "", "", errors.New("the path must begin with a cell's name: /CELL/rest/of/path")
	}
	if cell, err = url.PathUnescape(segment); err != nil {
		return "", "", errors.New("a cell's name must be percent-encoded correctly")
	}
	return cell, target, keyspace.CheckName(cell)
}
