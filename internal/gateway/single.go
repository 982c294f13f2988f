package gateway

import (
	"crypto/rand"
	"io"
	"mime"
	"net/http"
	"strconv"
	"strings"

	"sluice.dev/sluice/internal/protocol/sse"
)

const (
	// singleMark is what sluice/client appends to a request's Accept, to have one call of fetch be one exchange that it can see whole.
	// A field of its own would need each app's leave to cross origins.
	singleMark = ", sluice/exchange"
	// endMark comes before that, or alone. It asks for a body without a length to end in the text of headerMarkedEnd.
	endMark = ", sluice/end"
	// headerEncoding stands for the Content-Encoding of such a body. No mark may follow what fetch decodes, so the client does that.
	headerEncoding = "Sluice-Encoding"
	// headerRedirect has the status of a redirect that was sent as 200.
	headerRedirect = "Sluice-Redirect"
	// headerEmpty says that the body's one byte stands for none.
	headerEmpty = "Sluice-Empty"
)

// answerFor takes the marks off a request, and returns what its answer is written to. The caller calls end once that is whole.
func answerFor(w http.ResponseWriter, r *http.Request) (_ http.ResponseWriter, end func()) {
	end = func() {}
	if len(r.Header["Accept"]) != 1 {
		return w, end
	}
	head := r.Method == http.MethodHead
	accept, isSingle := strings.CutSuffix(r.Header["Accept"][0], singleMark)
	accept, marksEnd := strings.CutSuffix(accept, endMark)
	r.Header["Accept"][0] = accept
	if isSingle {
		single := &singleAnswer{ResponseWriter: w, head: head}
		w, end = single, single.end
	}
	if marksEnd && !head {
		marked := &markedAnswer{ResponseWriter: w, then: end}
		w, end = marked, marked.end
	}
	return w, end
}

// markedAnswer ends a body that has no length with a random text, which its header names. After "Connection: close", which
// any proxy may add, Node.js takes a body that is cut for a whole one. A stream of events has a mark of its own.
type markedAnswer struct {
	http.ResponseWriter
	mark string
	then func()
}

// Unwrap is for http.ResponseController.
func (a *markedAnswer) Unwrap() http.ResponseWriter { return a.ResponseWriter }

func (a *markedAnswer) WriteHeader(status int) {
	header := a.Header()
	canMark := hasBody(status) && header["Content-Length"] == nil && !isOfEvents(header)
	if coding := header["Content-Encoding"]; canMark && len(coding) == 1 && (coding[0] == "gzip" || coding[0] == "deflate") {
		header[headerEncoding] = coding
		header.Del("Content-Encoding")
		header.Add("Access-Control-Expose-Headers", headerEncoding)
	}
	if canMark && canBeAddedTo(header) {
		a.mark = rand.Text()
		header.Set(headerMarkedEnd, a.mark)
		header.Set("Cache-Control", "no-store") // No other client may get it in this form.
		header.Add("Access-Control-Expose-Headers", headerMarkedEnd)
	}
	a.ResponseWriter.WriteHeader(status)
}

func (a *markedAnswer) end() {
	if a.mark != "" {
		_, _ = io.WriteString(a, a.mark) // It fails only if the client has gone.
	}
	a.then()
}

func hasBody(status int) bool {
	return status != http.StatusNoContent && status != http.StatusResetContent && status != http.StatusNotModified
}

// canBeAddedTo reports whether the gateway may put bytes of its own into an answer's body.
func canBeAddedTo(answer http.Header) bool {
	return answer["Content-Length"] == nil && answer["Content-Encoding"] == nil
}

func isOfEvents(answer http.Header) bool {
	kind, _, _ := mime.ParseMediaType(answer.Get("Content-Type"))
	return kind == sse.ContentType
}

// singleAnswer works around two habits of browsers. They show a page nothing of a redirect, so it sends one as 200.
// And without TLS they may take a cut header for a whole answer with no body, so it sends no empty body.
// A length of zero would not do: a proxy may put that before the fields that are cut, or drop it as it compresses.
type singleAnswer struct {
	http.ResponseWriter
	head bool
	// held, unless zero, is the status of a header that waits for the body's first byte.
	held int
}

// Unwrap is for http.ResponseController.
func (a *singleAnswer) Unwrap() http.ResponseWriter { return a.ResponseWriter }

func (a *singleAnswer) WriteHeader(status int) {
	header := a.Header()
	switch status {
	case http.StatusMovedPermanently, http.StatusFound, http.StatusSeeOther, http.StatusTemporaryRedirect, http.StatusPermanentRedirect:
		header.Set(headerRedirect, strconv.Itoa(status))
		header.Set("Cache-Control", "no-store")                                  // No other client may get it in this form.
		header.Add("Access-Control-Expose-Headers", "Location, "+headerRedirect) // By itself this shares nothing, but a proxy may.
		status = http.StatusOK
	}
	if length := header.Get("Content-Length"); a.head || !hasBody(status) || length != "" && length != "0" || isOfEvents(header) { // A stream of events ends in a mark.
		a.ResponseWriter.WriteHeader(status)
	} else {
		a.held = status
	}
}

func (a *singleAnswer) Write(p []byte) (int, error) {
	if len(p) == 0 {
		return 0, nil
	}
	a.release()
	return a.ResponseWriter.Write(p)
}

// FlushError is for http.ResponseController.
func (a *singleAnswer) FlushError() error {
	if a.held != 0 {
		return nil
	}
	return http.NewResponseController(a.ResponseWriter).Flush()
}

func (a *singleAnswer) release() {
	if a.held != 0 {
		a.ResponseWriter.WriteHeader(a.held)
		a.held = 0
	}
}

func (a *singleAnswer) end() {
	if a.held == 0 {
		return
	}
	header := a.Header()
	for _, trailer := range header["Trailer"] { // They cannot follow a length, and fetch shows none.
		header.Del(trailer)
	}
	header.Del("Trailer")
	header.Del("Content-Encoding")
	header.Set("Content-Length", "1")
	header.Set(headerEmpty, "true")
	header.Set("Cache-Control", "no-store")
	header.Add("Access-Control-Expose-Headers", headerEmpty)
	_, _ = a.Write([]byte("\n")) // It fails only if the client has gone.
}
