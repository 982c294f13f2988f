package pattern

import (
	"math/bits"
	"unicode/utf16"
	"unicode/utf8"
)

// Characters splits text into characters as SQLite does.
func Characters(text []byte) (characters []rune) {
	for len(text) > 0 {
		c, size := decode(text)
		characters, text = append(characters, c), text[size:]
	}
	return characters
}

// decode returns the first character of text, and its length in bytes.
//
// SQLite stores any bytes as text, and reads those that are not UTF-8 otherwise than Go does: a stray continuation byte stands for
// itself, and a leading byte takes all the continuation bytes that follow it. An index may depend on a match, so this must agree.
func decode(text []byte) (c rune, size int) {
	const firstLeadingByte = 0xc0
	first := text[0]
	if first < firstLeadingByte {
		return rune(first), 1
	}
	c = rune(first & (0x7f >> bits.LeadingZeros8(^first)))
	for size = 1; size < len(text) && !utf8.RuneStart(text[size]); size++ {
		c = c<<6 | rune(text[size]&0x3f)
	}
	if uint32(c) < utf8.RuneSelf || utf16.IsSurrogate(c) {
		return utf8.RuneError, size
	}
	return c, size
}
