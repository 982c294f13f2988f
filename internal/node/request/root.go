package request

import (
	"net/http"
	"strings"

	"sluice.dev/sluice/internal/protocol/link"
	"sluice.dev/sluice/internal/protocol/paths"
)

// SplitURI parts a request's URI into the cell's segment, which a routed one lacks, and what the app sees.
func SplitURI(r *link.Request) (prefix, rest string) {
	if r.Routed {
		return "", r.URI
	}
	return splitURI(r.URI)
}

func splitURI(uri string) (prefix, rest string) {
	if uri != "" {
		if i := strings.IndexAny(uri[1:], "/?"); i >= 0 {
			uri, rest = uri[:i+1], uri[i+1:]
		}
	}
	if !strings.HasPrefix(rest, "/") {
		rest = "/" + rest
	}
	return uri, rest
}

// rootInCell puts the cell's segment in front of the paths in an answer's header. The app's root is its
// cell. Left alone, a router's own redirect would lead to another cell, and a cookie would go to all of them.
func rootInCell(h http.Header, uri string) {
	prefix, _ := splitURI(uri)
	bare := !strings.HasPrefix(uri[len(prefix):], "/")
	if to := h["Location"]; len(to) > 0 {
		h.Set("Location", rootLocation(to[0], strings.ReplaceAll(prefix, `\`, "%5C"), bare)) // A browser takes /\ for the start of a host.
	}
	if lines := h["Set-Cookie"]; lines != nil {
		rooted := make([]string, len(lines))
		for i, line := range lines {
			rooted[i] = rootCookie(line, strings.ReplaceAll(prefix, ";", "%3B"), bare)
		}
		h["Set-Cookie"] = rooted
	}
}

// spellCellAsAsked gives a full URL in the request's cell the same spelling of its name as the request and its cookies have.
// To a browser, a cookie for /ada@example.com is none for /ada%40example.com.
func spellCellAsAsked(h http.Header, r *link.Request) {
	for _, name := range [...]string{"Location", link.LocationHeader} {
		if len(h[name]) != 1 {
			continue
		}
		scheme, rest, isFull := strings.Cut(h[name][0], "://")
		host, uri, _ := strings.Cut(rest, "/")
		uri, fragment, hasFragment := strings.Cut("/"+uri, "#")
		isFleets := name == link.LocationHeader || strings.EqualFold(host, r.Host)
		if !isFull || strings.ContainsAny(scheme, "/?#") || !isFleets || paths.FirstSegment(uri) != r.Cell {
			continue
		}
		given, _ := splitURI(uri)
		asked, _ := splitURI(r.URI)
		to := scheme + "://" + host + strings.NewReplacer(`\`, "%5C", "#", "%23").Replace(asked) + uri[len(given):]
		if hasFragment {
			to += "#" + fragment
		}
		h.Set(name, to)
	}
}

// rootLocation leaves alone a URL with a scheme or a host, and a relative one that names the cell.
// bare says that the URI's path is only the cell's, which a relative path would replace.
func rootLocation(to, prefix string, bare bool) string {
	end := strings.IndexAny(to, ":/?#")
	switch {
	case strings.HasPrefix(to, "/") && !strings.HasPrefix(to, "//"):
		return prefix + to
	case !bare, to == "", end == 0, end > 0 && to[end] == ':', strings.HasPrefix("/"+strings.TrimPrefix(to, "./"), prefix+"/"):
		return to
	}
	return prefix + "/" + to
}

// rootCookie leaves alone a cookie that is meant for the whole host: one with a Domain, or with the name's
// prefix that demands Path=/. bare says that the URI's path is only the cell's, which makes a browser's default Path /.
func rootCookie(line, prefix string, bare bool) string {
	if strings.HasPrefix(strings.ToLower(line), "__host-") {
		return line
	}
	parts, rooted := strings.Split(line, ";"), false
	for i, attribute := range parts[1:] {
		name, value, _ := strings.Cut(attribute, "=")
		value = strings.TrimSpace(value)
		switch strings.ToLower(strings.TrimSpace(name)) {
		case "domain":
			if value != "" {
				return line
			}
		case "path":
			rooted = strings.HasPrefix(value, "/")
			if value == "/" {
				parts[1+i] = " Path=" + prefix // With a slash, it would not be sent to /CELL itself.
			} else if rooted {
				parts[1+i] = " Path=" + prefix + value
			}
		}
	}
	if bare && !rooted {
		parts = append(parts, " Path="+prefix)
	}
	return strings.Join(parts, ";")
}
