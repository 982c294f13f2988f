package wire

import "fmt"

// Standing says what keeps one store process from serving, if anything.
type Standing struct {
	// Waiting says that it has restarted, and is not yet vouched for. Awaited names the controllers that have not called, if it knows them.
	Waiting bool     `json:"waiting,omitempty"`
	Awaited []string `json:"awaited,omitempty"`
	// Behind says that a client has seen writes which it lacks.
	Behind bool `json:"behind,omitempty"`
	// Unreadable has the keys that its index has lost. It serves nothing while there are any.
	Unreadable []Span `json:"unreadable,omitempty"`
	// Accepted is the last Acceptance.Loss.
	Accepted uint64 `json:"accepted,omitempty"`
	// RevokesSessions says that RevokePath also takes a session token. Sluice 0.6.0 leaves it out.
	RevokesSessions bool `json:"revokesSessions,omitempty"`
}

// Span is the keys from From up to To, which is not one of them. An empty To is the end.
type Span struct {
	// Of is "objects", or names a part of the store's own records.
	Of   string `json:"of"`
	From string `json:"from"`
	To   string `json:"to"`
}

func (s Span) String() string {
	if s.To == "" {
		return fmt.Sprintf("the %s from %q on", s.Of, s.From)
	}
	return fmt.Sprintf("the %s from %q up to %q", s.Of, s.From, s.To)
}

// Acceptance is a person's word for a store process. It always ends a wait for controllers.
type Acceptance struct {
	// Drop gives up the Unreadable keys.
	Drop bool `json:"drop,omitempty"`
	// Loss, unless zero, gives up all writes that the process lacks. From then on it refuses every client that it or a copy has served before.
	Loss uint64 `json:"loss,omitempty"`
}
