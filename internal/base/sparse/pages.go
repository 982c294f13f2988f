// Package sparse has files with holes, and sets of their pages.
package sparse

import (
	"errors"
	"iter"
	"math/bits"
	"slices"

	"sluice.dev/sluice/internal/base/codec"
)

const (
	// PageSize is the unit in which common file systems give a file room.
	PageSize = 4 << 10
	// mostPages bounds what a decoded set may take in memory. It suits a file of 64 GiB.
	mostPages = 1 << 24
)

// Span is the bytes of a file in [From, To).
type Span struct{ From, To int64 }

// Len counts the bytes.
func (s Span) Len() int64 { return s.To - s.From }

// Widened returns the whole pages that have s, in a file of the given size.
func (s Span) Widened(size int64) Span {
	return Span{s.From / PageSize * PageSize, min(pagesIn(s.To)*PageSize, max(size, s.To))}
}

// Chunks yields s in parts of at most so many bytes.
func (s Span) Chunks(most int64) iter.Seq[Span] {
	return func(yield func(Span) bool) {
		for from := s.From; from < s.To; from += most {
			if !yield(Span{from, min(from+most, s.To)}) {
				return
			}
		}
	}
}

func pagesIn(size int64) int64 { return (size + PageSize - 1) / PageSize }

// Pages is a set of a file's pages. A Span stands for every page that it touches. The zero value is empty.
// Copies share their memory, so use Clone before changing one.
type Pages struct {
	words []uint64
	count int64
}

// Of returns the pages of a span.
func Of(s Span) (p Pages) {
	p.Add(s)
	return p
}

// masks yields the place of each word that has pages of s, and their bits.
func (s Span) masks() iter.Seq2[int, uint64] {
	return func(yield func(int, uint64) bool) {
		for page, end := s.From/PageSize, pagesIn(s.To); s.From < s.To && page < end; {
			n := min(end-page, 64-page%64)
			if !yield(int(page/64), (1<<n-1)<<(page%64)) {
				return
			}
			page += n
		}
	}
}

func (p *Pages) word(i int) uint64 {
	if i < len(p.words) {
		return p.words[i]
	}
	return 0
}

func (p *Pages) setWord(i int, word uint64) {
	if was := p.word(i); word != was {
		p.words = append(p.words, make([]uint64, max(i+1-len(p.words), 0))...)
		p.words[i], p.count = word, p.count+int64(bits.OnesCount64(word)-bits.OnesCount64(was))
	}
}

// Add puts the pages of a span in the set.
func (p *Pages) Add(s Span) {
	for i, mask := range s.masks() {
		p.setWord(i, p.word(i)|mask)
	}
}

// Remove takes the pages of a span out of the set.
func (p *Pages) Remove(s Span) {
	for i, mask := range s.masks() {
		p.setWord(i, p.word(i)&^mask)
	}
}

// Covers reports whether the set has every page of a span.
func (p Pages) Covers(s Span) bool {
	for i, mask := range s.masks() {
		if p.word(i)&mask != mask {
			return false
		}
	}
	return true
}

// Clone returns a set with memory of its own.
func (p Pages) Clone() Pages { return Pages{slices.Clone(p.words), p.count} }

// Without returns the pages that are not in another set.
func (p Pages) Without(other Pages) Pages {
	rest := p.Clone()
	for i, word := range p.words {
		rest.setWord(i, word&^other.word(i))
	}
	return rest
}

// Empty reports whether the set has no page.
func (p Pages) Empty() bool { return p.count == 0 }

// Bytes is how much the set has of a file of the given size, whose last page may be short. The set must have no later page.
func (p Pages) Bytes(size int64) int64 {
	if size > 0 && p.Covers(Span{size - 1, size}) {
		return p.count*PageSize - (pagesIn(size)*PageSize - size)
	}
	return p.count * PageSize
}

// next returns the first page from one on that is in the set, or that is not. It looks no further than end.
func (p Pages) next(page, end int64, in bool) int64 {
	for ; page < end; page += 64 - page%64 {
		word := p.word(int(page / 64))
		if !in {
			word = ^word
		}
		if word >>= page % 64; word != 0 {
			return page + int64(bits.TrailingZeros64(word))
		}
	}
	return page
}

// Spans yields the runs of pages in order, as far as a file of the given size goes.
func (p Pages) Spans(size int64) iter.Seq[Span] { return p.Within(Span{To: size}) }

// Within yields the runs of pages in a span that begins with a page.
func (p Pages) Within(s Span) iter.Seq[Span] {
	return func(yield func(Span) bool) {
		last := min(pagesIn(s.To), 64*int64(len(p.words)))
		for end := s.From / PageSize; ; {
			first := p.next(end, last, true)
			end = p.next(first, last, false)
			if run := (Span{first * PageSize, min(end*PageSize, s.To)}); run.From >= run.To || !yield(run) {
				return
			}
		}
	}
}

// Encode gives the lengths of the gaps and the runs.
func (p Pages) Encode() (data []byte) {
	var end int64
	for s := range p.Spans(mostPages * PageSize) {
		data, end = codec.AppendInt(codec.AppendInt(data, (s.From-end)/PageSize), s.Len()/PageSize), s.To
	}
	return data
}

// Decode parses what Encode wrote of a file of the given size.
func Decode(data []byte, size int64) (p Pages, _ error) {
	r, left, end := codec.NewReader(data), min(pagesIn(size), mostPages), int64(0)
	for r.More() {
		gap, run := r.Int(), r.Int()
		if gap > left || run > left-gap {
			return Pages{}, errors.New("the pages lie outside their file")
		}
		left, end = left-gap-run, end+gap+run
		p.Add(Span{(end - run) * PageSize, end * PageSize})
	}
	return p, r.Finish()
}
