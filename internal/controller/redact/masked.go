package redact

import (
	"regexp"
	"strings"

	"sluice.dev/sluice/internal/protocol/evidence"
)

// gap is what stands for a secret. A second mask may have taken the word in it for one too.
var gap = regexp.MustCompile(`\[*` + regexp.QuoteMeta(evidence.Masked) + `\]*`)

// unmaskedParts returns what a spelling has kept of a name, with unknown text between each two parts. It is nil if nothing was masked.
func unmaskedParts(shown string) []string {
	kept, cut := strings.CutSuffix(shown, "…")
	if at := strings.LastIndexByte(kept, '['); cut && at >= 0 && strings.HasPrefix(evidence.Masked, kept[at:]) {
		kept = kept[:at] + evidence.Masked
	}
	parts := gap.Split(kept, -1)
	if len(parts) < 2 {
		return nil
	} else if cut {
		return append(parts, "")
	}
	return parts
}

// hasParts reports whether a name begins with the first of two or more parts, has the others in order, and ends with the last.
func hasParts(name string, parts []string) bool {
	rest, found := strings.CutPrefix(name, parts[0])
	for i := 1; found && i < len(parts)-1; i++ {
		_, rest, found = strings.Cut(rest, parts[i])
	}
	return found && strings.HasSuffix(rest, parts[len(parts)-1])
}
