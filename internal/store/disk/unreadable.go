package disk

import (
	"bytes"
	"encoding/binary"
	"errors"
	"log/slog"
	"os"
	"slices"
	"sort"

	"github.com/cockroachdb/pebble/v2/vfs"

	"sluice.dev/sluice/internal/base/bucket/wire"
)

var spaceNames = map[byte]string{lifeSpace: "history of starts", objectSpace: "objects", revokedSpace: "revoked prefixes"}

type entry struct{ key, value []byte }

// DropUnreadable writes the index of a closed store afresh, without the keys of which no copy can be read. If there are any, it first
// asks confirm, with the spans that they lie in. Such a key goes from every table, since an older one may have a value that the corrupt block had replaced.
func DropUnreadable(fs vfs.FS, dir string, log *slog.Logger, confirm func(lost []wire.Span) bool) (err error) {
	s := &Store{fs: fs, log: log}
	s.mender.dir, s.mender.options = dir, indexOptions(fs, log, &s.mender)
	s.mender.options.DisableAutomaticCompactions = true
	if s.db, err = s.openIndex(fs.PathJoin(dir, "index")); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, s.db.Close()) }()
	// The second copy counts unless its summary shows it to be missing, or behind the first.
	first, firstErr := fetch(s.db, []byte{summarySpace})
	second, secondErr := fetch(s.db, secondCopy.key([]byte{summarySpace}))
	s.mirrored = !errors.Is(secondErr, os.ErrNotExist) && (firstErr != nil || secondErr != nil || bytes.Equal(first, second))

	kept, lost, err := s.readAround()
	if err != nil || len(lost) > 0 && !confirm(lost) {
		return err
	}
	summary, err := summarize(kept)
	if err != nil {
		return err
	}
	kept = append(kept, entry{[]byte{summarySpace}, summary.encode()})
	log.Warn("writing the store's index afresh", "without", lost)
	return s.rewrite(func(visit visitor) error {
		for _, e := range kept {
			if err := visit(e.key, e.value); err != nil {
				return err
			}
		}
		return nil
	})
}

// readAround returns in order the entries that can be read, but for the summary, and the spans that may have had others.
func (s *Store) readAround() (kept []entry, lost []wire.Span, _ error) {
	for _, space := range mirroredSpaces[:len(mirroredSpaces)-1] {
		for from := []byte{space}; from != nil; {
			err := s.scanFrom(s.db, []byte{space}, from, func(key, value []byte) error {
				kept, from = append(kept, entry{bytes.Clone(key), bytes.Clone(value)}), append(bytes.Clone(key), 0)
				return nil
			})
			if err == nil {
				break
			} else if !isCorrupt(err) {
				return nil, nil, err
			}
			span := wire.Span{Of: spaceNames[space], From: string(from[1:])}
			next, end := nextReadable(from, s.canSeek), []byte{space + 1}
			if next != nil {
				span.To, end = string(next[1:]), next
			}
			survivors, err := s.survivors(from, end)
			if err != nil {
				return nil, nil, err
			}
			kept, lost, from = append(kept, survivors...), append(lost, span), next
		}
	}
	return kept, lost, nil
}

// survivors returns in order the entries of a span that no scan can cross, but that can be read one by one. Such a read
// does not need a corrupt block if a newer table has the key, or if the filter of the corrupt table rules the key out.
func (s *Store) survivors(from, to []byte) (found []entry, _ error) {
	tables, err := s.newSalvager()
	if err != nil {
		return nil, err
	}
	defer tables.close()
	keys, err := tables.keysBetween(from, to)
	if err != nil {
		return nil, err
	}
	for _, key := range keys {
		value, err := eitherCopy(s, func(c copyOf) ([]byte, error) { return fetch(s.db, c.key(key)) })
		if err == nil {
			found = append(found, entry{key, value})
		} else if !isCorrupt(err) && !errors.Is(err, os.ErrNotExist) {
			return nil, err
		}
	}
	return found, nil
}

// canSeek reports whether some copy can tell which is the first entry from a key on.
func (s *Store) canSeek(key []byte) bool {
	return slices.ContainsFunc([]copyOf{firstCopy, secondCopy}, func(c copyOf) bool {
		if c == secondCopy && !s.mirrored {
			return false
		}
		iter, err := s.db.NewIter(c.under(key[:1]))
		if err != nil {
			return false
		}
		iter.SeekGE(c.key(key))
		return iter.Close() == nil
	})
}

// nextReadable returns the first key after bad, in the same space, at which a seek works again, or nil. A corrupt block
// does not say where it ends, so this finds the longest prefix of bad that outlasts the damage, and bisects each further byte.
func nextReadable(bad []byte, canSeek func(key []byte) bool) []byte {
	const longestKey = 1026
	endOf := func(prefix []byte) []byte { return slices.Concat(prefix, []byte{0xff, 0xff}) }
	key := bad
	for !canSeek(endOf(key)) {
		if key = key[:len(key)-1]; len(key) == 0 {
			return nil
		}
	}
	for len(key) < longestKey {
		next := sort.Search(0xff, func(b int) bool {
			end := endOf(slices.Concat(key, []byte{byte(b)}))
			return bytes.Compare(end, bad) > 0 && canSeek(end)
		})
		if key = slices.Concat(key, []byte{byte(next)}); bytes.Compare(key, bad) > 0 && canSeek(key) {
			return key
		}
	}
	return endOf(key)
}

// summarize counts entries afresh.
func summarize(entries []entry) (Summary, error) {
	summary := Summary{Commit: 1}
	for _, e := range entries {
		switch {
		case e.key[0] == lifeSpace && len(e.value) == 8:
			summary.Commit = max(summary.Commit, binary.BigEndian.Uint64(e.value))
		case e.key[0] == objectSpace:
			object, err := decodeObject(string(e.key[1:]), e.value)
			if err != nil {
				return summary, err
			}
			summary.count(1, object)
		}
	}
	return summary, nil
}
