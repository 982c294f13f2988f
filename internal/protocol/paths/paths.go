// Package paths says which cell a request's path goes to, under a release's routes. It does no I/O.
package paths

import (
	"fmt"
	"net/url"
	"regexp"
	"slices"
	"strings"

	"sluice.dev/sluice/internal/protocol/keyspace"
)

const (
	// MostRoutes, MostSegments and mostBytes bound a table, which each release in the fleet's record has a copy of.
	MostRoutes, MostSegments = 32, 12
	mostBytes                = 128
	rest                     = "*"
)

// Route sends the paths that match Path to a cell. In Path, {name} stands for one segment, and a last * for any number. Cell may repeat the names.
type Route struct {
	Path string `json:"path" yaml:"path"`
	Cell string `json:"cell" yaml:"cell"`
}

// Table is a release's routes. The first that matches counts. In an empty table, a path's first segment names its cell.
type Table []Route

var placeholder = regexp.MustCompile(`\{[A-Za-z][A-Za-z0-9_]*\}`)

func isPlaceholder(segment string) bool { return strings.HasPrefix(segment, "{") }

func (r Route) segments() []string { return strings.Split(r.Path[1:], "/") }

// Problem says which key of a route is wrong and what is wanted there. Both are empty if the route is sound.
func (r Route) Problem() (key, want string) {
	if !strings.HasPrefix(r.Path, "/") {
		return "path", `want a path that begins with a slash, such as "/rooms/{id}/*"`
	} else if len(r.Path) > mostBytes || len(r.segments()) > MostSegments {
		return "path", fmt.Sprintf("want at most %d bytes and %d segments", mostBytes, MostSegments)
	}
	segments := r.segments()
	for i, segment := range segments {
		switch last := i == len(segments)-1; {
		case last && (segment == rest || segment == ""):
		case segment != "" && placeholder.FindString(segment) == segment:
			if slices.Contains(segments[:i], segment) {
				return "path", segment + " is there twice"
			}
		case segment == "**", strings.HasSuffix(segment, "...}"):
			return "path", "write a last * for the rest of a path, which cannot be part of a cell's name"
		case strings.HasPrefix(segment, "{") && strings.IndexByte(segment, '}') == len(segment)-1:
			return "path", segment + " is no name: want a letter, and then only letters, digits and _"
		case strings.ContainsAny(segment, "{}*"):
			return "path", "a {name} must be a whole segment, and * the whole of the last one"
		case segment == "", isDots(segment), strings.ContainsAny(segment, "%?#"):
			return "path", "want no empty segment, no . or .., and no %, ? or #"
		}
	}
	for _, name := range placeholder.FindAllString(r.Cell, -1) {
		if !slices.Contains(segments, name) {
			return "cell", "the path has no " + name + ", which must be a whole segment there, with its braces"
		}
	}
	if strings.Contains(r.Cell, "}{") {
		return "cell", `want something between two names, as in "{org}:{doc}", or two paths could share a cell`
	}
	example := placeholder.ReplaceAllString(r.Cell, "x")
	if len(r.Cell) > mostBytes || strings.ContainsAny(example, "{}") || keyspace.CheckName(example) != nil {
		return "cell", fmt.Sprintf(`want a cell's name such as "room.{id}", of at most %d bytes`, mostBytes)
	}
	return "", ""
}

func isDots(segment string) bool { return segment == "." || segment == ".." }

// Escaped returns a URI with those bytes of its path escaped that clients send as they are, though no URL may have them, such as |.
// Given one of those, net/url would encode the whole path anew, and so turn each %2F into a slash.
func Escaped(uri string) string {
	const allowed = "/%-_.~!$&'()*+,;=:@[]"
	isAllowed := func(b byte) bool {
		return 'a' <= b && b <= 'z' || 'A' <= b && b <= 'Z' || '0' <= b && b <= '9' || strings.IndexByte(allowed, b) >= 0
	}
	var escaped []byte
	copied := 0
	for i := 0; i < len(uri) && uri[i] != '?'; i++ {
		if !isAllowed(uri[i]) {
			escaped, copied = fmt.Appendf(escaped, "%s%%%02X", uri[copied:i], uri[i]), i+1
		}
	}
	if copied == 0 {
		return uri
	}
	return string(escaped) + uri[copied:]
}

// FirstSegment returns that of a path as a client sent it, decoded. It is empty if there is none, or it is encoded wrongly.
func FirstSegment(uri string) string {
	segment, ok := strings.CutPrefix(uri, "/")
	if !ok {
		return ""
	}
	if end := strings.IndexAny(segment, "/?"); end >= 0 {
		segment = segment[:end]
	}
	decoded, _ := url.PathUnescape(segment)
	return decoded
}

// Split returns the decoded segments of a path as a client sent it, without any query. It fails for one that an app could take for another path.
func Split(uri string) (segments []string, ok bool) {
	path, _, _ := strings.Cut(uri, "?")
	path, ok = strings.CutPrefix(path, "/")
	segments = strings.Split(path, "/")
	for i, segment := range segments {
		decoded, err := url.PathUnescape(segment)
		if err != nil || isDots(decoded) {
			return nil, false
		}
		segments[i] = decoded
	}
	return segments, ok
}

// Match returns the cell of a path's segments, whose name has yet to be checked, and the route that chose it.
func (t Table) Match(segments []string) (cell string, by Route, found bool) {
	if len(t) == 0 {
		return segments[0], firstSegment, segments[0] != ""
	}
	for _, r := range t {
		if r.matches(segments) {
			return r.cellOf(segments), r, true
		}
	}
	return "", Route{}, false
}

// CellOf is Match for a real path. The cell is empty if its name would not show where a value ends, since other values could then give it too.
func (t Table) CellOf(segments []string) (cell string, found bool) {
	cell, by, found := t.Match(segments)
	for left := by.Cell; strings.Count(left, "{") > 1; {
		open, end := strings.IndexByte(left, '{'), strings.IndexByte(left, '}')
		value := by.valueOf(left[open:end+1], segments)
		left = left[end+1:]
		if separator, _, _ := strings.Cut(left, "{"); strings.Index(value+separator, separator) != len(value) {
			return "", true
		}
	}
	return cell, found
}

// Mount returns the Path of the route that matches, without its last * or slash. It is empty if there is no such route.
func (t Table) Mount(segments []string) string {
	for _, r := range t {
		if r.matches(segments) {
			return strings.TrimSuffix(strings.TrimSuffix(r.Path, rest), "/")
		}
	}
	return ""
}

// firstSegment is what an empty table does.
var firstSegment = Route{Path: "/{cell}/*", Cell: "{cell}"}

func (r Route) matches(segments []string) bool {
	for wanted := range strings.SplitSeq(r.Path[1:], "/") {
		switch {
		case wanted == rest:
			return true
		case len(segments) == 0, isPlaceholder(wanted) && segments[0] == "", !isPlaceholder(wanted) && segments[0] != wanted:
			return false
		}
		segments = segments[1:]
	}
	return len(segments) == 0
}

// cellOf reads Cell once, so a value that looks like a {name} stays as it is.
func (r Route) cellOf(segments []string) (cell string) {
	for left := r.Cell; ; {
		open, end := strings.IndexByte(left, '{'), strings.IndexByte(left, '}')
		if open < 0 {
			return cell + left
		}
		cell, left = cell+left[:open]+r.valueOf(left[open:end+1], segments), left[end+1:]
	}
}

// valueOf returns the segment that a {name} has matched.
func (r Route) valueOf(name string, segments []string) string {
	before, _, _ := strings.Cut(r.Path, name)
	return segments[strings.Count(before, "/")-1]
}
