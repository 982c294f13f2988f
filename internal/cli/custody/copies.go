package custody

import (
	"context"
	"errors"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/protocol/cluster"
)

// copiesKey has a copiesNote in the target of a move, until that opens.
const copiesKey = "meta/moved"

// copiesNote lets a later run know the copies whose ETags differ from their originals'. An ETag at Azure or Google names a version, and not the content.
type copiesNote struct {
	From   cluster.Address     `json:"from"`
	Copies map[string]etagPair `json:"copies"`
}

type etagPair struct {
	Source string `json:"source"`
	Target string `json:"target"`
}

// sourceOf returns the ETag of the original of an object in the target. Without a note, that can only be its own.
func (n copiesNote) sourceOf(object bucket.Info) string {
	if pair, noted := n.Copies[object.Key]; noted && pair.Target == object.ETag && object.ETag != "" {
		return pair.Source
	}
	return object.ETag
}

// readNote returns an empty note unless the target has a sound one about this source.
func (m *mirror) readNote(ctx context.Context) (copiesNote, error) {
	object, err := bucket.InsistOnTransfer(ctx, func(ctx context.Context) (bucket.Object, error) { return m.to.objects.Get(ctx, copiesKey) })
	var note record.Record[copiesNote]
	if err == nil {
		m.noteETag = object.ETag
		note, err = record.Decode[copiesNote](copiesKey, object)
	}
	if errors.Is(err, bucket.ErrNotFound) || errors.Is(err, record.ErrDamaged) {
		return copiesNote{}, nil
	} else if err != nil || !note.Value.From.Equal(m.from.config.Address()) {
		return copiesNote{}, err
	}
	return note.Value, nil
}

// noteCopies saves a copiesNote, if any copy needs one.
func (m *mirror) noteCopies(ctx context.Context) error {
	listed, err := listMovable(ctx, m.to.store)
	if err != nil {
		return err
	}
	note := copiesNote{From: m.from.config.Address(), Copies: map[string]etagPair{}}
	for _, info := range listed {
		// An upload does not tell its ETag.
		if made, exists := m.copies[info.Key]; exists && made.source != info.ETag && (made.target == info.ETag || made.target == "") {
			note.Copies[info.Key] = etagPair{made.source, info.ETag}
		}
	}
	if len(note.Copies) == 0 {
		return nil
	}
	data, err := record.Encode(1, note)
	if err != nil {
		return err
	}
	return m.to.carefully(ctx, func() (err error) {
		m.noteETag, err = m.put(ctx, copiesKey, data, m.noteETag)
		return err
	})
}
