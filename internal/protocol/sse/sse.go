// Package sse writes server-sent events, as the HTML standard defines them.
package sse

import (
	"bytes"
	"io"
	"strings"
)

// ContentType is the media type of a stream of events.
const ContentType = "text/event-stream"

// Event returns a whole event. Line breaks and NULs in its id and its type are left out.
func Event(id, kind, data string) []byte {
	var out bytes.Buffer
	for _, field := range [...][2]string{{"id", id}, {"event", kind}} {
		if value := oneLine.Replace(field[1]); value != "" {
			out.WriteString(field[0] + ": " + value + "\n")
		}
	}
	_ = NewWriter(&out, false).Data([]byte(data), false) // A buffer does not fail.
	return out.Bytes()
}

var oneLine = strings.NewReplacer("\r", "", "\n", "", "\x00", "")

// Writer keeps text from being taken for anything but an event's data.
type Writer struct {
	to io.Writer
	// midLine says that the last line has not ended, inData that an event's data has not, and afterCR that its last byte was a CR.
	midLine, inData, afterCR bool
}

// NewWriter returns a writer that goes on with a stream, which may have stopped in the middle of a line.
func NewWriter(to io.Writer, midLine bool) *Writer { return &Writer{to: to, midLine: midLine} }

// Data writes a piece of an event's data, and ends the event unless more follows. A client sees each line break as LF.
func (w *Writer) Data(piece []byte, more bool) error {
	out := make([]byte, 0, len(piece)+16)
	if !w.inData {
		if w.midLine {
			out = append(out, '\n')
		}
		out, w.afterCR = append(out, "data: "...), false
	}
	for len(piece) > 0 {
		line := bytes.IndexAny(piece, "\r\n")
		if line < 0 {
			out, w.afterCR = append(out, piece...), false
			break
		}
		if out = append(out, piece[:line]...); line > 0 || piece[0] == '\r' || !w.afterCR {
			out = append(out, "\ndata: "...)
		}
		w.afterCR, piece = piece[line] == '\r', piece[line+1:]
	}
	if w.inData = more; !more {
		out = append(out, "\n\n"...)
	}
	return w.Raw(out)
}

// Raw writes bytes that are in the format already.
func (w *Writer) Raw(p []byte) error {
	if len(p) > 0 {
		w.midLine = p[len(p)-1] != '\n'
	}
	_, err := w.to.Write(p)
	return err
}

// Ping writes a comment, unless that would land within a line.
func (w *Writer) Ping() error {
	if w.midLine {
		return nil
	}
	return w.Raw([]byte(":\n"))
}

// End writes the comment that marks a whole stream.
func (w *Writer) End() error {
	if w.midLine {
		return w.Raw([]byte("\n:end\n"))
	}
	return w.Raw([]byte(":end\n"))
}
