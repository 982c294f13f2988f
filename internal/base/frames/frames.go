// Package frames is the form in which programs travel: zstd, cut into frames that several cores can work on.
package frames

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"sync"

	"github.com/klauspost/compress/zstd"
	"golang.org/x/sync/errgroup"

	"sluice.dev/sluice/internal/base/threads"
)

const (
	// frameBytes is small enough to keep several cores busy, and large enough to compress well.
	frameBytes = 1 << 20
	// More workers than this spend longer on their fresh memory than they save.
	mostWorkers = 8
	maxWindow   = 8 * frameBytes
)

var errOverlong = errors.New("a zstd frame is far longer than its content")

func workers() int { return min(threads.Cores(), mostWorkers) }

// Compress packs size bytes of r. It writes as it goes, so that the receiver can verify meanwhile.
func Compress(w io.Writer, r io.Reader, size int64) error {
	encoder, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithWindowSize(frameBytes), zstd.WithEncoderConcurrency(workers()))
	if err != nil {
		return err
	}
	return convert(w, func(plain *bytes.Buffer) error {
		n := min(size, frameBytes)
		if size -= n; n == 0 {
			return io.EOF
		}
		plain.Grow(int(n) + bytes.MinRead)
		return copyExactly(plain, r, n)
	}, func(plain, packed []byte) ([]byte, error) { return encoder.EncodeAll(plain, packed), nil })
}

// Decompress writes the content of r, which need not be trusted if w bounds what it takes.
// From the first frame that Compress would not have made, it uses one core.
func Decompress(w io.Writer, r io.Reader) error {
	decoder, err := zstd.NewReader(nil, zstd.WithDecoderConcurrency(workers()), zstd.WithDecoderMaxMemory(maxWindow))
	if err != nil {
		return err
	}
	defer decoder.Close()
	in := bufio.NewReaderSize(r, 256<<10)
	if err := convert(w, func(frame *bytes.Buffer) error { return readFrame(frame, in) }, decoder.DecodeAll); err != nil {
		return err
	}
	if err := decoder.Reset(in); err != nil {
		return err
	}
	_, err = decoder.WriteTo(w)
	return err
}

// readFrame copies one frame of up to frameBytes of content. If something else is next, it
// takes nothing and returns io.EOF. The layout is that of RFC 8878, section 3.1.1.
func readFrame(frame *bytes.Buffer, in *bufio.Reader) error {
	const blockHeaderBytes, checksumBytes, runBlock = 3, 4, 1
	var header zstd.Header
	start, err := in.Peek(zstd.HeaderMaxSize)
	if err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	if header.Decode(start) != nil || header.Skippable || !header.HasFCS || header.FrameContentSize > frameBytes {
		return io.EOF
	}
	frame.Grow(int(header.FrameContentSize))
	take := func(n int) error {
		if frame.Len()+n > 2*frameBytes {
			return errOverlong
		}
		return copyExactly(frame, in, int64(n))
	}
	for last, next := false, header.HeaderSize; ; {
		if last {
			if header.HasCheckSum {
				next += checksumBytes
			}
			return take(next)
		}
		if err := take(next + blockHeaderBytes); err != nil {
			return err
		}
		b := frame.Bytes()[frame.Len()-blockHeaderBytes:]
		block := int(b[0]) | int(b[1])<<8 | int(b[2])<<16
		if last, next = block&1 == 1, block>>3; block>>1&3 == runBlock {
			next = 1
		}
	}
}

func copyExactly(w io.Writer, r io.Reader, n int64) error {
	_, err := io.CopyN(w, r, n)
	if errors.Is(err, io.EOF) {
		return io.ErrUnexpectedEOF
	}
	return err
}

// convert reads pieces until io.EOF, changes several at once, and writes the results in order.
func convert(w io.Writer, read func(*bytes.Buffer) error, change func(in, out []byte) ([]byte, error)) error {
	var reading sync.Mutex
	var ended error
	// written is closed once the piece that was read last has been written.
	written := make(chan struct{})
	close(written)
	group, ctx := errgroup.WithContext(context.Background())
	for range workers() {
		group.Go(func() (err error) {
			var in bytes.Buffer
			var out []byte
			for {
				in.Reset()
				reading.Lock()
				if ended = cmp.Or(ended, context.Cause(ctx)); ended == nil {
					ended = read(&in)
				}
				before, mine, over := written, make(chan struct{}), ended
				written = mine
				reading.Unlock()
				if errors.Is(over, io.EOF) {
					return nil
				} else if over != nil {
					return over
				}
				if out, err = change(in.Bytes(), out[:0]); err != nil {
					return err
				}
				select {
				case <-before:
				case <-ctx.Done():
					return context.Cause(ctx)
				}
				if _, err := w.Write(out); err != nil {
					return err
				}
				close(mine)
			}
		})
	}
	return group.Wait()
}

// Limit returns a writer that fails rather than pass on more than n bytes.
func Limit(w io.Writer, n int64) io.Writer { return &limited{w, n, n} }

type limited struct {
	w          io.Writer
	most, left int64
}

func (l *limited) Write(p []byte) (int, error) {
	if l.left -= int64(len(p)); l.left < 0 {
		return 0, fmt.Errorf("it is larger than %d MiB", l.most>>20)
	}
	return l.w.Write(p)
}
