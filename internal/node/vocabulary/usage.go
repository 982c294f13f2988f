package vocabulary

import (
	"bytes"
	"iter"
	"os"
	"slices"
	"sort"
	"strings"
	"sync"
	"unicode/utf8"

	"github.com/cespare/xxhash/v2"

	"sluice.dev/sluice/internal/protocol/compare"
)

// executableProse yields the text with which each of this program's constants begins. An embedded file may have other data after it.
func executableProse(yield func([]byte) bool) {
	const shortest = 4 // Many tables of numbers begin with fewer letters.
	path, _ := os.Executable()
	partsOfFile(path, func(constant []byte) [2][]byte {
		end := bytes.IndexFunc(constant, func(r rune) bool { return r < '\t' || r == utf8.RuneError })
		if end < 0 {
			return [2][]byte{constant}
		} else if end >= shortest {
			return [2][]byte{constant[:end]}
		}
		return [2][]byte{}
	})(yield)
}

// escapes are those of a script that would join a letter to the next word.
var escapes = strings.NewReplacer(`\n`, " ", `\t`, " ")

// counting has Count go by some texts.
func (v *Vocabulary) counting(texts iter.Seq[[]byte]) *Vocabulary {
	v.uses = sync.OnceValue(func() (all set) {
		for text := range texts {
			for _, word := range compare.WordsOf(escapes.Replace(string(text))) {
				all = append(all, xxhash.Sum64String(word))
			}
		}
		slices.Sort(all)
		return all
	})
	return v
}

// Count returns how often the program spells each of some words of a text. It returns nil if the program cannot be read.
func (v *Vocabulary) Count(words []string) (counts []int) {
	uses := v.uses()
	if len(uses) == 0 {
		return nil
	}
	for _, word := range words {
		hash := xxhash.Sum64String(word)
		first, _ := slices.BinarySearch(uses, hash)
		counts = append(counts, sort.Search(len(uses)-first, func(i int) bool { return uses[first+i] != hash }))
	}
	return counts
}
