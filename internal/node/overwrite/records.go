package overwrite

import (
	"bytes"
	"errors"
	"net/http"
	"slices"
	"time"

	"sluice.dev/sluice/internal/node/celldb/answerdb"
	"sluice.dev/sluice/internal/node/command"
	"sluice.dev/sluice/internal/node/kernel"
	"sluice.dev/sluice/internal/node/reply"
	"sluice.dev/sluice/internal/protocol/link"
)

// A cell's next content inherits the newest answers, up to wholeAnswerBytes and a wholeAnswerShare of the cell's limit.
// Of the rest it gets stubs, with as many bytes again of digests, so that a busy cell can still be overwritten within a transaction's memory.
const wholeAnswerBytes, wholeAnswerShare = 2 << 20, 16

// records returns what repeats are to find in a cell's next content, besides the records that this has already.
// whole is false if the cell is too damaged to tell. Any other failure ends the transaction.
func records(c *kernel.Call, next Content) (answers []answerdb.Answer, whole bool) {
	room := min(wholeAnswerBytes, c.Limits.CellBytes/wholeAnswerShare)
	digestRoom := room
	// retriable is how much longer a gateway may retry the request of a key that a purge keeps.
	var retriable time.Duration
	err := answerdb.Of(c.DB).Newest(answerdb.Moment{Age: c.View.BeganAge, Commit: c.View.Info().Commit}, func(old answerdb.Answer) {
		if sum, ok := next.Answers[string(old.ID)]; ok && (next.Travels || sum == reply.Digest(old.Record)) {
			return
		}
		old.ID = bytes.Clone(old.ID)
		a, err := reply.Decode(old.Record)
		keyed := err == nil && bytes.HasPrefix(old.ID, []byte(reply.KeyPrefix))
		switch size := int64(len(old.Record)); {
		case keyed && a.Status == 0: // It only read, and may run again.
			return
		case next.Purge != "" && !reply.IsAttemptName(old.ID): // Nothing of an answer may stay.
			// A long upload's key lasts longer, so it may be new. Any key's end is rounded up to a second.
			since := max(reply.KeyLifetime-old.Left(c.View.BeganAge), -time.Second)
			old.Record, retriable = reply.Overwritten, max(retriable, link.IDLifetime-since)
			if keyed {
				old.Record = a.Stub("")
			}
		case keyed && size <= room:
			old.Record, room = bytes.Clone(old.Record), room-size
		case keyed && int64(len(a.Digest)) <= digestRoom:
			old.Record, digestRoom = a.Stub(a.Digest), digestRoom-int64(len(a.Digest))
		case keyed:
			old.Record = a.Stub("")
		default:
			old.Record = reply.Overwritten
		}
		answers = append(answers, old)
	})
	slices.Reverse(answers) // Rising slots are the fastest to fill.
	if retriable > 0 {      // The name must stay for as long as a gateway may retry one of their requests.
		answers = append(answers, answerdb.Answer{ID: reply.AttemptName(""), Record: reply.Overwritten, Lifetime: retriable})
	}
	return answers, err == nil && !isBlind(c)
}

// isBlind reports whether a call sees nothing of its cell, which is damaged.
func isBlind(c *kernel.Call) bool { return c.DB.BeganBlank() && c.View.Info().Bytes > 0 }

// ErrKeysLost refuses an operator's command that may be a repeat.
var ErrKeysLost = command.Refuse(http.StatusConflict, errors.New(
	"damage has cost the cell its record of recent keys, so this may be a repeat, and nothing was changed: if it is none, run it without --key"))

// ErrMayHaveHadFile refuses a file of `fleet import`, whose first run looks like any other.
var ErrMayHaveHadFile = command.Refuse(http.StatusConflict, errors.New(
	"the cell is damaged, and may have had this file: put back what is damaged, or overwrite the cell with `sluice cell import --replace`"))

var errMayBeInPlace = command.Refuse(http.StatusConflict, errors.New(
	"it is damaged, and may be in place already: put back what is damaged, or have it overwritten by deleting it first, or by a new restore after `sluice backup cancel`"))

// HasLostKeys reports whether a key that the cell has no record of may have been used all the same.
func HasLostKeys(c *kernel.Call) bool {
	fence, err := c.Recall(reply.LostKeys)
	return fence != nil || (err != nil || isBlind(c)) && keysLast(c) > 0
}

// keysLast returns how much longer any key that the cell has recorded can last.
func keysLast(c *kernel.Call) time.Duration {
	if stamped := c.View.Stamped(); stamped != 0 {
		return keysLastAfter(c, stamped)
	}
	return reply.KeyLifetime
}

// keysLastAfter returns how much longer a key can last that was recorded by some Unix second.
func keysLastAfter(c *kernel.Call, second int64) time.Duration {
	return reply.KeyLifetime - max(c.Calendar.Now().Sub(time.Unix(second, 0)), 0)
}

// fences stand for the records that a damaged cell has lost, for as long as any of those could have lasted. Its keys have so much time left.
func fences(left time.Duration) []answerdb.Answer {
	lost := []answerdb.Answer{{ID: reply.LostAttempts, Record: reply.Overwritten, Lifetime: link.IDLifetime + link.Extension + link.AgeSetback}}
	if left > 0 {
		lost = append(lost, answerdb.Answer{ID: reply.LostKeys, Record: reply.Overwritten, Lifetime: left})
	}
	return lost
}
