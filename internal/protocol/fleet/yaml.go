package fleet

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode/utf8"

	"go.yaml.in/yaml/v3"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"sluice.dev/sluice/internal/base/lazy"
)

func readTree(data []byte) (*yaml.Node, error) {
	text, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), data)
	if err != nil {
		return nil, InvalidError(err.Error())
	}
	if utf8.Valid(text) && json.Valid(text) {
		return readJSON(text)
	}
	root, err := onlyDocument(text)
	if err != nil {
		return nil, err
	}
	if roomAfter(root, false, maxAliasBytes) < 0 {
		return nil, invalid("the file's aliases stand for more than %s", Bytes(maxAliasBytes))
	}
	return root, nil
}

const (
	// maxAliasBytes bounds all that a file's aliases stand for. Each value counts as its text and valueBytes more.
	maxAliasBytes = 1 << 20
	valueBytes    = 64
)

// roomAfter takes from room what the aliases in node stand for. It stops below zero, so an alias may be inside its own anchor.
func roomAfter(node *yaml.Node, inAlias bool, room int) int {
	if node.Kind == yaml.AliasNode {
		node, inAlias = node.Alias, true
	}
	if inAlias {
		room -= valueBytes + len(node.Value)
	}
	for _, child := range node.Content {
		if room < 0 {
			break
		}
		room = roomAfter(child, inAlias, room)
	}
	return room
}

func onlyDocument(data []byte) (*yaml.Node, error) {
	var root *yaml.Node
	for decoder := yaml.NewDecoder(bytes.NewReader(data)); ; {
		var document yaml.Node
		switch err := decoder.Decode(&document); {
		case errors.Is(err, io.EOF) && root == nil:
			return nil, invalid("the file is empty: it needs at least a line such as \"name: notes\"")
		case errors.Is(err, io.EOF):
			return root, nil
		case err != nil:
			return nil, InvalidError(strings.TrimPrefix(err.Error(), "yaml: ") + likelyCause(string(data)))
		case isNull(document.Content[0]):
		case root != nil:
			return nil, invalid("line %d: a second document begins here, and a file describes one fleet", document.Line)
		default:
			root = document.Content[0]
		}
	}
}

// unquotedName finds a route's {name} where YAML takes it for a mapping: at the start of a value, or inside braces.
var unquotedName = lazy.Regexp(`\b(path|cell): *\{|\{.*\b(path|cell): *[^ "',}]*\{`)

// likelyCause names what pasting or an editor may have put in a file that is not YAML.
func likelyCause(text string) string {
	for i, line := range strings.Split(text, "\n") {
		switch {
		case strings.HasPrefix(strings.TrimLeft(line, " "), "\t"):
			return fmt.Sprintf(" (line %d: YAML is indented with spaces, not tabs)", i+1)
		case strings.HasPrefix(strings.TrimSpace(line), "//"):
			return fmt.Sprintf(" (line %d: a comment begins with #, not //)", i+1)
		case strings.HasPrefix(line, "```"):
			return fmt.Sprintf(" (line %d is a Markdown fence: remove it)", i+1)
		case unquotedName().MatchString(line):
			return fmt.Sprintf(" (line %d: put a path or a cell that has a {name} in quotes)", i+1)
		case strings.Contains(line, "\u00a0"):
			return fmt.Sprintf(" (line %d has a no-break space: type an ordinary one)", i+1)
		}
	}
	return ""
}

// resolved returns what an alias stands for, and any other node as it is.
func resolved(node *yaml.Node) *yaml.Node { return cmp.Or(node.Alias, node) }

func isNull(node *yaml.Node) bool { return node.ShortTag() == "!!null" }

// mergedPairs returns a mapping's keys and values, with those that its << brings in. The mapping's own keys win, and then
// those of the earlier source. Errors call the << mergeKey.
func mergedPairs(mapping *yaml.Node, mergeKey string) ([][]*yaml.Node, error) {
	var pairs [][]*yaml.Node
	var sources []*yaml.Node
	names, mergeLine := map[string]bool{}, 0
	for pair := range slices.Chunk(mapping.Content, 2) {
		switch value := resolved(pair[1]); {
		case pair[0].ShortTag() != "!!merge":
			pairs, names[resolved(pair[0]).Value] = append(pairs, pair), true
		case mergeLine != 0:
			return nil, invalid("line %d: %s: already set on line %d. Merge several with a list, such as [*a, *b]", pair[0].Line, mergeKey, mergeLine)
		case value.Kind == yaml.SequenceNode:
			sources, mergeLine = value.Content, pair[0].Line
		default:
			sources, mergeLine = pair[1:], pair[0].Line
		}
	}
	for _, source := range sources {
		if resolved(source).Kind != yaml.MappingNode {
			return nil, invalid("line %d: %s: want a mapping to merge, or a list of them", mergeLine, mergeKey)
		}
		offered, err := mergedPairs(resolved(source), mergeKey)
		if err != nil {
			return nil, err
		}
		offered = slices.DeleteFunc(offered, func(pair []*yaml.Node) bool { return names[resolved(pair[0]).Value] })
		for _, pair := range offered {
			pairs, names[resolved(pair[0]).Value] = append(pairs, pair), true
		}
	}
	return pairs, nil
}
