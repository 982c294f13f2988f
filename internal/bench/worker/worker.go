// Package worker spreads a benchmark's traffic over load machines. Each cell
// belongs to one worker, which records and checks all its requests on one clock.
package worker

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"sync"

	"golang.org/x/sync/errgroup"

	"sluice.dev/sluice/internal/bench/check"
	"sluice.dev/sluice/internal/bench/traffic"
)

// Worker sends traffic to the notes app and keeps the record of it.
type Worker interface {
	// Clock returns the time by which the worker's record is kept.
	Clock(context.Context, struct{}) (check.Time, error)
	// Seed writes to a fleet's cells, and begins a new record of that fleet.
	Seed(context.Context, Population) (struct{}, error)
	// Start stops any traffic, and starts a load on each of the named fleets.
	Start(context.Context, map[string]traffic.Load) (struct{}, error)
	// Stop returns once all requests have ended.
	Stop(context.Context, struct{}) (struct{}, error)
	// ReadBack reads every note of every fleet.
	ReadBack(context.Context, struct{}) (struct{}, error)
	Digest(context.Context, Window) (Digest, error)
	// Verify checks the whole record of every fleet.
	Verify(context.Context, struct{}) (check.Verdict, error)
}

// Population is the cells of one fleet.
type Population struct {
	traffic.Target
	Sizes traffic.Sizes `json:"sizes"`
	// Width is how many cells a worker seeds or reads back at once.
	Width int `json:"width"`
	// Again says that the cells have been seeded before, and that their record goes on.
	Again bool `json:"again,omitempty"`
}

const (
	maxCells = 100_000_000
	maxWidth = 8000
	// fleetsAtOnce bounds how many sleeping previews a worker wakes together.
	fleetsAtOnce = 4
)

func (p Population) validate() error {
	for _, class := range p.Sizes {
		if class.Every < 1 || class.Bytes < 0 {
			return fmt.Errorf("%+v is not a class of sizes", class)
		}
	}
	if p.Cells < 1 || p.Cells > maxCells || p.Width < 1 || p.Width > maxWidth || len(p.Gateways) == 0 {
		return fmt.Errorf("a population needs a gateway, 1 to %d cells and a width of 1 to %d", maxCells, maxWidth)
	}
	return nil
}

type fleet struct {
	Population
	client *traffic.Client
}

// Local is a Worker in this process.
type Local struct {
	// life ends the traffic, which outlasts the call that starts it.
	life context.Context

	mu     sync.Mutex
	fleets map[string]fleet
	stops  []func()
}

// NewLocal returns a worker that sends traffic until life ends.
func NewLocal(life context.Context) *Local { return &Local{life: life, fleets: map[string]fleet{}} }

func (l *Local) seeded() (map[string]fleet, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.fleets) == 0 {
		return nil, errors.New("this worker has seeded nothing")
	}
	return maps.Clone(l.fleets), nil
}

// Clock implements Worker.
func (l *Local) Clock(context.Context, struct{}) (check.Time, error) { return traffic.Now(), nil }

// Seed implements Worker.
func (l *Local) Seed(ctx context.Context, p Population) (struct{}, error) {
	if err := p.validate(); err != nil {
		return struct{}{}, err
	}
	client := traffic.NewClient(p.Target)
	l.mu.Lock()
	if earlier, ok := l.fleets[p.Host]; ok && p.Again {
		client = earlier.client
	}
	defer client.Close()
	l.fleets[p.Host] = fleet{p, client}
	l.mu.Unlock()
	return struct{}{}, client.Seed(ctx, p.Sizes, p.Width)
}

// Start implements Worker.
func (l *Local) Start(_ context.Context, loads map[string]traffic.Load) (struct{}, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.stop()
	for host, load := range loads {
		f, ok := l.fleets[host]
		if !ok {
			l.stop()
			return struct{}{}, fmt.Errorf("this worker has not seeded %s", host)
		}
		stop, err := f.client.Start(l.life, load)
		if err != nil {
			l.stop()
			return struct{}{}, err
		}
		l.stops = append(l.stops, stop)
	}
	return struct{}{}, nil
}

// Stop implements Worker.
func (l *Local) Stop(context.Context, struct{}) (struct{}, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.stop()
	return struct{}{}, nil
}

func (l *Local) stop() {
	var all sync.WaitGroup
	for _, stop := range l.stops {
		all.Go(stop)
	}
	all.Wait()
	l.stops = nil
	for _, f := range l.fleets {
		f.client.Close()
	}
}

// ReadBack implements Worker.
func (l *Local) ReadBack(ctx context.Context, _ struct{}) (struct{}, error) {
	fleets, err := l.seeded()
	if err != nil {
		return struct{}{}, err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(fleetsAtOnce)
	for _, f := range fleets {
		group.Go(func() error {
			defer f.client.Close()
			if err := f.client.ReadBack(ctx, f.Sizes, f.Width); err != nil {
				return fmt.Errorf("%s: %w", f.Host, err)
			}
			return nil
		})
	}
	return struct{}{}, group.Wait()
}

// Digest implements Worker.
func (l *Local) Digest(_ context.Context, w Window) (Digest, error) {
	fleets, err := l.seeded()
	var sum Digest
	for host, f := range fleets {
		if w.Host == "" || w.Host == host {
			sum.Add(Summarize(f.client.Recent(min(w.From, w.Since)), w))
		}
	}
	return sum, err
}

// Verify implements Worker.
func (l *Local) Verify(context.Context, struct{}) (check.Verdict, error) {
	fleets, err := l.seeded()
	var sum check.Verdict
	for host, f := range fleets {
		verdict := check.Verify(f.client.Record())
		for i := range verdict.Examples {
			verdict.Examples[i].Detail += fmt.Sprintf(" [%s/%s]", host, f.client.Name(verdict.Examples[i].Cell))
		}
		sum.Add(verdict)
	}
	return sum, err
}
