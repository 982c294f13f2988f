package celldb

import (
	"bytes"
	"context"
	"errors"
	"regexp"
	"slices"

	"github.com/ncruces/go-sqlite3"

	"sluice.dev/sluice/internal/node/celldb/pattern"
)

var mayMatchPatterns = regexp.MustCompile(`(?i)\b(like|glob)\b`)

// patternFunctions takes the place of LIKE and GLOB for an operator's statement. SQLite looks for an interrupt only between
// instructions, and one match is one instruction, however many minutes it takes.
type patternFunctions struct {
	conn *sqlite3.Conn
	// ctx interrupts a match.
	ctx context.Context
}

// interruptPatterns lets ctx end any match, until done is called. SQLite cannot get its own functions back, so the connection serves no other cell.
func (c *conn) interruptPatterns(ctx context.Context) (done func(), _ error) {
	c.policy.tainted = true
	f := &patternFunctions{conn: c.raw, ctx: ctx}
	const flags = sqlite3.DETERMINISTIC | sqlite3.INNOCUOUS
	like, glob := f.matcher(pattern.Like), f.matcher(func(source, _ []rune) pattern.Pattern { return pattern.Glob(source) })
	err := errors.Join(c.raw.CreateFunction("like", 2, flags, like), c.raw.CreateFunction("like", 3, flags, like), c.raw.CreateFunction("glob", 2, flags, glob))
	// Sluice's own statements match names, and go on after the operator's.
	return func() { f.ctx = context.WithoutCancel(ctx) }, err
}

// matcher returns a function of a pattern, a text and perhaps an escape character.
func (f *patternFunctions) matcher(compile func(source, escape []rune) pattern.Pattern) sqlite3.ScalarFunction {
	return func(call sqlite3.Context, args ...sqlite3.Value) {
		if args[0].Type() == sqlite3.BLOB || args[1].Type() == sqlite3.BLOB {
			call.ResultBool(false)
			return
		}
		source := textOf(args[0])
		var escape []rune
		if len(args) == 3 {
			escape = pattern.Characters(textOf(args[2]))
		}
		switch {
		case len(source) > f.conn.Limit(sqlite3.LIMIT_LIKE_PATTERN_LENGTH, -1):
			call.ResultError(errors.New("LIKE or GLOB pattern too complex"))
		case len(args) == 3 && !isNull(args[2]) && len(escape) != 1:
			call.ResultError(errors.New("ESCAPE expression must be a single character"))
		case slices.ContainsFunc(args, isNull):
			call.ResultNull()
		default:
			if matches, err := compile(pattern.Characters(source), escape).Match(f.ctx, textOf(args[1])); err != nil {
				call.ResultError(err)
			} else {
				call.ResultBool(matches)
			}
		}
	}
}

func isNull(v sqlite3.Value) bool { return v.Type() == sqlite3.NULL }

// textOf ends at the first NUL, as text does for SQLite's functions.
func textOf(v sqlite3.Value) []byte {
	text, _, _ := bytes.Cut(v.RawText(), []byte{0})
	return text
}
