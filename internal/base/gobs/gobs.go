// Package gobs reads and writes short streams of encoding/gob cheaply. The bytes are the same as that package's.
//
// A stream begins with the descriptions of its types, which each new gob.Encoder works out and each new gob.Decoder compiles.
// For a call that carries one trial, that costs twice as much as the trial. So this package keeps coders that have done it.
//
// The values of a stream must have one type, and their interfaces must be nil: gob describes what those hold only as it meets them.
package gobs

import (
	"bufio"
	"bytes"
	"encoding/gob"
	"errors"
	"io"
	"reflect"
	"slices"
	"sync"
)

const (
	// A coder is not kept after a longer value than maxKeptBytes, since it holds on to its buffer.
	maxKeptBytes = 256 << 10
	// Each process numbers its types in its own way, so decoders are kept for up to maxHeads descriptions.
	maxHeads = 64
)

var errMalformed = errors.New("gob: malformed message")

// Encoder writes one stream.
type Encoder struct {
	to    io.Writer
	begun bool
}

// NewEncoder begins a stream.
func NewEncoder(to io.Writer) *Encoder { return &Encoder{to: to} }

// primedEncoder has written its head, which is the messages that describe its type.
type primedEncoder struct {
	*gob.Encoder
	out  bytes.Buffer
	head []byte
}

// encoders has a *sync.Pool for each reflect.Type.
var encoders sync.Map

// Encode writes a value with one call of Write.
func (e *Encoder) Encode(value any) error {
	kept, ok := encoders.Load(reflect.TypeOf(value))
	if !ok {
		kept, _ = encoders.LoadOrStore(reflect.TypeOf(value), new(sync.Pool))
	}
	pool := kept.(*sync.Pool)
	p, primed := pool.Get().(*primedEncoder)
	if !primed {
		p = new(primedEncoder)
		p.Encoder = gob.NewEncoder(&p.out)
	}
	p.out.Reset()
	p.out.Write(p.head)
	if err := p.Encode(value); err != nil {
		return err
	}
	if !primed {
		first := NewDecoder(bytes.NewReader(p.out.Bytes()))
		if _, err := first.next(); err != nil {
			return err
		}
		p.head = bytes.Clone(first.head)
	}
	written := p.out.Bytes()
	if e.begun {
		written = written[len(p.head):]
	}
	e.begun = true
	_, err := e.to.Write(written)
	if p.out.Len() <= maxKeptBytes {
		pool.Put(p)
	}
	return err
}

// Decoder reads one stream.
type Decoder struct {
	from *bufio.Reader
	head []byte
}

// NewDecoder may read further than the values that it decodes.
func NewDecoder(from io.Reader) *Decoder {
	const buffered, usualHead = 512, 2 << 10
	return &Decoder{from: bufio.NewReaderSize(from, buffered), head: make([]byte, 0, usualHead)}
}

// primedDecoder has read a head.
type primedDecoder struct {
	*gob.Decoder
	in bytes.Reader
}

var decoders struct {
	sync.Mutex
	byHead map[string]*sync.Pool
}

func decodersOf(head []byte) *sync.Pool {
	decoders.Lock()
	defer decoders.Unlock()
	pool := decoders.byHead[string(head)]
	if pool == nil {
		if pool = new(sync.Pool); len(head) > maxKeptBytes {
			return pool
		}
		if decoders.byHead == nil || len(decoders.byHead) >= maxHeads {
			decoders.byHead = map[string]*sync.Pool{}
		}
		decoders.byHead[string(head)] = pool
	}
	return pool
}

// Decode reads the next value. It returns io.EOF if the stream has ended between two messages.
func (d *Decoder) Decode(value any) error {
	message, err := d.next()
	if err != nil {
		return err
	}
	pool := decodersOf(d.head)
	p, primed := pool.Get().(*primedDecoder)
	if !primed {
		p, message = new(primedDecoder), append(bytes.Clone(d.head), message...)
		p.Decoder = gob.NewDecoder(&p.in)
	}
	p.in.Reset(message)
	if err := p.Decode(value); err != nil {
		return err
	}
	if p.in.Reset(nil); len(message) <= maxKeptBytes {
		pool.Put(p)
	}
	return nil
}

// next returns the next message that has a value. Those before it describe types, and are added to the head.
// A message is its length and a type's number, which is negative in a description. The lowest bit of a number is its sign.
func (d *Decoder) next() ([]byte, error) {
	for {
		message, length, err := readUint(d.from, d.head) // It grows behind the head, to which it may belong.
		if err != nil {
			return nil, err
		}
		counted := len(message)
		message, typ, err := readUint(d.from, message)
		rest := int64(length) - int64(len(message)-counted)
		if err == nil && rest < 0 {
			return nil, errMalformed
		}
		for err == nil && rest > 0 { // A garbled length must not take more memory than twice what has come.
			had, more := len(message), int(min(rest, int64(max(len(message), maxKeptBytes))))
			message, rest = slices.Grow(message, more)[:had+more], rest-int64(more)
			_, err = io.ReadFull(d.from, message[had:])
		}
		switch {
		case errors.Is(err, io.EOF):
			return nil, io.ErrUnexpectedEOF
		case err != nil || typ&1 == 0:
			return message[len(d.head):], err
		}
		d.head = message
	}
}

// readUint also appends the number's bytes. One below 128 is a byte. A larger one is the negated count of its bytes, and those, highest first.
func readUint(from io.ByteReader, to []byte) (_ []byte, n uint64, _ error) {
	first, err := from.ReadByte()
	if err != nil {
		return to, 0, err
	}
	if to = append(to, first); first < 128 {
		return to, uint64(first), nil
	}
	for range -int(int8(first)) {
		b, err := from.ReadByte()
		if err != nil {
			return to, 0, errors.Join(io.ErrUnexpectedEOF, err)
		}
		to, n = append(to, b), n<<8|uint64(b)
	}
	return to, n, nil
}
