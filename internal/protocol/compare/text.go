package compare

import (
	"bytes"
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
	{"body.words", func(text string) []string { return strings.FieldsFunc(text, endsWord) }},
	{"body.numbers", numbersOf},
	{"body.signs", wordsAndSignsOf},
}

// endsWord is false for letters, digits, and marks such as accents and vowel signs.
func endsWord(r rune) bool { return !unicode.IsLetter(r) && !unicode.IsNumber(r) && !unicode.IsMark(r) }

// numbersOf returns each run of digits with what is joined to it, such as a sign, a currency or a fraction, unless letters come before a digit.
func numbersOf(text string) (numbers []string) {
	for field := range strings.FieldsFuncSeq(text, func(r rune) bool { return unicode.IsSpace(r) || strings.ContainsRune(`=:;"'<>`, r) }) {
		if strings.ContainsFunc(field, unicode.IsDigit) && !strings.ContainsFunc(strings.TrimRightFunc(field, isNoDigit), unicode.IsLetter) {
			numbers = append(numbers, strings.TrimRight(field, ".,!?"))
		}
	}
	return numbers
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
				text = append(append(text, tokens.Text()...), ' ')
			}
		default:
			name, _ := tokens.TagName()
			inCode = kind == html.StartTagToken && (string(name) == "script" || string(name) == "style")
		}
	}
}

// compareTexts counts a difference only in the first reading that shows one.
func compareTexts(o *Observation, was, now, again string) {
	if was == now && was == again {
		return
	}
	for _, reading := range readings {
		var seen Observation
		compareWords(&seen, reading.path, reading.split(was), reading.split(now), reading.split(again))
		if *o = o.With(seen); slices.ContainsFunc(seen.Counts, func(c Count) bool { return c.Differed > 0 }) {
			return
		}
	}
}

// compareWords finds the words that both old runs have and the new one lacks, or has in another order. Words that it adds are no difference.
func compareWords(o *Observation, path string, was, now, again []string) {
	missing, order := Spot{path, Missing}, Spot{path, Order}
	counts := map[string][3]int{}
	for run, words := range [][]string{was, now, again} {
		for _, word := range words {
			c := counts[word]
			c[run]++
			counts[word] = c
		}
	}
	var lacks [3]bool
	for _, c := range counts {
		for run := range lacks {
			lacks[run] = lacks[run] || c[run] < min(c[(run+1)%3], c[(run+2)%3])
		}
	}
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
