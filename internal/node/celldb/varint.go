package celldb

// varint reads one of SQLite's, and returns its length, which is zero if b is too short: https://sqlite.org/fileformat2.html#varint
func varint(b []byte) (value uint64, length int) {
	const longest = 9
	for i, next := range b {
		if i == longest-1 {
			return value<<8 | uint64(next), longest
		}
		value = value<<7 | uint64(next&0x7f)
		if next < 0x80 {
			return value, i + 1
		}
	}
	return 0, 0
}

// appendVarint takes a value of up to 56 bits.
func appendVarint(b []byte, value uint64) []byte {
	for shift := 49; shift > 0; shift -= 7 {
		if value>>shift != 0 {
			b = append(b, byte(value>>shift)|0x80)
		}
	}
	return append(b, byte(value)&0x7f)
}

// varints reads them one after another. Past the end it gives zeros, and sets short.
type varints struct {
	rest  []byte
	short bool
}

func (r *varints) next() uint64 {
	value, length := varint(r.rest)
	r.rest, r.short = r.rest[length:], r.short || length == 0
	return value
}
