package routes

import (
	"context"
	"sync"
	"time"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/protocol/evidence"
)

// This file tells the leader how long users wait for each node. A node cannot know that: it sees neither the network, nor the time before it reads a request.

const (
	waitsPath  = "/routes/waits"
	waitsEvery = time.Second
)

// Waits has how long the requests to each node took at the gateways, by the node's name.
type Waits map[string]evidence.Histogram

// waitBook collects waits until they are taken, at a gateway and at the leader.
type waitBook struct {
	mu    sync.Mutex
	waits Waits
}

func (b *waitBook) add(node string, waits evidence.Histogram) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.waits == nil {
		b.waits = Waits{}
	}
	b.waits[node] = b.waits[node].Plus(waits)
}

func (b *waitBook) take() (waits Waits) {
	b.mu.Lock()
	defer b.mu.Unlock()
	waits, b.waits = b.waits, nil
	return waits
}

// NoteWait counts a request against the node that held its cell when it came. A preview's are left out: its code could make any host look slow.
func (v *View) NoteWait(node string, took time.Duration) {
	if node != "" && !v.Fleet().Preview {
		var one evidence.Histogram
		one[evidence.BucketOf(took)]++
		v.table.waits.add(node, one)
	}
}

func (t *Table) tellWaits(ctx context.Context) {
	for clock.Sleep(ctx, clock.System(), waitsEvery) == nil {
		if waits := t.waits.take(); len(waits) > 0 {
			t.tellLeader(waitsPath, waits)
		}
		if experiences := t.experiences.take(); len(experiences) > 0 {
			t.tellLeader(experiencesPath, experiences)
		}
	}
}

// tellLeader sends news that may be lost.
func (t *Table) tellLeader(path string, news any) {
	if leader := t.leader.Load(); leader != nil {
		ctx, cancel := context.WithTimeout(t.life, watchPatience)
		defer cancel()
		_ = rpc.Command(ctx, t.peers, *leader, path, news) // The watch reports a leader that is lost.
	}
}

func (p *Publisher) hearWaits(_ context.Context, waits Waits) error {
	for node, some := range waits {
		p.waits.add(node, some)
	}
	return nil
}

// TakeWaits returns what the gateways have told since it was last called.
func (p *Publisher) TakeWaits() Waits { return p.waits.take() }
