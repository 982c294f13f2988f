// Package pattern matches text as SQLite's LIKE and GLOB do, but can be interrupted.
package pattern

import (
	"context"
	"slices"
)

// Pattern is a compiled operand of LIKE or GLOB.
type Pattern []element

// element stands for any run of characters if accepts is nil, and otherwise for one that it accepts.
type element struct{ accepts func(rune) bool }

var (
	anyRun       = element{}
	anyCharacter = element{func(rune) bool { return true }}
	// malformed makes a pattern match nothing, as an unfinished escape or set does in SQLite.
	malformed = element{func(rune) bool { return false }}
)

// Like compiles a pattern that ignores the case of ASCII letters. escape has one character, or none.
func Like(source, escape []rune) (p Pattern) {
	escaped := false
	for _, c := range source {
		switch {
		case escaped:
			p, escaped = append(p, eitherCase(c)), false
		case slices.Contains(escape, c):
			escaped = true
		case c == '%':
			p = append(p, anyRun)
		case c == '_':
			p = append(p, anyCharacter)
		default:
			p = append(p, eitherCase(c))
		}
	}
	if escaped {
		p = append(p, malformed)
	}
	return p
}

func eitherCase(want rune) element {
	want = lowerASCII(want)
	return element{func(c rune) bool { return lowerASCII(c) == want }}
}

func lowerASCII(c rune) rune {
	if 'A' <= c && c <= 'Z' {
		return c + 'a' - 'A'
	}
	return c
}

// Glob compiles a pattern with *, ? and sets in brackets.
func Glob(source []rune) (p Pattern) {
	for rest := source; len(rest) > 0; {
		first := rest[0]
		rest = rest[1:]
		next := element{func(c rune) bool { return c == first }}
		switch first {
		case '*':
			next = anyRun
		case '?':
			next = anyCharacter
		case '[':
			next, rest = readSet(rest)
		}
		p = append(p, next)
	}
	return p
}

// readSet reads what follows an opening bracket. A closing bracket that comes first is a member.
func readSet(source []rune) (_ element, rest []rune) {
	type span struct{ from, to rune }
	var spans []span
	inverted := len(source) > 0 && source[0] == '^'
	if inverted {
		source = source[1:]
	}
	if len(source) > 0 && source[0] == ']' {
		spans, source = append(spans, span{']', ']'}), source[1:]
	}
	end := slices.Index(source, ']')
	if end < 0 {
		return malformed, nil
	}
	for members := source[:end]; len(members) > 0; {
		spans = append(spans, span{members[0], members[0]})
		if len(members) >= 3 && members[1] == '-' {
			spans, members = append(spans, span{members[0], members[2]}), members[3:]
		} else {
			members = members[1:]
		}
	}
	return element{func(c rune) bool {
		return inverted != slices.ContainsFunc(spans, func(s span) bool { return uint32(s.from) <= uint32(c) && uint32(c) <= uint32(s.to) })
	}}, source[end+1:]
}

// Match reports whether the pattern covers all of text. That can take as many steps as their lengths' product, so it ends with ctx.
func (p Pattern) Match(ctx context.Context, text []byte) (bool, error) {
	const bytesBetweenChecks = 1 << 12
	// After a mismatch, the last run takes one more character, and the elements after it are tried again from runEnd.
	next, at, afterRun, runEnd := 0, 0, 0, 0
	for unchecked := 0; at < len(text); {
		if unchecked >= bytesBetweenChecks {
			if ctx.Err() != nil {
				return false, ctx.Err()
			}
			unchecked = 0
		}
		c, size := decode(text[at:])
		unchecked += size
		switch {
		case next < len(p) && p[next].accepts == nil:
			next++
			afterRun, runEnd = next, at
		case next < len(p) && p[next].accepts(c):
			next, at = next+1, at+size
		case afterRun > 0:
			_, size = decode(text[runEnd:])
			runEnd += size
			next, at = afterRun, runEnd
		default:
			return false, nil
		}
	}
	return !slices.ContainsFunc(p[next:], func(e element) bool { return e.accepts != nil }), nil
}
