package cli

import (
	"bufio"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"
	"pgregory.net/rapid"

	"sluice.dev/sluice/internal/controller/restore"
	"sluice.dev/sluice/internal/protocol/keyspace"
)

func TestListsOfCellsAreReadAsPeopleSaveThem(t *testing.T) {
	const plain = "alice\nZoë Müller\n日本\n"
	utf16 := func(order unicode.Endianness, bom unicode.BOMPolicy) string {
		text, _ := unicode.UTF16(order, bom).NewEncoder().String(strings.ReplaceAll(plain, "\n", "\r\n"))
		return text
	}
	for name, file := range map[string]string{
		"plain":               plain,
		"no final newline":    strings.TrimSpace(plain),
		"Windows":             "\ufeffalice\r\n\r\nZoë Müller \r\n日本\r\n",
		"old Mac":             strings.ReplaceAll(plain, "\n", "\r"),
		"PowerShell":          utf16(unicode.LittleEndian, unicode.UseBOM),
		"UTF-16, big-endian":  utf16(unicode.BigEndian, unicode.UseBOM),
		"two files, joined":   "\ufeffalice\n\ufeffZoë Müller\n日本",
		"from --list":         "# It takes 3.\nalice\tloses-later-writes deletes\n# bob\tschema-only\n \"Zoë Müller\"\n日本\n",
		"from --list as JSON": `{"cells": 3, "list": [{"cell": "alice", "action": "restore"}, {"cell": "bob", "action": "leave"}, {"cell": "Zoë Müller"}, {"cell": "日本"}]}`,
	} {
		if names, err := readCellNames("-", strings.NewReader(file)); !slices.Equal(names, []string{"alice", "Zoë Müller", "日本"}) {
			t.Errorf("%s: got %q, %v", name, names, err)
		}
	}
	for file, want := range map[string]string{
		"":                       "names no cell",
		"\ufeff\r\n# none\n":     "names no cell",
		"alice\n#general\n":      `line 2: "#general" may be a cell or a comment`,
		`{"list": []}`:           "names no cell",
		"alice\nZo\xeb\n":        "line 2: a cell's name must be UTF-8",
		"\"half\n":               "line 1: a name that begins with a quote",
		strings.Repeat("x", 257): "1 to 256 bytes",
		utf16(unicode.LittleEndian, unicode.IgnoreBOM): "save it as UTF-8",
	} {
		if names, err := readCellNames("-", strings.NewReader(file)); !isBadInput(err) || !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("%q: got %q, %v", file, names, err)
		}
	}
}

func TestEveryListedNameIsReadBackAsItIs(t *testing.T) {
	awkward := rapid.StringOf(rapid.OneOf(rapid.RuneFrom([]rune("#\" \t\r\n\\\x00\ufeff\u00a0\x1b{}a")), rapid.Rune()))
	rapid.Check(t, func(t *rapid.T) {
		name := awkward.Filter(func(name string) bool { return keyspace.CheckName(name) == nil }).Draw(t, "name")
		taken := describeRow(restore.Row{Cell: name, Action: restore.Restore, Marks: []restore.Mark{restore.Deletes}})
		left := describeRow(restore.Row{Cell: name, Action: restore.Leave})
		if names, err := readCellNames("-", strings.NewReader(taken+"\n"+left+"\n")); !slices.Equal(names, []string{name}) || printable(left) != left {
			t.Fatalf("%q was read as %q, %v", taken, names, err)
		}
	})
}

func TestTheNamesThatAQueryPrintsAreReadBackAsTheyAre(t *testing.T) {
	names := []string{`a"b\c`, "# general", "#", "#general", " padded ", "wide\u3000", `"quoted"`, "\ufeffmarked"}
	var out strings.Builder
	sink := textSink{bufio.NewWriter(&out)}
	for _, name := range names {
		if err := errors.Join(sink.row([]any{name, "# value"}), sink.flush()); err != nil {
			t.Fatal(err)
		}
	}
	if got, err := parseCellNames([]byte(out.String())); !slices.Equal(got, names) {
		t.Errorf("got %q, %v", got, err)
	}
	if !strings.HasPrefix(out.String(), names[0]+"\t# value\n") {
		t.Errorf("more is quoted than must be: %s", &out)
	}
}
