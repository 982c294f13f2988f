package store

import (
	"context"
	"encoding/json"
	"encoding/xml"
	"errors"
	"fmt"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"sluice.dev/sluice/internal/base/bucket/wire"
	"sluice.dev/sluice/internal/store/disk"
)

// ending lets a person's word end one life of the store. That may cut the reply off, so the caller looks at the standing.
type ending struct {
	stop     context.CancelFunc
	accepted atomic.Pointer[wire.Acceptance]
}

func (e *ending) by(word wire.Acceptance) {
	e.accepted.Store(&word)
	e.stop()
}

func (e *ending) word() wire.Acceptance {
	if word := e.accepted.Load(); word != nil {
		return *word
	}
	return wire.Acceptance{}
}

func (s *server) standing() wire.Standing {
	standing := s.probation.standing()
	standing.Behind, standing.RevokesSessions = s.refusal() != nil, true
	return standing
}

func (s *server) accept(body []byte) error {
	var word wire.Acceptance
	if err := json.Unmarshal(body, &word); err != nil {
		return invalid(err.Error())
	}
	if word.Loss != 0 && word.Loss != s.standing().Accepted {
		s.end.by(word)
		return nil
	}
	if err := s.refusal(); err != nil || s.probation.over() {
		return err
	}
	s.config.Log.Warn("a person has vouched for this store's data", "absent", s.standing().Awaited)
	return s.probation.vouch()
}

var errEarlierClient = fail(http.StatusServiceUnavailable, wire.CodeDisowned,
	"this process has seen another history than the one that was accepted for this store, and must start again")

// refusingEarlierClients refuses only those. What they have seen was given up, and is no reason to refuse others.
// The store's own processes run on, and must still be able to halt each other.
func (s *server) refusingEarlierClients(r roll) http.Handler {
	if r.Accepted == 0 {
		return s
	}
	return http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		if seen, err := wire.ParsePosition(request.Header.Get(wire.PositionHeader)); err == nil && r.disowns(seen) && request.URL.Path != wire.HaltPath {
			refuse(w, errEarlierClient)
			return
		}
		s.ServeHTTP(w, request)
	})
}

// refuse answers without the disk.
func refuse(w http.ResponseWriter, refusal *failure) {
	w.Header().Set("Content-Type", "application/xml")
	w.WriteHeader(refusal.status)
	_ = xml.NewEncoder(w).Encode(refusal) // The client has gone.
}

// awaitDrop refuses every request until a person gives up what the index has lost, and then drops that. It also returns when ctx ends.
func awaitDrop(ctx context.Context, port *sharedPort, c Config) (word wire.Acceptance, _ error) {
	var served error
	err := disk.DropUnreadable(vfs.Default, c.Dir, c.Log, func(lost []wire.Span) bool {
		ctx, stop := context.WithCancel(ctx)
		defer stop()
		s := &stopped{config: c, lost: lost, end: ending{stop: stop}}
		s.refusal = fail(http.StatusServiceUnavailable, wire.CodeWaiting, fmt.Sprintf("the store has stopped, since both copies of a part of its index are corrupt. "+
			"It has lost some of %v. Start it on a sound copy of its disk, or give those up with `sluice store accept`", lost))
		c.Log.Error(s.refusal.Message, "dir", c.Dir)
		if c.OnServing != nil {
			c.OnServing(func() error { return errors.New("the store's index cannot be mended") })
		}
		served = serve(ctx, port.listener(), c, s)
		word = s.end.word()
		return word.Drop
	})
	return word, errors.Join(served, err)
}

// stopped is all that is served of a store whose index cannot be mended.
type stopped struct {
	config  Config
	lost    []wire.Span
	refusal *failure
	end     ending
}

func (s *stopped) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	who, err := authenticate(r, r.URL.Query(), &s.config, time.Now())
	if err != nil {
		refuse(w, failureOf(err))
		return
	}
	switch call := r.Method + " " + r.URL.Path; {
	case who == root && call == "GET "+wire.StandingPath:
		_ = json.NewEncoder(w).Encode(wire.Standing{Unreadable: s.lost}) // The client has gone.
		return
	case who == root && call == "POST "+wire.AcceptPath:
		var word wire.Acceptance
		if body, err := readDocument(r); err == nil && json.Unmarshal(body, &word) == nil && word.Drop {
			s.end.by(word)
			return
		}
	}
	refuse(w, s.refusal)
}
