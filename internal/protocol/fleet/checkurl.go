package fleet

import (
	"fmt"
	"net/url"
	"regexp"
	"strconv"
	"strings"
	"unicode"
)

// maxChecks and maxCheckBytes bound the checks, which are part of a record that every step rewrites.
const maxChecks, maxCheckBytes = 16, 2048

// placeholderPattern leaves out other uses of braces, such as a query's up{job="notes"}.
var placeholderPattern = regexp.MustCompile(`\{[A-Za-z_-]+\}`)

// CheckURL returns the URL that one of rollout.checks stands for while a release is compared with a previous one.
func CheckURL(check string, release, previous int) string {
	return strings.NewReplacer("{release}", strconv.Itoa(release), "{previous}", strconv.Itoa(previous)).Replace(check)
}

func checkProblem(check string) string {
	address := CheckURL(check, 2, 1)
	if unknown := placeholderPattern.FindString(address); unknown != "" { // Asked as it stands, it might match nothing, and so pass every release.
		return fmt.Sprintf("want {release} or {previous} in place of %s, or %%7B and %%7D for braces that are to be sent", unknown)
	}
	return urlProblem(address)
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
