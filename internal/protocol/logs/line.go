// Package logs reads the lines that nodes print, and says how they are searched across a cluster.
package logs

import (
	"encoding/json"
	"log/slog"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"sluice.dev/sluice/internal/protocol/evidence"
)

// These fields say what a line is about.
const (
	CellKey    = "cell"
	RequestKey = "request"
	TraceKey   = "trace"
	// FromKey names the cell that a letter or a question comes from.
	FromKey = "from"
	// AliasKey has the request's X-Request-Id.
	AliasKey = "x_request_id"
)

// KeptBytes is how much of the end of each node's log its host keeps.
const KeptBytes = 16 << 20

// Line is a line of a log, taken apart.
type Line struct {
	// Time is zero unless the line is a record as package slog writes one, in text or in JSON.
	Time  time.Time
	Level slog.Level
	// Message is the whole of a line that is no such record.
	Message string
	// Fields are a record's others, or whatever another line has in the form key=value.
	Fields []slog.Attr
}

// Parse takes any line.
func Parse(text string) Line {
	fields, isJSON := jsonFields(text)
	whole := true
	if !isJSON {
		fields, whole = textFields(text)
	}
	line := Line{Message: text, Fields: fields}
	at, err := time.Parse(time.RFC3339Nano, line.Field(slog.TimeKey))
	if err != nil || !whole {
		return line
	}
	line.Time = at
	line.take(slog.TimeKey)
	line.Message = line.take(slog.MessageKey)
	if line.Level.UnmarshalText([]byte(line.Field(slog.LevelKey))) == nil {
		line.take(slog.LevelKey)
	}
	return line
}

// Masked hides secrets in the parts of a line. Masking its text is not enough, since Parse decodes any spelling of them.
func (l Line) Masked(mask *evidence.Masker) Line {
	l.Message, l.Fields = mask.Replace(l.Message), slices.Clone(l.Fields)
	for i, field := range l.Fields {
		if l.Fields[i].Key = mask.Replace(field.Key); field.Value.Kind() == slog.KindString {
			l.Fields[i].Value = slog.StringValue(mask.Replace(field.Value.String()))
		}
	}
	return l
}

// Field returns the value of the first field that has a key, or nothing.
func (l Line) Field(key string) string {
	if i := l.index(key); i >= 0 {
		return l.Fields[i].Value.String()
	}
	return ""
}

func (l Line) index(key string) int {
	return slices.IndexFunc(l.Fields, func(a slog.Attr) bool { return a.Key == key })
}

// take is Field that also removes the field.
func (l *Line) take(key string) string {
	value := l.Field(key)
	if i := l.index(key); i >= 0 {
		l.Fields = slices.Delete(l.Fields, i, i+1)
	}
	return value
}

func jsonFields(text string) (fields []slog.Attr, ok bool) {
	var object map[string]json.RawMessage
	if !strings.HasPrefix(text, "{") || json.Unmarshal([]byte(text), &object) != nil {
		return nil, false
	}
	for _, key := range slices.Sorted(maps.Keys(object)) {
		var value string
		if raw := object[key]; raw[0] == '"' && json.Unmarshal(raw, &value) == nil {
			fields = append(fields, slog.String(key, value))
		} else {
			fields = append(fields, slog.Any(key, raw))
		}
	}
	return fields, true
}

// textFields returns each key=value, and reports whether the text has nothing else.
func textFields(text string) (fields []slog.Attr, whole bool) {
	for whole = true; text != ""; text = strings.TrimLeft(text, " ") {
		word, _, _ := strings.Cut(text, " ")
		key, rest, found := textKey(text, word)
		if !found {
			text, whole = text[len(word):], false
			continue
		}
		var value string
		value, text = textValue(rest)
		fields = append(fields, slog.String(key, value))
	}
	return fields, whole
}

// textKey returns the key with which a text and its first word begin, and what follows its =. Package slog quotes a key as it does a value.
func textKey(text, word string) (key, rest string, found bool) {
	if strings.HasPrefix(text, `"`) {
		if key, rest = textValue(text); strings.HasPrefix(rest, "=") {
			return key, rest[1:], true
		}
	}
	if key, _, found = strings.Cut(word, "="); !found || key == "" {
		return "", "", false
	}
	return key, text[len(key)+1:], true
}

// textValue returns the word or the quoted string with which a text begins.
func textValue(text string) (value, rest string) {
	if strings.HasPrefix(text, `"`) {
		if quoted, err := strconv.QuotedPrefix(text); err == nil {
			value, _ = strconv.Unquote(quoted) // QuotedPrefix has checked it.
			return value, text[len(quoted):]
		}
	}
	value, _, _ = strings.Cut(text, " ")
	return value, text[len(value):]
}

// TimeOf returns the time with which a record of package slog begins. It is much faster than Parse.
func TimeOf(text string) (_ time.Time, found bool) {
	rest, found := strings.CutPrefix(text, "time=")
	if !found {
		rest, found = strings.CutPrefix(text, `{"time":"`)
	}
	if !found {
		return time.Time{}, false
	}
	at, err := time.Parse(time.RFC3339Nano, rest[:max(strings.IndexAny(rest, ` "`), 0)])
	return at, err == nil
}
