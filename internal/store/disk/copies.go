package disk

import (
	"bytes"
	"errors"
	"os"

	"github.com/cockroachdb/pebble/v2"
)

// A corrupt block hides which keys it had, so they could only be guessed to be absent. The index therefore has a second copy of all
// that cannot be worked out again, bodies aside, in mirrorSpace. The copies are written in one batch, and never share a table.

var wholeIndex = pebble.KeyRange{Start: []byte{0}, End: []byte(aboveAll)}

// tableSpans divide the index into bodies, first copies and second copies.
var tableSpans = []pebble.KeyRange{
	{Start: []byte{0}, End: []byte{inlineSpace + 1}},
	{Start: []byte{inlineSpace + 1}, End: []byte{mirrorSpace}},
	{Start: []byte{mirrorSpace}, End: []byte(aboveAll)},
}

// endTables is a pebble.SpanPolicyFunc.
func endTables(start []byte) (_ pebble.SpanPolicy, end []byte, _ error) {
	for _, span := range tableSpans {
		if bytes.Compare(start, span.End) < 0 {
			return pebble.SpanPolicy{}, span.End, nil
		}
	}
	return pebble.SpanPolicy{}, nil, nil
}

// copyOf is what precedes a key in one of the two copies.
type copyOf string

const (
	firstCopy  copyOf = ""
	secondCopy        = copyOf(rune(mirrorSpace))
)

func (c copyOf) key(key []byte) []byte { return append([]byte(c), key...) }

// under bounds an iterator to the keys with a prefix. A space's keys may be any bytes, but an object's key is UTF-8.
func (c copyOf) under(prefix []byte) *pebble.IterOptions {
	end := append(c.key(prefix), aboveAll...)
	if len(prefix) == 1 {
		end = c.key([]byte{prefix[0] + 1})
	}
	return &pebble.IterOptions{LowerBound: c.key(prefix), UpperBound: end}
}

func (g *group) set(key, value []byte) {
	g.note(g.batch.Set(key, value, nil))
	if g.mirrored {
		g.note(g.batch.Set(secondCopy.key(key), value, nil))
	}
}

func (g *group) delete(key []byte) {
	g.note(g.batch.Delete(key, nil))
	if g.mirrored {
		g.note(g.batch.Delete(secondCopy.key(key), nil))
	}
}

// eitherCopy reads the first copy, and the second if the first is corrupt.
func eitherCopy[T any](s *Store, read func(copyOf) (T, error)) (T, error) {
	s.mender.replacing.RLock()
	defer s.mender.replacing.RUnlock()
	result, err := read(firstCopy)
	if s.mirrored && isCorrupt(err) {
		s.mender.needed.Store(true)
		return read(secondCopy)
	}
	return result, err
}

// scan visits the keys with a prefix, in order. At each corrupt block it goes on in the other copy, so it sees one moment only while nothing is written.
func (s *Store) scan(index pebble.Reader, prefix []byte, visit visitor) error {
	return s.scanFrom(index, prefix, prefix, visit)
}

// scanFrom is scan that leaves out the keys below from.
func (s *Store) scanFrom(index pebble.Reader, prefix, from []byte, visit visitor) error {
	next, copies := bytes.Clone(from), [2]copyOf{firstCopy, secondCopy}
	for turn, stuck := 0, 0; ; turn++ {
		c := copies[turn%2]
		iter, err := index.NewIter(c.under(prefix))
		if err != nil {
			return err
		}
		for iter.SeekGE(c.key(next)); iter.Valid() && err == nil; iter.Next() {
			key := iter.Key()[len(c):]
			err, next, stuck = visit(key, iter.Value()), append(append(next[:0], key...), 0), 0
		}
		if failure := iter.Close(); err != nil || !isCorrupt(failure) {
			return errors.Join(err, failure)
		} else if stuck++; !s.mirrored || stuck > len(copies) {
			return failure
		}
		s.mender.needed.Store(true)
	}
}

// mirroredSpaces are in order. The summary is last, so a second copy that has it is whole.
var mirroredSpaces = []byte{lifeSpace, objectSpace, revokedSpace, summarySpace}

// mirror sets s.mirrored, after making the second copy if need be. Version 0.3.0 keeps none, and leaves one that it finds behind the first.
func (s *Store) mirror() error {
	first, firstErr := fetch(s.db, []byte{summarySpace})
	second, err := fetch(s.db, secondCopy.key([]byte{summarySpace}))
	if err == nil && (isCorrupt(firstErr) || bytes.Equal(first, second)) {
		s.mirrored = true
		return nil
	}
	if errors.Is(firstErr, os.ErrNotExist) && errors.Is(err, os.ErrNotExist) {
		s.mirrored = true // The store is new.
		return nil
	}
	err = s.copyAgain()
	s.mirrored = err == nil
	return err
}

// copyAgain need not sync. Batches reach the disk in order, and the commit that follows is synced.
func (s *Store) copyAgain() error {
	batch := s.db.NewBatch()
	defer batch.Close()
	if err := batch.DeleteRange([]byte{mirrorSpace}, []byte(aboveAll), nil); err != nil {
		return err
	}
	for _, space := range mirroredSpaces {
		err := s.scan(s.db, []byte{space}, func(key, value []byte) error {
			if batch.Len() >= groupBytes {
				if err := batch.Commit(pebble.NoSync); err != nil {
					return err
				}
				batch.Reset()
			}
			return batch.Set(secondCopy.key(key), value, nil)
		})
		if err != nil {
			return err
		}
	}
	return batch.Commit(pebble.NoSync)
}
