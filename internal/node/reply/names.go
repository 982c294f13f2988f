package reply

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"time"
)

// KeyLifetime is the promised ten minutes. They run from the first answer, which a slow store may delay.
const KeyLifetime = 10*time.Minute + time.Minute

const DigestBytes = 16

// Digest is the hash from which records' names are made, and by which repeats are recognised.
func Digest(body []byte, fields ...string) string {
	h := sha256.New()
	fmt.Fprintf(h, "%q", fields)
	h.Write(body)
	return string(h.Sum(nil)[:DigestBytes])
}

// Overwritten is recorded in place of the answer to a request whose cell has been deleted or replaced since.
var Overwritten = []byte{0}

const OverwrittenReason = "the cell was deleted or replaced after this request ran, and its answer went with it"

// AttemptName is what the answer to a request without a key is recorded under, and any request's fence.
func AttemptName(id string) []byte { return []byte(attemptPrefix + id) }

// IsAttemptName reports whether a record is of use only to a gateway's retry.
func IsAttemptName(name []byte) bool { return bytes.HasPrefix(name, []byte(attemptPrefix)) }

const attemptPrefix = "g"

// KeyPrefix begins the names of the answers to requests with an Idempotency-Key.
const KeyPrefix = "k"

// DetourMark ends the name of a redirect that wrote nothing. That does not use up its key, which a client sends on to the new URL.
const DetourMark = "/detour/"

// IsDetourName reports whether a record is such a redirect's. Only by that can a repeat reach the write that followed, so it lasts as long as its key.
func IsDetourName(name []byte) bool { return bytes.HasSuffix(name, []byte(DetourMark)) }

// A cell whose records were lost to damage has these in their place. One stands for the ids of its requests, and one for their keys.
var LostAttempts, LostKeys = []byte("lg"), []byte("lk")

// These begin the names under which an operator's commands leave their receipts.
const StatementPrefix, OverwritingPrefix = "x", "o"
