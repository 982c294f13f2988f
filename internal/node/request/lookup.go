package request

import (
	"bytes"
	"context"
	"errors"
	"net/http"
	"slices"
	"time"

	"sluice.dev/sluice/internal/base/codec"
	"sluice.dev/sluice/internal/node/celldb/answerdb"
	"sluice.dev/sluice/internal/node/kernel"
	"sluice.dev/sluice/internal/node/reply"
	"sluice.dev/sluice/internal/node/sched"
	"sluice.dev/sluice/internal/protocol/link"
)

const (
	// wholeBytes is the part of link.MaxKeyRecordBytes that whole answers may take. Others are carried in brief.
	wholeBytes = 32 << 10
	// followTime is how long a request that follows a redirect may take to look its key up.
	followTime = time.Minute

	errKeyCrowded = kernel.Refusal("too many callers have used this Idempotency-Key for a slow upload to tell whether it is a repeat")
)

// keyRecord is one record under a key.
type keyRecord struct {
	answerdb.Answer
	// carried says that a look found it during the request's upload. It holds for the request, though it may have ended since.
	carried bool
}

// LookUpKey answers a link.KeyLook. It only reads, and its answer is for the gateway alone: App.Admit has not seen the request.
func LookUpKey(ctx context.Context, k *kernel.Live, r *link.Request) *link.Response {
	if r.IsBehind() {
		nothing := kernel.Job[bool]{Blind: true, Run: func(*kernel.Call) (bool, error) { return true, nil }}
		if _, _, err := kernel.Commit(ctx, k, sched.Request, r.Cell, nothing); err != nil && !errors.As(err, new(kernel.FencedError)) {
			return kernel.OutcomeOf(err)
		}
	}
	q := &Attempt{Request: r, program: k.Program, key: key{stem: stemOf(r.Header.Get(keyHeader))}}
	records, proof, err := kernel.Read(ctx, k, sched.Request, r.Cell, kernel.ReadJob[[]byte]{Job: kernel.Job[[]byte]{Run: q.look}})
	if err == nil {
		err = kernel.Prove(ctx, proof)
	}
	if err != nil {
		return kernel.OutcomeOf(err)
	}
	return &link.Response{Outcome: link.Answered, Status: http.StatusOK, Body: records}
}

func (q *Attempt) look(c *kernel.Call) (encoded []byte, _ error) {
	records, err := q.recordsOf(c, func([]byte) bool { return true })
	if err != nil {
		return nil, err
	}
	// answered has the names that have a record with a status. An older one of that name says no more, or says what a purge has erased.
	answered, seen := map[string]bool{}, map[string]bool{}
	for _, record := range records {
		a, err := reply.DecodeKeyed(record.Record)
		name := string(record.ID)
		switch {
		case err != nil:
			return nil, err
		case answered[name], seen[name] && a.Status == 0, !record.carried && q.overslept(a):
			continue
		case len(encoded)+len(record.Record) > wholeBytes && a.Status != 0 && !a.IsStub():
			record.Record = reply.Shortened(c.Stamp(), a).Encode()
		}
		answered[name], seen[name] = a.Status != 0, true
		encoded = appendRecord(encoded, record.Answer)
	}
	switch lost, err := c.Recall(reply.LostKeys); {
	case err != nil:
		return nil, err
	case lost != nil || q.carriesLoss():
		encoded = appendRecord(encoded, answerdb.Answer{ID: reply.LostKeys})
	}
	if len(encoded) > link.MaxKeyRecordBytes {
		return nil, errKeyCrowded
	}
	return encoded, nil
}

// recordsOf returns the wanted records under the request's key: the cell's, those that a purge has taken out, and those that it carries.
func (q *Attempt) recordsOf(c *kernel.Call, wanted func(name []byte) bool) (records []keyRecord, _ error) {
	stem := []byte(q.key.stem)
	names, err := answerdb.Of(c.DB).Names(stem, c.View.BeganAge)
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		if !wanted(name) {
			continue
		}
		record, err := answerdb.Of(c.DB).Recall(name, c.View.BeganAge)
		if err != nil {
			return nil, err
		}
		records = append(records, keyRecord{Answer: answerdb.Answer{ID: name, Record: record}})
	}
	purged, err := c.Purged(stem)
	if err != nil {
		return nil, err
	}
	carried, err := decodeRecords(q.KeyRecords())
	for i, a := range slices.Concat(purged, carried) {
		if bytes.HasPrefix(a.ID, stem) && wanted(a.ID) {
			records = append(records, keyRecord{Answer: a, carried: i >= len(purged)})
		}
	}
	return records, err
}

// carriesLoss reports whether a look has found that the cell had lost keys, of which one may have been this request's.
func (q *Attempt) carriesLoss() bool {
	carried, err := decodeRecords(q.KeyRecords())
	return err != nil || slices.ContainsFunc(carried, func(a answerdb.Answer) bool { return bytes.Equal(a.ID, reply.LostKeys) })
}

func appendRecord(encoded []byte, a answerdb.Answer) []byte {
	return codec.AppendBytes(codec.AppendBytes(encoded, a.ID), a.Record)
}

func decodeRecords(encoded []byte) (records []answerdb.Answer, _ error) {
	r := codec.NewReader(encoded)
	for r.More() {
		records = append(records, answerdb.Answer{ID: r.Bytes(), Record: r.Bytes()})
	}
	return records, r.Finish()
}

// isTooLateToFollow reports whether a slow repeat must not get its redirect. The client would send its write on as a new request,
// which carries nothing. That is safe only while a record of the key will last until then: the redirect's, which is the older, or the write's.
func (q *Attempt) isTooLateToFollow(c *kernel.Call, redirect reply.Answer, detour keyRecord, records []keyRecord) bool {
	if len(q.KeyRecords()) == 0 || redirect.Status == http.StatusSeeOther || redirect.RequestID == q.ID {
		return false
	}
	return !slices.ContainsFunc(records, func(r keyRecord) bool {
		if r.carried || reply.IsDetourName(r.ID) && !bytes.Equal(r.ID, detour.ID) {
			return false
		}
		record, _ := answerdb.Of(c.DB).Recall(r.ID, c.View.BeganAge+followTime) // After an error it is too late.
		a, err := reply.DecodeKeyed(record)
		return record != nil && err == nil && !q.overslept(a)
	})
}

// lateRepeat is what such a repeat gets. other, unless nil, is the answer of the request that the redirect led to.
func lateRepeat(by reply.Stamp, other *reply.Answer, retried bool) reply.Answer {
	const reason = "a request with this Idempotency-Key was redirected, and this repeat's upload ended too late to follow it"
	switch {
	case other == nil || other.Status == 0 || isRedirect(other.Status) && !other.LeadsOn || retried:
		return reply.Own(by, http.StatusGatewayTimeout, reason)
	case other.Status >= http.StatusBadRequest:
		return reply.Own(by, other.Status, reason)
	}
	return reply.Own(by, http.StatusConflict, reason+": its write has run")
}
