package compare

import (
	"fmt"
	"regexp"
	"strings"

	"github.com/cespare/xxhash/v2"
)

// Words reports whether the app's program spells a word, in its code or its migrations.
type Words func(word string) bool

// hidden stands for what may be a user's.
const hidden = "*"

// Show returns a word if the program spells it, and otherwise a star.
func (spells Words) Show(word string) string {
	const longest, mostDigits = 40, 3
	digits := 0
	for _, r := range word {
		switch {
		case '0' <= r && r <= '9':
			digits++
		case 'a' <= r && r <= 'z', 'A' <= r && r <= 'Z', strings.ContainsRune("_-$@", r):
		default:
			return hidden
		}
	}
	if digits == len(word) || digits > mostDigits || len(word) > longest || !spells(word) {
		return hidden
	}
	return word
}

// key is Show for a key of an object. Any program spells some short names by chance, so most of the object's keys must be its words.
func (spells Words) key(key string, among object) string {
	const mostFields = 100
	if len(among) > mostFields || spells.Show(key) == hidden {
		return hidden
	}
	shown := 0
	for other := range among {
		if spells.Show(other) != hidden {
			shown++
		}
	}
	if 2*shown <= len(among) {
		return hidden
	}
	return key
}

// step is key, but gives a hidden key a tag of one byte, so that noise under one such key seldom covers a difference under another.
func (spells Words) step(key string, among object) string {
	if spells.key(key, among) != hidden {
		return key
	}
	return tagged(key)
}

func tagged(key string) string { return fmt.Sprintf("%s#%02x", hidden, byte(xxhash.Sum64String(key))) }

// schemaName is Show for a table or a column. Its tag has two bytes, since a table's covers all of its columns.
func (spells Words) schemaName(name string) string {
	if spells.Show(name) != hidden {
		return name
	}
	return fmt.Sprintf("%s#%04x", hidden, uint16(xxhash.Sum64String(name)))
}

var tags = regexp.MustCompile(`\*#[0-9a-f]{0,4}`)

// withoutTags returns a path as it is shown.
func withoutTags(path string) string { return tags.ReplaceAllString(path, hidden) }
