package static

import (
	"container/list"
	"crypto/sha256"
	"errors"
	"time"

	"sluice.dev/sluice/internal/protocol/assets"
)

const (
	// entryBytes is about what a file or a name costs besides its text.
	entryBytes = 256
	// spareAfter is how long a file must have gone unused before it makes room for one that nobody has asked for yet.
	spareAfter = time.Minute
)

var errNoRoom = errors.New("the gateway's memory for assets is in use")

// fileID names a file by all its bytes, so deploys share the files that they have in common.
type fileID struct {
	data, gzip [sha256.Size]byte
	bytes      int64
}

func idOf(f assets.File) fileID {
	return fileID{f.Sum, sha256.Sum256(f.Gzip), int64(len(f.Data)+len(f.Gzip)) + entryBytes}
}

// Download is an answer that holds a file in memory.
type Download interface {
	// CutIfStalled ends the answer if its client does not read, and reports whether it has. It must not block.
	CutIfStalled() bool
}

// fileTable has the files that are in memory, or have room kept for them. It does no I/O, and has no lock.
// All but the largest of those that are being sent must fit in room, and the others have what is left.
type fileTable struct {
	room, used int64
	byID       map[fileID]*slot
	// held has the slots with downloads, and idle all others, the least recently used first.
	held map[*slot]struct{}
	idle list.List
}

type slot struct {
	id fileID
	// file is nil until it has been read.
	file      *assets.File
	downloads map[Download]struct{}
	place     *list.Element
	lastUse   time.Time
}

func newFileTable(room int64) *fileTable {
	return &fileTable{room: room, byID: map[fileID]*slot{}, held: map[*slot]struct{}{}}
}

// hold keeps a file, or room for it, until release. If room is short, it cuts the downloads that have stalled.
func (t *fileTable) hold(id fileID, d Download) (*slot, error) {
	s := t.byID[id]
	if s == nil {
		if !t.canHold(id) {
			t.cutStalled()
		}
		if !t.canHold(id) {
			return nil, errNoRoom
		}
		s = t.add(id)
		defer t.trim()
	} else if s.place != nil {
		t.idle.Remove(s.place)
	}
	if s.downloads == nil {
		s.downloads = map[Download]struct{}{}
	}
	s.place, s.downloads[d], t.held[s] = nil, struct{}{}, struct{}{}
	return s, nil
}

func (t *fileTable) canHold(id fileID) bool {
	sum, largest := id.bytes, id.bytes
	for s := range t.held {
		sum, largest = sum+s.id.bytes, max(largest, s.id.bytes)
	}
	return sum-largest <= t.room
}

func (t *fileTable) cutStalled() {
	for s := range t.held {
		for d := range s.downloads {
			if d.CutIfStalled() {
				t.release(s, d)
			}
		}
	}
}

// release may be called twice.
func (t *fileTable) release(s *slot, d Download) {
	if _, holds := s.downloads[d]; !holds {
		return
	}
	if delete(s.downloads, d); len(s.downloads) > 0 {
		return
	}
	delete(t.held, s)
	if t.rest(s); s.file == nil {
		t.drop(s)
	}
}

// offer takes a file that has been read, if a download waits for it or there is room to spare.
func (t *fileTable) offer(id fileID, file assets.File) {
	if s := t.byID[id]; s != nil {
		if s.file == nil {
			s.file = &file
		}
		return
	}
	for id.bytes <= t.room && t.used+id.bytes > t.room && t.idle.Len() > 0 && time.Since(t.oldest().lastUse) >= spareAfter {
		t.drop(t.oldest())
	}
	if t.used+id.bytes <= t.room {
		s := t.add(id)
		s.file = &file
		t.rest(s)
	}
}

// trim drops idle files until all but the largest that is held fit.
func (t *fileTable) trim() {
	var largest int64
	for s := range t.held {
		largest = max(largest, s.id.bytes)
	}
	for t.used-largest > t.room && t.idle.Len() > 0 {
		t.drop(t.oldest())
	}
}

func (t *fileTable) oldest() *slot { return t.idle.Front().Value.(*slot) }

func (t *fileTable) add(id fileID) *slot {
	t.byID[id], t.used = &slot{id: id}, t.used+id.bytes
	return t.byID[id]
}

func (t *fileTable) rest(s *slot) { s.place, s.lastUse = t.idle.PushBack(s), time.Now() }

func (t *fileTable) drop(idle *slot) {
	t.idle.Remove(idle.place)
	delete(t.byID, idle.id)
	t.used -= idle.id.bytes
}
