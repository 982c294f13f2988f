package sim

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"strings"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/engine/nodelog"
	"sluice.dev/sluice/internal/engine/pack"
	"sluice.dev/sluice/internal/engine/patch"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/lease"
)

// auditedBucket checks each change of a lease as it lands.
type auditedBucket struct {
	bucket.Bucket
	sim *simulation
}

func (b *auditedBucket) Put(ctx context.Context, key string, data []byte, when bucket.Condition) (string, error) {
	if strings.HasPrefix(key, b.sim.prefix+"leases/") {
		return b.putLease(ctx, key, data, when)
	}
	if strings.HasPrefix(key, b.sim.prefix+nodelog.StateKey("")) {
		return b.putNode(ctx, key, data, when)
	}
	etag, err := b.Bucket.Put(ctx, key, data, when)
	if err == nil && key == fleet.Key(fleetName) {
		f, _ := record.Decode[fleet.Fleet](key, bucket.Object{Data: data}) // The controllers stop at a damaged one.
		b.sim.exposure.recorded(f.Value)
		b.sim.noteReleases(f.Value)
		b.sim.auditGroups(f.Value)
	}
	return etag, err
}

func (b *auditedBucket) putLease(ctx context.Context, key string, data []byte, when bucket.Condition) (string, error) {
	is, isErr := record.Decode[lease.Lease](key, bucket.Object{Data: data})
	was, wasErr := lease.Read(context.Background(), b.sim.truth(), is.Value.Range)
	etag, err := b.Bucket.Put(ctx, key, data, when)
	if b.sim.lookups.Clear(); err != nil {
		return etag, err
	}
	if errors.Is(wasErr, bucket.ErrNotFound) {
		b.sim.auditExposure(is.Value)
		return etag, nil
	}
	if err := errors.Join(wasErr, isErr); err != nil {
		b.sim.oracle.violate("%v", err)
	}
	b.sim.auditLease(b.sim.effective(was.Value), is.Value)
	return etag, nil
}

func (s *simulation) auditExposure(l lease.Lease) {
	if err := s.exposure.leased(s.floored(l), s.plightOf); err != nil {
		s.oracle.violate("%v", err)
	}
}

// auditLease checks a change that a swap or a mark has made.
func (s *simulation) auditLease(before, after lease.Lease) {
	misplaced := s.againstGroups(before, after)
	s.auditExposure(after)
	if err := errors.Join(misplaced, s.unrehearsed(before, after), s.uncompared(before, after)); err != nil {
		s.oracle.violate("%v", err)
	}
	if before.Holder != after.Holder {
		s.oracle.leaseMoved(before.Holder.Name, after.Holder.Name)
	}
	if key := lease.Key(after.Range); before.Split && !finishesSplit(before, after) ||
		after.Epoch < before.Epoch || after.Holder != before.Holder && after.Epoch == before.Epoch ||
		after.Floor < before.Floor || after.Holder.Name != "" && after.Holder.Release != after.Floor {
		s.oracle.violate("%s went from %+v to %+v", key, before, after)
	} else if after.Epoch != before.Epoch && after.Floor < s.releaseOf(before) {
		s.oracle.violate("promise 3: %s left %s, which has reached release %d, as %+v", key, before.Holder.Name, s.releaseOf(before), after)
	} else if holder := after.Holder; s.node(holder.Name) != nil && holder.Release > s.numberOf(holder.Name) {
		s.oracle.violate("promise 3: %s went to %s under the number %d, which it has not taken", key, holder.Name, holder.Release)
	}
}

// finishesSplit recognises the one change that a split lease may go through.
func finishesSplit(before, after lease.Lease) bool {
	made := before.HalvesMade
	before.HalvesMade = true
	return !made && reflect.DeepEqual(before, after)
}

// savedIDs rebuilds a cell from the store alone, as a node would after losing every other.
func (s *simulation) savedIDs(cell string) ([]uint64, error) {
	ctx, truth, hash := context.Background(), s.truth(), keyspace.HashOf(cell)
	var found lease.Record
	err := bucket.ErrNotFound
	for depth := 0; errors.Is(err, bucket.ErrNotFound) && depth <= keyspace.MaxDepth; depth++ {
		found, err = s.findLease(keyspace.At(hash, depth), hash)
	}
	if err != nil {
		return nil, err
	}
	var file []byte
	for _, p := range found.Value.Packs {
		change, err := packedChange(ctx, truth.Bucket, p, cell)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", p.Key(), err)
		}
		if change != nil {
			file = change.Apply(file)
		}
	}
	// Once its wills are applied, a lease lags one mark at most.
	for l := found.Value; l.Holder.Name != "" && l.Epoch <= found.Value.Epoch+1; {
		remains, err := nodelog.Inspect(ctx, truth, l.Holder.Name)
		if err != nil {
			return nil, err
		}
		tail, err := remains.Tail(l)
		if err != nil {
			return nil, err
		}
		for _, d := range tail {
			if d.Cell == cell {
				file = d.Apply(file)
			}
		}
		heir, _ := remains.Heir(l)
		l = lease.Lease{Range: l.Range, Epoch: l.Epoch + 1, Holder: heir, LogFrom: lease.CarriedSlot + 1}
	}
	return idsOf(file)
}

func packedChange(ctx context.Context, b bucket.Bucket, p lease.Pack, cell string) (*patch.Patch, error) {
	object, err := b.Get(ctx, p.Key())
	if err != nil {
		return nil, err
	}
	if int64(len(object.Data)) != p.Size {
		return nil, errors.New("wrong size")
	}
	index, err := pack.DecodeIndex(p, object.Data[p.Size-p.IndexSize:])
	entry, ok := index.Find(cell)
	if !ok {
		return nil, err
	}
	change, err := pack.Piece{Pack: p, Entry: entry}.Window(0, func(_ lease.Pack, b pack.Block) ([]byte, error) {
		data := object.Data[b.Offset:][:b.Length]
		return data, b.Verify(data)
	})
	return &change, err
}
