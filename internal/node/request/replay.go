package request

import (
	"bytes"
	"errors"
	"net/http"
	"net/url"
	"slices"
	"time"

	"sluice.dev/sluice/internal/node/answers"
	"sluice.dev/sluice/internal/node/celldb/answerdb"
	"sluice.dev/sluice/internal/node/kernel"
	"sluice.dev/sluice/internal/node/reply"
	"sluice.dev/sluice/internal/protocol/link"
)

// keeping is what a cell records of a request.
type keeping uint8

const (
	keepNothing keeping = iota
	// keepAnswer has every repeat get this answer.
	keepAnswer
	// keepStatus has every repeat told briefly how the request ended.
	keepStatus
	// keepKey lets a repeat run again, and refuses the key to any other request.
	keepKey
	// keepFence lets the request's other attempts run again, but not take effect: the client may have been told that it had none.
	keepFence
	// refuseRequest withholds a failure that must stand for its repeats, and that the cell has no room to record.
	refuseRequest
)

// ending is all that decides what is recorded.
type ending struct {
	method string
	status int
	// costly says that the answer is long, and that the cell is too large to keep it for a mere search.
	costly bool
	// tooLong says that the cell has no room for the answer, and full that it has none for a brief record either.
	tooLong, full bool
	// effect says that the app wrote, and that this is kept. newCell says that the cell did not exist.
	effect, newCell bool
	keyed, retried  bool
}

func (e ending) isDetour() bool { return e.keyed && !e.effect && isRedirect(e.status) }

func (e ending) keeping() keeping {
	safe := e.method == http.MethodGet || e.method == http.MethodHead || e.method == http.MethodOptions
	read := safe || e.status < http.StatusBadRequest && (e.costly || e.tooLong)
	denied := e.status == http.StatusUnauthorized || e.status == http.StatusForbidden || e.newCell && reply.IsClientError(e.status)
	mustStand := e.effect || !read && !denied
	stands := e.effect || mustStand && !e.full
	switch {
	case !e.effect && !e.keyed && !e.retried:
		return keepNothing
	case stands && e.tooLong:
		return keepStatus
	case stands:
		return keepAnswer
	case mustStand && e.keyed, e.isDetour() && e.full:
		return refuseRequest
	case e.retried:
		return keepFence
	case denied, e.full:
		return keepNothing
	}
	return keepKey
}

// past is what a cell has recorded that concerns a request.
type past struct {
	// answer, unless its status is zero, is what the request gets in place of running.
	reply.Answer
	// keyKept says that a repeat of it has left only its key, and fenced that one of its own attempts has left a fence.
	keyKept, fenced bool
	// onward says that a redirect links it to another request with its key. It may read, and the key stays the other's.
	// It may write too, unless the key is spent: then the other may be this one, with other headers.
	onward, spent bool
}

// remember records what the cell must keep of a request that has run.
func (q *Attempt) remember(c *kernel.Call, before past, a reply.Answer, effect bool) error {
	e, err := q.ending(c, a, effect)
	keep := e.keeping()
	switch {
	case err != nil, keep == keepNothing, keep == keepKey && before.keyKept, before.fenced:
		return err
	case before.onward && !effect && q.Retried, keep == keepFence && !e.isDetour():
		return q.fence(c)
	case before.onward && !effect:
		return nil
	case keep == keepFence:
		if err := q.fence(c); err != nil || before.keyKept {
			return err
		}
		a = reply.Answer{}
	case keep == refuseRequest:
		return errNoRoomForKey
	case keep == keepKey:
		a = reply.Answer{}
	}
	name, lifetime := reply.AttemptName(q.ID), q.Lifetime(c.View.BeganAge)
	if q.keyed() {
		name, lifetime = q.key.name(q.ID), keyLifetime(len(q.Body), effect)
		if e.isDetour() {
			name = append(name, q.key.digests.headers+reply.DetourMark...)
		} else if before.onward {
			name = append(name, onwardMark...)
		}
		a.RequestID, a.Digest, a.Written = q.ID, q.key.digests.encode(), max(time.Now().Unix(), q.SenderWall.Unix(), q.program.Calendar.Now().Unix())
		a.LeadsOn = (a.LeadsOn || effect && isRedirect(e.status)) && !isFetch(q.Method)
	}
	// A retry's record must stop the attempts that are still on their way.
	a.Disposable = !effect && a.Status < http.StatusBadRequest && !q.Retried
	if keep == keepStatus {
		a = reply.Shortened(c.Stamp(), a)
	}
	return answers.Remember(c, name, a, lifetime)
}

func (q *Attempt) ending(c *kernel.Call, a reply.Answer, effect bool) (ending, error) {
	cell, bytes := c.View.Info(), a.RecordBytes()
	e := ending{method: q.Method, status: a.Status, effect: effect, newCell: kernel.IsEmpty(cell), keyed: q.keyed(), retried: q.Retried}
	if effect && bytes <= answers.BriefBytes || !effect && !e.keyed && !e.retried { // Most requests end here, and the cell's room decides nothing.
		return e, nil
	}
	r, err := answers.RoomOf(c)
	if r.Tight && !effect && err == nil {
		r, err = answers.ShortenForRecords(c, r)
	}
	e.costly = len(a.Body) > answers.LongAnswerBytes && cell.Bytes+int64(len(a.Body)) > r.Limit/answers.SpareShare
	e.tooLong, e.full = !r.Holds(bytes, effect), !r.Holds(answers.BriefBytes, effect)
	return e, err
}

func (q *Attempt) fence(c *kernel.Call) error {
	return answers.Remember(c, reply.AttemptName(q.ID), reply.Answer{}, q.Lifetime(c.View.BeganAge))
}

// recall finds what this request, or another with its key, has left in the cell.
func (q *Attempt) recall(c *kernel.Call) (p past, err error) {
	if q.keyed() {
		p, err = q.recallKey(c)
		if err != nil {
			return past{}, err
		}
	}
	switch {
	case p.Status == 0: // A keyed request may have a fence, and an older program's overwrite turns keys into ids.
		p.Answer, p.fenced, err = q.read(c, reply.AttemptName(q.ID))
		p.fenced = p.fenced && p.Status == 0
	case q.Retried && p.RequestID != q.ID: // An earlier attempt may still arrive, and find the key expired.
		err = q.fence(c)
	}
	if err != nil || p.Status == 0 {
		return p, err
	}
	return p, errors.Join(q.held.Grow(int64(len(p.Body))), q.reserve(p.Answer))
}

func (q *Attempt) recallKey(c *kernel.Call) (p past, _ error) {
	records, err := q.claimed(c)
	if err != nil {
		return p, err
	}
	// other is the answer of another request with the key. detoured says that this one may have led there, by a redirect that is gone.
	// redirects says that it has, and must run to do so again.
	var other *reply.Answer
	// late says that its redirect is about to end, or has.
	var detoured, redirects, late bool
	for _, record := range records {
		_, own := q.key.claims(string(record.ID), q.ID)
		switch a, err := reply.DecodeKeyed(record.Record); {
		case err != nil:
			return p, err
		case !record.carried && q.overslept(a), bytes.HasSuffix(record.ID, []byte(onwardMark)) && !isFetch(q.Method):
		case a.LeadsOn && isFetch(q.Method):
			p.onward = true
		case reply.IsDetourName(record.ID) && (a.IsStub() || a.RequestID != q.ID && !q.repeats(a, own)):
			detoured = detoured || a.Digest == "" || q.repeats(a, own)
		case reply.IsDetourName(record.ID) && q.isTooLateToFollow(c, a, record, records):
			late = true
		case reply.IsDetourName(record.ID) && leadsBackTo(q.Request, a):
			redirects = true
		case a.IsStub() && (a.Digest == "" || q.repeats(a, own)):
			return past{Answer: reply.FromStub(c.Stamp(), a, q.Retried)}, nil
		case a.IsStub() && q.Retried: // It has no request's id, and Admit may have named another caller in the first attempt.
			return past{Answer: reply.Own(c.Stamp(), http.StatusGatewayTimeout, reply.OverwrittenReason)}, nil
		case a.RequestID != q.ID && !q.repeats(a, own):
			other = &a
		case a.Status == 0:
			p.keyKept, redirects = true, redirects || reply.IsDetourName(record.ID)
		default:
			return past{Answer: q.replayed(c, a)}, nil
		}
	}
	switch {
	case late:
		p.Answer = lateRepeat(c.Stamp(), other, q.Retried)
	case other == nil:
	case p.onward, redirects, mayHaveRedirected(*other) && isFetch(q.Method):
		p.onward, p.spent = true, true
	case detoured && other.Status != 0:
		stub, err := reply.DecodeKeyed(other.Stub(""))
		return past{Answer: reply.FromStub(c.Stamp(), stub, q.Retried)}, err
	default:
		p.Answer = answerTo(c.Stamp(), errKeyReused, p.Answer)
	}
	return p, nil
}

// mayHaveRedirected is true of a detached request's record too, which does not know its answer.
func mayHaveRedirected(a reply.Answer) bool {
	return isRedirect(a.Status) || a.Status == http.StatusGatewayTimeout
}

// claimed returns the records under the request's key that are its business: the cell's, those that a purge has taken out, and those that it carries.
func (q *Attempt) claimed(c *kernel.Call) ([]keyRecord, error) {
	return q.recordsOf(c, func(name []byte) bool {
		claims, _ := q.key.claims(string(name), q.ID)
		return claims
	})
}

// repeats reports whether the request is the same as the one whose record has its key. Only records of version 1 have no time.
func (q *Attempt) repeats(a reply.Answer, own bool) bool {
	return q.key.matches(a.Digest, own) || a.Written == 0 && matchesFirstVersion(a.Digest, q.Request)
}

// mayBeLost reports whether the cell has lost records, of which one may have been this request's.
func (q *Attempt) mayBeLost(c *kernel.Call) (lost bool, err error) {
	if q.Retried {
		_, lost, err = q.read(c, reply.LostAttempts)
	}
	if q.keyed() && !lost && err == nil {
		var record []byte
		record, err = c.Recall(reply.LostKeys)
		lost = record != nil || q.carriesLoss()
	}
	return lost, err
}

// overslept reports whether a preview has slept past the end of a key. An attempt of the same request is never so old.
// A record has the latest of the node's time, the gateway's and the cluster's, and all three must say that it is old. The cluster's jumps do not count.
func (q *Attempt) overslept(a reply.Answer) bool {
	now := q.program.Calendar.Present()
	end := now.Jumps.After(time.Unix(a.Written, 0), previewKeyLifetime)
	return q.program.Confined && a.RequestID != q.ID && a.Written != 0 && now.At.After(end) && time.Now().After(end) && (q.SenderWall.IsZero() || q.SenderWall.After(end))
}

func (q *Attempt) read(c *kernel.Call, name []byte) (_ reply.Answer, found bool, _ error) {
	record, err := answerdb.Of(c.DB).Recall(name, c.View.BeganAge)
	switch {
	case record == nil || err != nil:
		return reply.Answer{}, false, err
	case bytes.Equal(record, reply.Overwritten):
		return reply.Own(c.Stamp(), http.StatusGatewayTimeout, reply.OverwrittenReason), true, nil
	}
	a, err := reply.Decode(record)
	return a, err == nil, err
}

// errNoRoomForKey refuses a request that has failed or been redirected, since a repeat of it could not be given the same answer.
const errNoRoomForKey = kernel.Refusal("the cell is nearly full, and has no room to record the failure or redirect of another request with an Idempotency-Key")

// replayed is what the request gets for repeating the Idempotency-Key of a's. A stream is gone once its client has had it.
func (q *Attempt) replayed(c *kernel.Call, a reply.Answer) reply.Answer {
	if a.Header[link.StreamHeader] == nil || a.RequestID == q.ID {
		return a
	}
	own := reply.Own(c.Stamp(), http.StatusConflict, "the request with this Idempotency-Key took effect, and its answer was a stream, which cannot be sent again")
	own.RequestID, own.Digest = a.RequestID, a.Digest
	return own
}

// leadsBackTo reports whether a redirect is to a request's own method and path, as on another host or scheme. A record covers neither,
// so the request may be the one that follows it, and a replay would lead in a circle.
func leadsBackTo(r *link.Request, a reply.Answer) bool {
	becomesGet := a.Status == http.StatusSeeOther || a.Status < http.StatusSeeOther && r.Method == http.MethodPost
	own, err := url.ParseRequestURI(r.URI)
	return err == nil && !becomesGet && slices.ContainsFunc([]string{"Location", link.LocationHeader}, func(name string) bool {
		to, err := own.Parse(a.Header.Get(name))
		return err == nil && a.Header[name] != nil && to.Path == own.Path && to.RawQuery == own.RawQuery
	})
}
