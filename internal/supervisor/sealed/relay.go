package sealed

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"path"
	"strconv"
	"strings"
	"sync/atomic"

	"sluice.dev/sluice/internal/base/unixsocket"
	"sluice.dev/sluice/internal/protocol/host"
	"sluice.dev/sluice/internal/supervisor/guests"
	"sluice.dev/sluice/internal/supervisor/sandbox"
)

// relay passes a call's path and body to a sealed process, and none of its headers, which have the caller's credentials.
// It reads the whole answer before it replies, so that its count of attempts covers the whole call.
type relay struct {
	// prefix is the path under which the process takes calls.
	prefix    string
	transport *http.Transport
	watcher   *sandbox.Watcher
	// guests is set if the program is a bundle.
	guests *guests.Program
	shut   atomic.Bool
	// served says that the process has answered a call, and counted is the watcher's count at the end of the last.
	served  atomic.Bool
	counted atomic.Int64
}

func newRelay(prefix, socket string, watcher *sandbox.Watcher, bundle *guests.Program) *relay {
	return &relay{prefix: prefix, watcher: watcher, guests: bundle, transport: &http.Transport{
		DialContext: func(context.Context, string, string) (net.Conn, error) {
			conn, err := unixsocket.Dial("unix", socket)
			if err != nil {
				return nil, err
			}
			return conn, nil
		},
		DisableCompression: true,
	}}
}

func (r *relay) close() { r.transport.CloseIdleConnections() }

func (r *relay) ServeHTTP(w http.ResponseWriter, call *http.Request) {
	uri, ours := strings.CutPrefix(call.URL.RequestURI(), r.prefix+"/")
	if !ours {
		// The port was that of a node, or of another sealed process. A node's callers try again after this status.
		http.Error(w, "another process has this port now", http.StatusMisdirectedRequest)
		return
	}
	uri = "/" + uri
	var status int
	var body []byte
	err := r.shutBefore(call.Context(), uri)
	before := r.watcher.Attempts()
	if err == nil {
		status, body, err = r.pass(call.Context(), uri, call.Body)
	}
	after := r.watcher.Attempts()
	w.Header().Set(host.ReachedOutHeader, strconv.FormatInt(after-before, 10))
	w.Header().Set(host.UnaskedHeader, strconv.FormatInt(before-r.counted.Swap(after), 10))
	if err != nil {
		http.Error(w, "the sealed process gave no answer: "+err.Error(), http.StatusBadGateway)
		return
	}
	w.Header().Set("Content-Type", "application/octet-stream")
	w.WriteHeader(status)
	w.Write(body)
}

// shutBefore shuts the network, unless the call may have it. It first waits until the program has started, and has no more use for the network.
func (r *relay) shutBefore(ctx context.Context, uri string) error {
	if r.shut.Load() || strings.HasPrefix(path.Clean(uri), host.OpenPrefix) {
		return nil
	}
	if _, _, err := r.pass(ctx, host.ClosingPath, http.NoBody); err != nil {
		return err
	}
	r.watcher.Shut()
	r.shut.Store(true)
	if r.guests != nil {
		return r.guests.MarkSealed()
	}
	return nil
}

func (r *relay) pass(ctx context.Context, uri string, in io.Reader) (status int, body []byte, err error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://sealed"+uri, in)
	if err != nil {
		return 0, nil, err
	}
	response, err := r.transport.RoundTrip(request)
	if err != nil {
		return 0, nil, err
	}
	defer response.Body.Close()
	r.served.Store(true)
	body, err = io.ReadAll(io.LimitReader(response.Body, host.MaxSealedAnswerBytes+1))
	if err == nil && len(body) > host.MaxSealedAnswerBytes {
		err = fmt.Errorf("an answer may have %d MiB", host.MaxSealedAnswerBytes>>20)
	}
	return response.StatusCode, body, err
}
