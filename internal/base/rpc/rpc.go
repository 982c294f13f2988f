// Package rpc carries authenticated JSON calls between Sluice's processes.
package rpc

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"time"

	"sluice.dev/sluice/internal/base/direct"
)

const (
	maxMessageBytes = 64 << 20
	maxHeaderBytes  = 64 << 10
)

// ErrTooLong means that an answer is over the client's limit.
var ErrTooLong = errors.New("the answer is too long")

// Error is a server's refusal. A handler returns one to choose the status.
type Error struct {
	Status  int
	Message string
}

func (e *Error) Error() string { return e.Message }

// Client calls the servers that share its credentials.
type Client struct {
	credentials Credentials
	http        *http.Client
	answerBytes int64
}

// NewClient returns a client that keeps its connections open.
func NewClient(c Credentials) *Client { return NewClientThrough(c, direct.Dial) }

// NewClientThrough is NewClient with another way to connect.
func NewClientThrough(c Credentials, dial func(ctx context.Context, network, addr string) (net.Conn, error)) *Client {
	return &Client{credentials: c, answerBytes: maxMessageBytes, http: &http.Client{
		Transport: &http.Transport{
			DialContext:            dial,
			TLSClientConfig:        c.clientTLS(),
			TLSHandshakeTimeout:    10 * time.Second,
			MaxIdleConnsPerHost:    256,
			IdleConnTimeout:        time.Minute,
			DisableCompression:     true,
			MaxResponseHeaderBytes: maxHeaderBytes,
		},
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}}
}

// Limit returns a client on the same connections whose Calls take answers of up to so many bytes.
// Parsed, JSON can take twenty times its length, so give a server that is not trusted little.
func (c *Client) Limit(answerBytes int64) *Client {
	limited := *c
	limited.answerBytes = answerBytes
	return &limited
}

// RoundTrip sends another caller's request to one of the client's servers, and adds no credentials.
func (c *Client) RoundTrip(request *http.Request) (*http.Response, error) {
	request = request.Clone(request.Context())
	request.URL.Scheme = c.credentials.Scheme()
	return c.http.Transport.RoundTrip(request)
}

// Close drops the client's idle connections.
func (c *Client) Close() { c.http.CloseIdleConnections() }

// Do sends a request with the client's credentials and protocol version. If the server wants proof
// of the store, it gives that and sends the request again, unless its body can be read only once.
func (c *Client) Do(request *http.Request) (*http.Response, error) {
	request.URL.Scheme = c.credentials.Scheme()
	release := c.credentials.KeepAuthorized(request.Context(), request.Header, request.URL.Host)
	stateLeaderEpoch(request)
	response, err := c.doWithProof(request)
	if err != nil {
		release()
		return nil, err
	}
	response.Body = releasing(response.Body, release)
	return response, nil
}

func (c *Client) doWithProof(request *http.Request) (*http.Response, error) {
	response, err := c.http.Do(request)
	if err != nil || response.StatusCode != StatusUnproved {
		return response, err
	}
	c.credentials.Prove(request.Context(), request.URL.Host)
	again := request.Clone(request.Context())
	if request.Body != nil && request.Body != http.NoBody {
		if request.GetBody == nil {
			return response, nil
		}
		again.Body, err = request.GetBody()
	}
	if err := errors.Join(err, response.Body.Close()); err != nil {
		return nil, err
	}
	return c.http.Do(again)
}

// Stream posts body and returns the answer's, or an *Error if the server refused.
func (c *Client) Stream(ctx context.Context, addr, path string, body io.Reader) (io.ReadCloser, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+addr+path, body)
	if err != nil {
		return nil, err
	}
	response, err := c.Do(request)
	if err != nil {
		return nil, err
	}
	if err := RefusalIn(response); err != nil {
		defer response.Body.Close()
		return nil, err
	}
	return response.Body, nil
}

// RefusalIn returns an *Error, unless the response is an answer.
func RefusalIn(response *http.Response) error {
	if response.StatusCode == http.StatusOK {
		return nil
	}
	message, _ := io.ReadAll(io.LimitReader(response.Body, 4096))
	return &Error{response.StatusCode, strings.TrimSpace(string(message))}
}

func (c *Client) readAnswer(path string, body io.Reader) ([]byte, error) {
	data, err := io.ReadAll(io.LimitReader(body, c.answerBytes+1))
	if err == nil && int64(len(data)) > c.answerBytes {
		err = fmt.Errorf("%w: %s may have %d bytes", ErrTooLong, path, c.answerBytes)
	}
	return data, err
}

// Open sends in to a handler that HandleStream serves, and returns what that writes.
func Open[In any](ctx context.Context, c *Client, addr, path string, in In) (io.ReadCloser, error) {
	data, err := json.Marshal(in)
	if err != nil {
		return nil, err
	}
	return c.Stream(ctx, addr, path, bytes.NewReader(data))
}

// Call sends in and returns the answer.
func Call[Out, In any](ctx context.Context, c *Client, addr, path string, in In) (Out, error) {
	var out Out
	body, err := Open(ctx, c, addr, path, in)
	if err != nil {
		return out, err
	}
	defer body.Close()
	data, err := c.readAnswer(path, body)
	if err != nil {
		return out, err
	}
	err = json.Unmarshal(data, &out)
	return out, err
}

// Command is a Call with no answer.
func Command[In any](ctx context.Context, c *Client, addr, path string, in In) error {
	_, err := Call[struct{}](ctx, c, addr, path, in)
	return err
}

// Handle serves f at path.
func Handle[In, Out any](mux *http.ServeMux, path string, f func(context.Context, In) (Out, error)) {
	handle(mux, path, func(ctx context.Context, in In, w http.ResponseWriter) error {
		out, err := f(ctx, in)
		if err == nil {
			w.Header().Set("Content-Type", "application/json")
			_ = json.NewEncoder(w).Encode(out) // The caller sees a cut answer as an error.
		}
		return err
	})
}

// HandleStream serves f at path, and sends on each write at once, even an empty one.
// An error after the first write cuts the connection, so that the caller sees it too.
func HandleStream[In any](mux *http.ServeMux, path string, f func(context.Context, In, io.Writer) error) {
	handle(mux, path, func(ctx context.Context, in In, w http.ResponseWriter) error {
		stream := &flusher{w: w}
		err := f(ctx, in, stream)
		if err != nil && stream.begun {
			panic(http.ErrAbortHandler)
		}
		return err
	})
}

type flusher struct {
	w     http.ResponseWriter
	begun bool
}

func (f *flusher) Write(p []byte) (int, error) {
	f.begun = true
	n, err := f.w.Write(p)
	if err == nil {
		err = http.NewResponseController(f.w).Flush()
	}
	return n, err
}

func handle[In any](mux *http.ServeMux, path string, f func(context.Context, In, http.ResponseWriter) error) {
	mux.HandleFunc("POST "+path, func(w http.ResponseWriter, r *http.Request) {
		var in In
		data, err := io.ReadAll(http.MaxBytesReader(w, r.Body, maxMessageBytes))
		if err == nil {
			err = json.Unmarshal(data, &in)
		}
		if err != nil {
			err = &Error{http.StatusBadRequest, fmt.Sprintf("bad request: %v", err)}
		} else {
			err = f(r.Context(), in, w)
		}
		if err != nil {
			Fail(w, err)
		}
	})
}

// HandleCommand is Handle for a call with no answer.
func HandleCommand[In any](mux *http.ServeMux, path string, f func(context.Context, In) error) {
	Handle(mux, path, func(ctx context.Context, in In) (struct{}, error) { return struct{}{}, f(ctx, in) })
}

// Fail answers with err, which the caller gets as an *Error.
func Fail(w http.ResponseWriter, err error) {
	status := http.StatusInternalServerError
	if refusal, ok := errors.AsType[*Error](err); ok {
		status = refusal.Status
	}
	http.Error(w, err.Error(), status)
}
