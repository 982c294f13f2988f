package evidence

import (
	"maps"
	"slices"
	"strconv"
	"strings"
)

const (
	masked = "[secret]"
	// Masking a shorter text would mostly hit what is no secret, and so give it away.
	minMaskedBytes = 6
)

// Mask replaces each line of each secret, as it is, as %q or slog write it, and as both do.
// It finds only lines that are whole, so it must come before any other change to a text.
func Mask(secrets []string) *strings.Replacer {
	texts := map[string]bool{}
	for _, secret := range secrets {
		for line := range strings.Lines(secret) {
			if line = strings.TrimSpace(line); len(line) >= minMaskedBytes {
				texts[line], texts[escaped(line)], texts[escaped(escaped(line))] = true, true, true
			}
		}
	}
	var pairs []string
	// The longest comes first, because one secret may begin with another.
	for _, text := range slices.SortedFunc(maps.Keys(texts), func(a, b string) int { return len(b) - len(a) }) {
		pairs = append(pairs, text, masked)
	}
	return strings.NewReplacer(pairs...)
}

func escaped(text string) string {
	quoted := strconv.Quote(text)
	return quoted[1 : len(quoted)-1]
}
