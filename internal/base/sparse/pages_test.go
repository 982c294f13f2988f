package sparse

import (
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func TestPagesAgreeWithAPlainSet(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		size := rapid.Int64Range(1, 200*PageSize).Draw(t, "size")
		draw := func() Span {
			from := rapid.Int64Range(0, size-1).Draw(t, "from")
			return Span{from, rapid.Int64Range(from+1, size).Draw(t, "to")}
		}
		var pages Pages
		want := make([]bool, pagesIn(size))
		of := func(set []bool, s Span) []bool { return set[s.From/PageSize : pagesIn(s.To)] }
		for range 12 {
			s, way := draw(), rapid.IntRange(0, 3).Draw(t, "way")
			switch way {
			case 0:
				pages.Remove(s)
			case 1:
				pages = pages.Without(Of(s))
			default:
				pages.Add(s)
			}
			copy(of(want, s), slices.Repeat([]bool{way > 1}, len(want)))
			if probe := draw(); pages.Covers(probe) == slices.Contains(of(want, probe), false) {
				t.Fatalf("it is wrong about %v", probe)
			}
		}
		decoded, err := Decode(pages.Encode(), size)
		got, bytes := make([]bool, len(want)), int64(0)
		for s := range decoded.Spans(size) {
			copy(of(got, s), slices.Repeat([]bool{true}, len(got)))
			bytes += s.Len()
		}
		if err != nil || !slices.Equal(got, want) || pages.Bytes(size) != bytes || pages.Empty() != (bytes == 0) {
			t.Fatalf("got %v with %d bytes (%v), want %v with %d", got, pages.Bytes(size), err, want, bytes)
		}
	})
}

func TestPagesOutsideTheirFileAreRefused(t *testing.T) {
	for _, data := range [][]byte{Of(Span{0, 3 * PageSize}).Encode(), Of(Span{9 * PageSize, 10 * PageSize}).Encode(), {0}, {0, 0xff}} {
		if _, err := Decode(data, 2*PageSize); err == nil {
			t.Errorf("%v was taken", data)
		}
	}
}
