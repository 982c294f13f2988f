// Package cutoff finds the gateways that reach no node while others do.
//
// Such a gateway may not reach the leader either, and the leader cannot tell a silent gateway from a dead one. So the two talk
// through the store. A gateway that reaches no node keeps rewriting a note. The leader answers with the notes whose gateways
// are alone in their trouble, and those gateways fail their readiness probes. A fault that all gateways share makes none unready,
// since a load balancer would have nowhere better to send a request.
//
// Nothing is written while every gateway reaches a node.
package cutoff

import (
	"context"
	"slices"
	"time"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/record"
)

const (
	// notesPrefix, followed by a gateway's name, holds its Note.
	notesPrefix = "meta/cut-off/"
	// answerKey holds the Spell of each note whose gateway is to be unready.
	answerKey = "meta/unready-gateways"

	// Pace is how often notes are written and read.
	Pace = 2 * time.Second
	// storePatience allows for a very slow store. A note that has stood still for as long is a dead gateway's.
	storePatience = 10 * time.Second
	// unusedAfter is longer than a client waits before it tries again.
	unusedAfter = 30 * time.Second
)

// Note says that a gateway reaches no node.
type Note struct {
	Gateway string `json:"gateway"`
	// Spell tells this trouble from the gateway's earlier ones, to which an old answer may refer.
	Spell string `json:"spell"`
	// Tried names the nodes that the gateway has just called in vain.
	Tried []string `json:"tried"`
	// Unused says that it is unready, and has had no user's request for unusedAfter.
	Unused bool `json:"unused,omitempty"`
}

// Alone returns the notes whose gateways have a fault of their own: they have tried a node that answers the leader, and of which
// some other gateway does not complain. Following has the complaints of each gateway that follows the leader.
func Alone(notes []Note, answers func(node string) bool, following map[string][]string) (alone []Note) {
	servedElsewhere := func(node string) bool {
		for gateway, unreached := range following {
			cutOff := slices.ContainsFunc(notes, func(n Note) bool { return n.Gateway == gateway })
			// Safeguard: no gateway is unready for a fault that all share.
			if !cutOff && !slices.Contains(unreached, node) {
				return answers(node)
			}
		}
		return false
	}
	for _, n := range notes {
		if slices.ContainsFunc(n.Tried, servedElsewhere) {
			alone = append(alone, n)
		}
	}
	return alone
}

// Failing returns those of the gateways in use that keep users' requests from the nodes without the leader's hearing of it:
// those that are alone, whose complaints it leaves out, and those that do not follow it.
func Failing(inUse []string, alone []Note, following map[string][]string) []string {
	return slices.DeleteFunc(slices.Clone(inUse), func(gateway string) bool {
		_, follows := following[gateway]
		return follows && !slices.ContainsFunc(alone, func(n Note) bool { return n.Gateway == gateway })
	})
}

// overwrite needs no condition: each key has one writer, which soon writes it again.
func overwrite[T any](ctx context.Context, s record.Store, key string, revision uint64, value T) error {
	data, err := record.Encode(revision, value)
	if err == nil {
		_, err = bucket.Retry(ctx, s.Clock, func(ctx context.Context) (string, error) { return s.Bucket.Put(ctx, key, data, bucket.Condition{}) })
	}
	return err
}
