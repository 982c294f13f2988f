package store

import (
	"cmp"
	"encoding/xml"
	"errors"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"sluice.dev/sluice/internal/base/bucket/wire"
	"sluice.dev/sluice/internal/store/disk"
)

// request is an authenticated call to the bucket.
type request struct {
	*http.Request
	query url.Values
	who   caller
	op    Op
	// key is the object's, the prefix of a listing, or the first of a batch.
	key    string
	counts Counts
}

// writer is the name by which a request's credentials can be revoked: a limited key's prefix, or the root key's session token, if it has one.
func (r *request) writer() string { return cmp.Or(r.who.Prefix, r.Header.Get("X-Amz-Security-Token")) }

// action is a request that has arrived whole and is allowed. Either it is run, or it is abandoned.
type action struct {
	run         func() (reply, error)
	abandon     func() // may be nil
	conditional bool
	// writes has the keys that it puts or deletes.
	writes []string
}

// reply is an answer that has yet to be sent. The zero value is an empty 200.
type reply struct {
	status int
	header http.Header
	length int64
	body   func(io.Writer) error
	// source is the object that body reads, if any. It must be closed.
	source *disk.Reader
}

func bytesReply(status int, contentType string, data []byte) reply {
	return reply{status: status, header: http.Header{"Content-Type": {contentType}}, length: int64(len(data)), body: func(w io.Writer) error {
		_, err := w.Write(data)
		return err
	}}
}

func document[T *failure | listing | deletion](status int, value T) (reply, error) {
	data, err := xml.Marshal(value)
	return bytesReply(status, "application/xml", append([]byte(xml.Header), data...)), err
}

func (s *server) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if !s.open.TryRLock() {
		panic(http.ErrAbortHandler)
	}
	defer s.open.RUnlock()
	arrived := time.Now()
	if r.ProtoMajor == 1 && !s.injector.current.Load().S3Like { // S3 has no HTTP/2.
		w.Header()["Upgrade"] = []string{wire.Multiplexing}
	}
	if (r.URL.Path == "/healthz" || r.URL.Path == "/readyz") && r.Header.Get("Authorization") == "" {
		s.send(w, reply{}, s.refusal())
		return
	}
	call := &request{Request: r, query: r.URL.Query(), counts: Counts{Requests: 1}}
	var err error
	if call.who, err = authenticate(r, call.query, &s.config, arrived); err == nil && s.disk.Revoked(call.writer()) {
		err = disk.ErrRevoked
	}
	switch {
	case err != nil:
		s.send(w, reply{}, err)
	case strings.HasPrefix(r.URL.Path, wire.AdminPrefix):
		answer, err := s.administer(call)
		s.send(w, answer, err)
	default:
		s.serveBucket(w, call, arrived)
	}
}

func (s *server) serveBucket(w http.ResponseWriter, r *request, arrived time.Time) {
	todo, err := s.prepare(r)
	if err == nil {
		if err = s.admit(r.Context(), todo.writes); err != nil && todo.abandon != nil {
			todo.abandon()
		}
	}
	if err != nil {
		todo = action{run: func() (reply, error) { return reply{}, err }}
	}
	series := seriesOf(r.who, r.op, r.key)
	s.counters.add(series, r.counts)
	// Its client has given up. In HTTP/1 it may only have ended its half of the connection.
	if r.ProtoMajor > 1 && r.Context().Err() != nil {
		todo.drop()
		panic(http.ErrAbortHandler)
	}
	answer, err := s.injector.perform(r, todo, arrived)
	if errors.Is(err, errSlowDown) {
		s.counters.add(series, Counts{Throttled: 1})
	}
	if answer.source != nil {
		defer answer.source.Close()
		if err == nil && answer.body != nil {
			s.counters.add(series, Counts{BytesOut: answer.length})
		}
	}
	s.send(w, answer, err)
}

// prepare routes a request and receives its body. It changes no object.
func (s *server) prepare(r *request) (action, error) {
	name, key, _ := strings.Cut(strings.TrimPrefix(r.URL.Path, "/"), "/")
	r.key, r.op = key, Op(strings.ToLower(r.Method))
	// The SDKs add this parameter to name the operation. Any other that is left names a feature.
	r.query.Del("x-id")
	var handle func(*request) (action, error)
	switch plain, whole := len(r.query) == 0, key == ""; {
	case whole && r.op == Get && r.query.Get("list-type") == "2":
		r.op, r.key, handle = List, r.query.Get("prefix"), s.listObjects
	case whole && r.Method == http.MethodPost && r.query.Has("delete"):
		r.op, handle = Delete, s.deleteObjects
	case whole && plain && (r.op == Head || r.op == Put):
		// The bucket exists, and creating it again succeeds.
		handle = func(*request) (action, error) { return action{run: func() (reply, error) { return reply{}, nil }}, nil }
	case !whole && plain && (r.op == Get || r.op == Head):
		handle = s.getObject
	case !whole && plain && r.op == Put:
		handle = s.putObject
	case !whole && plain && r.op == Delete:
		handle = s.deleteObject
	default:
		r.op = Unsupported
		return action{}, unsupported("this operation: it has PUT, GET, HEAD, DELETE, DeleteObjects and ListObjectsV2, with path-style addresses")
	}
	if name != s.config.Bucket {
		return action{}, fail(http.StatusNotFound, "NoSuchBucket", "this store's only bucket is "+s.config.Bucket)
	}
	if err := s.checkHistory(r); err != nil {
		return action{}, err
	}
	s.probation.hear(r)
	if key != "" {
		if err := checkKey(r.who, key); err != nil {
			return action{}, err
		}
	}
	return handle(r)
}

// checkHistory refuses a client that has seen commits which this store lacks. If
// that client has the root key, everyone is refused from then on, since a process
// that has just started has seen nothing. A limited key may be a preview's, and lie.
func (s *server) checkHistory(r *request) error {
	if header := r.Header.Get(wire.PositionHeader); header != "" {
		seen, err := wire.ParsePosition(header)
		if err != nil {
			return invalid(err.Error())
		}
		if !s.disk.Reached(seen) {
			refusal := fail(http.StatusServiceUnavailable, wire.CodeBehind,
				"a client has seen commit "+seen.String()+", which this store lacks: its disk was lost, or replaced by an older copy")
			if r.who == root && s.behind.CompareAndSwap(nil, refusal) {
				s.haltOthers()
				s.config.Log.Error("refusing every request until restarted on the right data", "dir", s.config.Dir, "reason", refusal.Message)
			}
			return refusal
		}
	}
	return s.refusal()
}

func (s *server) refusal() error {
	if refusal := s.behind.Load(); refusal != nil {
		return refusal
	}
	return nil
}

// send writes answer, or err if there is one.
func (s *server) send(w http.ResponseWriter, answer reply, err error) {
	var refused *failure
	if err != nil {
		refused = failureOf(err)
		if refused.Code == "InternalError" {
			s.config.Log.Error("a request failed", "error", err)
		}
		answer, _ = document(refused.status, refused) // strings always marshal
	}
	// A client must not adopt the position of a store that is behind, or may be. S3 has none to give.
	if behind := refused != nil && refused.Code == wire.CodeBehind; !behind && !s.injector.current.Load().S3Like {
		var position wire.Position // The zero one tells a client only what kind of store this is.
		if s.worthy.Load() && s.probation.over() {
			position = s.disk.Position()
		}
		w.Header()[wire.PositionHeader] = []string{position.String()}
	}
	out := &replyWriter{to: w, answer: answer}
	if answer.body != nil {
		if err := answer.body(out); err != nil && out.begun {
			panic(http.ErrAbortHandler)
		} else if err != nil {
			s.send(w, reply{}, err)
			return
		}
	}
	out.begin()
}

// replyWriter holds back the status until there are verified bytes to send.
type replyWriter struct {
	to     http.ResponseWriter
	answer reply
	begun  bool
}

func (w *replyWriter) begin() {
	if w.begun {
		return
	}
	w.begun = true
	header := w.to.Header()
	for name, values := range w.answer.header {
		header[name] = values
	}
	header["Content-Length"] = []string{strconv.FormatInt(w.answer.length, 10)}
	w.to.WriteHeader(cmp.Or(w.answer.status, http.StatusOK))
}

func (w *replyWriter) Write(data []byte) (int, error) {
	w.begin()
	return w.to.Write(data)
}
