package gateway

import (
	"net/http"
	"slices"
	"strings"

	"sluice.dev/sluice/internal/protocol/cellmove"
	"sluice.dev/sluice/internal/protocol/tracing"
)

const (
	headerError    = "Sluice-Error"
	headerNode     = "Sluice-Node"
	headerRelease  = "Sluice-Release"
	headerReplayed = "Sluice-Replayed"
	headerTried    = "Sluice-Tried"
	// headerMarkedEnd tells a client that has asked for events that a whole stream of them ends in a mark.
	headerMarkedEnd = "Sluice-Marked-End"
)

// withheld reports whether a field with this canonical name belongs to one connection, or to Sluice.
func withheld(name string) bool {
	switch name {
	case "Connection", "Keep-Alive", "Proxy-Connection", "Proxy-Authenticate", "Proxy-Authorization",
		"Te", "Trailer", "Transfer-Encoding", "Upgrade", "Expect":
		return true
	}
	return strings.HasPrefix(name, "Sluice-")
}

// cleanRequest removes from a client's header what was meant for the gateway, and what an app must not take for Sluice's word.
func cleanRequest(h http.Header) {
	hopByHop := h["Connection"]
	for name := range h {
		if withheld(name) || listed(hopByHop, name) {
			delete(h, name)
		}
	}
}

// addTrailers puts a request's trailers in its header, as a link carries them.
func addTrailers(h, trailers http.Header) {
	for name, values := range trailers {
		if !withheld(name) && !listed(h["Connection"], name) {
			h[http.TrailerPrefix+name] = values
		}
	}
}

// copyAnswer copies the fields of a node's answer that a client may see, and returns the trailers among them.
func copyAnswer(to, from http.Header, preview bool) (trailers http.Header) {
	hopByHop := from["Connection"]
	for name, values := range from {
		name, late := strings.CutPrefix(name, http.TrailerPrefix)
		name = http.CanonicalHeaderKey(name)
		stamp := name == headerError || name == headerNode || name == headerRelease || name == headerReplayed || name == headerTried || name == cellmove.Header
		if (late || !stamp) && (withheld(name) || listed(hopByHop, name)) {
			continue
		}
		if preview && name == "Set-Cookie" {
			values = hostOnly(values)
		}
		section := to
		if late {
			if trailers == nil {
				trailers = http.Header{}
			}
			section = trailers
		}
		if earlier := section[name]; earlier != nil {
			values = append(earlier, values...)
		}
		section[name] = values
	}
	return trailers
}

// hostOnly drops the Domain of cookies, and whatever else a browser might take for it. A
// preview's host name lies under its parent's, so it could otherwise set the parent's cookies.
func hostOnly(lines []string) (kept []string) {
	for _, line := range lines {
		parts := strings.Split(line, ";")
		attributes := slices.DeleteFunc(parts[1:], func(attribute string) bool {
			name, _, _ := strings.Cut(attribute, "=")
			return !listed([]string{"Path, Expires, Max-Age, Secure, HttpOnly, SameSite, Partitioned, Priority"}, strings.TrimSpace(name))
		})
		kept = append(kept, strings.Join(parts[:1+len(attributes)], ";"))
	}
	return kept
}

// shareAcrossOrigins lets a page of another origin follow the rules for retries. It may read any
// error of Sluice's own, and Sluice's fields in an answer that the app has shared with it.
func shareAcrossOrigins(answer http.Header, r *http.Request) {
	const allowOrigin = "Access-Control-Allow-Origin"
	origin := r.Header["Origin"]
	if len(origin) != 1 {
		return
	}
	if answer[headerError] != nil {
		answer[allowOrigin] = origin // A page that sends credentials does not accept "*".
		answer.Set("Access-Control-Allow-Credentials", "true")
		answer.Add("Vary", "Origin")
	}
	if answer[allowOrigin] != nil && answer[headerTried] != nil {
		answer.Add("Access-Control-Expose-Headers", headerTried)
	}
	if answer[cellmove.Header] != nil {
		answer.Add("Access-Control-Expose-Headers", cellmove.Header)
	}
	if answer[headerMarkedEnd] != nil {
		answer.Add("Access-Control-Expose-Headers", headerMarkedEnd)
	}
	if answer[allowOrigin] != nil {
		answer.Add("Access-Control-Expose-Headers", "Retry-After, Transfer-Encoding, "+headerError+", "+headerNode+", "+headerRelease+", "+headerReplayed+", "+tracing.RequestHeader)
	} else if strings.HasPrefix(strings.ToLower(answer.Get("Content-Type")), "text/event-stream") {
		answer.Add("Access-Control-Expose-Headers", "Transfer-Encoding") // A proxy may share it. By itself this shares nothing.
	}
}

func hasToken(h http.Header, name, token string) bool { return listed(h[name], token) }

// listed reports whether a token is in any of a field's comma-separated lists.
func listed(values []string, token string) bool {
	for _, value := range values {
		for candidate := range strings.SplitSeq(value, ",") {
			if strings.EqualFold(strings.TrimSpace(candidate), token) {
				return true
			}
		}
	}
	return false
}
