package migration

import (
	"cmp"
	"slices"
	"strings"

	"sluice.dev/sluice/internal/base/lazy"
)

// This file finds SQL that undoes a migration under a comment that is no tool's marker. The patterns match a comment's text: see textOf.

const undoWords = `(roll(s|ed|ing)?( it| this)?[ _-]?back|undo(es|ing)?|revert(s|ing)?|revers(e|es|al|ing)|downgrad(e|es|ing)|backwards?|back[ -]?out|tear[ -]?down)`

var (
	// downHeading is a marker to some tools, and to others a remark, as above a row for the direction "down".
	downHeading = lazy.Regexp(`^\W*((migrate|migration)\W+)?(down|downs|downgrade)(\W+(migration|script|undo|rollback|revert))*(\W*$| ?[(:])` +
		`|^(\w+: )?\S*(\.down|/down|\.undo|\.rollback)\.sql$|^(\w+: )?u\d[\d._]*__\S+\.sql$`)
	// upWord finds what any other tool's two markers differ in.
	upWord = lazy.Regexp(`\bup(s|grade)?\b`)
	// undoHeading is as doubtful after some SQL. At the top of a file it is the title of a migration that reverts an earlier one.
	undoHeading = lazy.Regexp(`^\W*((how )?to |for |on )?` + undoWords + `(\W*$| ?[(:,]| - | (this|it|the above)\b)` +
		`|\b(down|` + undoWords + `)[ _-](migration|script|section|part|sql|statement)s?\b`)
	// undoMention may well be about something else, such as an editor's undo log. So it counts only if SQL that destroys follows.
	undoMention = lazy.Regexp(`(\b|_)` + undoWords + `(\b|_)|^\W*down(\b|_)|(\b|_)down(\W*$| ?[(:,])`)
)

// noteHeading has doubts about a comment that stands between two statements, and may begin a Down part.
func (r *upReader) noteHeading(comment string) {
	text := textOf(comment)
	if upWord().MatchString(text) {
		r.downTwins[upWord().ReplaceAllString(text, "down$1")] = true
	}
	if r.last != "" && r.last != ";" {
		return
	}
	const why = "seems to begin SQL that undoes a migration: write `-- migrate:down` there to skip that SQL, " +
		"or delete the comment if that SQL is meant to run, or if cells have already run it"
	switch afterSQL := r.last != ""; {
	case r.beginsLine() && (downHeading().MatchString(text) || r.downTwins[text] || afterSQL && undoHeading().MatchString(text)):
		r.doubt = r.refusal(comment, why)
	case afterSQL && undoMention().MatchString(text):
		r.suspicion = r.refusal(comment, why)
	}
}

// takeSQL fails if a comment has cast doubt on a token of an Up part.
func (r *upReader) takeSQL(token string) error {
	r.last, r.statement = token, append(r.statement, strings.ToLower(token))
	if destroys(r.statement) {
		return cmp.Or(r.doubt, r.suspicion)
	}
	if isComplete(r.statement) {
		r.statement = r.statement[:0]
	}
	return r.doubt
}

// destroys reports whether the latest token of a statement shows that it removes or changes what a cell has.
func destroys(statement []string) bool {
	first, latest := statement[0], statement[len(statement)-1]
	return first == "drop" || first == "delete" || first == "update" || first == "alter" && (latest == "drop" || latest == "rename")
}

// isComplete reports whether a statement has its last semicolon. A trigger has others before that.
func isComplete(statement []string) bool {
	n := len(statement)
	isTrigger := statement[0] == "create" && (n > 2 && statement[1] == "trigger" || n > 3 && strings.HasPrefix(statement[1], "temp") && statement[2] == "trigger")
	return statement[n-1] == ";" && (!isTrigger || slices.Equal(statement[n-3:], []string{";", "end", ";"}))
}
