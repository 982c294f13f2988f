package gateway

import (
	"net/http"
	"slices"
	"strings"
	"time"
)

// A preview's host name lies under its parent's, so a browser shares a cookie with a Domain between the two.

const (
	// cookieTraits are the attributes that say neither which hosts get a cookie, nor for how long.
	cookieTraits   = "Path, Secure, HttpOnly, SameSite, Partitioned, Priority"
	cookieLifetime = "Expires, Max-Age"
)

// cookies returns the Set-Cookie lines that a client gets for those of the tenant's app.
func (t *tenant) cookies(lines []string) []string {
	switch fleet := t.view.Fleet(); {
	case fleet.Preview:
		return hostOnly(lines)
	case fleet.NoPreviews:
		return lines
	}
	return keptFromBelow(t.host, lines, time.Now())
}

// hostOnly drops the Domain of cookies, and whatever else a browser might take for it.
func hostOnly(lines []string) (kept []string) {
	for _, line := range lines {
		kept = append(kept, withOnly(line, cookieTraits, cookieLifetime))
	}
	return kept
}

// keptFromBelow makes each cookie that would reach the names below host a cookie of one host, and deletes any earlier one that
// a browser has with that Domain. Deletions come first, since some clients take the two for one cookie.
func keptFromBelow(host string, lines []string, now time.Time) []string {
	reaches := func(line string) bool {
		domain := cookieDomain(line)
		return domain != "" && strings.HasSuffix("."+host, "."+domain)
	}
	if !slices.ContainsFunc(lines, reaches) {
		return lines
	}
	last := map[cookieID]int{}
	for i, line := range lines {
		last[idOfCookie(line)] = i
	}
	var deleted, set []string
	for i, line := range lines {
		if last[idOfCookie(line)] != i {
			continue
		}
		if reaches(line) {
			deletion := idOfCookie(line).name + "=" + line[strings.IndexByte(line, ';'):]
			deleted = append(deleted, withOnly(deletion, cookieTraits, "Domain")+"; Max-Age=0")
			line = withOnly(line, cookieTraits, cookieLifetime)
		}
		if hasExpired(line, now) {
			deleted = append(deleted, line)
		} else {
			set = append(set, line)
		}
	}
	return append(deleted, set...)
}

// cookieID is equal in two lines of which the later replaces the earlier.
type cookieID struct{ name, domain, path string }

func idOfCookie(line string) cookieID {
	pair, _, _ := strings.Cut(line, ";")
	name, _, _ := strings.Cut(pair, "=")
	return cookieID{name, cookieDomain(line), cookieAttribute(line, "Path")}
}

func cookieDomain(line string) string {
	return strings.ToLower(strings.Trim(cookieAttribute(line, "Domain"), "."))
}

// cookieAttribute returns the value of the last of that name, which is the one that counts.
func cookieAttribute(line, name string) (value string) {
	for _, attribute := range strings.Split(line, ";")[1:] {
		if key, text, _ := strings.Cut(attribute, "="); strings.EqualFold(strings.TrimSpace(key), name) && strings.TrimSpace(text) != "" {
			value = strings.TrimSpace(text)
		}
	}
	return value
}

func hasExpired(line string, now time.Time) bool {
	_, attributes, _ := strings.Cut(line, ";")
	c, err := http.ParseSetCookie("a=;" + attributes) // It would refuse names and values that browsers take.
	return err == nil && (c.MaxAge < 0 || c.MaxAge == 0 && !c.Expires.IsZero() && c.Expires.Before(now))
}

// withOnly drops each attribute that is in none of some comma-separated lists.
func withOnly(line string, lists ...string) string {
	parts := strings.Split(line, ";")
	attributes := slices.DeleteFunc(parts[1:], func(attribute string) bool {
		name, _, _ := strings.Cut(attribute, "=")
		return !listed(lists, strings.TrimSpace(name))
	})
	return strings.Join(parts[:1+len(attributes)], ";")
}
