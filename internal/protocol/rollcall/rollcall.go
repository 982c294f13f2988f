// Package rollcall is how a leader hears from every node after each step, with one call to each host.
//
// The leader sends a Call to a supervisor. The supervisor asks each named node on a local socket, and each
// node works out its Answer then. Nothing is kept from one call to the next, so no answer is older than its call.
// A node that gives no answer in time is missing, and the leader asks that node for a report.
package rollcall

import (
	"encoding/base64"
	"encoding/binary"
	"errors"
	"time"

	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/evidence"
)

// Patience is how long a supervisor waits for its nodes. One that is paused delays the others' answers by this much.
const Patience = 25 * time.Millisecond

// Question is what each node is asked.
type Question struct{ LeaderEpoch, Nonce uint64 }

// Order returns the order for the report from which a node answers. It changes none of the node's settings.
func (q Question) Order(node string, knownRanges uint64) control.ReportOrder {
	return control.ReportOrder{Order: control.Order{LeaderEpoch: q.LeaderEpoch, Target: node}, Nonce: q.Nonce, KnownRanges: knownRanges}
}

// Answer is the part of a node's report that the gate reads. A missing node has the zero Answer.
type Answer struct {
	Nonce            uint64
	Release          int64
	RangesVersion    uint64
	LogLag, LeaseLag time.Duration
	// Faults counts the calls that have gone wrong since the node began. It tells the leader when there is new evidence to ask for.
	Faults [evidence.Faults]uint64
	// Troubled says that the report shows something else for which a step waits.
	Troubled bool
}

// AnswerOf returns what a report comes to. It lacks Faults.
func AnswerOf(r *control.Report) Answer {
	s := &r.Storage
	return Answer{
		Nonce: r.Nonce, Release: int64(r.Release), RangesVersion: s.RangesVersion, LogLag: s.LogLag, LeaseLag: s.LeaseLag,
		Troubled: s.Moving+s.Abandoned+s.Restoring > 0 || s.MayBeFenced || s.Damage != "",
	}
}

// Answers has one Answer for each node of a call, in order. They travel as one string, since a leader reads one for every node at every step.
type Answers []Answer

var answerBytes = binary.Size(Answer{})

// MarshalText implements encoding.TextMarshaler.
func (a Answers) MarshalText() ([]byte, error) {
	packed, err := binary.Append(nil, binary.LittleEndian, []Answer(a))
	return base64.StdEncoding.AppendEncode(nil, packed), err
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (a *Answers) UnmarshalText(text []byte) error {
	packed, err := base64.StdEncoding.AppendDecode(nil, text)
	if err != nil || len(packed)%answerBytes != 0 {
		return errors.New("a roll call's answers are garbled")
	}
	*a = make(Answers, len(packed)/answerBytes)
	_, err = binary.Decode(packed, binary.LittleEndian, []Answer(*a))
	return err
}

// Ask sends a question to one of a host's nodes. Hear then waits for the answer, for up to Patience since the call began.
type Ask func(node string, q Question) (hear func() Answer)

// Take is the supervisor's part. It asks all the nodes before it waits for any.
func Take(q Question, nodes []string, ask Ask) Answers {
	hearers := make([]func() Answer, len(nodes))
	for i, node := range nodes {
		hearers[i] = ask(node, q)
	}
	answers := make(Answers, len(nodes))
	for i, hear := range hearers {
		answers[i] = hear()
	}
	return answers
}
