// Package dotenv reads files of NAME=VALUE lines. The format has no specification, and a file does not say which tool it was written for.
// So a value is taken only in a form that the common readers agree on, and any other is refused: see value.go.
// Nothing is substituted, so a dollar sign in a password stays. Nothing is taken from the environment.
// An error names a line and a cause, but no text of the file, since any of that may be part of a secret.
package dotenv

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"sluice.dev/sluice/internal/base/lazy"
)

const wantAssignment = "want NAME=VALUE. A value of several lines must be in quotes"

var (
	blankLine = lazy.Regexp(`^[ \t]*(?:#.*)?\n`)
	nameAhead = lazy.Regexp(`^[ \t]*(export[ \t]+)?([\pL\pN_.\[\]-]+)[ \t]*(?:=|:[ \t])`)
	reference = lazy.Regexp(`\$\{?([A-Za-z_]\w*)`)
	// Tools wrap base64 after 64 or 76 letters. The last line can then look like a name with an empty value.
	fullBase64Line = lazy.Regexp(`^(?:[A-Za-z0-9+/]{64}|[A-Za-z0-9+/]{76})$`)
)

// assignment is one NAME=VALUE, which begins in a line.
type assignment struct {
	line int
	name string
	value
}

// Parse returns a file's values. Of two with one name, the later counts. check says what is wrong with one, without quoting it, or is empty.
func Parse(data []byte, check func(name, value string) string) (map[string]string, error) {
	text, err := decode(data)
	if err != nil {
		return nil, err
	}
	all, err := assignments(text)
	if err != nil {
		return nil, err
	} else if len(all) == 0 {
		return nil, errors.New("it has no line of the form NAME=VALUE")
	}
	values, lines := map[string]string{}, map[string]int{}
	for _, a := range all {
		values[a.name], lines[a.name] = a.text, a.line
	}
	for i, a := range all {
		problem := a.referenceProblem(values)
		if a.continues(all[max(i-1, 0)]) {
			problem = "it looks like the end of the line before. A value of several lines must be in quotes"
		}
		if lines[a.name] == a.line {
			problem = cmp.Or(problem, check(a.name, a.text))
		}
		if problem != "" {
			return nil, fmt.Errorf("line %d: %s", a.line, problem)
		}
	}
	return values, nil
}

// decode takes UTF-16 too, which is what PowerShell's > writes. Each line of its result ends with a line feed.
func decode(data []byte) (string, error) {
	decoded, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), data)
	text := strings.ReplaceAll(string(decoded), "\r\n", "\n")
	// The decoders put U+FFFD in the place of what is not valid.
	if err != nil || !utf8.ValidString(text) || strings.ContainsAny(text, "\x00\ufffd") {
		return "", errors.New("it is not text in UTF-8, nor in UTF-16 with a byte-order mark: save it as UTF-8")
	}
	if before, _, found := strings.Cut(text, "\r"); found && strings.Contains(text, "\n") {
		return "", fmt.Errorf("line %d: a carriage return ends the line for only some tools: remove it", 1+strings.Count(before, "\n"))
	}
	return strings.ReplaceAll(text, "\r", "\n") + "\n", nil
}

func assignments(text string) (all []assignment, _ error) {
	for line := 1; text != ""; {
		if blank := blankLine().FindString(text); blank != "" {
			line, text = line+1, text[len(blank):]
			continue
		}
		head := nameAhead().FindStringSubmatch(text)
		if head == nil {
			return nil, fmt.Errorf("line %d: %s", line, wantAssignment)
		}
		v, rest, problem := readValue(text[len(head[0]):], head[1] != "")
		if problem != "" {
			return nil, fmt.Errorf("line %d: %s", line, problem)
		}
		all = append(all, assignment{line, head[2], v})
		line, text = line+strings.Count(text[:len(text)-len(rest)], "\n"), rest
	}
	return all, nil
}

// continues reports whether the line is probably the end of some base64, whose padding was taken for the equals sign.
func (a assignment) continues(before assignment) bool {
	if a.quote != 0 || strings.Trim(a.text, "=") != "" {
		return false
	}
	followsBase64 := before.line == a.line-1 && before.quote == 0 && fullBase64Line().MatchString(before.text)
	return a.text != "" || followsBase64 && len(a.name)%4 == 3 && !strings.Contains(a.name, "_") && a.name != strings.ToUpper(a.name)
}

// referenceProblem refuses a dollar sign only where it was plainly meant to be substituted.
func (a assignment) referenceProblem(values map[string]string) string {
	for _, found := range reference().FindAllStringSubmatch(a.text, -1) {
		if _, assigned := values[found[1]]; assigned && a.quote != '\'' {
			return "it refers to a name of the file, and nothing is substituted: write the value out, or put it in single quotes to keep the $"
		}
	}
	return ""
}
