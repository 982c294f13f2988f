package guest

import (
	"fmt"
	"net/http"
	"strings"
	"time"

	"sluice.dev/sluice/internal/node/app"
	"sluice.dev/sluice/internal/node/guest/wire"
)

func putRequest(w *wire.Writer, q *app.Request) *wire.Writer {
	fields := make([]string, 0, 2*len(q.Header))
	for name, values := range q.Header {
		if strings.HasPrefix(name, http.TrailerPrefix) {
			continue
		}
		for _, value := range values {
			fields = append(fields, name, value)
		}
	}
	w.Text(q.Method).Flag(q.TLS).Text(q.Host).Text(q.Target.RequestURI()).Text(q.RemoteAddr).Texts(fields).Bytes(q.Body)
	if q.Routed {
		w.Flag(true)
	}
	return w
}

// head begins an answer. Its fields are names and values in turn.
type head struct {
	status int
	fields []string
}

// takeHead writes nothing yet, so that an event without a transaction can still run again.
func (e *event) takeHead(f *wire.Frame) error {
	status, fields := int(f.Uint()), f.Texts()
	switch err := f.Finish(); {
	case err != nil:
		return err
	case e.Answer == nil, len(fields)%2 != 0:
		return wire.ErrMalformed
	case status != 0 && (status < http.StatusOK || status > 999):
		return fmt.Errorf("an answer cannot have the status %d", status)
	}
	e.head = &head{status, fields}
	e.hasHead.Store(true)
	return nil
}

// bodyPatience is how long an answer's body may go on once its client has left, since a repeat of the request may come for it.
const bodyPatience = 500 * time.Millisecond

// endIfBodyLasts is for a request whose client has left. A body that never ends would hold its cell until limits.handler.
func (r *Runtime) endIfBodyLasts(e *event) {
	for {
		hadHead := e.hasHead.Load()
		select {
		case <-e.done:
			return
		case <-time.After(bodyPatience):
		}
		if hadHead {
			r.change(func() { e.breakOff(app.ErrUnwanted) })
		}
	}
}

// writeHead sets the answer's header, and its status unless that is zero. A field replaces the one that the event "admit" has set, unless both can hold.
func (e *event) writeHead() {
	if e.head == nil || e.answering {
		return
	}
	e.answering = true
	header, status, fields := e.Answer.Header(), e.head.status, e.head.fields
	for i := 0; i < len(fields); i += 2 {
		if fields[i] = http.CanonicalHeaderKey(fields[i]); fields[i] != "Set-Cookie" && fields[i] != "Vary" {
			delete(header, fields[i])
		}
	}
	for i := 0; i < len(fields); i += 2 {
		header[fields[i]] = append(header[fields[i]], fields[i+1])
	}
	if status != 0 {
		e.Answer.WriteHeader(status)
	}
}

func (e *event) takeBody(f *wire.Frame) error {
	part := f.Bytes()
	if err := f.Finish(); err != nil {
		return err
	}
	return e.writeBody(part)
}

func (e *event) writeBody(part []byte) error {
	if e.writeHead(); !e.answering {
		return wire.ErrMalformed
	}
	_, err := e.Answer.Write(part)
	return err
}
