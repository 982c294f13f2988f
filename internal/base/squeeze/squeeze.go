// Package squeeze compresses cells' bytes with zstd, as quickly as that goes. A process's callers share a few coders.
package squeeze

import (
	"runtime"
	"sync"

	"github.com/klauspost/compress/zstd"
)

const (
	window     = 256 << 10
	mostCoders = 8
	// leastPart takes about half a millisecond.
	leastPart = 96 << 10
)

var (
	coders  = min(runtime.GOMAXPROCS(0), mostCoders)
	encoder = newEncoders()
	// hasty has coders of its own, which no background work keeps busy.
	hasty = newEncoders()
)

// encoders lends up to coders of them. Each takes 300 KiB, so the next is made only when one more has been needed.
type encoders struct{ idle, fresh chan *zstd.Encoder }

func newEncoders() encoders {
	all := encoders{idle: make(chan *zstd.Encoder, coders), fresh: make(chan *zstd.Encoder)}
	go func() { // A caller may be inside a testing/synctest bubble, where an encoder must not make its channel.
		for range coders {
			all.fresh <- newEncoder()
		}
	}()
	return all
}

// EncodeAll is that of zstd.Encoder.
func (all encoders) EncodeAll(raw, to []byte) []byte {
	var e *zstd.Encoder
	select {
	case e = <-all.idle:
	default:
		select {
		case e = <-all.idle:
		case e = <-all.fresh:
		}
	}
	defer func() { all.idle <- e }()
	return e.EncodeAll(raw, to)
}

func newEncoder() *zstd.Encoder {
	e, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1),
		zstd.WithEncoderCRC(false), zstd.WithWindowSize(window), zstd.WithAllLitEntropyCompression(true))
	if err != nil {
		panic(err)
	}
	e.EncodeAll([]byte{0}, nil) // It makes its channel at first use.
	return e
}

// Append appends raw, compressed. That has no checksum, and may be the longer.
func Append(to, raw []byte) []byte { return encoder.EncodeAll(raw, to) }

// AppendInHaste is Append for when requests are waiting. It compresses parts of raw on several cores.
func AppendInHaste(to, raw []byte) []byte {
	count := min(max(len(raw)/leastPart, 1), coders)
	part := func(i int) []byte { return raw[i*len(raw)/count : (i+1)*len(raw)/count] }
	later := make([][]byte, count)
	var group sync.WaitGroup
	for i := 1; i < count; i++ {
		group.Go(func() { later[i] = hasty.EncodeAll(part(i), make([]byte, 0, len(part(i)))) })
	}
	to = hasty.EncodeAll(part(0), to)
	group.Wait()
	for _, frame := range later {
		to = append(to, frame...)
	}
	return to
}

// NewExpander returns what undoes Append, and refuses to yield more than so many bytes.
func NewExpander(mostBytes uint64) func(compressed []byte) ([]byte, error) {
	d, err := zstd.NewReader(nil, zstd.WithDecoderConcurrency(4*coders), zstd.WithDecoderMaxMemory(mostBytes))
	if err != nil {
		panic(err)
	}
	return func(compressed []byte) ([]byte, error) { return d.DecodeAll(compressed, nil) }
}
