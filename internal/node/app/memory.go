package app

import "context"

// Memory has the values that an app keeps for one cell from event to event. Package sluice documents the rules, at Memo.
type Memory interface {
	// Token is for a Runtime that keeps values itself, as in another process. An event may use all that earlier events have kept
	// under the same token, and nothing else. No two cells share one. What is kept under zero must not outlast the event.
	//
	// Events on snapshots have other tokens than those that can write, and several with one token can run at once.
	Token() uint64
	// IsShared reports whether it is the readers', whose events can run at once and change no value.
	IsShared() bool
	// Context ends when no later event will get the token. Such a Runtime must then drop the values, since the cell may have been purged.
	Context() context.Context

	// Value returns the value of a key, or keeps and returns that of load. It waits while another event loads that key.
	Value(key string, load func() (any, error)) (any, error)
	// Forget drops the value of a key.
	Forget(key string)
}

// Sized is a value that knows how much memory it takes.
type Sized interface{ MemoBytes() int }
