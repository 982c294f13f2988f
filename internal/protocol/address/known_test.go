package address

import (
	"testing"

	"sluice.dev/sluice/internal/testkit"
)

func TestKN11APreviewsScriptCanSetCookiesForOtherPreviews(t *testing.T) {
	domains := NewDomains("cells.example.com", "previews.example.net")
	widest, other := widestCookie(domains.Host("pr-1.notes")), domains.Host("pr-2.bank")
	testkit.KnownIssue(t, isWithin(other, widest), "a browser lets one preview set a cookie for %s, and the other is at %s", widest, other)
}
