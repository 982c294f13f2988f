package owner

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"io/fs"
	"slices"

	"sluice.dev/sluice/internal/base/sparse"
	"sluice.dev/sluice/internal/engine/governor"
	"sluice.dev/sluice/internal/engine/shelf"
	"sluice.dev/sluice/internal/protocol/lease"
)

// sender streams local copies of packs to peers, at one pace for all together.
// A stream is a run of chunks, each of which is its sparse.Span and then its bytes.
type sender struct {
	shelf    *shelf.Shelf
	governor *governor.Governor
}

func (s *sender) open(ctx context.Context, p lease.Pack) (io.ReadCloser, error) {
	stream := &pageStream{sender: s, ctx: ctx, pack: p}
	for span := range s.shelf.Pages(p).Spans(p.Size) {
		stream.chunks = slices.AppendSeq(stream.chunks, span.Chunks(copyChunk))
	}
	if len(stream.chunks) == 0 {
		return nil, fs.ErrNotExist
	}
	return io.NopCloser(stream), nil
}

type pageStream struct {
	*sender
	ctx  context.Context
	pack lease.Pack
	// chunks follow the one in unread.
	chunks []sparse.Span
	unread bytes.Buffer
}

func (s *pageStream) Read(p []byte) (int, error) {
	for ; s.unread.Len() == 0; s.chunks = s.chunks[1:] {
		if len(s.chunks) == 0 {
			return 0, io.EOF
		}
		// A chunk that has been evicted meanwhile is left out. Whoever reads the others verifies them.
		if data, err := s.shelf.Read(s.pack, s.chunks[0], func([]byte) error { return nil }); err == nil {
			s.unread.Write(appendSpan(nil, s.chunks[0]))
			s.unread.Write(data)
		}
	}
	n, _ := s.unread.Read(p[:min(len(p), s.governor.SendChunk())]) // It is not empty.
	return n, s.governor.Send(s.ctx, n)
}

const spanBytes = 16

func appendSpan(b []byte, span sparse.Span) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(b, uint64(span.From)), uint64(span.To))
}

// readSpanOf returns what reads the span of the next chunk in a stream of p.
func readSpanOf(p lease.Pack) func(io.Reader) (sparse.Span, error) {
	return func(stream io.Reader) (span sparse.Span, err error) {
		if err := binary.Read(stream, binary.BigEndian, &span); err != nil {
			return span, err
		}
		if span.From < 0 || span.From >= span.To || span.To > p.Size || span.Len() > copyChunk || span.Widened(p.Size) != span {
			return span, fmt.Errorf("a peer has sent bytes %d to %d of %s", span.From, span.To, p.Key())
		}
		return span, nil
	}
}
