package nodelog

import (
	"context"
	"slices"
	"sync"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/codec"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/lane"
	"sluice.dev/sluice/internal/protocol/lease"
)

// Mark gives ranges to an heir. It follows their last commits, and takes effect when it is saved,
// whatever their leases say. It must stay in the log until they name the heir, or a will does.
type Mark struct {
	// Heir has the release that is the ranges' floor from now on.
	Heir lease.Node
	// Ranges has the epoch that ends for each, and the age that it had reached.
	Ranges []Age
	// ForWill says that the heir may carry the tails. A fencer of protocol 6 would then have them applied twice, so
	// the mark's batch gets a format that such a fencer refuses. It is not read back.
	ForWill bool
}

// markTag stands where an entry has its range, and is no range.
const markTag keyspace.Range = 1 << 63

func (m Mark) append(b []byte) []byte {
	if m.ForWill {
		b[0] = record.WillFormat
	}
	b = codec.AppendBytes(codec.AppendBytes(codec.AppendInt(b, uint64(markTag)), m.Heir.Name), m.Heir.Addr)
	// Safeguard: the floor in a mark.
	b = codec.AppendInt(codec.AppendInt(b, m.Heir.Release), len(m.Ranges))
	for _, a := range m.Ranges {
		b = a.append(b)
	}
	return b
}

// readMark reads what follows a markTag.
func readMark(r *codec.Reader) Mark {
	m := Mark{Heir: lease.Node{Name: string(r.Bytes()), Addr: string(r.Bytes()), Release: int(r.Int())}}
	r.Require(m.Heir.Name != "")
	for range r.Count() {
		m.Ranges = append(m.Ranges, readAge(r))
	}
	return m
}

// Mark queues m after all that has been appended, and returns the number of the slot that it will be in.
func (w *Writer) Mark(m Mark) uint64 { return w.add(m.append, lane.Urgent) }

// ExpectMark opens the connections that a mark will need. A writer that saves in lanes has none for its own
// slots, and with a handshake that short cut is no shorter than the lane. It asks for slots that are yet to be written.
func (w *Writer) ExpectMark(ctx context.Context) {
	w.mu.Lock()
	inLanes, next := w.bestRide(w.store.Clock.Now(), nil) != nil, w.next+uint64(len(w.queue))
	w.mu.Unlock()
	if !inLanes {
		return
	}
	var reads sync.WaitGroup
	for slot := next; slot < next+mostShortCuts; slot++ {
		reads.Go(func() {
			if body, err := w.store.Bucket.Open(bucket.WarmingWrites(ctx), SlotKey(w.node, slot), 0, 0); err == nil {
				_ = body.Close() // Only the connection is wanted.
			}
		})
	}
	reads.Wait()
}

// Marks lists the marks that are still in the log. Their leases may have moved.
func (r *Remains) Marks() []Mark { return r.marks }

// Heir returns the node to which a mark has given the range of l, which names the fenced node.
func (r *Remains) Heir(l lease.Lease) (lease.Node, bool) {
	for _, m := range r.marks {
		// Safeguard: the epoch in a mark.
		if slices.ContainsFunc(m.Ranges, func(a Age) bool { return a.Range == l.Range && a.Epoch == l.Epoch }) {
			return m.Heir, true
		}
	}
	return lease.Node{}, false
}
