// Package samplebook decides which samples a fleet stores, and when they go. It does no I/O. See package samples for the exchange with nodes.
//
// The leader alone changes the index and deletes objects. A sample goes when it is replaced, when it expires, and when a cell that it has
// something of is purged. A [Chore] then saves the index, lists the objects, and deletes those that are neither in the index nor on their way.
package samplebook

import (
	"maps"
	"slices"
	"time"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/protocol/compare"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/samples"
)

const (
	// A fleet has up to mostUploads under way, and gives each uploadTime.
	mostUploads, uploadTime = 64, 2 * time.Minute
	// longestPause is how long a node waits to offer a shape again.
	longestPause = 10 * time.Minute
)

// Book is what one leader knows of one fleet's samples. It is for one goroutine at a time.
type Book struct {
	newPlace func() samples.Place
	// read says that the index has been.
	read bool
	// all is replaced, and never changed. byKind, bytes and oldest follow from it.
	all    []samples.Stored
	byKind map[kind][]samples.Stored
	bytes  int64
	oldest time.Time
	// uploads has those that have been asked for, and are not yet in the saved index.
	uploads map[offerID]*upload
	// purging has the cells whose purges are under way.
	purging map[keyspace.Hash]bool
	// keep and now are as of the last Follow, and followed is the rollout that it has dealt with.
	keep     time.Duration
	now      clock.Reading
	followed rolloutStep
	chores   chores
}

type offerID struct {
	node string
	id   uint64
}

// upload is a sample on its way. listed says that it has joined the index, which has yet to be saved.
type upload struct {
	samples.Stored
	asked  time.Time
	listed bool
}

// New returns a book that has yet to get the index. newPlace returns a name that was never used, and a random key.
func New(newPlace func() samples.Place) *Book {
	return &Book{newPlace: newPlace, uploads: map[offerID]*upload{}, purging: map[keyspace.Hash]bool{}}
}

// Load takes in the index, as an earlier leader has left it. That leader's uploads may still land.
func (b *Book) Load(index []samples.Stored) {
	b.read = true
	b.list(index)
	b.remove(func(s samples.Stored) bool { return s.Touches(b.purging) })
	b.chores.expectStrays(b.now.At)
}

// Samples returns those in the index. It reports false until that has been read.
func (b *Book) Samples() (_ []samples.Stored, known bool) { return b.all, b.read }

func (b *Book) list(all []samples.Stored) {
	b.all, b.byKind, b.bytes, b.oldest = all, map[kind][]samples.Stored{}, 0, time.Time{}
	for _, s := range all {
		b.byKind[kindOf(s)], b.bytes = append(b.byKind[kindOf(s)], s), b.bytes+s.Bytes
		if b.oldest.IsZero() || s.Taken.Before(b.oldest) {
			b.oldest = s.Taken
		}
	}
}

// change gives the index other samples, of which some may have gone.
func (b *Book) change(all []samples.Stored, someWent bool) {
	b.list(all)
	b.chores.save, b.chores.sweep = true, b.chores.sweep || someWent
}

func (b *Book) remove(unwanted func(samples.Stored) bool) {
	if slices.ContainsFunc(b.all, unwanted) {
		b.change(slices.DeleteFunc(slices.Clone(b.all), unwanted), true)
	}
}

// amend gives f a copy of each sample. It reports whether it has changed that.
func (b *Book) amend(f func(*samples.Stored) bool) {
	all, changed := slices.Clone(b.all), false
	for i := range all {
		changed = f(&all[i]) || changed
	}
	if kept := trim(all); changed {
		b.change(kept, len(kept) < len(all))
	}
}

// abandon gives up on some uploads, which may land all the same.
func (b *Book) abandon(unwanted func(offerID, *upload) bool) {
	maps.DeleteFunc(b.uploads, func(id offerID, u *upload) bool {
		goes := !u.listed && unwanted(id, u)
		if goes {
			b.chores.expectStrays(b.now.At)
		}
		return goes
	})
}

// Hear takes in all the offers that a node has, and returns the answers for its next order.
func (b *Book) Hear(node string, release int, offers []samples.Offer) (order samples.Order) {
	offers = offers[:min(len(offers), samples.MostOffers)]
	b.abandon(func(id offerID, _ *upload) bool {
		return id.node == node && !slices.ContainsFunc(offers, func(o samples.Offer) bool { return o.ID == id.id })
	})
	if !b.read || len(offers) == 0 {
		return order
	}
	order.Answers = map[uint64]samples.Place{}
	var declined int
	for _, o := range offers {
		if place, decided := b.answer(offerID{node, o.ID}, release, o); decided {
			if order.Answers[o.ID] = place; place.Object == "" && o.Object == "" {
				declined++
			}
		}
	}
	// A new process would go on to offer each of its shapes.
	if declined >= samples.MostOffers/2 {
		order.Plenty = plenty(b.all, b.now.At.Add(-refreshOf(b.keep)))
	}
	return order
}

// Pause is for samples.Order.
func (b *Book) Pause() time.Duration { return min(refreshOf(b.keep), longestPause) }

func (b *Book) answer(id offerID, release int, o samples.Offer) (_ samples.Place, decided bool) {
	isIt := func(s samples.Stored) bool { return s.Object == o.Object }
	switch u := b.uploads[id]; {
	case u != nil && u.Object != o.Object:
		return u.Place, true
	case u != nil:
		if !u.listed {
			kept := trim(append(slices.Clip(b.all), u.Stored))
			u.listed = true
			b.change(kept, len(kept) <= len(b.all))
		}
		return samples.Place{}, false
	case o.Object != "" && slices.ContainsFunc(b.all, isIt):
		if o.Differed {
			b.markDiffered(isIt, release)
		}
		return samples.Place{}, true
	}
	s := samples.Stored{Description: o.Description, Taken: b.now.At.Add(-max(o.Age, 0)), Release: release}
	if o.Differed {
		s.DifferedFrom = release
	}
	if len(b.uploads) >= mostUploads {
		return samples.Place{}, false
	}
	if b.wants(s) {
		s.Place = b.newPlace()
		b.uploads[id] = &upload{Stored: s, asked: b.now.At}
	}
	return s.Place, true
}

// markDiffered leaves a sample as it is if too many have differed already.
func (b *Book) markDiffered(isIt func(samples.Stored) bool, release int) {
	all := slices.Clone(b.all)
	all[slices.IndexFunc(all, isIt)].DifferedFrom = release
	if kept := trim(all); len(kept) == len(all) {
		b.change(kept, false)
	}
}

func (b *Book) wants(s samples.Stored) bool {
	// Safeguard: no sample of a cell is stored during its purge.
	if len(s.Cells) == 0 || s.Touches(b.purging) || b.isExpired(s.Taken) {
		return false
	}
	var coming []samples.Stored
	others := slices.Clip(b.byKind[kindOf(s)])
	for _, u := range b.uploads {
		if !u.listed {
			if coming = append(coming, u.Stored); kindOf(u.Stored) == kindOf(s) {
				others = append(others, u.Stored)
			}
		}
	}
	isNew := func(kept samples.Stored) bool { return kept.Object == "" }
	full := len(b.all) >= mostSamples || b.bytes+s.Bytes > mostBytes
	return adds(s, others, refreshOf(b.keep), full) && slices.ContainsFunc(trim(slices.Concat(b.all, coming, []samples.Stored{s})), isNew)
}

func (b *Book) isExpired(taken time.Time) bool { return b.keep <= 0 || !taken.After(b.now.Ago(b.keep)) }

// BeginPurge drops what has something of some cells, and takes no more of them until EndPurge. Once Swept reports true of its result, the store has none.
func (b *Book) BeginPurge(cells []keyspace.Hash) Ticket {
	for _, cell := range cells {
		b.purging[cell] = true
	}
	b.abandon(func(_ offerID, u *upload) bool { return u.Touches(b.purging) })
	b.remove(func(s samples.Stored) bool { return s.Touches(b.purging) })
	b.chores.sweep = true
	return b.chores.begun + 1
}

// EndPurge is for when no node has anything of the cells any more.
func (b *Book) EndPurge(cells []keyspace.Hash) {
	for _, cell := range cells {
		delete(b.purging, cell)
	}
}

// rolloutStep is a release that has begun to get cells, or has all.
type rolloutStep struct {
	release int
	ended   bool
}

// Follow takes in the time and the fleet's record. It comes before any other call.
func (b *Book) Follow(f fleet.Fleet, now clock.Reading) {
	b.keep, b.now = f.Spec.SampleLife(), now
	b.abandon(func(_ offerID, u *upload) bool { return b.keep <= 0 || now.At.Sub(u.asked) > uploadTime })
	if len(b.all) > 0 && b.isExpired(b.oldest) {
		b.remove(func(s samples.Stored) bool { return b.isExpired(s.Taken) })
	}
	r := f.Progress.Rollout
	step := rolloutStep{r.Release, !r.Ended.IsZero()}
	if !b.read || step == b.followed || r.Steps == 0 && !step.ended {
		return
	}
	if release, known := f.Release(r.Release); known && !r.Comparison.Holds(release, f.Spec.Rollout) {
		b.followed = step
		b.amend(func(s *samples.Stored) bool { return afterRollout(s, release, f.Progress) })
	}
}

// afterRollout notes what it means for a sample that a release has been let through. It reports whether that is news.
func afterRollout(s *samples.Stored, release fleet.Release, p fleet.Progress) bool {
	before, compared := *s, p.Rollout.Comparison
	endsOtherwise := func(d compare.Difference) bool {
		return d.Route == s.Route && (d.Kind == compare.Unfinished || d.Kind == compare.Status || d.Kind == compare.LetsIn)
	}
	isUnrepeatable := func(g compare.Gap) bool { return g.Route == s.Route && g.Why == compare.Unrepeatable && !g.Partly }
	if s.Release < release.Number {
		undone := release.RollbackTo != 0 && s.Release > release.RollbackTo || p.Verdict(s.Release) != ""
		waived := compared != nil && (slices.ContainsFunc(compared.Differences, endsOtherwise) || slices.ContainsFunc(compared.Gaps, isUnrepeatable))
		s.Excused = s.Excused || undone || waived
	}
	if compared != nil && s.DifferedFrom < release.Number {
		s.DifferedFrom = 0
	}
	return s.Excused != before.Excused || s.DifferedFrom != before.DifferedFrom
}
