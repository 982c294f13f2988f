package evidence

import (
	"math/bits"
	"net/url"
	"slices"
	"strings"
	"sync"
	"unicode"
	"unicode/utf8"
)

// Masked takes the place of a secret.
const Masked = "[secret]"

// Masking a shorter text than these would mostly hit what is no secret, and so give it away.
const (
	// minWordBytes is for a whole secret that stands as a word of its own, and has more than letters.
	minWordBytes = 4
	// minLineBytes is for a whole line of a secret.
	minLineBytes = 6
	// A piece is half of a line, within these bounds.
	minPieceBytes, maxPieceBytes = 12, 16
)

// Masker hides secrets in texts. It is safe for concurrent use.
type Masker struct {
	// sought is made at the first use, since most nodes never mask a text.
	sought func() pieces
}

// pieces are the texts that are masked wherever they are found.
type pieces struct {
	all map[string]struct{}
	// lengths has a bit for the length of each that begins with some bytes.
	lengths map[[minLineBytes]byte]uint32
	words   []string
}

// Mask finds each line of each secret, as it is, and as up to two of %q, slog, JSON and console.log in turn write it. It finds its encodings too,
// and pieces of all those. A shorter piece shows, so it must come before any other change to a text.
func Mask(secrets []string) *Masker {
	return &Masker{sync.OnceValue(func() pieces {
		p := pieces{all: map[string]struct{}{}, lengths: map[[minLineBytes]byte]uint32{}}
		for _, secret := range slices.Compact(slices.Sorted(slices.Values(secrets))) {
			p.addSecret(secret)
			if u, err := url.Parse(secret); err == nil { // A library may print only this part.
				password, _ := u.User.Password()
				p.addSecret(password)
			}
		}
		return p
	})}
}

func (p *pieces) addSecret(secret string) {
	word := strings.TrimSpace(secret)
	if len(word) >= minWordBytes && len(word) < minLineBytes && strings.TrimFunc(word, unicode.IsLetter) != "" {
		p.words = append(p.words, spellings(word)...)
	}
	for line := range strings.Lines(secret) {
		if line = strings.TrimSpace(line); len(line) < minLineBytes {
			continue
		}
		texts := encodings(line)
		for _, once := range spellings(line) {
			texts = append(texts, spellings(once)...)
		}
		slices.Sort(texts)
		for _, text := range slices.Compact(texts) {
			p.addPieces(text)
		}
	}
}

func (p *pieces) addPieces(text string) {
	length := min(max(len(text)/2, minPieceBytes), maxPieceBytes, len(text))
	for at := 0; at+length <= len(text); at++ {
		p.all[text[at:at+length]] = struct{}{}
		p.lengths[headOf(text[at:])] |= 1 << length
	}
}

func headOf(text string) (head [minLineBytes]byte) {
	copy(head[:], text)
	return head
}

// lengthAt returns that of the longest piece or word that begins at a place in a text, or zero.
func (p *pieces) lengthAt(text string, at int) int {
	rest := text[at:]
	for lengths := p.lengths[headOf(rest)]; lengths != 0; {
		length := bits.Len32(lengths) - 1
		if _, found := p.all[rest[:min(length, len(rest))]]; found {
			return min(length, len(rest))
		}
		lengths &^= 1 << length
	}
	for _, word := range p.words {
		if strings.HasPrefix(rest, word) && !isWordAt(text, at-1) && !isWordAt(text, at+len(word)) {
			return len(word)
		}
	}
	return 0
}

func isWordAt(text string, at int) bool {
	return at >= 0 && at < len(text) && (unicode.IsLetter(rune(text[at])) || unicode.IsDigit(rune(text[at])))
}

// Replace puts Masked in the place of each run of pieces that overlap.
func (m *Masker) Replace(text string) string {
	p := m.sought()
	if len(p.all) == 0 && len(p.words) == 0 {
		return text
	}
	var masked strings.Builder
	done := 0
	for at := range len(text) {
		length := p.lengthAt(text, at)
		if length == 0 {
			continue
		}
		if start := runeStart(text, at); start >= done {
			masked.WriteString(text[done:start])
			masked.WriteString(Masked)
		}
		done = max(done, runeEnd(text, at+length))
	}
	if done == 0 {
		return text
	}
	return masked.String() + text[done:]
}

// runeStart and runeEnd widen a piece to whole characters.
func runeStart(text string, at int) int {
	for least := max(at-utf8.UTFMax+1, 0); at > least && !utf8.RuneStart(text[at]); {
		at--
	}
	return at
}

func runeEnd(text string, at int) int {
	for most := min(at+utf8.UTFMax-1, len(text)); at < most && !utf8.RuneStart(text[at]); {
		at++
	}
	return at
}
