package reply

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"sluice.dev/sluice/internal/base/codec"
	"sluice.dev/sluice/internal/node/redact"
	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/link"
)

// OwnHeaders starts the names of the headers that only Sluice may set.
const OwnHeaders = "Sluice-"

// Stamp says who ran a request.
type Stamp struct{ Node, Release string }

// Answer is what a request is told, and what a cell records of it. A record with no status keeps no answer.
type Answer struct {
	Stamp
	Status int
	Header http.Header
	Body   []byte
	// RequestID and digest are those of the request that first used an Idempotency-Key.
	RequestID, Digest string
	// Written is when that was, in Unix seconds, or zero.
	Written int64
	// Disposable says that the request only read, and that the record stops no other attempt of it. A full cell may drop it.
	Disposable bool
	// LeadsOn says that this is the redirect of a write that was no GET or HEAD. So no GET or HEAD with its key is its repeat.
	LeadsOn bool
}

// These are how a record says Disposable and LeadsOn. They are stored among the headers.
var disposableLine, leadsOnLine = [2]string{OwnHeaders + "Disposable", ""}, [2]string{OwnHeaders + "Leads-On", ""}

// RecordBytes is about the length of the answer's record.
func (a Answer) RecordBytes() int64 {
	const besidesAnswer = 200
	bytes := besidesAnswer + len(a.Body)
	for name, values := range a.Header {
		for _, value := range values {
			bytes += len(name) + len(value)
		}
	}
	return int64(bytes)
}

// Own is a final answer that comes from Sluice, not from the app.
func Own(from Stamp, status int, reason string) Answer {
	reason = strings.Join(strings.Fields(redact.WithoutSecrets(reason)), " ")
	return Answer{Stamp: from, Status: status, Body: []byte(reason + "\n"), Header: http.Header{
		"Content-Type":           {"text/plain; charset=utf-8"},
		"X-Content-Type-Options": {"nosniff"},
		"Sluice-Error":           {strings.ToValidUTF8(reason[:min(len(reason), 500)], "")},
	}}
}

// Response uses up the answer. Another attempt of the same request gets it as if for the first time.
func (a Answer) Response(to *link.Request) *link.Response {
	// What Shortened has left of a success is for a client that repeats its key. One that expects a first answer would take it for the app's.
	if reason := a.Header.Get("Sluice-Error"); reason != "" && a.Status < http.StatusBadRequest && a.RequestID == to.ID {
		a = Own(a.Stamp, http.StatusGatewayTimeout, reason)
	}
	if a.Header == nil {
		a.Header = http.Header{}
	}
	a.Header["Sluice-Node"] = []string{a.Node}
	if a.Digest != "" && a.RequestID != to.ID {
		a.Header["Sluice-Replayed"] = []string{"true"}
	} else {
		a.Header["Sluice-Release"] = []string{a.Release}
	}
	return &link.Response{Outcome: link.Answered, Status: a.Status, Header: a.Header, Body: a.Body}
}

// ResponseUnseen is response for an answer that was given without a look at the cell, where an earlier attempt may have taken
// effect. A retry is therefore refused instead, and its gateway tells the client that the outcome is unknown.
func (a Answer) ResponseUnseen(to *link.Request) *link.Response {
	if !to.Retried {
		return a.Response(to)
	}
	reason := cmp.Or(a.Header.Get("Sluice-Error"), fmt.Sprintf("the app now rejects the request with %d", a.Status))
	return &link.Response{Outcome: link.Refused, Reason: reason + ", but an earlier attempt may have taken effect"}
}

// answerVersion 1 lacked written and commonLines.
const answerVersion = 2

// commonLines are recorded as their places, from 1, since every write logs its answer. The list is part of the stored format.
var commonLines = [][2]string{
	{"Content-Type", "application/json"},
	{"Content-Type", "application/json; charset=utf-8"},
	{"Content-Type", "text/plain; charset=utf-8"},
	{"Content-Type", "text/html; charset=utf-8"},
	{"X-Content-Type-Options", "nosniff"},
	{"Cache-Control", "no-store"},
	{"Access-Control-Allow-Origin", "*"},
}

// Encode returns the record that a cell keeps.
func (a Answer) Encode() []byte {
	record := codec.AppendInt(make([]byte, 0, 256+len(a.Body)), answerVersion)
	for _, field := range []string{a.Node, a.Release, a.RequestID, a.Digest} {
		record = codec.AppendBytes(record, field)
	}
	record = codec.AppendInt(record, a.Written)
	record = codec.AppendBytes(codec.AppendInt(record, a.Status), a.Body)
	for name, values := range a.Header {
		for _, value := range values {
			record = appendLine(record, [2]string{name, value})
		}
	}
	if a.Disposable {
		record = appendLine(record, disposableLine)
	}
	if a.LeadsOn {
		record = appendLine(record, leadsOnLine)
	}
	return record
}

func appendLine(record []byte, line [2]string) []byte {
	place := slices.Index(commonLines, line) + 1
	record = codec.AppendInt(record, place)
	if place == 0 {
		record = codec.AppendBytes(codec.AppendBytes(record, line[0]), line[1])
	}
	return record
}

// Decode reads a record of any version.
func Decode(record []byte) (Answer, error) {
	r := codec.NewReader(record)
	version := r.Uint()
	r.Require(version == 1 || version == answerVersion)
	a := Answer{Header: http.Header{}}
	for _, field := range []*string{&a.Node, &a.Release, &a.RequestID, &a.Digest} {
		*field = string(r.Bytes())
	}
	if version > 1 {
		a.Written = r.Int()
	}
	a.Status, a.Body = int(r.Int()), r.Bytes()
	for r.More() {
		switch line := readLine(r, version); line {
		case disposableLine:
			a.Disposable = true
		case leadsOnLine:
			a.LeadsOn = true
		default:
			a.Header[line[0]] = append(a.Header[line[0]], line[1])
		}
	}
	if err := r.Finish(); err != nil {
		return Answer{}, fmt.Errorf("the cell's record of this request: %w", err)
	}
	return a, nil
}

// readLine returns the name and the value of one line of a recorded header.
func readLine(r *codec.Reader, version uint64) [2]string {
	if version > 1 {
		place := r.Uint()
		if place > 0 && place <= uint64(len(commonLines)) {
			return commonLines[place-1]
		}
		r.Require(place == 0)
	}
	return [2]string{string(r.Bytes()), string(r.Bytes())}
}

// Said returns the text of a 5xx, if that is one short line of plain text, as http.Error writes it.
func (a Answer) Said() string {
	text := bytes.TrimSpace(a.Body)
	plain := strings.HasPrefix(a.Header.Get("Content-Type"), "text/plain") && a.Header.Get("Content-Encoding") == ""
	if a.Status < http.StatusInternalServerError || !plain || len(text) > control.MaxCauseBytes || bytes.ContainsRune(text, '\n') {
		return ""
	}
	return string(text)
}

// Failure is the answer to work that has failed, for a caller that is no client.
func Failure(failure error) Answer {
	return Answer{Status: http.StatusInternalServerError, Body: []byte(redact.OneLine(failure.Error()))}
}

// AllowsBody reports whether HTTP lets an answer with this status have one.
func AllowsBody(status int) bool {
	return status >= http.StatusOK && status != http.StatusNoContent && status != http.StatusNotModified
}

// IsClientError reports whether a status is 4xx.
func IsClientError(status int) bool { return status/100 == 4 }

// OverLimit is the error for a body that is too long. what is "request" or "answer".
func OverLimit(what string, limit int64) error {
	return errors.New("the " + what + "'s body is over the fleet's limit of " + strconv.FormatInt(limit, 10) + " bytes")
}

// Shortened returns the brief answer that repeats get in place of a. It keeps the status, by which a client tells whether
// its request took effect.
func Shortened(by Stamp, a Answer) Answer {
	status := a.Status
	switch {
	case a.Disposable:
		return Answer{RequestID: a.RequestID, Digest: a.Digest, Written: a.Written, Disposable: true}
	case a.Digest == "" && status < http.StatusBadRequest: // Only the gateway repeats it, for a client that expects a first answer.
		status = http.StatusGatewayTimeout
	case a.Header.Get("Sluice-Error") == "":
		status = ownFailure(status)
	}
	brief := Own(by, status, fmt.Sprintf("the request has run and got %d, but its cell had no room to keep that answer", a.Status))
	if !AllowsBody(status) {
		brief.Body = nil
	}
	brief.Stamp, brief.RequestID, brief.Digest, brief.Written, brief.LeadsOn = a.Stamp, a.RequestID, a.Digest, a.Written, a.LeadsOn
	return brief
}
