package fleet

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"reflect"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"go.yaml.in/yaml/v3"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// File is a fleet file, with its defaults filled in.
type File struct {
	Name   string `json:"name" yaml:"name"`
	Spec   `yaml:",inline"`
	Limits Limits `json:"limits" yaml:"limits"`
	// Env replaces the fleet's environment settings, unless it is nil.
	Env map[string]string `json:"env" yaml:"env"`
}

// ParseFile reads a fleet file. Its errors name the line and the key.
func ParseFile(data []byte) (File, error) {
	root, err := readTree(data)
	if err != nil {
		return File{}, err
	}
	file := File{Spec: DefaultSpec(), Limits: DefaultLimits()}
	lines := keyLines{}
	if err := lines.read(root, "", reflect.ValueOf(&file).Elem()); err != nil {
		return File{}, err
	}
	if lines["nodes.max"] == 0 {
		file.Nodes.Max = file.Nodes.Min
	}
	if lines["rollout.rehearse"] == 0 {
		file.Rollout.Rehearse = defaultRehearsal(file.Rollout.Watch)
	}
	for i := range file.Rollout.Stages {
		if lines[stageKey(i)+".watch"] == 0 {
			file.Rollout.Stages[i].Watch = file.Rollout.Watch
		}
	}
	if key, problem := file.problem(); problem != "" {
		return File{}, lines.fail(key, "%s", problem)
	}
	return file, nil
}

func stageKey(i int) string { return fmt.Sprintf("rollout.stages[%d]", i) }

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
		case strings.Contains(line, "\u00a0"):
			return fmt.Sprintf(" (line %d has a no-break space: type an ordinary one)", i+1)
		}
	}
	return ""
}

// resolved returns what an alias stands for, and any other node as it is.
func resolved(node *yaml.Node) *yaml.Node { return cmp.Or(node.Alias, node) }

func isNull(node *yaml.Node) bool { return node.ShortTag() == "!!null" }

// keyLines has the line of each key that a file sets, by its dotted path. It does
// its own decoding because YAML's would read 1.10 as 1.1, 010 as 8 and 2.5 nodes as 2.
type keyLines map[string]int

func (l keyLines) fail(key, format string, args ...any) error {
	message := fmt.Sprintf(format, args...)
	if key != "" {
		message = key + ": " + message
	}
	for ; key != ""; key = key[:max(strings.LastIndex(key, "."), 0)] {
		if l[key] > 0 {
			return invalid("line %d: %s", l[key], message)
		}
	}
	return InvalidError(message)
}

func (l keyLines) read(node *yaml.Node, key string, into reflect.Value) error {
	node = resolved(node)
	switch kind := into.Kind(); {
	case isNull(node) && (isSection(into) || kind == reflect.Slice), kind == reflect.Slice && node.Kind == yaml.SequenceNode && len(node.Content) == 0:
		return nil
	case isNull(node) && node.Value != "":
		return l.fail(key, "%s means no value: give one, or put it in quotes", node.Value)
	case !strings.HasPrefix(node.ShortTag(), "!!"):
		return l.fail(key, "a value that begins with ! must be in quotes")
	case node.Kind == yaml.MappingNode && isSection(into):
		return l.readMapping(node, key, into)
	case node.Kind == yaml.SequenceNode && kind == reflect.Slice:
		into.Set(reflect.MakeSlice(into.Type(), len(node.Content), len(node.Content)))
		for i, item := range node.Content {
			itemKey := fmt.Sprintf("%s[%d]", key, i)
			l[itemKey] = item.Line
			if err := l.read(item, itemKey, into.Index(i)); err != nil {
				return err
			}
		}
		return nil
	case node.Kind == yaml.ScalarNode:
		text := node.Value
		if strings.HasSuffix(key, "].percent") {
			text = strings.TrimSuffix(text, "%")
		}
		if err := setScalar(into, text); err != nil {
			return l.fail(key, "want %v, not %q", err, node.Value)
		}
		return nil
	}
	return l.fail(key, "want %s", shapeOf(into))
}

func (l keyLines) readMapping(node *yaml.Node, parent string, into reflect.Value) error {
	if into.Kind() == reflect.Map {
		into.Set(reflect.MakeMap(into.Type()))
	}
	for pair := range slices.Chunk(node.Content, 2) {
		name := resolved(pair[0]).Value
		key := strings.TrimPrefix(parent+"."+name, ".")
		first := l[key]
		if l[key] = pair[0].Line; first > 0 {
			return l.fail(key, "already set on line %d", first)
		}
		if into.Kind() == reflect.Map {
			value := reflect.New(into.Type().Elem()).Elem()
			if err := l.read(pair[1], key, value); err != nil {
				return err
			}
			into.SetMapIndex(reflect.ValueOf(name), value)
			continue
		}
		fields := fieldsOf(into)
		if !fields[name].IsValid() {
			return l.fail(key, "unknown key: the keys here are %s", strings.Join(slices.Sorted(maps.Keys(fields)), ", "))
		}
		if err := l.read(pair[1], key, fields[name]); err != nil {
			return err
		}
	}
	return nil
}

func fieldsOf(section reflect.Value) map[string]reflect.Value {
	fields := map[string]reflect.Value{}
	for _, field := range reflect.VisibleFields(section.Type()) {
		if name, _, _ := strings.Cut(field.Tag.Get("yaml"), ","); name != "" {
			fields[name] = section.FieldByIndex(field.Index)
		}
	}
	return fields
}

func isSection(value reflect.Value) bool {
	return value.Kind() == reflect.Map || value.Kind() == reflect.Struct && len(fieldsOf(value)) > 0
}

// setScalar's error says what was wanted.
func setScalar(into reflect.Value, text string) (err error) {
	trimmed := strings.TrimSpace(text)
	switch p := into.Addr().Interface().(type) {
	case *string:
		*p = text
	case *int:
		*p, err = parseCount(trimmed)
	case *float64:
		*p, err = parseNumber(trimmed)
	case *bool:
		*p, err = parseBool(trimmed)
	case *time.Duration:
		*p, err = ParseDuration(trimmed)
	case *Bytes:
		*p, err = parseBytes(trimmed)
	case *Share:
		*p, err = parseShare(trimmed)
	case *Pace:
		*p, err = parsePace(trimmed)
	case *Nodes:
		p.Min, err = parseCount(trimmed)
	case *Stage:
		p.Percent, err = parseCount(strings.TrimSuffix(trimmed, "%"))
	default:
		err = errors.New(shapeOf(into))
	}
	return err
}

func shapeOf(value reflect.Value) string {
	switch {
	case isSection(value):
		return `lines of the form "key: value"`
	case value.Kind() == reflect.Slice:
		return "a list"
	default:
		return "a single value"
	}
}
