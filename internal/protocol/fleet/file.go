package fleet

import (
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"

	"sluice.dev/sluice/internal/protocol/paths"
)

// File is a fleet file, with its defaults filled in.
type File struct {
	Name   string `json:"name" yaml:"name"`
	Spec   `yaml:",inline"`
	Limits Limits `json:"limits" yaml:"limits"`
	// StrictReads and Routes are as in Config.
	StrictReads bool        `json:"strictReads,omitempty" yaml:"strictReads"`
	Routes      paths.Table `json:"routes,omitempty" yaml:"routes"`
	// ReadsUnsaid says that StrictReads is only the default. That makes no release of a fleet from an earlier version, which gets it with its next deploy.
	ReadsUnsaid bool `json:"readsUnsaid,omitempty" yaml:"-"`
	// Env replaces the fleet's environment settings, unless it is nil.
	Env map[string]string `json:"env" yaml:"env"`
}

// ParseFile reads a fleet file. Its errors name the line and the key.
func ParseFile(data []byte) (File, error) {
	root, err := readTree(data)
	if err != nil {
		return File{}, err
	}
	file := File{Spec: DefaultSpec(), Limits: DefaultLimits(), StrictReads: true}
	lines := keyLines{}
	if err := lines.read(root, "", reflect.ValueOf(&file).Elem()); err != nil {
		return File{}, err
	}
	file.ReadsUnsaid = lines["strictReads"] == 0
	if len(file.Groups) == 0 {
		file.Groups = nil
	}
	file.Assets = file.Assets.cleaned()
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
	for i, check := range file.Rollout.Checks {
		// In a record, zero stands for the default.
		if key := fmt.Sprintf("rollout.checks[%d]", i); check.Failures == 0 && lines[key+".failures"] > 0 {
			return File{}, lines.fail(key+".failures", "want at least 1")
		} else if check.Interval == 0 && lines[key+".interval"] > 0 {
			return File{}, lines.fail(key+".interval", "want 100ms to 24h")
		}
	}
	if key, problem := file.problem(); problem != "" {
		return File{}, lines.fail(key, "%s", problem)
	}
	return file, nil
}

func stageKey(i int) string { return fmt.Sprintf("rollout.stages[%d]", i) }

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
		return l.readScalar(node.Value, key, into)
	}
	return l.fail(key, "want %s", shapeOf(into))
}

func (l keyLines) readScalar(written, key string, into reflect.Value) error {
	text := written
	switch {
	case strings.HasSuffix(key, "].percent"):
		text = strings.TrimSuffix(text, "%")
	case key == "rollout.bytesPerSecond" && strings.Trim(text, "0123456789") == "": // The key names the unit.
		text += "B"
	case key == "history", key == "rollout.keepSamples", key == "previews.maxTTL":
		if err := checkRetention(strings.TrimSpace(text)); err != nil {
			return l.fail(key, "%v", err)
		}
	}
	if err := setScalar(into, text); err != nil {
		return l.fail(key, "want %v, not %q", err, written)
	}
	return nil
}

func (l keyLines) readMapping(node *yaml.Node, parent string, into reflect.Value) error {
	if into.Kind() == reflect.Map {
		into.Set(reflect.MakeMap(into.Type()))
	}
	pairs, err := mergedPairs(node, strings.TrimPrefix(parent+".<<", "."))
	if err != nil {
		return err
	}
	for _, pair := range pairs {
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
		if name, _, _ := strings.Cut(field.Tag.Get("yaml"), ","); name != "" && name != "-" {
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
	case *WriteTrials:
		*p, err = parseWriteTrials(trimmed)
	case *OnDifference:
		*p, err = parseOnDifference(trimmed)
	case *KeepSamples:
		*p, err = parseKeepSamples(trimmed)
	case *Check:
		p.URL = text
	case *Receiver:
		p.URL = text
	case *Bound:
		*p, err = parseBound(trimmed)
	case *Pace:
		*p, err = parsePace(trimmed)
	case *Nodes:
		p.Min, err = parseCount(trimmed)
	case *Member:
		*p, err = parseMember(text)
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
		return "a single value, in quotes if it begins with { or ["
	}
}
