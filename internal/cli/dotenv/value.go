package dotenv

import (
	"strings"

	"sluice.dev/sluice/internal/base/lazy"
)

// This file has the forms of a value that Node.js, its package dotenv, python-dotenv, godotenv and Docker Compose read alike.
// A shell reads more forms in its own way. Those are refused if they are a shell's idioms, or if the line begins with export.

const (
	differently     = "tools read this value differently, since "
	useSingleQuotes = ": write it as it is, in single quotes"
)

var (
	afterQuote = lazy.Regexp(`^(?:[ \t]+(?:#.*)?)?\n`)
	comment    = lazy.Regexp(`[ \t]#.*`)
	// pairOfQuotes is in the first word, where a shell would take the pair away. JSON is passed over.
	pairOfQuotes = lazy.Regexp(`^[^{\[\s'"][^\s'"]*(?:'.*'|".*")`)
)

// value is as the app gets it. quote is the one that it stood in, or zero.
type value struct {
	text  string
	quote byte
}

// readValue takes what follows an equals sign, and returns the lines after the value. forShell says that its line began with export.
func readValue(text string, forShell bool) (v value, rest, problem string) {
	trimmed := strings.TrimLeft(text, " \t")
	if quote := trimmed[0]; quote == '\'' || quote == '"' {
		return readQuoted(trimmed[1:], quote, forShell)
	}
	line, rest, _ := strings.Cut(text, "\n")
	if strings.HasPrefix(trimmed, "#") && !strings.ContainsAny(trimmed[1:2], " \t\n") {
		return v, rest, differently + "# may begin a comment" + useSingleQuotes
	}
	v.text = strings.Trim(comment().ReplaceAllString(line, ""), " \t")
	return v, rest, unquotedProblem(v.text, forShell)
}

func unquotedProblem(text string, forShell bool) string {
	var cause string
	switch {
	case strings.Contains(text, "#"):
		cause = "# may begin a comment"
	case strings.Contains(text, `\`):
		cause = "a backslash may be an escape"
	case strings.HasPrefix(text, "`"), pairOfQuotes().MatchString(text):
		cause = "only some take its quotes or backticks away"
	case text != strings.TrimSpace(text), text != strings.Trim(text, "\ufeff"):
		cause = "only some take the unusual space at its edge away"
	case forShell && (strings.ContainsAny(text, " \t;&|<>()'\"`") || strings.HasPrefix(text, "~")):
		cause = "a shell gives a meaning to its spaces or signs"
	default:
		return ""
	}
	return differently + cause + useSingleQuotes
}

// readQuoted takes what follows the first quote.
func readQuoted(text string, quote byte, forShell bool) (v value, rest, problem string) {
	inside, rest, closed := strings.Cut(text, string(quote))
	end := afterQuote().FindString(rest)
	switch {
	case !closed:
		problem = "a quote that begins a value is never closed"
	case quote == '"' && strings.Contains(strings.ReplaceAll(inside, `\n`, ""), `\`):
		problem = differently + `they agree on no escape but \n` + useSingleQuotes
	case quote == '"' && forShell && strings.ContainsAny(inside, "\\`"):
		problem = differently + `a shell keeps \n, and runs what is in backticks` + useSingleQuotes
	case quote == '"' && forShell && strings.Contains(inside, "$("):
		problem = differently + "a shell runs the command after $(: write the value out, or put it in single quotes to keep it as it is"
	case strings.Contains(inside, `\\`), strings.HasSuffix(inside, `\`):
		problem = differently + "a backslash may escape another, or a quote: give it to `secret set` or `env set` instead"
	case end == "":
		problem = differently + "text follows its closing quote: put it in a kind of quote that it does not contain"
	case quote == '"':
		inside = strings.ReplaceAll(inside, `\n`, "\n")
	}
	return value{inside, quote}, rest[len(end):], problem
}
