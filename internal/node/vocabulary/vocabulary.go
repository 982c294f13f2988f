// Package vocabulary lists the words of an app's program, which is fixed before any user's data reaches it.
//
// A rollout names routes, keys and headers that it has met in users' requests and data. Such a name is shown only if it is in this list.
package vocabulary

import (
	"bytes"
	"iter"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/cespare/xxhash/v2"

	"sluice.dev/sluice/internal/protocol/evidence"
	"sluice.dev/sluice/internal/protocol/launch"
)

// Vocabulary is safe for concurrent use. Each of its lists is read at its first use, and is empty if the program cannot be read.
type Vocabulary struct {
	paths, below, words, fields func() set
	// uses has a hash for each use of a word.
	uses func() set
}

// OfNode returns the vocabulary of the bundle in a node's directory, or else that of this executable.
func OfNode(dir string) *Vocabulary {
	script := filepath.Join(dir, launch.GuestScript)
	if _, err := os.Stat(script); err != nil {
		return ofExecutable
	}
	return of(scriptTexts(script)).counting(scriptTexts(script))
}

var ofExecutable = of(executableTexts).counting(executableProse)

func of(texts iter.Seq[[]byte]) *Vocabulary {
	list := func(wordsIn func(text []byte) [][]byte) func() set {
		return sync.OnceValue(func() (all set) {
			for text := range texts {
				for _, word := range wordsIn(text) {
					all = append(all, xxhash.Sum64(word))
				}
			}
			slices.Sort(all)
			return slices.Clone(slices.Compact(all))
		})
	}
	return &Vocabulary{paths: list(pathWordIn), below: list(wordsBelowIn), words: list(wordsIn), fields: list(fieldsIn)}
}

// BeginsPath reports whether a word is the first of a path in the program, as "notes" is of "GET /api/notes/{id}".
func (v *Vocabulary) BeginsPath(word string) bool { return v.paths().has(word) }

// Follows reports whether a word is the first after so many segments of a path in the program, as "notes" is after two of "/rooms/:id/notes".
func (v *Vocabulary) Follows(segments int, word string) bool {
	return v.below().has(wordAt(segments, word))
}

func wordAt(segments int, word string) string { return strconv.Itoa(segments) + "/" + word }

// Has reports whether the program has a whole word.
func (v *Vocabulary) Has(word string) bool { return v.words().has(word) }

// NamesField reports whether a struct's tag gives a field that name.
func (v *Vocabulary) NamesField(word string) bool { return v.fields().has(word) }

// set has the hashes of some words, in order.
type set []uint64

func (s set) has(word string) bool {
	_, found := slices.BinarySearch(s, xxhash.Sum64String(word))
	return found
}

// scriptTexts cuts a script at its quotes, so that each string is a text of its own.
func scriptTexts(path string) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		script, _ := os.ReadFile(path)
		bytes.FieldsFuncSeq(script, func(r rune) bool { return r == '"' || r == '\'' || r == '`' })(yield)
	}
}

// pathIn returns the path that a text is, or nil.
func pathIn(text []byte) []byte {
	path := bytes.TrimLeft(text, "ABCDEFGHIJKLMNOPQRSTUVWXYZ")
	if len(path) < len(text) { // It may be a pattern that names a method.
		if !bytes.HasPrefix(path, []byte(" ")) {
			return nil
		}
		path = bytes.TrimLeft(path, " ")
	}
	if !bytes.HasPrefix(path, []byte("/")) {
		return nil
	}
	return path
}

func pathWordIn(text []byte) [][]byte {
	path := pathIn(text)
	if path == nil {
		return nil
	}
	return [][]byte{[]byte(evidence.FirstWord(string(path)))}
}

func wordsBelowIn(text []byte) (words [][]byte) {
	for segments, left := 1, evidence.Below(1, string(pathIn(text))); left != ""; segments, left = segments+1, evidence.Below(1, left) {
		words = append(words, []byte(wordAt(segments, evidence.FirstWord(left))))
	}
	return words
}

func isLetter(r rune) bool { return 'a' <= r && r <= 'z' || 'A' <= r && r <= 'Z' }

// wordsIn returns the likes of "X-Request-Id", and also their parts.
func wordsIn(text []byte) (words [][]byte) {
	for word := range bytes.FieldsFuncSeq(text, func(r rune) bool { return !isLetter(r) && !strings.ContainsRune("0123456789_-$@", r) }) {
		words = append(words, word)
		if bytes.ContainsAny(word, "_-") {
			words = append(words, bytes.FieldsFunc(word, func(r rune) bool { return r == '_' || r == '-' })...)
		}
	}
	return words
}

var tag = regexp.MustCompile(`:"([\w$@-]+)[",]`)

func fieldsIn(text []byte) (names [][]byte) {
	for _, match := range tag.FindAllSubmatch(text, -1) {
		names = append(names, match[1])
	}
	return names
}
