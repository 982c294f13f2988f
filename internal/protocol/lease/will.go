package lease

import (
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/codec"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/protocol/keyspace"
)

// WillProtocol is the first in which processes resolve wills.
const WillProtocol = 7

// CarriedSlot is the slot under which an heir's log has the commits that it has inherited. No other commit is ever in it.
const CarriedSlot = 0

// MostWills is the most by which a stored lease may lag. Each costs a reader one round trip.
const MostWills = 16

// MostWilled is the most ranges in a will. Roles of protocol 7 refuse a record of over cluster.DataCap, and could then resolve none of its leases.
const MostWilled = 1 << 14

// NodeKey is where a node's record is stored.
func NodeKey(node string) string { return "nodes/" + node }

// Will says, in a node's record, who has the ranges that it held. Their stored leases may go on naming the node.
// A node makes one at most, and it never changes or leaves the record.
type Will struct {
	Heir   Node    `json:"heir"`
	Ranges Tenures `json:"ranges"`
}

// Tenure is an epoch of a range that has ended, and the age that the range had reached.
type Tenure struct {
	Epoch uint64
	Age   time.Duration
}

// Tenures has those that a will ends.
type Tenures map[keyspace.Range]Tenure

// MarshalText takes about ten bytes for a range, since a node may have thousands.
func (t Tenures) MarshalText() ([]byte, error) {
	var data []byte
	var last keyspace.Range
	for _, span := range slices.Sorted(maps.Keys(t)) {
		data = codec.AppendInt(codec.AppendInt(codec.AppendInt(data, uint64(span-last)), t[span].Epoch), int64(t[span].Age))
		last = span
	}
	return base64.RawStdEncoding.AppendEncode(nil, data), nil
}

// UnmarshalText undoes MarshalText.
func (t *Tenures) UnmarshalText(text []byte) error {
	data, err := base64.RawStdEncoding.AppendDecode(nil, text)
	if err != nil {
		return err
	}
	*t = Tenures{}
	var span keyspace.Range
	reader := codec.NewReader(data)
	for reader.More() {
		span += keyspace.Range(reader.Uint())
		(*t)[span] = Tenure{reader.Uint(), time.Duration(reader.Int())}
	}
	return reader.Finish()
}

// Ends reports whether the will, which may be nil, gives away the range of a lease that names its maker.
func (w *Will) Ends(l Lease) bool {
	if w == nil {
		return false
	}
	tenure, listed := w.Ranges[l.Range]
	// Safeguard: the epoch in a will.
	return listed && tenure.Epoch == l.Epoch
}

// Apply returns what a lease has become that the will Ends. It keeps the stored lease's revision and ETag, so it can be swapped.
func (w *Will) Apply(stored Record) (Record, error) {
	next, err := stored.Value.Grant(w.Heir)
	if err != nil {
		return stored, fmt.Errorf("%w: %s does not fit the will in %s: %w", record.ErrDamaged, Key(next.Range), NodeKey(next.Holder.Name), err)
	}
	// Safeguard: a will that resets the position.
	next.LogFrom, next.Age, next.Wills = CarriedSlot, w.Ranges[next.Range].Age, stored.Value.Wills+1
	// Safeguard: the floor in a will.
	stored.Value = next
	return stored, nil
}

// Reader reads many leases, and each holder's record only once. So it may miss any will that is made after its first use.
// Its calls should all have one context, since they share reads.
type Reader struct {
	store record.Store

	mu    sync.Mutex
	wills map[string]*willRead
}

type willRead struct {
	done chan struct{}
	will *Will
	err  error
}

// NewReader makes no request.
func NewReader(s record.Store) *Reader { return &Reader{store: s, wills: map[string]*willRead{}} }

// resolve applies the wills of a lease's holder, of that node's heir, and so on. Each raises the epoch, so this ends.
func (r *Reader) resolve(ctx context.Context, found Record) (Record, error) {
	for found.Value.Holder.Name != "" && !found.Value.Split {
		will, err := r.willOf(ctx, found.Value.Holder.Name)
		if isUnreadable(err) { // The lease stays the node's own, and its fencer refuses it as damaged.
			return found, nil
		}
		if err != nil || !will.Ends(found.Value) {
			return found, err
		}
		if found, err = will.Apply(found); err != nil {
			return found, err
		}
	}
	return found, nil
}

func isUnreadable(err error) bool {
	return errors.Is(err, bucket.ErrNotFound) || errors.Is(err, record.ErrDamaged)
}

// Unreadable returns the holders of some leases, which r has read, whose records are missing or corrupt. Each may have made a will.
func (r *Reader) Unreadable(found []Record) (nodes []string) {
	for _, l := range found {
		r.mu.Lock()
		read := r.wills[l.Value.Holder.Name]
		r.mu.Unlock()
		if read == nil {
			continue
		}
		if <-read.done; isUnreadable(read.err) {
			nodes = append(nodes, l.Value.Holder.Name)
		}
	}
	return nodes
}

func (r *Reader) willOf(ctx context.Context, node string) (*Will, error) {
	r.mu.Lock()
	read, begun := r.wills[node]
	if !begun {
		read = &willRead{done: make(chan struct{})}
		r.wills[node] = read
	}
	r.mu.Unlock()
	if !begun {
		read.will, read.err = ReadWill(ctx, r.store, node)
		close(read.done)
	}
	<-read.done
	return read.will, read.err
}

// ReadWill returns nil if a node has made none.
func ReadWill(ctx context.Context, s record.Store, node string) (*Will, error) {
	found, err := record.Read[struct {
		Will *Will `json:"will"`
	}](ctx, s, NodeKey(node))
	return found.Value.Will, err
}
