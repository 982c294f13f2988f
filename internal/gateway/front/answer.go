package front

import (
	"bufio"
	"net/http"
	"net/textproto"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/net/http/httpguts"
)

// answer is a connection's http.ResponseWriter. It ignores the errors of out, which keeps the first and fails from then on.
type answer struct {
	conn   *conn
	header http.Header
	out    *bufio.Writer
	// timed says that the handler has set a deadline. The one before may be left on the connection until then.
	timed atomic.Bool
	framing
}

// framing is how far an answer has come, and how it will end.
type framing struct {
	status int
	// head says that the body is dropped, and last that the connection ends with it.
	head, chunked, last bool
	// left is what remains of a declared length.
	left     int64
	trailers []string
}

func (a *answer) reset(method string) {
	a.timed.Store(false)
	a.framing = framing{head: method == http.MethodHead}
}

func (a *answer) Header() http.Header { return a.header }

// SetReadDeadline and EnableFullDuplex have nothing to do, since the request has been read.
func (*answer) SetReadDeadline(time.Time) error { return nil }
func (*answer) EnableFullDuplex() error         { return nil }

func (a *answer) SetWriteDeadline(at time.Time) error {
	a.timed.Store(true)
	a.conn.writes.move(at)
	return nil
}

// Write is where out sends its bytes.
func (c *conn) Write(p []byte) (int, error) {
	if !c.answer.timed.Load() {
		c.writes.move(time.Time{})
	}
	n, err := c.raw.Write(p)
	if err != nil {
		c.gone()
	}
	return n, err
}

func allowsBody(status int) bool {
	return status != http.StatusNoContent && status != http.StatusNotModified
}

func (a *answer) WriteHeader(status int) {
	if a.status != 0 {
		return
	} else if status < http.StatusOK || status > 999 {
		panic("an answer with status " + strconv.Itoa(status))
	}
	a.status, a.last = status, a.header.Get("Connection") == "close" || a.conn.listener.isClosed()
	head := append(strconv.AppendInt(append(a.out.AvailableBuffer(), "HTTP/1.1 "...), int64(status), 10), ' ')
	if text := http.StatusText(status); text != "" {
		head = append(head, text...)
	} else {
		head = strconv.AppendInt(append(head, "status code "...), int64(status), 10)
	}
	head = append(head, newline...)

	names := make([]string, 0, 16)
	for name := range a.header {
		framing := name == "Content-Length" || name == "Transfer-Encoding" || name == "Connection"
		if !framing && (name != "Content-Type" || status != http.StatusNotModified) {
			names = append(names, name)
		}
	}
	head = a.appendFields(head, names)
	if _, dated := a.header["Date"]; !dated {
		head = append(head, dateLine()...)
	}
	_, _ = a.out.Write(append(a.appendFraming(head), newline...))
}

// appendFraming decides how the body ends, and appends the fields that say so.
func (a *answer) appendFraming(head []byte) []byte {
	// After "close", Node.js would take a body without a length that is cut for a whole one. So only a handler says that of such a body.
	if a.last && (a.header["Content-Length"] != nil || !allowsBody(a.status) || a.header.Get("Connection") == "close") {
		head = append(head, "Connection: close\r\n"...)
	}
	if !allowsBody(a.status) {
		return head
	}
	if length, err := strconv.ParseUint(a.header.Get("Content-Length"), 10, 63); err == nil {
		a.left = int64(length)
		return append(strconv.AppendUint(append(head, "Content-Length: "...), length, 10), newline...)
	}
	if a.chunked = !a.head; a.head {
		return head
	}
	for _, declared := range a.header["Trailer"] {
		for name := range strings.SplitSeq(declared, ",") {
			if name = http.CanonicalHeaderKey(textproto.TrimString(name)); httpguts.ValidTrailerHeader(name) {
				a.trailers = append(a.trailers, name)
			}
		}
	}
	return append(head, "Transfer-Encoding: chunked\r\n"...)
}

var oneLine = strings.NewReplacer("\r", " ", "\n", " ")

// appendFields appends the header's fields of those names that are valid.
func (a *answer) appendFields(to []byte, names []string) []byte {
	slices.Sort(names)
	for _, name := range names {
		if httpguts.ValidHeaderFieldName(name) {
			for _, value := range a.header[name] {
				to = append(append(append(to, name...), ": "...), textproto.TrimString(oneLine.Replace(value))...)
				to = append(to, newline...)
			}
		}
	}
	return to
}

func (a *answer) Write(p []byte) (int, error) {
	switch a.WriteHeader(http.StatusOK); {
	case len(p) == 0:
		return 0, nil
	case !allowsBody(a.status):
		return 0, http.ErrBodyNotAllowed
	case a.head:
		return len(p), nil
	case a.chunked:
		_, _ = a.out.Write(append(strconv.AppendInt(a.out.AvailableBuffer(), int64(len(p)), 16), newline...))
		n, _ := a.out.Write(p)
		_, err := a.out.Write(newline)
		return n, err
	case int64(len(p)) > a.left:
		a.last = true
		return 0, http.ErrContentLength
	}
	a.left -= int64(len(p))
	return a.out.Write(p)
}

func (a *answer) FlushError() error {
	a.WriteHeader(http.StatusOK)
	a.conn.watchNow()
	return a.out.Flush()
}

// finish sends the rest, and reports whether the connection can carry another answer.
func (a *answer) finish() bool {
	if a.WriteHeader(http.StatusOK); a.chunked {
		_, _ = a.out.Write(append(a.appendFields(append(a.out.AvailableBuffer(), "0\r\n"...), a.trailers), newline...))
	}
	if len(a.header) > mostFields {
		a.header = http.Header{}
	}
	clear(a.header)
	a.trailers = nil
	return a.out.Flush() == nil && !a.last && (a.head || a.left == 0)
}

type date struct {
	second int64
	line   string
}

var lastDate atomic.Pointer[date]

func dateLine() string {
	now, d := time.Now(), lastDate.Load()
	if d == nil || d.second != now.Unix() {
		d = &date{now.Unix(), "Date: " + now.UTC().Format(http.TimeFormat) + "\r\n"}
		lastDate.Store(d)
	}
	return d.line
}
