package link

import (
	"net/http"
	"time"
)

// A cell forgets a request's ID by its range's age. So a client's request says at which age it ends, and no attempt runs later.
// One counter then governs both the forgetting and the retries, whatever any machine's clocks have done.
//
// A gateway can only estimate that age. A wrong estimate is safe, but would end the retries early, or hold a record for long. So
// a node turns such a request away with the true age, and the gateway dates it again, as long as no attempt may have run.

const (
	// AgeSetback is the most that a crash sets a range's age back.
	AgeSetback = 10 * time.Second
	// ageTolerance is how wrong an estimate may be. Within it, IDLifetime covers the term.
	ageTolerance = IDLifetime - RetryWindow - AgeSetback
	// retryTolerance replaces it for a retry, which cannot be dated again. An age falls behind in each failover.
	retryTolerance = 2 * time.Minute
)

// term is when a request ends. One from a node is not dated.
type term struct {
	dated bool
	// ends is an age of the cell's range. Zero lets no attempt run, and so only asks for the age.
	ends time.Duration
}

// Date makes the request end with its retries, given its range's present age. It needs a Window, and no attempt that may have run.
func (r *Request) Date(age time.Duration) { r.term = term{true, max(age+r.TimeLeft(true), 1)} }

// AskAge is Date for a range whose age is not known.
func (r *Request) AskAge() { r.term = term{dated: true} }

// IsDated reports whether the request has a term.
func (r *Request) IsDated() bool { return r.term.dated }

// HasEnded reports whether a cell of this age may have forgotten an attempt of the request.
func (r *Request) HasEnded(age time.Duration) bool { return r.term.dated && age >= r.term.ends }

// IsMisdated reports whether a node must answer the request with TellAge, and not run it.
func (r *Request) IsMisdated(age time.Duration) bool {
	if !r.term.dated || r.HasEnded(age) {
		return r.term.dated
	}
	term := r.term.ends - age - r.extension()
	if r.Retried {
		return term > RetryWindow+retryTolerance
	}
	left := RetryWindow - r.WindowAge()
	return term > left+ageTolerance || term < left-min(ageTolerance, left/2)
}

// Lifetime is how long a cell of this age must remember the request's ID.
func (r *Request) Lifetime(age time.Duration) time.Duration {
	// Safeguard: an extended request is remembered for longer.
	lifetime := IDLifetime + r.extension()
	if r.term.dated {
		return max(lifetime, r.term.ends+AgeSetback-age)
	}
	return lifetime
}

// TellAge returns the refusal of a misdated request.
func TellAge(age time.Duration) *Response {
	return &Response{Outcome: Refused, Status: http.StatusPreconditionFailed, Reason: "the request took too long to reach its cell", age: age}
}

// ToldAge returns what TellAge was given, if that made the response.
func (r *Response) ToldAge() (age time.Duration, told bool) {
	return r.age, r.Outcome == Refused && r.Status == http.StatusPreconditionFailed
}
