// Package wait has the type in which each part of the planner says what it is waiting for.
//
// A Reason is a value with the facts: which node, how many cells, how much longer. The planner decides by
// whether there is one, and never by its text. The text is made only when the status is written.
package wait

import (
	"cmp"
	"fmt"
	"time"
)

// Reason is what something waits for. It is nil if there is nothing to wait for.
type Reason interface {
	// String says it to an operator, as a clause in lower case.
	String() string
}

// Text returns the words for a reason, or none if it is nil.
func Text(r Reason) string {
	if r == nil {
		return ""
	}
	return r.String()
}

// If returns a reason if a condition holds, and otherwise nil.
func If(condition bool, r Reason) Reason {
	if !condition {
		return nil
	}
	return r
}

// Several collects reasons of one kind, such as one for each node. It keeps the first and counts the rest.
type Several struct {
	First Reason
	Count int
}

// Add counts one more reason.
func (s *Several) Add(r Reason) {
	s.First = cmp.Or(s.First, r)
	s.Count++
}

// Reason returns all that were added as one, or nil if none was.
func (s Several) Reason() Reason {
	if s.Count <= 1 {
		return s.First
	}
	return s
}

func (s Several) String() string { return fmt.Sprintf("%s (and %d more)", s.First, s.Count-1) }

// Since returns the instant from which a state has lasted, or zero if it does not last. Last is what it returned in the plan before.
func Since(last, now time.Duration, lasts bool) time.Duration {
	if !lasts {
		return 0
	}
	return cmp.Or(last, now)
}
