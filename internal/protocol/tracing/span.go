package tracing

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"io"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"sluice.dev/sluice/internal/base/rpc"
)

// Span is a part of a node's work that has ended.
type Span struct {
	Name string `json:"name"`
	// Cause is as Cause.Encode gives it, and ID as ID.String does.
	Cause string    `json:"cause"`
	ID    string    `json:"id"`
	Began time.Time `json:"began"`
	Ended time.Time `json:"ended"`
	Cell  string    `json:"cell"`
	// Release is the number that the node's answers had.
	Release string `json:"release"`
	// Failure, unless empty, says why the work failed. It quotes no request.
	Failure string `json:"failure,omitempty"`
}

// Beside returns a new span that has the same parent and cell.
func (s Span) Beside(name string, began, ended time.Time) Span {
	s.Name, s.ID, s.Began, s.Ended, s.Failure = name, NewID().String(), began, ended, ""
	return s
}

const (
	spansPath = "/spans"
	// mostWaiting bounds the spans that the supervisor has not taken, at about 2 MiB.
	mostWaiting = 8192
	// sendEvery is how often a node sends those that it has.
	sendEvery    = 50 * time.Millisecond
	maxSpanBytes = 64 << 10
)

// Recorder keeps a node's spans until its supervisor takes them. Its zero value is off.
type Recorder struct {
	on      atomic.Bool
	dropped atomic.Uint64

	mu      sync.Mutex
	waiting []Span
}

// TurnOn is for a node whose supervisor exports spans.
func (r *Recorder) TurnOn() { r.on.Store(true) }

// Wants reports whether the spans under a parent are to be added.
func (r *Recorder) Wants(p Parent) bool { return p.Sampled && r.on.Load() }

// Add never waits. It drops the span if too many are waiting.
func (r *Recorder) Add(s Span) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.waiting) < mostWaiting {
		r.waiting = append(r.waiting, s)
	} else {
		r.dropped.Add(1)
	}
}

// Dropped counts the spans that found no room.
func (r *Recorder) Dropped() uint64 { return r.dropped.Load() }

// Forget drops the spans of purged cells.
func (r *Recorder) Forget(purged func(cell string) bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.waiting = slices.DeleteFunc(r.waiting, func(s Span) bool { return purged(s.Cell) })
}

// Mount serves Follow for the node of that name. A supervisor that follows gets the last spans when life ends.
func (r *Recorder) Mount(life context.Context, mux *http.ServeMux, node string) {
	rpc.HandleStream(mux, spansPath, func(ctx context.Context, wanted string, w io.Writer) error {
		if wanted != node { // That one has exited, and this one has its port.
			return &rpc.Error{Status: http.StatusMisdirectedRequest, Message: "this is node " + node}
		}
		r.TurnOn() // The supervisor that started the node may have exported none.
		tick := time.NewTicker(sendEvery)
		defer tick.Stop()
		for {
			select {
			case <-ctx.Done():
				return nil
			case <-life.Done():
				return r.send(w)
			case <-tick.C:
			}
			if err := r.send(w); err != nil {
				return err
			}
		}
	})
}

func (r *Recorder) send(w io.Writer) error {
	r.mu.Lock()
	spans := r.waiting
	r.waiting = nil
	r.mu.Unlock()
	var lines bytes.Buffer
	encoder := json.NewEncoder(&lines)
	for i := range spans {
		if err := encoder.Encode(&spans[i]); err != nil {
			return err
		}
	}
	_, err := lines.WriteTo(w)
	return err
}

// Follow gives take each span of the node at addr, until the node stops or ctx ends.
func Follow(ctx context.Context, client *rpc.Client, addr, node string, take func(Span)) error {
	body, err := rpc.Open(ctx, client, addr, spansPath, node)
	if err != nil {
		return err
	}
	defer body.Close()
	lines := bufio.NewScanner(body)
	lines.Buffer(make([]byte, maxSpanBytes), maxSpanBytes)
	for lines.Scan() {
		var s Span
		if err := json.Unmarshal(lines.Bytes(), &s); err != nil {
			return err
		}
		take(s)
	}
	return lines.Err()
}
