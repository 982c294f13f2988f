package fleet

import (
	"cmp"
	"net/url"
	"regexp"
	"strconv"
	"strings"
	"unicode"
)

// maxChecks and maxCheckBytes bound the checks, which are part of a record that every step rewrites.
const maxChecks, maxCheckBytes = 16, 2048

// placeholderPattern leaves out other uses of braces, such as a query's up{job="notes"}.
var placeholderPattern = regexp.MustCompile(`\{\s*[A-Za-z_.-][\w.-]*\s*\}`)

// foreignPattern finds a placeholder as other tools spell it, such as {{release}}, ${release}, $release or "<release>".
var foreignPattern = regexp.MustCompile(`(?i)\{\{[^}]*\}*|[$%#][{(]\s*(release|previous)\s*[})]|\$_*(release|previous)\w*|["'=/][<%@\[:]+(release|previous)[>%@\]]*(["'&/]|$)`)

func fillPlaceholders(text string, release, previous int) string {
	return strings.NewReplacer("{release}", strconv.Itoa(release), "{previous}", strconv.Itoa(previous)).Replace(text)
}

// placeholderProblem refuses a misspelt placeholder. Asked as it stands, it might match nothing, and so pass every release.
func placeholderProblem(text string) string {
	if unknown := cmp.Or(foreignPattern.FindString(text), placeholderPattern.FindString(fillPlaceholders(text, 2, 1))); unknown != "" {
		return "want {release} or {previous} in place of " + unknown
	}
	return ""
}

func checkProblem(address string) string {
	if want := placeholderProblem(address); want != "" {
		return want + ", or %7B and %7D for braces that are to be sent"
	}
	return urlProblem(fillPlaceholders(address, 2, 1))
}

// hostOf includes the port.
func hostOf(address string) string {
	if u, err := url.Parse(address); err == nil {
		return u.Host
	}
	return ""
}

// urlProblem is for any URL that Sluice is to call.
func urlProblem(address string) string {
	switch u, err := url.Parse(address); {
	case len(address) > maxCheckBytes:
		return "want at most " + Bytes(maxCheckBytes).String()
	case err != nil || u.Scheme != "http" && u.Scheme != "https" || u.Hostname() == "" || strings.ContainsFunc(address, unicode.IsSpace):
		return "want a URL that begins with http:// or https://, with no spaces"
	case u.User != nil:
		return "want a URL with no user or password, since the fleet's status shows it"
	}
	return ""
}
