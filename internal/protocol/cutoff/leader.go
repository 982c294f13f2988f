package cutoff

import (
	"context"
	"strings"
	"time"

	"sluice.dev/sluice/internal/base/record"
)

// Leader is the leader's side. It is for one goroutine at a time.
type Leader struct {
	Store record.Store
	seen  map[string]sighting
	inUse []string
}

// sighting is when a note was first seen with its present ETag. The note is read only once it has been seen to change.
type sighting struct {
	etag string
	at   time.Duration
	note *Note
}

// Notes returns those that are being rewritten. It deletes the notes of dead gateways.
func (l *Leader) Notes(ctx context.Context) (notes []Note, _ error) {
	listed, err := l.Store.List(ctx, notesPrefix, "")
	if err != nil {
		return nil, err
	}
	var dead, inUse []string
	now, seen := l.Store.Clock.Now(), make(map[string]sighting, len(listed))
	for _, info := range listed {
		s, known := l.seen[info.Key]
		if s.etag != info.ETag {
			if s = (sighting{etag: info.ETag, at: now}); known {
				s.note = l.read(ctx, info.Key)
			}
		}
		switch seen[info.Key] = s; {
		case now-s.at > storePatience:
			dead = append(dead, info.Key)
			continue
		case s.note != nil:
			notes = append(notes, *s.note)
		}
		if s.note == nil || !s.note.Unused {
			inUse = append(inUse, strings.TrimPrefix(info.Key, notesPrefix))
		}
	}
	l.seen, l.inUse = seen, inUse
	return notes, l.Store.Delete(ctx, dead)
}

// InUse names the gateways that had notes when those were last listed, but for those that are known to be dead or unused.
func (l *Leader) InUse() []string { return l.inUse }

// read returns nil for a note that is damaged, or has just been deleted.
func (l *Leader) read(ctx context.Context, key string) *Note {
	found, err := record.Read[Note](ctx, l.Store, key)
	if err != nil {
		return nil
	}
	return &found.Value
}

// Answer makes the gateways of some notes unready, and all others ready.
func (l *Leader) Answer(ctx context.Context, alone []Note) error {
	spells := make([]string, len(alone))
	for i, n := range alone {
		spells[i] = n.Spell
	}
	return overwrite(ctx, l.Store, answerKey, 1, spells)
}
