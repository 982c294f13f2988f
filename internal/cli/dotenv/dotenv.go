// Package dotenv reads files of NAME=VALUE lines, with the parser of Docker Compose. It differs from Compose in three ways.
// Nothing is substituted, so a dollar sign in a password stays. Nothing is taken from the environment.
// And an error names a line and a cause, but no text of the file, since any of that may be part of a secret.
package dotenv

import (
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	compose "github.com/compose-spec/compose-go/v2/dotenv"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"sluice.dev/sluice/internal/base/lazy"
)

// The parser has no switch for substitution, so it is shown no dollar sign. A file has no NUL, which therefore marks what is hidden.
// The t turns into a tab exactly where a backslash has escaped the dollar sign.
// The parser also takes a comment for a value after a tab, or after an empty value. These give it a space, and a filler.
var (
	hide        = strings.NewReplacer("$", "t\x00d", "\t#", " #\x00t")
	restore     = strings.NewReplacer("t\x00d", "$", "\t\x00d", "$", " #\x00t", "\t#", "\x00e", "")
	onlyComment = lazy.Regexp(`=([ \t]+#)`)
)

// Parse returns a file's values. Of two with one name, the later counts. check says what is wrong with one, without quoting it, or is empty.
func Parse(data []byte, check func(name, value string) string) (map[string]string, error) {
	text, err := decode(data)
	if err != nil {
		return nil, err
	}
	hidden := onlyComment().ReplaceAllString(hide.Replace(text), "=\x00e$1")
	var bare []string
	values, err := compose.UnmarshalWithLookup(hidden+"\n", func(name string) (string, bool) {
		bare = append(bare, name)
		return "", false
	})
	switch {
	case len(bare) > 0:
		return nil, fmt.Errorf("line %d: %s", lineOf(text, bare[0]), wantAssignment)
	case err != nil:
		return nil, withoutText(err)
	case len(values) == 0:
		return nil, errors.New("it has no line of the form NAME=VALUE")
	}
	for _, name := range slices.Sorted(maps.Keys(values)) {
		values[name] = restore.Replace(values[name])
		problem := check(name, values[name])
		if !utf8.ValidString(values[name]) {
			problem = "an escape makes bytes that are not UTF-8: put the value in single quotes"
		}
		if problem != "" {
			return nil, fmt.Errorf("line %d: %s", lineOf(text, name), problem)
		}
	}
	return values, nil
}

// decode takes UTF-16 too, which is what PowerShell's > writes.
func decode(data []byte) (string, error) {
	decoded, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), data)
	text := strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(string(decoded))
	// The decoders put U+FFFD in the place of what is not valid.
	if err != nil || !utf8.ValidString(text) || strings.ContainsAny(text, "\x00\ufffd") {
		return "", errors.New("it is not text in UTF-8, nor in UTF-16 with a byte-order mark: save it as UTF-8")
	}
	return text, nil
}

const wantAssignment = "want NAME=VALUE. A value of several lines must be in quotes, and a quote inside it needs a backslash"

// withoutText keeps only the line and the kind of one of the parser's errors, which quote the file.
func withoutText(err error) error {
	var line int
	var word string
	if _, scanErr := fmt.Sscanf(err.Error(), "line %d: %s", &line, &word); scanErr != nil {
		return errors.New(wantAssignment)
	}
	if word == "unterminated" {
		return errors.New("a quote that begins a value is never closed")
	}
	return fmt.Errorf("line %d: %s", line, wantAssignment)
}

// lineOf returns the number of the last line that has a name, with or without a value.
func lineOf(text, name string) int {
	named := regexp.MustCompile(`^(\s*(export\s+)?|.*["']\s*)` + regexp.QuoteMeta(name) + `\s*([=:]|$)`)
	lines := strings.Split(text, "\n")
	for i, line := range slices.Backward(lines) {
		if named.MatchString(line) {
			return i + 1
		}
	}
	return len(lines)
}
