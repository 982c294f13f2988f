package admin

import (
	"errors"
	"io"
	"strings"

	"sluice.dev/sluice/internal/protocol/evidence"
	"sluice.dev/sluice/internal/protocol/fleet"
)

// copyMasked copies a log through mask. It holds back the end of an unfinished line, which may be the start of a secret.
func copyMasked(w io.Writer, log io.Reader, mask *evidence.Masker) error {
	const longestMasked = 7 * fleet.MaxEnvBytes // Quoting twice makes up to seven bytes of one.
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
