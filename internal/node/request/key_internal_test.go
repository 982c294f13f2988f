package request

import (
	"crypto/sha256"
	"net/http"
	"strings"
	"testing"

	"sluice.dev/sluice/internal/node/reply"
	"sluice.dev/sluice/internal/protocol/link"
)

// The digests are what the release of format 2 recorded for this request, without a caller and with one.
func TestKeysAreSharedWithTheReleaseThatBoundOnlyCredentials(t *testing.T) {
	r := &link.Request{Method: http.MethodPost, URI: "/a/", Body: []byte("text"), Header: http.Header{
		"Idempotency-Key": {"k"}, "Authorization": {"alice"}, "X-Api-Key": {"1"}, "X-Uid": {"7"},
	}}
	withCredentials, without := "\xc9\x8a\x30\x11\x2a\x48\x62\x87\xa3\x4c\xfd\x77\x59\x80\x90\x71", "\x5b\x59\x29\x72\xb0\xe9\xe1\x94\x90\xa9\xdf\x42\x78\xa4\xf7\xbf"
	for caller, recorded := range map[string]string{"": withCredentials, "alice": withCredentials + without} {
		k := keyOf(r, true, caller)
		if !k.matches(recorded, true) || !k.matches(recorded, false) {
			t.Errorf("caller %q: a repeat does not match that release's record", caller)
		}
		// That release looks for one digest at the start of a record's, and for the other at its end.
		if !strings.HasPrefix(k.digests.encode(), withCredentials) || caller != "" && !strings.HasSuffix(k.digests.encode(), without) {
			t.Errorf("caller %q: after a rollback, that release would not match %x", caller, k.digests.encode())
		}
	}
}

func TestAKeyOfTheFirstReleaseIsHonoured(t *testing.T) {
	q := &Attempt{Request: &link.Request{Method: http.MethodPost, URI: "/a/", Body: []byte("text"), Header: http.Header{
		"Idempotency-Key": {"k"}, "Authorization": {"alice"}, "Cookie": {"c=1"}, "X-Api-Key": {"1"},
	}}}
	q.key = keyOf(q.Request, false, "")
	sum := sha256.Sum256([]byte(`["POST" "/a/" "alice" "c=1"]text`))
	recorded := reply.Answer{Digest: string(sum[:16])}
	if !q.repeats(recorded, false) {
		t.Error("an unchanged repeat does not match that release's record")
	}
	if later := (reply.Answer{Digest: recorded.Digest, Written: 1}); q.repeats(later, false) {
		t.Error("it matches a later release's record of a request without X-Api-Key")
	}
	q.Header.Set("Authorization", "bob")
	if q.key = keyOf(q.Request, false, ""); q.repeats(recorded, false) {
		t.Error("another caller's request matches")
	}
}
