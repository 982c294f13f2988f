package disk

import (
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"sluice.dev/sluice/internal/base/bucket/wire"
)

// A group stops growing at either limit, which bounds the wait of its first member.
const (
	groupChanges = 1024
	groupBytes   = 4 << 20
)

// Write is a request to store an object.
type Write struct {
	Key, ETag, Metadata string
	Body                *Body
	IfAbsent            bool
	IfMatch             string
	// Writer is zero for the root key.
	Writer wire.Grant
}

// check decides a write, given the object that is there, if any.
func (w Write) check(old Object, exists bool) error {
	switch {
	case w.IfMatch != "" && !exists:
		return ErrNotFound
	case w.IfMatch != "" && w.IfMatch != "*" && w.IfMatch != old.ETag, w.IfAbsent && exists:
		return ErrPrecondition
	}
	return nil
}

// Put returns once the write, or the reason for refusing it, is durable. It consumes w.Body.
func (s *Store) Put(w Write) error {
	object := Object{Key: w.Key, Size: w.Body.size, Modified: time.Now(), ETag: w.ETag, Metadata: w.Metadata, body: w.Body.id}
	err := s.submit(w.Writer.Prefix, func(g *group) error {
		old, exists, err := s.lookUp(g.batch, w.Key)
		if err != nil {
			return err
		}
		if err := w.check(old, exists); err != nil {
			return err
		}
		growth := charge(object)
		if exists {
			growth -= charge(old)
		}
		if err := s.admit(g, w.Writer, growth); err != nil {
			return err
		}
		if exists {
			g.drop(old)
		}
		g.add(object, w.Body.inline)
		return nil
	})
	// If the sync failed, the index may name the file. The next start finds out.
	if err != nil && !errors.Is(err, errSync) {
		w.Body.Discard()
	}
	return err
}

// Delete durably removes those of the keys that exist. The writer is the prefix of its grant.
func (s *Store) Delete(writer string, keys ...string) error {
	return s.submit(writer, func(g *group) error {
		for _, key := range keys {
			old, exists, err := s.lookUp(g.batch, key)
			if err != nil {
				return err
			}
			if exists {
				g.drop(old)
				g.delete(indexKey(objectSpace, key))
			}
		}
		return nil
	})
}

// Revoke refuses every later change by the writer with this prefix, also those already on their way.
func (s *Store) Revoke(prefix string) error {
	return s.submit("", func(g *group) error {
		s.revoked.Store(prefix, struct{}{})
		g.set(indexKey(revokedSpace, prefix), nil)
		return nil
	})
}

// change is applied by the commit loop, which alone writes to the index.
type change struct {
	writer string
	apply  func(*group) error

	done chan struct{}
	err  error
	// garbage is the files that the change has left unused.
	garbage []bodyID
}

func (s *Store) submit(writer string, apply func(*group) error) error {
	c := &change{writer: writer, apply: apply, done: make(chan struct{})}
	s.changes <- c
	<-c.done
	for _, id := range c.garbage {
		s.removeFile(id)
	}
	return c.err
}

// group is the changes that share one sync.
type group struct {
	batch   *pebble.Batch
	changes []*change
	summary Summary
	usage   usage
	// mirrored is the Store's.
	mirrored bool
	// keys are those of the objects that it changes.
	keys map[string]struct{}
	// err fails the whole group.
	err    error
	synced chan struct{}
}

var errSync = errors.New("the store could not save its index")

func (s *Store) newGroup() *group {
	return &group{batch: s.db.NewIndexedBatch(), summary: s.Summary(), usage: s.usage, mirrored: s.mirrored, keys: map[string]struct{}{}, synced: make(chan struct{})}
}

func (g *group) note(err error) { g.err = errors.Join(g.err, err) }

func (g *group) add(o Object, inline []byte) {
	g.keys[o.Key] = struct{}{}
	g.summary.count(1, o)
	g.usage.count(1, o)
	g.set(indexKey(objectSpace, o.Key), o.encode())
	g.note(g.batch.Set(o.bodyKey(), inline, nil))
}

// drop frees an object's body. The caller replaces or deletes its entry.
func (g *group) drop(o Object) {
	g.keys[o.Key] = struct{}{}
	g.summary.count(-1, o)
	g.usage.count(-1, o)
	if o.inline() {
		g.note(g.batch.DeleteSized(o.bodyKey(), uint32(storedSize(o.Size)), nil))
		return
	}
	g.note(g.batch.Delete(o.bodyKey(), nil))
	current := g.changes[len(g.changes)-1]
	current.garbage = append(current.garbage, o.body)
}

// commitLoop makes a group of whatever arrived during the last sync.
func (s *Store) commitLoop() {
	for c := range s.changes {
		g := s.newGroup()
		s.join(g, c)
		for len(s.changes) > 0 && len(g.changes) < groupChanges && g.batch.Len() < groupBytes {
			s.join(g, <-s.changes)
		}
		var err error
		if !g.batch.Empty() {
			err = s.sync(g)
		}
		g.batch.Close()
		// Refusals wait too: their reason may be an earlier member of the group.
		for _, c := range g.changes {
			if err != nil {
				c.err, c.garbage = fmt.Errorf("%w: %w", errSync, err), nil
			}
			close(c.done)
		}
	}
}

func (s *Store) join(g *group, c *change) {
	g.changes = append(g.changes, c)
	if c.writer != "" && s.Revoked(c.writer) {
		c.err = ErrRevoked
	} else {
		c.err = c.apply(g)
	}
}

func (s *Store) sync(g *group) error {
	g.summary.Commit++
	life, commit := binary.BigEndian.AppendUint64(nil, s.life), binary.BigEndian.AppendUint64(nil, g.summary.Commit)
	g.set(indexKey(lifeSpace, life), commit)
	g.set([]byte{summarySpace}, g.summary.encode())
	if g.err != nil {
		return g.err
	}
	s.syncing.Store(g)
	defer close(g.synced)
	if g.err = g.batch.Commit(pebble.Sync); g.err == nil {
		summary := g.summary
		s.durable.Store(&summary)
	}
	return g.err
}

// settle waits until what the caller has just read is durable: Pebble shows a
// batch before its sync ends. An empty key stands for all keys.
func (s *Store) settle(key string) error {
	g := s.syncing.Load()
	if _, changed := g.keys[key]; changed || key == "" {
		<-g.synced
		return g.err
	}
	return nil
}
