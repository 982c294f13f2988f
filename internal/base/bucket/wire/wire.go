// Package wire is what Sluice's store and its clients add to the S3 protocol.
package wire

import (
	"fmt"
	"strconv"
	"strings"
)

// PositionHeader carries the store's Position in a reply. In a request it carries
// the latest one that the client has seen, and a store that never reached it refuses.
const PositionHeader = "Sluice-Store-Position"

// WitnessHeader has the name of the controller whose witness makes a request, once that witness has a file on its disk.
const WitnessHeader = "Sluice-Witness"

// NewWitnessHeader takes its place until then. A request with neither is not a witness's, whatever key it names.
const NewWitnessHeader = "Sluice-New-Witness"

// Multiplexing, in a reply's Upgrade header, says that the same port speaks HTTP/2.
const Multiplexing = "HTTP/2.0"

// Error codes that S3 does not have.
const (
	CodeBehind   = "StoreBehind"
	CodeDamaged  = "ObjectDamaged"
	CodeDisowned = "ClientDisowned"
	// CodeWaiting comes with a message that says for whom.
	CodeWaiting = "StoreWaiting"
)

// Paths that only the store's root key may use. No bucket's name begins with an underscore.
const (
	AdminPrefix = "/_sluice/"
	StatsPath   = AdminPrefix + "stats"
	FaultsPath  = AdminPrefix + "faults"
	KeyringPath = AdminPrefix + "keyring"
	// HaltPath is how a process that is behind keeps the others from taking writes, for a moment.
	HaltPath = AdminPrefix + "halt"
	// StandingPath returns a Standing, and AcceptPath takes an Acceptance.
	StandingPath = AdminPrefix + "standing"
	AcceptPath   = AdminPrefix + "accept"
	// RevokePath takes as its body a prefix, or a token that is sent with the root key. Either ends with a slash.
	RevokePath = AdminPrefix + "revoke"
)

// WitnessPrefix begins the keys of controllers' witnesses, and PartsPrefix those that they leave on each process of a store that has several.
// A process that starts with such a key takes no fleet's write until its witnesses have called it about the former, and so have shown their positions.
const (
	WitnessPrefix = "meta/witnesses/"
	PartsPrefix   = "meta/parts/"
)

// Position is a point in a store's history.
type Position struct {
	// Life is drawn at each start of the store. It tells the history of a restored
	// copy from the original's, even once the copy has made as many commits.
	Life uint64
	// Commit counts durable commits, over all lives.
	Commit uint64
}

func (p Position) String() string {
	return strconv.FormatUint(p.Life, 16) + "." + strconv.FormatUint(p.Commit, 10)
}

// ParsePosition is the inverse of Position.String.
func ParsePosition(text string) (Position, error) {
	lifeText, commitText, _ := strings.Cut(text, ".")
	life, lifeErr := strconv.ParseUint(lifeText, 16, 64)
	commit, commitErr := strconv.ParseUint(commitText, 10, 64)
	if lifeErr != nil || commitErr != nil {
		return Position{}, fmt.Errorf("%q is not a position in a store's history", text)
	}
	return Position{life, commit}, nil
}
