package sealed

import (
	"context"
	"crypto/rand"
	"errors"
	"net/http"
	"path/filepath"
	"strings"
	"sync/atomic"
	"time"

	"sluice.dev/sluice/internal/protocol/host"
)

// longestTwin ends the twin of a caller that hangs.
const longestTwin = time.Minute

var errTwinDone = errors.New("its caller has finished")

// twins serves a process's port. It passes calls to the process, or to its twin: see host.StartTwin.
type twins struct {
	// life is the process's own.
	life context.Context
	spec Spec
	own  *relay
	// place has a value while a twin runs, since a process has only one at a time.
	place   chan struct{}
	present atomic.Pointer[relay]
}

func (t *twins) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	switch twin := t.present.Load(); {
	case r.URL.Path == t.own.prefix+host.TwinPath:
		t.lend(w, r)
	case twin != nil && strings.HasPrefix(r.URL.Path, twin.prefix+"/"):
		twin.ServeHTTP(w, r)
	case strings.HasPrefix(r.URL.Path, t.own.prefix+host.TwinPath):
		http.Error(w, "the twin has ended", http.StatusBadGateway)
	default:
		t.own.ServeHTTP(w, r)
	}
}

// lend runs a twin for as long as the call lasts.
func (t *twins) lend(w http.ResponseWriter, r *http.Request) {
	select {
	case t.place <- struct{}{}:
		defer func() { <-t.place }()
	case <-r.Context().Done():
		return
	}
	ctx, cancel := context.WithTimeout(t.life, longestTwin)
	defer cancel()
	spec, suffix := t.spec, host.TwinPath+"/"+rand.Text()
	spec.Home, spec.Port = filepath.Join(spec.Home, "twin"), nil
	twin, err := start(ctx, spec, t.own.prefix+suffix)
	if err != nil {
		http.Error(w, "no twin has started: "+err.Error(), http.StatusBadGateway)
		return
	}
	defer twin.End(errTwinDone)
	t.present.Store(twin.calls)
	defer t.present.Store(nil)
	w.Header().Set(host.TwinHeader, suffix)
	if http.NewResponseController(w).Flush() != nil {
		return
	}
	select {
	case <-r.Context().Done():
	case <-twin.done:
	}
}

// close returns once no twin is left. The process's life must have ended.
func (t *twins) close() { t.place <- struct{}{} }
