package fleet

import (
	"crypto/sha256"
	"encoding/hex"
	"net/url"
	"slices"
	"time"
)

// maxReceivers bounds the entries of notify.
const maxReceivers = 8

// Receiver is one of a fleet file's notify.
type Receiver struct {
	// URL may itself be a credential, as Slack's are.
	URL string `json:"url" yaml:"url"`
	// On is empty for every kind.
	On []string `json:"on,omitempty" yaml:"on"`
	// Format is empty for JSONFormat.
	Format string `json:"format,omitempty" yaml:"format"`
}

// The formats of a notice.
const JSONFormat, SlackFormat = "json", "slack"

// The kinds of notice.
const NoticeStart, NoticeHold, NoticeVerdict, NoticeRollback, NoticeEnd = "start", "hold", "verdict", "rollback", "end"

var noticeKinds = []string{NoticeStart, NoticeHold, NoticeVerdict, NoticeRollback, NoticeEnd}

// Wants reports whether the receiver is told of a kind.
func (r Receiver) Wants(kind string) bool { return len(r.On) == 0 || slices.Contains(r.On, kind) }

// Key stands for the URL where that must not be kept.
func (r Receiver) Key() string {
	sum := sha256.Sum256([]byte(r.URL))
	return hex.EncodeToString(sum[:8])
}

// Origin is as much of the URL as anybody may see.
func (r Receiver) Origin() string {
	u, err := url.Parse(r.URL)
	if err != nil {
		return ""
	}
	return u.Scheme + "://" + u.Host
}

// problem is as for a Check.
func (r Receiver) problem(earlier []Receiver) (key, want string) {
	switch {
	case urlProblem(r.URL) != "":
		return ".url", urlProblem(r.URL)
	case slices.ContainsFunc(earlier, func(other Receiver) bool { return other.URL == r.URL }):
		return ".url", "it is listed already"
	case len(r.On) > len(noticeKinds) || slices.ContainsFunc(r.On, func(kind string) bool { return !slices.Contains(noticeKinds, kind) }):
		return ".on", "want some of start, hold, verdict, rollback and end"
	case r.Format != "" && r.Format != JSONFormat && r.Format != SlackFormat:
		return ".format", "want json or slack"
	}
	return "", ""
}

// WithoutReceiversPaths returns the spec as a viewer sees it.
func (s Spec) WithoutReceiversPaths() Spec {
	s.Notify = slices.Clone(s.Notify)
	for i, r := range s.Notify {
		s.Notify[i].URL = r.Origin() + "/…"
	}
	return s
}

// Notice is something that receivers are told. It names no cell, since no purge can reach a receiver.
type Notice struct {
	// Seq rises within a fleet.
	Seq     uint64    `json:"seq"`
	Time    time.Time `json:"time"`
	Kind    string    `json:"kind"`
	Release int       `json:"release"`
	Message string    `json:"message"`
	// By and Provenance are the release's.
	By string `json:"by,omitempty"`
	Provenance
}

// Notices is the part of a fleet's record in which a notice is saved together with the change that it tells of.
type Notices struct {
	// Last is the Seq of the latest.
	Last uint64 `json:"last"`
	// Fresh has those that may not be in the fleet's outbox yet.
	Fresh []Notice `json:"fresh,omitempty"`
}

// Held says why a rollout waits at its stop for longer than it should. It is kept only for a fleet that has receivers.
type Held struct {
	// Gates has those that have held the rollout at Stop. Each is told of once there, however often it closes.
	Stop  string   `json:"stop"`
	Gates []string `json:"gates"`
	// Reason is that of the last of them.
	Reason string `json:"reason"`
}

// With returns what has held a rollout, once a gate holds it at a stop.
func (h Held) With(stop, gate, reason string) Held {
	if h.Stop != stop {
		h = Held{}
	}
	if slices.Contains(h.Gates, gate) {
		return h
	}
	return Held{Stop: stop, Gates: append(slices.Clone(h.Gates), gate), Reason: reason}
}
