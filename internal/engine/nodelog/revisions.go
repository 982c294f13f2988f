package nodelog

import (
	"context"
	"encoding/base64"
	"errors"
	"maps"
	"reflect"
	"slices"

	"sluice.dev/sluice/internal/base/codec"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/lease"
)

// Revisions has, for each of some ranges, a revision that its lease is known to have reached.
type Revisions map[keyspace.Range]uint64

// With returns the later of each range's revisions. It changes neither map.
func (r Revisions) With(more Revisions) Revisions {
	if len(more) == 0 {
		return r
	}
	both := maps.Clone(more)
	for span, revision := range r {
		both[span] = max(both[span], revision)
	}
	return both
}

// withLeases returns a change of a node's record that drops commits, and also says which leases do without them.
func withLeases(reached Revisions, drop func(*State)) func(*State) {
	return func(s *State) {
		drop(s)
		s.Leases = s.Leases.With(reached)
	}
}

// RecordLeases saves the revisions that reached returns, for a commit that is in no log. Calls that wait together share one swap.
func (w *Writer) RecordLeases(reached func() Revisions) {
	if !w.takeTurn(w.ctx) {
		return
	}
	defer w.endTurn()
	next := w.state.Value
	if next.Leases = next.Leases.With(reached()); maps.Equal(next.Leases, w.state.Value.Leases) {
		return
	}
	if err := w.swap(w.ctx, next); err != nil {
		w.fail(err)
	}
}

// LetGo returns once every fencer is sure to find that the node may have left ranges unheld. It fails as Renumber does.
func (w *Writer) LetGo() error {
	err := w.advance(w.ctx, func(s *State) { s.LetsGo = true })
	if err != nil {
		w.fail(err)
	}
	return err
}

// MarshalText takes about four bytes for a range, since a node may have thousands.
func (r Revisions) MarshalText() ([]byte, error) {
	var data []byte
	var last keyspace.Range
	for _, span := range slices.Sorted(maps.Keys(r)) {
		data = codec.AppendInt(codec.AppendInt(data, uint64(span-last)), r[span])
		last = span
	}
	return base64.RawStdEncoding.AppendEncode(nil, data), nil
}

// UnmarshalText undoes MarshalText.
func (r *Revisions) UnmarshalText(text []byte) error {
	data, err := base64.RawStdEncoding.AppendDecode(nil, text)
	if err != nil {
		return err
	}
	*r = Revisions{}
	var span keyspace.Range
	reader := codec.NewReader(data)
	for reader.More() {
		span += keyspace.Range(reader.Uint())
		(*r)[span] = reader.Uint()
	}
	return reader.Finish()
}

// Record adds to the record of a fenced node the revisions by which leases have left it. The result is to be discarded in place of r.
func (r *Remains) Record(ctx context.Context, s record.Store, moved Revisions) (*Remains, error) {
	state, err := r.amend(ctx, s, withLeases(moved, func(*State) {}))
	amended := *r
	amended.state = state
	return &amended, err
}

// amend swaps the record until it has a change. Other fencers may be making theirs.
func (r *Remains) amend(ctx context.Context, s record.Store, change func(*State)) (record.Record[State], error) {
	for state := r.state; ; {
		next := state.Value
		change(&next)
		if reflect.DeepEqual(next, state.Value) {
			return state, nil
		}
		var err error
		if state, err = record.Swap(ctx, s, StateKey(r.node), state, next); err != nil && !errors.Is(err, record.ErrConflict) {
			return state, err
		}
	}
}

// KnowsRevisions reports whether CheckRevision is sure to notice an older lease of a range. Sluice 0.2.0 trimmed without
// saying for which revisions, and whoever deletes a whole log may not know who took its ranges.
func (r *Remains) KnowsRevisions(span keyspace.Range) bool {
	state := r.state.Value
	return !state.emptied() && !state.LetsGo && (state.Trim == 0 || state.Leases[span] > 0)
}

// PredatesRevisions reports whether the log was trimmed by Sluice 0.2.0 or earlier. Later versions set State.Saved in each trim.
func (r *Remains) PredatesRevisions() bool {
	return r.state.Value.Trim > 0 && r.state.Value.Saved == 0
}

// CheckRevision fails if the node's record knows a later revision of a lease, whose packs may have commits that this one lacks.
func (r *Remains) CheckRevision(stored lease.Record) error {
	if stored.Revision < r.state.Value.Leases[stored.Value.Range] {
		return lease.OlderCopy(stored, StateKey(r.node))
	}
	return nil
}
