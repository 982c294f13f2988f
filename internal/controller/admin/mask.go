package admin

import (
	"errors"
	"io"
	"maps"
	"slices"
	"strconv"
	"strings"

	"sluice.dev/sluice/internal/protocol/fleet"
)

const (
	masked = "[secret]"
	// Masking a shorter text would mostly hit what is no secret, and so give it away.
	minMaskedBytes = 6
)

// maskOf replaces each line of each secret in a fleet's history, as it is and as %q and slog write it.
func maskOf(f fleet.Fleet, vault fleet.Vault) *strings.Replacer {
	texts := map[string]bool{}
	for _, release := range f.Releases {
		// No node is started with secrets that do not open.
		secrets, _ := vault.Environ(f.ID, fleet.Config{Secrets: release.Config.Secrets})
		for _, secret := range secrets {
			for line := range strings.Lines(secret) {
				if line = strings.TrimSpace(line); len(line) >= minMaskedBytes {
					quoted := strconv.Quote(line)
					texts[line], texts[quoted[1:len(quoted)-1]] = true, true
				}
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

// copyMasked copies a log through mask. It holds back the end of an unfinished line, which may be the start of a secret.
func copyMasked(w io.Writer, log io.Reader, mask *strings.Replacer) error {
	const longestMasked = 4 * fleet.MaxEnvBytes // Quoting makes up to four bytes of one.
	chunk := make([]byte, 32<<10)
	for held := ""; ; {
		n, readErr := log.Read(chunk)
		text := held + string(chunk[:n])
		cut := strings.LastIndexByte(text, '\n') + 1
		if errors.Is(readErr, io.EOF) {
			cut = len(text)
		} else if len(text)-cut > 2*longestMasked {
			text = mask.Replace(text)
			cut = max(len(text)-longestMasked, 0)
		}
		if _, err := io.WriteString(w, mask.Replace(text[:cut])); err != nil || errors.Is(readErr, io.EOF) {
			return err
		} else if readErr != nil {
			return readErr
		}
		held = text[cut:]
	}
}
