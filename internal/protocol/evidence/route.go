package evidence

import (
	"encoding/hex"
	"net/http"
	"strings"

	"github.com/cespare/xxhash/v2"
)

// maxGuessed bounds the routes that are named after a path, since clients choose those.
const maxGuessed = MaxRoutes / 2

// Vocabulary has the words of the app's program.
type Vocabulary interface {
	// BeginsPath reports whether a word is the FirstWord of a path in the program.
	BeginsPath(word string) bool
	// Follows reports whether it is the FirstWord of what is [Below] so many segments of such a path.
	Follows(segments int, word string) bool
}

// hiddenWord stands for a word that may be a user's. One byte of the word's hash follows it, so that routes are still told apart.
const hiddenWord = "*#"

// WithoutTag returns one name for all routes that differ only by a hidden word.
func WithoutTag(route string) string {
	if before, after, found := strings.Cut(route, "/"+hiddenWord); found && len(after) >= 2 {
		return before + "/*" + after[2:]
	}
	return route
}

// RouteName names a call's route: as the app or its router did, or else after its path.
func (c *Call) RouteName() string {
	name, _ := appendRoute(nil, c)
	return string(name)
}

// appendRoute appends the name of a call's route, and reports whether that had to be made up from its path.
func appendRoute(name []byte, c *Call) (_ []byte, guessed bool) {
	route := c.Route[:min(len(c.Route), maxRouteBytes)]
	switch {
	case c.Work != Requests:
		return append(name, route...), false
	// A pattern that matches every path says nothing.
	case route == "", route == "/", strings.HasSuffix(route, " /"), coversMount(route, c.Mount):
		return appendStem(appendMethod(name, c.Method), c), true
	case route[0] == '/':
		name = appendMethod(name, c.Method)
	}
	return append(name, route...), false
}

// coversMount reports whether a pattern that has matched one path below a mount matches them all.
func coversMount(pattern, mount string) bool {
	return mount != "" && strings.HasSuffix(pattern, "/") && strings.Count(pattern, "/") <= strings.Count(mount, "/")+1
}

// Below returns what follows a path's first segments, which may be nothing.
func Below(segments int, path string) string {
	for ; segments > 0 && path != ""; segments-- {
		next := strings.IndexByte(path[1:], '/')
		if next < 0 {
			return ""
		}
		path = path[next+1:]
	}
	return path
}

func appendMethod(name []byte, method string) []byte {
	switch method {
	case http.MethodHead:
		method = http.MethodGet
	case http.MethodGet, http.MethodPost, http.MethodPut, http.MethodPatch, http.MethodDelete, http.MethodOptions:
	default:
		method = "OTHER"
	}
	return append(append(name, method...), ' ')
}

// appendStem appends a call's path as far as its first word. Below a mount, that is the first word after it.
func appendStem(name []byte, c *Call) []byte {
	const longestStem = 36
	depth := strings.Count(c.Mount, "/")
	prefix, word, more := stem(Below(depth, c.Path))
	name = append(name, c.Mount[:min(len(c.Mount), maxRouteBytes-longestStem)]...)
	if depth > 0 && prefix == "/" && word == "" { // With a slash at its end, the name would cover every path below it.
		return name
	}
	name = append(name, prefix...)
	// Safeguard: a route's name has only the program's words.
	if word == "" || c.Vocabulary != nil && (c.Vocabulary.BeginsPath(word) || depth > 0 && c.Vocabulary.Follows(depth, word)) {
		name = append(name, word...)
	} else {
		name = hex.AppendEncode(append(name, hiddenWord...), []byte{byte(xxhash.Sum64String(word))})
	}
	if more {
		name = append(name, '/')
	}
	return name
}

// FirstWord returns the word after which a path's route is named, if it has one.
func FirstWord(path string) string {
	_, word, _ := stem(path)
	return word
}

// stem finds a path's first word, after the likes of /api/v1/, and reports whether a slash follows it. What may be an id or a token is no word.
func stem(path string) (prefix, word string, more bool) {
	const longestWord, longestPrefix = 20, 12
	for end := 1; end <= len(path); {
		segment, _, more := strings.Cut(path[end:], "/")
		isPrefix := segment == "api" || len(segment) == 2 && segment[0] == 'v' && '0' <= segment[1] && segment[1] <= '9'
		notLetter := func(r rune) bool { return (r < 'a' || r > 'z') && r != '-' && r != '_' && r != '.' }
		switch {
		case isPrefix && more && end < longestPrefix:
			end += len(segment) + 1
		case len(segment) > longestWord || strings.ContainsFunc(segment, notLetter):
			return path[:end], "", false
		default:
			return path[:end], segment, more
		}
	}
	return "/", "", false
}

// matches reports whether a route's name, read as an http.ServeMux pattern, covers a request.
func matches(route, method, path string) bool {
	if method == http.MethodHead {
		method = http.MethodGet
	}
	routeMethod, pattern, _ := strings.Cut(route, " ")
	if routeMethod != method || pattern == "/" {
		return false
	}
	for {
		want, patternLeft, morePattern := strings.Cut(pattern, "/")
		got, pathLeft, morePath := strings.Cut(path, "/")
		switch {
		case !morePattern && (want == "" || strings.HasSuffix(want, "...}")):
			return true
		case want == "{$}":
			return path == ""
		case want != got && (!strings.HasPrefix(want, "{") || got == ""):
			return false
		case !morePattern || !morePath:
			return morePattern == morePath
		}
		pattern, path = patternLeft, pathLeft
	}
}

// likeliest returns the most specific of some routes that covers a request, or nil.
func likeliest(routes map[string]*counter, method, path string) (best *counter) {
	literal := func(c *counter) int {
		route := c.key.Route
		score := 2*strings.Count(route, "/") - strings.Count(route, "{")
		if strings.HasSuffix(route, "/") || strings.HasSuffix(route, "...}") {
			score -= 2
		}
		return score
	}
	for route, c := range routes {
		if matches(route, method, path) && (best == nil || literal(c) > literal(best) || literal(c) == literal(best) && route > best.key.Route) {
			best = c
		}
	}
	return best
}
