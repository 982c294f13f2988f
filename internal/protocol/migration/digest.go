// Package migration decides whether a release's migrations agree with those that a fleet's cells may
// have applied. A cell knows only how many it has, so it would skip whatever took their place. It does no I/O.
package migration

import (
	"regexp"
	"strings"

	"github.com/cespare/xxhash/v2"
)

// Digest stands for some SQL. It guards against mistakes, not malice: a release that lies harms only its own fleet. Zero is unknown.
type Digest uint32

// token is SQLite's lexer, as far as it matters here: a comment, something quoted, a word, or any other character but a space.
var token = regexp.MustCompile(`--[^\n]*|(?s:/\*.*?(?:\*/|\z))|(?:'[^']*')+|(?:"[^"]*")+|` + "(?:`[^`]*`)+" + `|\[[^\]]*\]|[\w$[:^ascii:]]+|\S`)

// tokens leaves out spaces, comments, the kind of line ending, and empty statements.
func tokens(sql string) (kept []string) {
	sql = strings.ReplaceAll(strings.TrimPrefix(sql, "\ufeff"), "\r\n", "\n")
	for _, t := range token.FindAllString(sql+"\n;", -1) {
		empty := t == ";" && (len(kept) == 0 || kept[len(kept)-1] == ";")
		if !empty && !isComment(t) {
			kept = append(kept, t)
		}
	}
	return kept
}

func isComment(token string) bool {
	return strings.HasPrefix(token, "--") || strings.HasPrefix(token, "/*")
}

func digest(tokens []string) Digest {
	return max(Digest(xxhash.Sum64String(strings.Join(tokens, "\x00"))), 1)
}

// OfScript is the same for scripts that differ only in layout and comments.
func OfScript(script string) Digest { return digest(tokens(script)) }

// OfSchema takes the CREATE statements of a database. It also overlooks the case and the quoting of names, which depend on how a table came about.
func OfSchema(statements string) Digest {
	words := tokens(statements)
	for i, word := range words {
		if word[0] != '\'' {
			words[i] = strings.ToLower(strings.Trim(word, "\"`[]"))
		}
	}
	return digest(words)
}
