// Package tracing lets one request be followed from its gateway through all the work that it causes.
//
// Every app's program links this package, so it does not use the OpenTelemetry SDK. A gateway decides with the SDK which requests
// are traced, and says so in their traceparent header. A node notes their spans in a [Recorder], and its supervisor exports those with the SDK.
package tracing

import (
	"cmp"
	"encoding/binary"
	"encoding/hex"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"

	"sluice.dev/sluice/internal/protocol/logs"
)

const (
	// RequestHeader has a request's ID in its answer.
	RequestHeader = "Sluice-Request"
	// ParentHeader is that of W3C Trace Context.
	ParentHeader = "Traceparent"
	// aliasHeader has the name that a client or a proxy has given a request.
	aliasHeader  = "X-Request-Id"
	longestAlias = 128
)

// ID names a request or a span. The zero ID is none.
type ID [8]byte

// RequestID returns the name by which users know the request that has a link.Request.ID. It is a hash, because the link's ID counts a gateway's requests.
func RequestID(linkID string) (id ID) {
	if linkID != "" {
		binary.BigEndian.PutUint64(id[:], xxhash.Sum64String(linkID))
	}
	return id
}

// NewID returns the ID of a new span.
func NewID() (id ID) {
	binary.BigEndian.PutUint64(id[:], rand.Uint64()|1)
	return id
}

// String is empty for the zero ID.
func (id ID) String() string {
	if id == (ID{}) {
		return ""
	}
	return hex.EncodeToString(id[:])
}

// TraceID names a trace. The zero TraceID is none.
type TraceID [16]byte

// Parent is the span under which some work's spans go.
type Parent struct {
	Trace TraceID
	Span  ID
	// Sampled says that the trace is being recorded.
	Sampled bool
}

// ParseParent reads a traceparent. It returns the zero Parent for an invalid one, which the standard has a receiver ignore.
func ParseParent(text string) Parent {
	const length = 55
	if len(text) < length || text[2] != '-' || text[35] != '-' || text[52] != '-' {
		return Parent{}
	}
	var p Parent
	var version, flags [1]byte
	valid := decode(version[:], text[:2]) && decode(p.Trace[:], text[3:35]) && decode(p.Span[:], text[36:52]) && decode(flags[:], text[53:length])
	ends := len(text) == length || version[0] > 0 && text[length] == '-' // A later version may have more fields.
	if !valid || !ends || version[0] == 0xff || p.Trace == (TraceID{}) || p.Span == (ID{}) {
		return Parent{}
	}
	p.Sampled = flags[0]&1 != 0
	return p
}

// decode fills to from hexadecimal digits in lower case.
func decode(to []byte, digits string) bool {
	if len(digits) != 2*len(to) || digits != strings.ToLower(digits) {
		return false
	}
	_, err := hex.Decode(to, []byte(digits))
	return err == nil
}

// String returns a traceparent, or nothing for the zero Parent.
func (p Parent) String() string {
	if p == (Parent{}) {
		return ""
	}
	flags := "-00"
	if p.Sampled {
		flags = "-01"
	}
	return "00-" + hex.EncodeToString(p.Trace[:]) + "-" + p.Span.String() + flags
}

// Cause is the request that some work goes back to. The zero Cause is none.
type Cause struct {
	Request ID
	Parent
	// Alias is the request's X-Request-Id.
	Alias string
	// Hops counts the timers, letters, tasks and questions between the request and the work.
	Hops uint8
	// Rehearsed says that a rehearsal has asked for the work. It leaves no line in a log.
	Rehearsed bool
}

// mostHops ends the trace of a timer that sets itself again for ever.
const mostHops = 16

// Under returns the cause of the work that some work asks for, given the span of that work if it has one.
func (c Cause) Under(span ID) Cause {
	if c.Request == (ID{}) || c.Hops >= mostHops {
		return Cause{}
	}
	next := Cause{Request: c.Request, Parent: c.Parent, Hops: c.Hops + 1}
	next.Span = cmp.Or(span, c.Span)
	return next
}

// CauseOf returns the cause of a client's request, given its link.Request.ID and its header.
func CauseOf(linkID string, header http.Header) Cause {
	c := Cause{Request: RequestID(linkID)}
	if parents := header[ParentHeader]; len(parents) == 1 {
		c.Parent = ParseParent(parents[0])
	}
	if aliases := header[aliasHeader]; len(aliases) > 0 && len(aliases[0]) <= longestAlias {
		c.Alias = aliases[0]
	}
	return c
}

// Encode returns the cause as one node tells it to another. The cause must be from Under.
func (c Cause) Encode() string {
	return c.Request.String() + "/" + c.String() + "/" + strconv.Itoa(int(c.Hops))
}

// DecodeCause reads what Encode has written, and leaves out any part that is invalid.
func DecodeCause(text string) Cause {
	request, rest, _ := strings.Cut(text, "/")
	parent, digits, _ := strings.Cut(rest, "/")
	hops, _ := strconv.ParseUint(digits, 10, 8)
	c := Cause{Parent: ParseParent(parent), Hops: uint8(hops)}
	if !decode(c.Request[:], request) {
		c.Request = ID{}
	}
	return c
}

// AppendAttrs appends the fields by which a log's line names its cause.
func (c Cause) AppendAttrs(attrs []slog.Attr) []slog.Attr {
	if c.Request != (ID{}) {
		attrs = append(attrs, slog.String(logs.RequestKey, c.Request.String()))
	}
	if c.Trace != (TraceID{}) {
		attrs = append(attrs, slog.String(logs.TraceKey, hex.EncodeToString(c.Trace[:])))
	}
	if c.Alias != "" {
		attrs = append(attrs, slog.String(logs.AliasKey, c.Alias))
	}
	return attrs
}
