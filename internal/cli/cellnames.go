package cli

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"strconv"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"sluice.dev/sluice/internal/controller/admin"
	"sluice.dev/sluice/internal/controller/restore"
	"sluice.dev/sluice/internal/protocol/keyspace"
)

// This file reads and writes lists of cells' names, as --cells-from takes them.

// maxNamesFile leaves room for the marks, comments and JSON around as many names as a restore takes.
const maxNamesFile = 8 * admin.MaxSelectionBytes

// readCellNames reads a file, or the standard input for "-". It never returns an empty list, which would stand for every cell.
func readCellNames(path string, stdin io.Reader) ([]string, error) {
	from := stdin
	if path != "-" {
		file, err := os.Open(path)
		if err != nil {
			return nil, badInput("--cells-from: %w", err)
		}
		defer file.Close()
		from = file
	}
	// A byte-order mark says whether it is UTF-8 or UTF-16.
	text, err := io.ReadAll(io.LimitReader(transform.NewReader(from, unicode.BOMOverride(transform.Nop)), maxNamesFile+1))
	var names []string
	if err == nil {
		names, err = parseCellNames(text)
	}
	if err != nil {
		return nil, badInput("--cells-from %s: %w", path, err)
	}
	return names, nil
}

var errTooManyNames = fmt.Errorf("its names take over %d MiB: split it, and restore each part in turn", admin.MaxSelectionBytes>>20)

func parseCellNames(text []byte) (names []string, err error) {
	var listing struct{ List []restore.Row }
	switch {
	case len(text) > maxNamesFile:
		return nil, errTooManyNames
	case bytes.IndexByte(text, 0) >= 0:
		return nil, errors.New("it is not text, or is UTF-16 without a byte-order mark: save it as UTF-8")
	case json.Unmarshal(text, &listing) == nil && listing.List != nil:
		names = takenCells(listing.List)
	default:
		names, err = parseNameLines(string(text))
	}
	if err != nil {
		return nil, err
	}
	if len(names) == 0 {
		return nil, errors.New("it names no cell")
	}
	if encoded, _ := json.Marshal(names); len(encoded) > admin.MaxSelectionBytes { // Strings always encode.
		return nil, errTooManyNames
	}
	return names, nil
}

// takenCells returns the names that the same listing would not have as comments in its text form.
func takenCells(rows []restore.Row) (names []string) {
	for _, row := range rows {
		if row.Action != restore.Leave && !row.Outcome.MayBeMissed() {
			names = append(names, row.Cell)
		}
	}
	return names
}

func parseNameLines(text string) (names []string, _ error) {
	text = strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(text)
	for i, line := range strings.Split(text, "\n") {
		// Files that were joined each bring their own byte-order mark.
		line = strings.TrimSpace(strings.TrimPrefix(line, "\ufeff"))
		if line == "" || strings.Fields(line)[0] == "#" {
			continue
		}
		name, err := parseNameLine(line)
		if err != nil {
			return nil, fmt.Errorf("line %d: %w", i+1, err)
		}
		names = append(names, name)
	}
	return names, nil
}

// parseNameLine ignores what follows a tab.
func parseNameLine(line string) (string, error) {
	name, _, _ := strings.Cut(line, "\t")
	name = strings.TrimSpace(name)
	if name[0] == '#' {
		return "", fmt.Errorf("%.60q may be a cell or a comment: put a name in double quotes, or a space after a comment's #", name)
	}
	if name[0] == '"' {
		unquoted, err := strconv.Unquote(name)
		if err != nil {
			return "", errors.New(`a name that begins with a quote must be spelled as --list does, such as "\"odd\" name"`)
		}
		name = unquoted
	}
	return name, keyspace.CheckName(name)
}

// spellCellName quotes a name unless parseNameLines would read it as it is.
func spellCellName(name string) string {
	quoted := strconv.Quote(name)
	if quoted[1:len(quoted)-1] == name && strings.TrimSpace(name) == name && !strings.HasPrefix(name, "#") {
		return name
	}
	return quoted
}

// isReadBack reports whether a name that is printed without quotes is read as itself.
func isReadBack(name string) bool {
	text := strings.TrimSpace(strings.TrimPrefix(printable(name), "\ufeff"))
	return text == name && strings.IndexAny(name, `#"`) != 0
}
