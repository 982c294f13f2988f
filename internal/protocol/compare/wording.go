package compare

import (
	"slices"
	"strings"
	"unicode"
)

// Usage returns how much more often the new program spells each of some words than the old one does. It returns nil if that is unknown.
type Usage func(words []string) []int

// WordsOf returns those of a text, as Usage takes them.
func WordsOf(text string) []string { return strings.FieldsFunc(text, endsWord) }

// reworded returns the words that the new text lacks, if they have all left the program and the words in their place are new to it.
// Numbers are never such words, and a page that has gone blank has no wording.
func (usage Usage) reworded(was, now, again string) []string {
	hasDigit := func(word string) bool { return strings.ContainsFunc(word, unicode.IsNumber) }
	var lost, gained []string
	varying := 0
	for word, c := range countWords(WordsOf(was), WordsOf(now), WordsOf(again)) {
		switch {
		case c[1] < min(c[0], c[2]):
			lost = append(lost, word)
		case c[1] > max(c[0], c[2]) && !hasDigit(word):
			gained = append(gained, word)
		case c[0] > c[2]:
			varying++
		}
	}
	if usage == nil || lost == nil || len(WordsOf(now)) == 0 || slices.ContainsFunc(lost, hasDigit) {
		return nil
	}
	more := usage(slices.Concat(lost, gained))
	if more == nil || slices.Max(more[:len(lost)]) >= 0 {
		return nil
	}
	// Each token of the old text has another in the new one.
	if unexplained := slices.DeleteFunc(more[len(lost):], func(n int) bool { return n > 0 }); len(unexplained) > varying {
		return nil
	}
	return lost
}

// isPunctuation reports whether a sign goes with the wording of a sentence.
func isPunctuation(sign string) bool { return strings.Contains(`.,:;!?'"’“”…()-—`, sign) }
