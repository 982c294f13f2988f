package logs

import (
	"encoding/json"
	"regexp"
	"strings"
)

var (
	// cellKey finds, in text or in JSON, the key of a field that may name a cell.
	cellKey = regexp.MustCompile(`(?:^|\s)(cell|to|from|handler)=|"(cell|to|from|handler)"\s*:\s*`)
	// jsonScalar is the string or the number with which a text begins.
	jsonScalar = regexp.MustCompile(`^(?:"(?:[^"\\]|\\.)*"|[-\d.]+)`)
	// handlerFrom is how a node that lacks FromKey names the cell that a letter or a question comes from.
	handlerFrom = regexp.MustCompile(`^On(?:Mail|Ask) `)
)

// AnyCellKey is the last field of a line that may be about any cell, such as the text of an uncaught error. Its value is true.
const AnyCellKey = "anyCell"

// MayBeAboutAnyCell reports whether a line ends with that field.
func MayBeAboutAnyCell(line string) bool { return strings.HasSuffix(line, " "+AnyCellKey+"=true") }

// CellsIn returns the cells that a line is about: its own, and one that it has to do with. It is about none unless it has the field cell.
//
// It finds each field that Parse does, and also those that are nested or repeated, or are in JSON that is cut short or follows other text.
func CellsIn(line string) (cells []string) {
	if !strings.Contains(line, CellKey) {
		return nil
	}
	hasOwn := false
	for _, at := range cellKey.FindAllStringSubmatchIndex(line, -1) {
		var key, value string
		if rest := line[at[1]:]; at[2] >= 0 {
			key = line[at[2]:at[3]]
			value, _ = textValue(rest)
		} else {
			key, value = line[at[4]:at[5]], jsonScalar.FindString(rest)
			_ = json.Unmarshal([]byte(value), &value) // A number stays as it is.
		}
		if hasOwn = hasOwn || key == CellKey; key != "handler" {
			cells = append(cells, value)
		} else if kind := handlerFrom.FindString(value); kind != "" {
			cells = append(cells, value[len(kind):])
		}
	}
	if !hasOwn {
		return nil
	}
	return cells
}
