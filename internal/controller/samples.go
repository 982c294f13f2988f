package controller

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/controller/observe"
	"sluice.dev/sluice/internal/controller/samplebook"
	"sluice.dev/sluice/internal/controller/timing"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/samples"
)

// sampleIndex is the record at samples.IndexKey. Epoch is that of the leader that saved it.
type sampleIndex struct {
	Epoch   uint64       `json:"epoch"`
	Samples fleet.Sealed `json:"samples"`
}

// sampleKeeper does the I/O of a fleet's samplebook.Book. The runner's lock guards book and working.
type sampleKeeper struct {
	runner *runner
	book   *samplebook.Book
	// working says that a goroutine runs work. Only that uses saved.
	working bool
	saved   record.Record[sampleIndex]
}

func newSampleKeeper(r *runner) *sampleKeeper {
	return &sampleKeeper{runner: r, book: samplebook.New(func() samples.Place {
		place := samples.Place{Object: fmt.Sprint(r.term.Epoch, "-", rand.Text()), Key: make([]byte, samples.KeyBytes)}
		rand.Read(place.Key)
		return place
	})}
}

// tend is part of every pass. The caller has the lock.
func (k *sampleKeeper) tend() {
	r := k.runner
	if !r.known.Sealing.On || r.known.Record.Deleted {
		return
	}
	k.book.Follow(r.known.Record, r.term.config.Calendar.Present())
	stored, known := k.book.Samples()
	r.known.Sealing.Samples, r.known.Sealing.SamplesUnread = stored, !known
	if !k.working && (!known || k.book.HasChore()) {
		k.working = true
		r.term.spawn(func() { k.work(known) })
	}
}

// work reads the index if that is not known, or else does one chore.
func (k *sampleKeeper) work(known bool) {
	r := k.runner
	if !known {
		r.saved(k.read(r.ctx), "cannot read the index of a fleet's samples")
	} else {
		var chore samplebook.Chore
		r.note(func() { chore = k.book.NextChore() })
		err := k.do(r.ctx, chore)
		r.note(func() { k.book.EndChore(chore, err == nil) })
		r.saved(err, "cannot save or delete a fleet's samples")
		r.term.sleep(r.ctx, timing.SampleChores, nil)
	}
	r.learn(func() { k.working = false })
}

// read takes an index that is damaged for an empty one, since nodes can store other samples.
func (k *sampleKeeper) read(ctx context.Context) (err error) {
	r := k.runner
	var index []samples.Stored
	if k.saved, err = record.Read[sampleIndex](ctx, r.data, samples.IndexKey); err == nil {
		err = k.vault().OpenValue(r.id, samples.IndexKey, k.saved.Value.Samples, &index)
	}
	if errors.Is(err, record.ErrDamaged) || errors.Is(err, fleet.ErrSealed) {
		r.term.config.Log.Error("a fleet's stored samples are lost", "fleet", r.name, "error", err)
		index, err = nil, k.discardIndex(ctx)
	}
	if err != nil && !errors.Is(err, bucket.ErrNotFound) {
		return err
	}
	r.note(func() { k.book.Load(index) })
	return nil
}

func (k *sampleKeeper) vault() fleet.Vault { return fleet.NewVault(k.runner.term.config.Cluster) }

func (k *sampleKeeper) discardIndex(ctx context.Context) error {
	if !k.runner.term.Valid() {
		return errOvertaken
	}
	k.saved = record.Record[sampleIndex]{}
	return k.runner.data.Delete(ctx, []string{samples.IndexKey})
}

func (k *sampleKeeper) do(ctx context.Context, chore samplebook.Chore) error {
	if chore.Save {
		if err := k.save(ctx, chore.Index); err != nil {
			return err
		}
	}
	if chore.Sweep {
		return k.sweep(ctx, chore)
	}
	return nil
}

// save replaces whatever an earlier leader has written meanwhile.
func (k *sampleKeeper) save(ctx context.Context, index []samples.Stored) error {
	r := k.runner
	for k.saved.Value.Epoch <= r.term.Epoch {
		sealed, err := k.vault().SealValue(r.id, samples.IndexKey, index) // A conflict may be with a rotation.
		if err != nil {
			return err
		}
		k.saved, err = record.Swap(ctx, r.data, samples.IndexKey, k.saved, sampleIndex{r.term.Epoch, sealed})
		if errors.Is(err, record.ErrDamaged) {
			return errors.Join(err, k.discardIndex(ctx))
		}
		if !errors.Is(err, record.ErrConflict) {
			return err
		}
	}
	return errOvertaken
}

// sweep leaves a later leader's objects alone.
func (k *sampleKeeper) sweep(ctx context.Context, chore samplebook.Chore) error {
	r := k.runner
	var objects []string
	err := r.data.Walk(ctx, samples.Prefix, "", func(info bucket.Info) error {
		objects = append(objects, strings.TrimPrefix(info.Key, samples.Prefix))
		return nil
	})
	if err != nil {
		return err
	}
	r.note(func() { objects = k.book.Strays(chore, objects) })
	objects = slices.DeleteFunc(objects, func(object string) bool {
		number, _, _ := strings.Cut(object, "-")
		epoch, err := strconv.ParseUint(number, 10, 64)
		return err == nil && epoch > r.term.Epoch
	})
	for i, object := range objects {
		objects[i] = samples.Prefix + object
	}
	return r.data.Delete(ctx, objects)
}

// orderFor returns a node's next order, or nil if no samples are stored. The caller has the lock.
func (k *sampleKeeper) orderFor(l *link) *samples.Order {
	f := k.runner.known
	if !f.Sealing.On || !f.Record.Spec.Rollout.Compares() || f.Record.Spec.SampleLife() == 0 {
		return nil
	}
	order := l.samples
	order.Pause, l.samples = k.book.Pause(), samples.Order{}
	return &order
}

// hear takes in the offers of a node's report. The caller has the lock.
func (k *sampleKeeper) hear(n *observe.Node, l *link, offers []samples.Offer) {
	if l.samples = k.book.Hear(n.Name, n.Release, offers); !k.working && k.book.HasChore() {
		k.runner.wake.Ring()
	}
}

// beginPurge has the samples deleted that have something of some cells. No more are stored until endPurge.
func (k *sampleKeeper) beginPurge(cells []keyspace.Hash) (ticket samplebook.Ticket) {
	if len(cells) > 0 {
		k.runner.learn(func() { ticket = k.book.BeginPurge(cells) })
	}
	return ticket
}

// endPurge returns once the store has no sample with something of the cells. No node may have one any more.
func (k *sampleKeeper) endPurge(ctx context.Context, cells []keyspace.Hash) error {
	r := k.runner
	for ticket := k.beginPurge(cells); ; {
		var done bool
		r.note(func() {
			if done = !r.known.Sealing.On || k.book.Swept(ticket); done {
				k.book.EndPurge(cells)
			}
		})
		if done {
			return nil
		}
		if !r.term.sleep(ctx, timing.PurgeRound, nil) {
			return fmt.Errorf("delete the stored samples: %w", context.Cause(ctx))
		}
	}
}
