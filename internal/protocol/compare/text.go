package compare

import (
	"bytes"
	"regexp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/net/html"
)

// A text is read in three ways, each with spots of its own. So a token with random punctuation hides no change of a word or a number.
var readings = []struct {
	path  string
	split func(text string) []string
}{
	{"body.words", WordsOf},
	{"body.numbers", numbersOf},
	{"body.signs", wordsAndSignsOf},
}

// endsWord is false for letters, digits, and marks such as accents and vowel signs.
func endsWord(r rune) bool { return !unicode.IsLetter(r) && !unicode.IsNumber(r) && !unicode.IsMark(r) }

// seam stands for a tag that leaves no gap on the page. It parts words as any space does, but not a number.
const seam = "\v"

var inlineTags = strings.Fields("a abbr b bdi bdo big cite code data del em font i ins kbd label mark output s samp small span strong sub sup time u var wbr")

// splitNumber matches two pieces that are of one number: a sign and what follows, a fraction, or digits and their closing sign.
var splitNumber = regexp.MustCompile(`^[(+−\p{Pd}\p{Sc}]+\v|\d[.,]\v\d|\d\v[.,](\d|$)|\d\v[%)\p{Sc}]+[.,!?]*$`)

// maxJoinedBytes bounds the work on a long row of pieces.
const maxJoinedBytes = 64

// numbersOf returns each run of digits with what is joined to it, such as a sign, a currency or a fraction, unless letters come before a digit.
func numbersOf(text string) (numbers []string) {
	parts := func(r rune) bool {
		return unicode.IsSpace(r) && string(r) != seam || strings.ContainsRune(`=:;"'<>`, r)
	}
	for field := range strings.FieldsFuncSeq(text, parts) {
		for _, piece := range splitAtSeams(field) {
			if strings.ContainsFunc(piece, unicode.IsDigit) && !strings.ContainsFunc(strings.TrimRightFunc(piece, isNoDigit), unicode.IsLetter) {
				numbers = append(numbers, trimPunctuation(piece))
			}
		}
	}
	return numbers
}

func splitAtSeams(field string) (pieces []string) {
	for piece := range strings.FieldsSeq(field) {
		if last := len(pieces) - 1; last >= 0 && len(pieces[last]) < maxJoinedBytes && splitNumber.MatchString(pieces[last]+seam+piece) {
			pieces[last] += piece
		} else {
			pieces = append(pieces, piece)
		}
	}
	return pieces
}

// trimPunctuation keeps brackets that enclose the number alone, which in accounts make it negative.
func trimPunctuation(number string) string {
	if strings.ContainsAny(number, "([") && strings.ContainsAny(number, ")]") {
		return strings.TrimRight(number, ".,!?")
	}
	return strings.TrimRight(strings.TrimLeft(number, "(["), ".,!?)]")
}

func isNoDigit(r rune) bool { return !unicode.IsDigit(r) }

// wordsAndSignsOf returns the words, and each other character but spaces by itself.
func wordsAndSignsOf(text string) (all []string) {
	for field := range strings.FieldsSeq(text) {
		for field != "" {
			length := strings.IndexFunc(field, endsWord)
			if length < 0 {
				length = len(field)
			} else if length == 0 {
				_, length = utf8.DecodeRuneInString(field)
			}
			all, field = append(all, field[:length]), field[length:]
		}
	}
	return all
}

// visibleText leaves out a page's markup, scripts and styles, which change with most releases.
func visibleText(page []byte) string {
	var text []byte
	inCode := false
	for tokens := html.NewTokenizer(bytes.NewReader(page)); ; {
		switch kind := tokens.Next(); kind {
		case html.ErrorToken:
			return string(text)
		case html.TextToken:
			if !inCode {
				text = append(text, tokens.Text()...)
			}
		default:
			name, _ := tokens.TagName()
			inCode = kind == html.StartTagToken && (string(name) == "script" || string(name) == "style")
			if kind == html.CommentToken || slices.Contains(inlineTags, string(name)) {
				text = append(text, seam...)
			} else {
				text = append(text, ' ')
			}
		}
	}
}

// compareTexts counts a difference only in the first reading that shows one.
func compareTexts(o *Observation, usage Usage, was, now, again string) {
	if was == now && was == again {
		return
	}
	gone := usage.reworded(was, now, again)
	if gone != nil {
		o.Skip = Reworded
	}
	isWording := func(word string) bool { return gone != nil && (isPunctuation(word) || slices.Contains(gone, word)) }
	for _, reading := range readings {
		var seen Observation
		read := func(text string) []string { return slices.DeleteFunc(reading.split(text), isWording) }
		compareWords(&seen, reading.path, read(was), read(now), read(again))
		if *o = o.With(seen); slices.ContainsFunc(seen.Counts, func(c Count) bool { return c.Differed > 0 }) {
			return
		}
	}
}

// compareWords finds the words that both old runs have and the new one lacks, or has in another order. Words that it adds are no difference.
func compareWords(o *Observation, path string, was, now, again []string) {
	missing, order := Spot{path, Missing}, Spot{path, Order}
	counts := countWords(was, now, again)
	var lacks [3]bool
	var lost []uint32
	for word, c := range counts {
		for run := range lacks {
			lacks[run] = lacks[run] || c[run] < min(c[(run+1)%3], c[(run+2)%3])
		}
		if c[1] < min(c[0], c[2]) {
			lost = append(lost, uint32(hashOf(word)))
		}
	}
	o.loses(missing, lost)
	if lacks[1] {
		o.differs(missing, "", "")
	}
	if lacks[0] || lacks[2] {
		o.noise(missing)
	}
	// The order is that of the words that each run has equally often.
	varies := func(word string) bool { c := counts[word]; return c[0] != c[1] || c[0] != c[2] }
	was, now, again = slices.DeleteFunc(was, varies), slices.DeleteFunc(now, varies), slices.DeleteFunc(again, varies)
	switch {
	case !slices.Equal(was, again):
		o.noise(order)
	case !slices.Equal(was, now):
		o.differs(order, "", "")
	}
}

// countWords returns how often each of the three runs has each word.
func countWords(runs ...[]string) map[string][3]int {
	counts := map[string][3]int{}
	for run, words := range runs {
		for _, word := range words {
			c := counts[word]
			c[run]++
			counts[word] = c
		}
	}
	return counts
}
