package comparison

import (
	"bytes"
	"context"
	"crypto/aes"
	"crypto/cipher"
	"encoding/gob"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/squeeze"
	"sluice.dev/sluice/internal/node/kernel"
	"sluice.dev/sluice/internal/node/sealed"
	"sluice.dev/sluice/internal/protocol/compare"
	"sluice.dev/sluice/internal/protocol/host"
	stored "sluice.dev/sluice/internal/protocol/samples"
)

// A sample's object is a version byte, and then an object in gob, compressed with zstd and encrypted with AES-256-GCM. Its name is authenticated too.
const objectVersion = 1

// fetchTime is how long a round waits for one.
const fetchTime = 10 * time.Second

// object is a stored sample.
type object struct {
	// Trial has the event, its caller and its cell's bytes.
	Trial sealed.Trial
	Heard []kernel.Heard
	// At is when the event was, by the clock that its app read.
	At     time.Time
	Served compare.Ending
	Wrote  bool
}

var expander = sync.OnceValue(func() func([]byte) ([]byte, error) { return squeeze.NewExpander(host.MaxSealedAnswerBytes) })

func cipherOf(key []byte) (cipher.AEAD, error) {
	block, err := aes.NewCipher(key)
	if err != nil {
		return nil, err
	}
	return cipher.NewGCMWithRandomNonce(block)
}

func (o object) encode(at stored.Place) ([]byte, error) {
	aead, err := cipherOf(at.Key)
	if err != nil {
		return nil, err
	}
	var plain bytes.Buffer
	if err := gob.NewEncoder(&plain).Encode(o); err != nil {
		return nil, err
	}
	return aead.Seal([]byte{objectVersion}, nil, squeeze.Append(nil, plain.Bytes()), []byte(at.Object)), nil
}

func decodeObject(data []byte, at stored.Place) (o object, _ error) {
	aead, err := cipherOf(at.Key)
	if err != nil {
		return o, err
	}
	data, known := bytes.CutPrefix(data, []byte{objectVersion})
	if !known {
		return o, errors.New("it has a format that this Sluice does not read")
	}
	if data, err = aead.Open(data[:0], nil, data, []byte(at.Object)); err != nil {
		return o, err
	}
	if data, err = expander()(data); err != nil {
		return o, err
	}
	err = gob.NewDecoder(bytes.NewReader(data)).Decode(&o)
	return o, err
}

// listed returns what stands for a stored sample until it is fetched.
func listed(entry stored.Stored) *sample {
	return &sample{
		route: entry.Route, served: entry.Ending, wrote: entry.Wrote && !entry.Excused, stored: &entry,
		sort: sortKey{served: entry.Ending, storedGroup: entry.Group()},
	}
}

// fetch returns a stored sample with its trial. It returns any other as it is.
func (svc *Service) fetch(ctx context.Context, s sample) (sample, compare.Skip) {
	if s.stored == nil || s.trial.Cell != "" {
		return s, ""
	}
	ctx, cancel := context.WithTimeout(ctx, fetchTime)
	defer cancel()
	got, err := svc.Store.Get(ctx, stored.Prefix+s.stored.Object)
	var o object
	if err == nil {
		if o, err = decodeObject(got.Data, s.stored.Place); err != nil {
			slog.Warn("a stored sample cannot be read", "object", s.stored.Object, "error", err)
		}
	}
	switch {
	case errors.Is(err, bucket.ErrNotFound), err != nil && s.stored.Excused:
		return s, compare.NoSample
	case err != nil:
		return s, compare.CellUnread
	}
	s.trial, s.heard, s.kept = o.Trial, o.Heard, o.At
	return s, ""
}

// upload makes one attempt.
func (svc *Service) upload(ctx context.Context, s sample, to stored.Place) error {
	var skip compare.Skip
	if s.stored != nil {
		s, skip = svc.fetch(ctx, s)
	} else {
		skip = svc.read(ctx, &s, svc.largestCell())
	}
	if skip != "" {
		return fmt.Errorf("%s", skip)
	}
	data, err := object{Trial: s.trial, Heard: s.heard, At: s.kept, Served: s.served, Wrote: s.wrote}.encode(to)
	if err == nil {
		_, err = svc.Store.Bucket.Put(ctx, stored.Prefix+to.Object, data, bucket.Condition{})
	}
	return err
}

// setStored puts a round's stored samples in the place of any others. Each group is a sort of its own, whose last is tried first.
func (all *samples) setStored(list []stored.Stored) {
	all.drop(func(s *sample) bool { return s.stored != nil })
	all.mu.Lock()
	defer all.mu.Unlock()
	for _, entry := range list {
		s := listed(entry)
		so := all.routeOf(s.route).sortOf(s.route, s.sort)
		so.slots, so.stored = append(so.slots, slot{sample: s}), s.stored
	}
}
