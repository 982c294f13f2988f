// Package wire reads and writes the frames of the guests' protocol, which docs/guest-protocol.md defines.
package wire

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
)

// Version is that of the protocol.
const Version = 3

// Type says what a frame is.
type Type uint8

// These go from the node to the guest.
const (
	Event Type = iota + 1
	Cancel
	Reply
	Settle
	Drop
	Stepped
	Lag
)

// These go from the guest to the node.
const (
	Hello Type = iota + 16
	Enter
	Idle
	Memory
	Fault
	Done
	Fail
	Route
	Head
	Body
	Query
	More
	Close
	Effect
	Await
	Memo
	Step
	Withheld
	Log
	Late
	Doubt
)

// These come before a value of SQLite's.
const (
	null = iota
	integer
	float
	text
	blob
)

// headBytes hold a frame's length, type and event.
const headBytes = 4 + 1 + 4

var order = binary.LittleEndian

// Writer builds one frame.
type Writer struct{ bytes []byte }

// New begins a frame.
func New(t Type, event uint32) *Writer {
	w := &Writer{make([]byte, 4, 256)}
	w.bytes = append(w.bytes, byte(t))
	return w.Uint(event)
}

// Frame returns the whole frame.
func (w *Writer) Frame() []byte {
	order.PutUint32(w.bytes, uint32(len(w.bytes)-headBytes))
	return w.bytes
}

// Len is the frame's size so far.
func (w *Writer) Len() int { return len(w.bytes) }

// Flag adds a byte that is 1 or 0.
func (w *Writer) Flag(set bool) *Writer {
	if set {
		return w.tag(1)
	}
	return w.tag(0)
}

// SetFlagAt sets the flag that was added when Len returned at.
func (w *Writer) SetFlagAt(at int) { w.bytes[at] = 1 }

func (w *Writer) tag(b byte) *Writer {
	w.bytes = append(w.bytes, b)
	return w
}

// Uint adds four bytes.
func (w *Writer) Uint(n uint32) *Writer {
	w.bytes = order.AppendUint32(w.bytes, n)
	return w
}

// Int adds eight bytes.
func (w *Writer) Int(n int64) *Writer {
	w.bytes = order.AppendUint64(w.bytes, uint64(n))
	return w
}

// Text adds a length and so many bytes.
func (w *Writer) Text(s string) *Writer {
	w.Uint(uint32(len(s)))
	w.bytes = append(w.bytes, s...)
	return w
}

// Bytes is like Text.
func (w *Writer) Bytes(b []byte) *Writer {
	w.Uint(uint32(len(b)))
	w.bytes = append(w.bytes, b...)
	return w
}

// Texts adds a count and so many texts.
func (w *Writer) Texts(all []string) *Writer {
	w.Uint(uint32(len(all)))
	for _, s := range all {
		w.Text(s)
	}
	return w
}

// Value adds a value of one of SQLite's five types.
func (w *Writer) Value(v any) *Writer {
	switch v := v.(type) {
	case int64:
		return w.tag(integer).Int(v)
	case float64:
		return w.tag(float).Int(int64(math.Float64bits(v)))
	case string:
		return w.tag(text).Text(v)
	case []byte:
		return w.tag(blob).Bytes(v)
	}
	return w.tag(null)
}

// Frame is one that has come. Its methods take its fields in order. After a bad field they return zeros, and Finish says so.
type Frame struct {
	Type  Type
	Event uint32
	rest  []byte
	err   error
}

// ErrMalformed is the error of a frame whose fields are not those of its type.
var ErrMalformed = errors.New("a frame does not follow the guests' protocol")

// Read returns the next frame. One of over limit bytes is skipped, and its Finish says so.
func Read(r *bufio.Reader, limit int64) (*Frame, error) {
	head, err := r.Peek(headBytes)
	if err != nil {
		return nil, err
	}
	size, f := int64(order.Uint32(head)), &Frame{Type: Type(head[4]), Event: order.Uint32(head[5:])}
	if size > limit {
		f.err = fmt.Errorf("a call of %d bytes is over the limit of %d", size, limit)
		_, err = r.Discard(headBytes + int(size))
		return f, err
	}
	_, _ = r.Discard(headBytes) // Peek has them.
	f.rest = make([]byte, size)
	_, err = io.ReadFull(r, f.rest)
	return f, err
}

// Finish fails unless the fields that were taken are exactly the frame's.
func (f *Frame) Finish() error {
	if len(f.rest) > 0 {
		f.fail()
	}
	return f.err
}

func (f *Frame) fail() {
	if f.rest = nil; f.err == nil {
		f.err = ErrMalformed
	}
}

// fixed takes a field of up to eight bytes.
func (f *Frame) fixed(size int) (field []byte) {
	if len(f.rest) < size {
		f.fail()
		return make([]byte, size)
	}
	field, f.rest = f.rest[:size], f.rest[size:]
	return field
}

// Flag takes what Writer.Flag adds.
func (f *Frame) Flag() bool { return f.fixed(1)[0] != 0 }

// Uint takes what Writer.Uint adds.
func (f *Frame) Uint() uint32 { return order.Uint32(f.fixed(4)) }

// Int takes what Writer.Int adds.
func (f *Frame) Int() int64 { return int64(order.Uint64(f.fixed(8))) }

// Count takes the number of the items that follow, each of which has at least one byte.
func (f *Frame) Count() int {
	count := int64(f.Uint())
	if count > int64(len(f.rest)) {
		f.fail()
		return 0
	}
	return int(count)
}

// Bytes takes what Writer.Bytes adds. The result is the caller's to keep.
func (f *Frame) Bytes() (field []byte) {
	size := f.Count()
	field, f.rest = f.rest[:size:size], f.rest[size:]
	return field
}

// Text takes what Writer.Text adds.
func (f *Frame) Text() string { return string(f.Bytes()) }

// Texts takes what Writer.Texts adds.
func (f *Frame) Texts() (all []string) {
	for left := f.Count(); left > 0 && f.err == nil; left-- {
		all = append(all, f.Text())
	}
	return all
}

// Value takes what Writer.Value adds.
func (f *Frame) Value() any {
	switch f.fixed(1)[0] {
	case null:
	case integer:
		return f.Int()
	case float:
		return math.Float64frombits(uint64(f.Int()))
	case text:
		return f.Text()
	case blob:
		return f.Bytes()
	default:
		f.fail()
	}
	return nil
}
