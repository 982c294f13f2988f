// Package address says which host name is which fleet's or preview's.
//
// A preview's program is hostile, and a browser shares cookies among all the names under one registrable domain, such as example.com.
// So previews have a domain of their own, which shares none with any fleet. journal/preview-domain.md has the reasons.
package address

import (
	"fmt"
	"strings"

	"golang.org/x/net/publicsuffix"
)

// LocalPreviews is the previews' domain on a developer's machine. Browsers and curl take every name under localhost for that machine.
const LocalPreviews = "previews.localhost"

// Domains end a cluster's host names: FLEET.Fleets and NAME.FLEET.Previews. If Previews is empty, no preview has an address.
type Domains struct{ Fleets, Previews string }

// NewDomains takes each in any case, and with or without dots at its ends.
func NewDomains(fleets, previews string) Domains {
	bare := func(domain string) string { return strings.ToLower(strings.Trim(domain, ".")) }
	return Domains{bare(fleets), bare(previews)}
}

// IsPreview tells a preview's name, which is NAME.FLEET, from a fleet's.
func IsPreview(name string) bool { return strings.Contains(name, ".") }

// Host returns the host name of a fleet or preview, or nothing if it has none.
func (d Domains) Host(name string) string {
	switch {
	case !IsPreview(name):
		return name + "." + d.Fleets
	case d.Previews != "":
		return name + "." + d.Previews
	}
	return ""
}

// Name is the reverse of Host. The host name is in lower case, with no port or final dot.
func (d Domains) Name(host string) (name string, ok bool) {
	if name, ok = labelsBefore(host, d.Fleets); ok && isLabel(name) {
		return name, true
	}
	name, ok = labelsBefore(host, d.Previews)
	preview, parent, _ := strings.Cut(name, ".")
	return name, ok && isLabel(preview) && isLabel(parent)
}

func labelsBefore(host, domain string) (string, bool) {
	labels, ok := strings.CutSuffix(host, domain)
	labels, dotted := strings.CutSuffix(labels, ".")
	return labels, domain != "" && ok && dotted
}

func isLabel(s string) bool {
	return s != "" && len(s) <= 63 && !strings.ContainsFunc(s, func(r rune) bool {
		return (r < 'a' || r > 'z') && (r < '0' || r > '9') && r != '-'
	})
}

// Check refuses a previews' domain that is no host name, or that would share cookies with every fleet.
func (d Domains) Check() error {
	if d.Previews == "" {
		return nil
	}
	for label := range strings.SplitSeq(d.Previews, ".") {
		if !isLabel(label) {
			return fmt.Errorf("the previews' domain %q is not a host name such as example-previews.com, in ASCII and with no scheme, port or star", d.Previews)
		}
	}
	if d.CheckApart(d.Host("any-fleet")) != nil {
		return fmt.Errorf("the previews' domain %s would share cookies with the fleets under %s: choose one under another registrable domain, as example-previews.com is to example.com", d.Previews, d.Fleets)
	}
	return nil
}

// CheckApart fails if a client could share cookies between a fleet's host name and the previews.
func (d Domains) CheckApart(host string) error {
	if d.Previews == "" {
		return nil
	}
	// Either may lie under the other's registrable domain and yet have its own, if a public suffix lies between.
	if isWithin(d.Previews, widestCookie(host)) || isWithin(host, widestCookie(d.Previews)) {
		return fmt.Errorf("%s would share cookies with the previews under %s", host, d.Previews)
	}
	return nil
}

// widestCookie returns a name's registrable domain, or the name itself if it is a public suffix.
func widestCookie(name string) string {
	if registrable, err := publicsuffix.EffectiveTLDPlusOne(name); err == nil {
		return registrable
	}
	return name
}

func isWithin(name, domain string) bool { return strings.HasSuffix("."+name, "."+domain) }
