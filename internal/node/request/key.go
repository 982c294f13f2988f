package request

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"sluice.dev/sluice/internal/node/reply"
	"sluice.dev/sluice/internal/protocol/link"
)

const (
	keyHeader = "Idempotency-Key"
	// onwardMark ends the name of a GET or HEAD that wrote, after the redirect of another write with its key.
	onwardMark = "/onward/"
	// A cell does not age while no node holds it, and a preview mostly sleeps. So its keys also end by the wall clock,
	// as it does itself. No other fleet's may: a clock that is wrong would have a write applied twice.
	previewKeyLifetime = time.Hour
)

// key is a request's Idempotency-Key, and what a repeat must have in common with the request.
// A replay does not pass the handler's checks, so only the same sender may get one.
type key struct {
	// stem begins the names of all answers that are recorded under this key, whoever sent it.
	stem string
	// owner stands for the caller. It is empty on a release without Admit.
	owner string
	// random says that no two senders can have chosen the key. So it is one request's, even if Admit names another caller for its repeat.
	random bool
	// digests say what the request was.
	digests digests
}

// digests each cover a request's method, URL and body, and differ in the headers that they cover too.
type digests struct {
	// credentials covers the headers whose names suggest a credential.
	credentials string
	// headers covers all but those that vary between tries. The records of Sluice 0.2.0 lack it.
	headers string
	// bare covers none. It is empty unless Admit named the caller.
	bare string
}

// headersTag precedes digests.headers in a record, and makes the length of that odd.
const headersTag = "h"

// encode puts credentials first and bare last, which is where the records of Sluice 0.2.0 have them.
func (d digests) encode() string { return d.credentials + headersTag + d.headers + d.bare }

func decodeDigests(recorded string) (d digests) {
	split := min(reply.DigestBytes, len(recorded))
	d.credentials, d.bare = recorded[:split], recorded[split:]
	if rest := d.bare; len(rest)%2 == 1 && len(rest) > reply.DigestBytes {
		d.headers, d.bare = rest[len(headersTag):][:reply.DigestBytes], rest[len(headersTag)+reply.DigestBytes:]
	}
	return d
}

// keyOf returns the zero key if the request has none. admitted says that the app has an Admit, which named caller.
func keyOf(r *link.Request, admitted bool, caller string) (k key) {
	text := r.Header.Get(keyHeader)
	// A random key is a write's. A read has it only because it follows that write's redirect.
	if text == "" || r.Socket.Op != 0 || isRandom(text) && isFetch(r.Method) {
		return k
	}
	line := []string{r.Method, r.URI}
	k.stem, k.random = stemOf(text), isRandom(text)
	k.digests.credentials = reply.Digest(r.Body, append(line, credentials(r.Header)...)...)
	k.digests.headers = reply.Digest([]byte(k.digests.credentials), stableHeaders(r.Header)...) // The body is hashed only once for both.
	if admitted {
		k.owner = reply.Digest(nil, caller)
	}
	if caller != "" {
		k.digests.bare = reply.Digest(r.Body, line...)
	}
	return k
}

func stemOf(text string) string { return reply.KeyPrefix + reply.Digest(nil, text) }

// keyLifetime is how long a request's key is kept. A write's repeat that begins in time must find it at the end of a slow upload,
// even if a proxy has buffered that, so that no gateway could look the key up meanwhile.
// A request without effect cannot be saved twice, and a flood of those must not hold a cell's room for longer.
func keyLifetime(bodyBytes int, effect bool) time.Duration {
	if !effect {
		return reply.KeyLifetime
	}
	return reply.KeyLifetime + time.Duration(bodyBytes/link.PieceBytes)*link.PieceTime
}

// isFetch reports whether a method is one that a client may change a write's into, as it follows a redirect.
func isFetch(method string) bool { return method == http.MethodGet || method == http.MethodHead }

func isRedirect(status int) bool { return status/100 == 3 && status != http.StatusNotModified }

// isRandom reports whether a key has the form that sluice/client gives its own: a prefix, and 128 bits in hexadecimal.
func isRandom(text string) bool {
	digits, found := strings.CutPrefix(text, "sluice-")
	return found && len(digits) == 32 && strings.Trim(digits, "0123456789abcdef") == ""
}

// name is what a request's answer is recorded under. It has the request's id
// too, because Admit may name another caller in the gateway's next attempt.
func (k key) name(requestID string) []byte {
	if k.owner == "" {
		return []byte(k.stem)
	}
	return []byte(k.stem + "/" + k.owner + requestID)
}

// claims reports whether a name with k's stem is this request's business, and whether it is its own caller's.
// Releases with and without Admit cannot tell each other's callers apart, so they share their keys.
func (k key) claims(name, requestID string) (claims, own bool) {
	name = strings.TrimSuffix(name, onwardMark)
	rest := strings.TrimPrefix(name, k.stem+"/")
	if k.owner == "" || name == k.stem {
		return true, false
	}
	own = strings.HasPrefix(rest, k.owner)
	recordedID := strings.TrimSuffix(rest[min(reply.DigestBytes, len(rest)):], k.digests.headers+reply.DetourMark)
	return own || k.random || recordedID == requestID, own
}

// matches reports whether a recorded digest is that of the same request.
func (k key) matches(recorded string, own bool) bool {
	first := decodeDigests(recorded)
	switch {
	case own && k.digests.bare != "":
		return first.bare == k.digests.bare
	case first.headers != "":
		return first.headers == k.digests.headers
	}
	return first.credentials == k.digests.credentials
}

// matchesFirstVersion is matches for a record of version 1, whose digest covers no headers but Authorization and Cookie.
func matchesFirstVersion(recorded string, r *link.Request) bool {
	return recorded == reply.Digest(r.Body, slices.Concat([]string{r.Method, r.URI}, r.Header["Authorization"], r.Header["Cookie"])...)
}

// stableHeaders lists the headers that a repeat must have too, in an order that recorded digests depend on.
func stableHeaders(h http.Header) []string {
	lines := make([]string, 0, len(h))
	for name, values := range h {
		if !variesBetweenTries(name) {
			lines = append(lines, name+": "+strings.Join(values, ", ")) // A proxy may join a header's lines like this.
		}
	}
	slices.Sort(lines)
	return lines
}

// credentialWords are found in the names of the fields that say who sent a request, or for whom. Such a field binds a key
// even if its name is also like one that varies. Recorded digests depend on the list.
var credentialWords = []string{
	"account", "assertion", "auth", "bearer", "client-cert", "client-id", "credential", "customer", "email", "identity", "jwt", "key",
	"login", "oidc", "org", "pass", "principal", "secret", "session", "signature", "subject", "tenant", "ticket", "token", "user",
}

func isCredential(name string) bool {
	name = strings.ToLower(name)
	if name == "user-agent" || name == "idempotency-key" || strings.HasPrefix(name, "sec-") {
		return false
	}
	return slices.ContainsFunc(credentialWords, func(word string) bool { return strings.Contains(name, word) })
}

// credentials lists a header's credentials in an order that recorded digests depend on.
func credentials(h http.Header) []string {
	var others []string
	for name, values := range h {
		if name != "Authorization" && isCredential(name) {
			others = append(others, fmt.Sprintf("%s: %q", name, values))
		}
	}
	slices.Sort(others)
	return slices.Concat(h["Authorization"], h["Cookie"], others)
}
