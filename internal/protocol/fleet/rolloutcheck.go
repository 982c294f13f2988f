package fleet

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"math"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"
)

// Check is one of rollout.checks: a URL or a Prometheus query that is asked at each stop.
type Check struct {
	Name       string     `json:"name,omitempty" yaml:"name"`
	URL        string     `json:"url,omitempty" yaml:"url"`
	Prometheus Prometheus `json:"prometheus,omitzero" yaml:"prometheus"`
	// Authorization names the secret that is sent as the header of that name.
	Authorization string `json:"authorization,omitempty" yaml:"authorization"`
	// Interval and Failures are zero for their defaults. Read them with Every and Rounds.
	Interval time.Duration `json:"interval,omitempty" yaml:"interval"`
	Failures int           `json:"failures,omitempty" yaml:"failures"`
}

// Prometheus is a query, each of whose values must lie within the bounds that are set.
type Prometheus struct {
	Address string `json:"address" yaml:"address"`
	Query   string `json:"query" yaml:"query"`
	Min     Bound  `json:"min,omitzero" yaml:"min"`
	Max     Bound  `json:"max,omitzero" yaml:"max"`
}

// Bound is a number that may be left out.
type Bound struct {
	Set   bool
	Value float64
}

// MarshalJSON writes the number alone.
func (b Bound) MarshalJSON() ([]byte, error) { return json.Marshal(b.Value) }

// UnmarshalJSON reads a number, or null.
func (b *Bound) UnmarshalJSON(data []byte) error {
	b.Set = string(data) != "null"
	return json.Unmarshal(data, &b.Value)
}

func parseBound(text string) (Bound, error) {
	number, err := strconv.ParseFloat(text, 64)
	if err != nil || math.IsNaN(number) || math.IsInf(number, 0) {
		return Bound{}, errors.New("a number, such as 0.01")
	}
	return Bound{true, number}, nil
}

type plainCheck Check

// MarshalJSON writes a check that has only a URL as that string, which is what 0.5.0 reads and writes.
func (c Check) MarshalJSON() ([]byte, error) {
	if c == (Check{URL: c.URL}) {
		return json.Marshal(c.URL)
	}
	return json.Marshal(plainCheck(c))
}

// UnmarshalJSON reads both forms.
func (c *Check) UnmarshalJSON(data []byte) error {
	if *c = (Check{}); data[0] == '"' {
		return json.Unmarshal(data, &c.URL)
	}
	return json.Unmarshal(data, (*plainCheck)(c))
}

// IsQuery reports whether the check asks Prometheus.
func (c Check) IsQuery() bool { return c.Prometheus != Prometheus{} }

// Address is where the check is sent, with its placeholders.
func (c Check) Address() string { return cmp.Or(c.URL, c.Prometheus.Address) }

// Every returns the time between two rounds. A query's default is longer, since it would only read the same scrape again.
func (c Check) Every() time.Duration {
	if c.IsQuery() {
		return cmp.Or(c.Interval, 10*time.Second)
	}
	return cmp.Or(c.Interval, time.Second)
}

// Rounds is how many must fail for a verdict, and how many must pass in a row to clear fewer.
func (c Check) Rounds() int { return cmp.Or(c.Failures, 3) }

// Label is what messages call the check. It leaves out a URL's query, which may hold a token.
func (c Check) Label() string {
	if u, err := url.Parse(c.Address()); err == nil && c.Name == "" {
		return (&url.URL{Scheme: u.Scheme, Host: u.Host, Path: u.Path}).String()
	}
	return cmp.Or(c.Name, "a check")
}

// For returns the check as it is asked while a release is compared with a previous one.
func (c Check) For(release, previous int) Check {
	for _, text := range []*string{&c.URL, &c.Prometheus.Address, &c.Prometheus.Query} {
		*text = fillPlaceholders(*text, release, previous)
	}
	return c
}

// Key changes whenever the check does.
func (c Check) Key() string {
	text, _ := json.Marshal(c) // Its numbers are finite.
	sum := sha256.Sum256(text)
	return hex.EncodeToString(sum[:8])
}

// NewRecipient returns the first of the spec's checks that would send a secret to an address to which before did not send it.
func (s Spec) NewRecipient(before Spec) (Check, bool) {
	for _, c := range s.Rollout.Checks {
		known := func(old Check) bool {
			return old.Authorization == c.Authorization && old.URL == c.URL && old.Prometheus.Address == c.Prometheus.Address
		}
		if c.Authorization != "" && !slices.ContainsFunc(before.Rollout.Checks, known) {
			return c, true
		}
	}
	return Check{}, false
}

// problem returns the first of the check's keys, with its dot, whose value makes no sense, and why.
func (c Check) problem(earlier []Check) (key, want string) {
	const longestName, mostFailures = 63, 1000
	p, addressKey := c.Prometheus, ".url"
	if c.IsQuery() {
		addressKey = ".prometheus.address"
	} else if c == (Check{URL: c.URL}) {
		addressKey = ""
	}
	switch {
	case c.IsQuery() == (c.URL != ""):
		return "", "want a URL, or else prometheus with an address and a query"
	case checkProblem(c.Address()) != "":
		return addressKey, checkProblem(c.Address())
	case len(c.Name) > longestName || strings.ContainsFunc(c.Name, func(r rune) bool { return !unicode.IsPrint(r) }):
		return ".name", "want one line of up to 63 bytes"
	case c.Name != "" && slices.ContainsFunc(earlier, func(other Check) bool { return other.Name == c.Name }):
		return ".name", "another check has this name"
	case c.Interval != 0 && (c.Interval < 100*time.Millisecond || c.Interval > 24*time.Hour):
		return ".interval", "want 100ms to 24h"
	case c.Failures < 0 || c.Failures > mostFailures:
		return ".failures", "want 1 to 1000"
	case c.Authorization != "" && envProblem(c.Authorization, "") != "":
		return ".authorization", "want the name of a secret, and not its value"
	case c.Authorization != "" && hostOf(c.For(2, 1).Address()) != hostOf(c.For(4, 3).Address()):
		return addressKey, "want a host with no placeholder, since it is sent a secret"
	case !c.IsQuery():
		return "", ""
	case strings.TrimSpace(p.Query) == "" || len(p.Query) > maxCheckBytes:
		return ".prometheus.query", "want a query of at most " + Bytes(maxCheckBytes).String()
	case placeholderProblem(p.Query) != "":
		return ".prometheus.query", placeholderProblem(p.Query)
	case !p.Min.Set && !p.Max.Set:
		return ".prometheus", "want min, max or both"
	case p.Min.Set && p.Max.Set && p.Min.Value > p.Max.Value:
		return ".prometheus.max", "want at least min"
	}
	return "", ""
}

// CheckDoubt counts the rounds of a check that has failed, and has not passed often enough since. It is saved for the next leader.
type CheckDoubt struct {
	// Key is the check's, and Pardons the rollout's.
	Key     string `json:"key"`
	Pardons int    `json:"pardons,omitempty"`
	// Failure describes the last round that failed.
	Failure string `json:"failure"`
	Failed  int    `json:"failed"`
	Passed  int    `json:"passed,omitempty"`
	// Counted is when the last round that failed or passed was answered.
	Counted time.Time `json:"counted"`
}

// CheckStatus is what a check has last said of the release that is rolling out.
type CheckStatus struct {
	Name  string     `json:"name"`
	State CheckState `json:"state"`
	// Detail has the value, or says why there is none.
	Detail string `json:"detail,omitempty"`
	// Failed counts towards Failures, which is a verdict.
	Failed   int `json:"failed,omitempty"`
	Failures int `json:"failures"`
}

// CheckState sums up a check.
type CheckState string

// The states of a check.
const (
	CheckUnasked CheckState = "Unasked"
	CheckPassing CheckState = "Passing"
	CheckFailing CheckState = "Failing"
	// CheckUnknown means that its monitor fails, or has no data.
	CheckUnknown CheckState = "Unknown"
)
