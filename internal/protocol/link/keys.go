package link

import "net/http"

// A repeat's key could end in its cell while its body is still on its way. So during a slow upload a gateway sends a KeyLook now and
// then, and hands what it gets to the next one, and to the request itself. Only nodes know what those bytes mean.

// MaxKeyRecordBytes bounds them.
const MaxKeyRecordBytes = 60 << 10

// NewKeyLook asks a cell for its records of a key. An answer of 200 has those and the known ones in its Body.
func NewKeyLook(cell, key string, known []byte) *Request {
	return &Request{Cell: cell, Errand: KeyLook, Header: http.Header{"Idempotency-Key": {key}}, keyRecords: known}
}

// behindHeader marks a look that is Behind. A node of 0.6.0 ignores it.
const behindHeader = "Sluice-Behind"

// Behind has a KeyLook wait for the requests that its cell has queued, since one of them may be the first try.
func (r *Request) Behind() *Request {
	r.Header.Set(behindHeader, "true")
	return r
}

// IsBehind is for a KeyLook.
func (r *Request) IsBehind() bool { return r.Header[behindHeader] != nil }

// CarryKeyRecords has the request take along the Body of the last KeyLook's answer.
func (r *Request) CarryKeyRecords(records []byte) { r.keyRecords = records }

// KeyRecords returns what the request carries.
func (r *Request) KeyRecords() []byte { return r.keyRecords }

// WithFreeKey has a response of Moved say that the attempt had begun, and was found to be no repeat.
func (r *Response) WithFreeKey() *Response {
	r.Status = http.StatusProcessing
	return r
}

// HasFreeKey reports whether WithFreeKey made the response.
func (r *Response) HasFreeKey() bool { return r.Outcome == Moved && r.Status == http.StatusProcessing }
