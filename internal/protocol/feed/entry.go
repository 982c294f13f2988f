// Package feed is what nodes send to a fleet's consumer: entries as JSON lines, in signed POSTs.
package feed

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"time"
	"unicode/utf8"
)

// Kind says what an entry tells of its cell.
type Kind string

// Package sluicefeed documents these.
const (
	Emit    Kind = "emit"
	Gap     Kind = "gap"
	Restore Kind = "restore"
	Import  Kind = "import"
	Delete  Kind = "delete"
	Purge   Kind = "purge"
)

// Position is an entry's place among those of its cell.
type Position struct {
	// Epoch rises whenever the cell is replaced or deleted, and never returns to an earlier number, even after a purge. It is below 2^53.
	Epoch int64 `json:"epoch"`
	// Seq counts the entries of an epoch from 1.
	Seq int64 `json:"seq"`
}

// After reports whether p is later than another position. An entry that is not after the last of its cell is a repeat.
func (p Position) After(other Position) bool {
	return cmp.Or(cmp.Compare(p.Epoch, other.Epoch), cmp.Compare(p.Seq, other.Seq)) > 0
}

// Entry is one line of a POST.
type Entry struct {
	Cell string `json:"cell"`
	Position
	Kind Kind `json:"kind"`
	// At is when the entry was made, by the cluster's clock.
	At time.Time `json:"at"`
	// Payload is what the app has emitted. JSON has lost the white space between its tokens.
	Payload []byte `json:"-"`
}

// line has a payload in the first field that can hold it.
type line struct {
	Entry
	JSON   json.RawMessage `json:"payload,omitempty"`
	Text   string          `json:"text,omitempty"`
	Base64 []byte          `json:"base64,omitempty"`
}

// Encode returns the body of a POST.
func Encode(entries []Entry) ([]byte, error) {
	var body bytes.Buffer
	lines := json.NewEncoder(&body)
	lines.SetEscapeHTML(false)
	for _, e := range entries {
		l := line{Entry: e}
		switch {
		case !utf8.Valid(e.Payload):
			l.Base64 = e.Payload
		case json.Valid(e.Payload) && !isNestedTooDeeply(e.Payload):
			l.JSON = e.Payload
		default:
			l.Text = string(e.Payload)
		}
		if err := lines.Encode(l); err != nil {
			return nil, err
		}
	}
	return body.Bytes(), nil
}

// maxDepth is well within what common parsers take. A user's document must not make a line that the consumer cannot read.
const maxDepth = 60

// isNestedTooDeeply is given valid JSON.
func isNestedTooDeeply(text []byte) bool {
	depth, inString := 0, false
	for i := 0; i < len(text) && depth <= maxDepth; i++ {
		switch c := text[i]; {
		case c == '\\':
			i++
		case c == '"':
			inString = !inString
		case inString:
		case c == '[', c == '{':
			depth++
		case c == ']', c == '}':
			depth--
		}
	}
	return depth > maxDepth
}

// Decode reads the body of a POST.
func Decode(body []byte) (entries []Entry, _ error) {
	for lines := json.NewDecoder(bytes.NewReader(body)); ; {
		var l line
		switch err := lines.Decode(&l); {
		case err == io.EOF:
			return entries, nil
		case err != nil:
			return nil, fmt.Errorf("entry %d: %w", len(entries)+1, err)
		case l.Cell == "" || l.Kind == "" || l.Epoch < 1 || l.Seq < 1:
			return nil, fmt.Errorf("entry %d lacks its cell, epoch, seq or kind", len(entries)+1)
		}
		l.Payload = append(append(l.Base64, l.JSON...), l.Text...)
		entries = append(entries, l.Entry)
	}
}
