package sparse

import "testing"

func TestAScanMissesTheCacheLessAndLess(t *testing.T) {
	const size, piece = 64 << 20, 20_000
	var reads run
	var misses int
	for offset, cached := int64(0), int64(0); offset < size; offset += piece {
		if read := (Span{offset, offset + piece}); read.To > cached {
			misses++
			reads = reads.after(read)
			cached = reads.ahead().To
			if cached-read.To > mostAhead {
				t.Fatalf("after %v, it reads up to %d", read, cached)
			}
		}
	}
	if most := 10 + size/mostAhead; misses > most {
		t.Errorf("%d reads went to the disk, want at most %d", misses, most)
	}
}

func TestNothingIsReadAheadOfScatteredReads(t *testing.T) {
	reads := run{last: Span{50 << 20, 51 << 20}}
	for _, offset := range []int64{10 << 20, 10 << 20, 11 << 20, 0, 60 << 20} {
		if reads = reads.after(Span{offset, offset + 20_000}); reads.ahead().Len() != 0 {
			t.Errorf("after a read at %d, it reads %v", offset, reads.ahead())
		}
	}
}
