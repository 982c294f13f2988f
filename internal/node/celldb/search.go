package celldb

import (
	"bytes"
	"errors"
	"regexp"
	"unicode/utf8"

	"github.com/ncruces/go-sqlite3"
)

var maySearch = regexp.MustCompile(`(?i)\b(instr|replace)\s*\(`)

// searchLinearly takes the place of instr and replace for an operator's statement. SQLite's own cannot be interrupted, and their
// time is the product of two lengths. As with interruptPatterns, the connection serves no other cell.
func (c *conn) searchLinearly(maxBytes int64) error {
	c.policy.tainted = true
	const flags = sqlite3.DETERMINISTIC | sqlite3.INNOCUOUS
	return errors.Join(c.raw.CreateFunction("instr", 2, flags, instr), c.raw.CreateFunction("replace", 3, flags, replaceUpTo(maxBytes)))
}

// instr counts bytes if it is given two blobs, and otherwise characters.
func instr(call sqlite3.Context, args ...sqlite3.Value) {
	switch {
	case isNull(args[0]) || isNull(args[1]):
		call.ResultNull()
	case args[0].Type() == sqlite3.BLOB && args[1].Type() == sqlite3.BLOB:
		call.ResultInt(bytes.Index(args[0].RawBlob(), args[1].RawBlob()) + 1)
	default:
		text := args[0].Text() // Converting the other may move SQLite's memory.
		call.ResultInt(placeIn([]byte(text), args[1].RawText()))
	}
}

// placeIn returns the number of the character at which part begins, or zero. A character begins at the first byte, and at each that continues none.
func placeIn(text, part []byte) int {
	if bytes.HasPrefix(text, part) {
		return 1
	}
	at := bytes.Index(text, part)
	if at < 0 || !utf8.RuneStart(part[0]) {
		return 0
	}
	place := 1
	for _, b := range text[1 : at+1] {
		if utf8.RuneStart(b) {
			place++
		}
	}
	return place
}

func replaceUpTo(maxBytes int64) sqlite3.ScalarFunction {
	return func(call sqlite3.Context, args ...sqlite3.Value) {
		if isNull(args[0]) || isNull(args[1]) {
			call.ResultNull()
			return
		}
		text, old, with := []byte(args[0].Text()), []byte(args[1].Text()), []byte(args[2].Text())
		switch {
		case len(old) == 0 || old[0] == 0:
			call.ResultText(string(text))
		case isNull(args[2]):
			call.ResultNull()
		case int64(len(text))+int64(bytes.Count(text, old))*int64(len(with)-len(old)) > maxBytes:
			call.ResultError(sqlite3.TOOBIG)
		default:
			call.ResultText(string(bytes.ReplaceAll(text, old, with)))
		}
	}
}
