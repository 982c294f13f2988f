package comparison

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"sluice.dev/sluice/internal/protocol/keyspace"
	stored "sluice.dev/sluice/internal/protocol/samples"
)

const (
	// A node looks for samples to offer every lookPause, and at once if it has had to leave some out.
	lookPause = 500 * time.Millisecond
	// An upload has uploadTime. If it fails, no sample of its shape is offered for failurePause.
	uploadTime, failurePause = time.Minute, 30 * time.Second
)

// offers are the samples that the leader has been asked to store, until it is done with them.
type offers struct {
	mu   sync.Mutex
	open map[uint64]*offer
	// count is the last ID.
	count uint64
	// resting has, for some shapes, when the next may be offered. nextLook is when the node looks for any.
	resting  map[uint32]time.Time
	nextLook time.Time
	// busy has a value during an upload.
	busy chan struct{}
}

// offer is as the leader is told, but for its age.
type offer struct {
	stored.Offer
	sample *sample
	// to is the place that it was last given. stop ends that upload, and returns once it has ended.
	to   string
	stop func()
}

func newOffers() *offers {
	return &offers{open: map[uint64]*offer{}, resting: map[uint32]time.Time{}, busy: make(chan struct{}, 1)}
}

// Offers takes the leader's answers, and returns the offers that stand.
func (svc *Service) Offers(order *stored.Order) (standing []stored.Offer) {
	all, now := svc.offers, time.Now()
	if order == nil {
		return nil
	}
	all.mu.Lock()
	defer all.mu.Unlock()
	for _, shape := range order.Plenty {
		all.resting[shape] = now.Add(order.Pause)
	}
	for id, place := range order.Answers {
		switch o := all.open[id]; {
		case o == nil:
		case place.Object != "" && place.Object != o.to:
			svc.startUpload(o, place)
		case place.Object == "":
			if delete(all.open, id); o.Object == "" {
				all.resting[o.Shape] = now.Add(order.Pause)
			}
			svc.samples.mark(o.sample, func(s *slot) { s.offered = true })
		}
	}
	if !now.Before(all.nextLook) {
		svc.lookForOffers(now)
	}
	for _, id := range slices.Sorted(maps.Keys(all.open)) {
		o := all.open[id]
		o.Age = now.Sub(o.sample.kept)
		standing = append(standing, o.Offer)
	}
	return standing
}

// lookForOffers offers the samples that have differed, and one of each shape that is not resting. The caller has the offers' lock.
func (svc *Service) lookForOffers(now time.Time) {
	all := svc.offers
	maps.DeleteFunc(all.resting, func(_ uint32, until time.Time) bool { return !now.Before(until) })
	add := func(s *sample, differed bool) {
		all.count++
		o := &offer{Offer: stored.Offer{ID: all.count, Description: s.description(), Differed: differed}, sample: s, stop: func() {}}
		if all.open[o.ID] = o; s.stored != nil {
			o.Object = s.stored.Object
		}
	}
	for _, s := range svc.doubts.toOffer(stored.MostOffers - len(all.open)) {
		if s.stored != nil || s.isStorable(svc.largestCell()) {
			add(s, true)
		}
	}
	underWay := map[uint32]bool{}
	for _, o := range all.open {
		underWay[o.Shape] = true
	}
	found := svc.samples.unoffered(svc.largestCell(), func(shape uint32) bool {
		_, rests := all.resting[shape]
		return !rests && !underWay[shape]
	})
	room := stored.MostOffers - len(all.open)
	for _, s := range found[:min(len(found), room)] {
		add(s, false)
	}
	if len(found) <= room {
		all.nextLook = now.Add(lookPause)
	}
}

// startUpload needs the offers' lock. Uploads run one at a time.
func (svc *Service) startUpload(o *offer, to stored.Place) {
	all, ended := svc.offers, make(chan struct{})
	ctx, cancel := context.WithTimeout(svc.kernel.Context(), uploadTime)
	stopEarlier := o.stop
	o.to, o.Object, o.stop = to.Object, "", func() {
		cancel()
		<-ended
	}
	go func() {
		defer close(ended)
		defer cancel()
		stopEarlier()
		var err error
		select {
		case all.busy <- struct{}{}:
			err = svc.upload(ctx, *o.sample, to)
			<-all.busy
		case <-ctx.Done():
			err = ctx.Err()
		}
		all.mu.Lock()
		defer all.mu.Unlock()
		switch {
		case o.to != to.Object:
		case err == nil:
			o.Object = to.Object
		default:
			delete(all.open, o.ID)
			all.resting[o.Shape] = time.Now().Add(failurePause)
		}
	}()
}

// withdraw ends the offers of some samples. It returns once none of them is being uploaded.
func (all *offers) withdraw(unwanted func(*sample) bool) {
	var stops []func()
	all.mu.Lock()
	for id, o := range all.open {
		if unwanted(o.sample) {
			stops = append(stops, o.stop)
			delete(all.open, id)
		}
	}
	all.mu.Unlock()
	for _, stop := range stops {
		stop()
	}
}

// isStorable reports whether a sample is of a real event, with the state that this found.
func (s *sample) isStorable(largestCell int64) bool {
	return s.served != "" && s.stored == nil && !s.inherited && s.image.Info.Bytes <= largestCell
}

func (s *sample) description() stored.Description {
	if s.stored != nil {
		return s.stored.Description
	}
	d := stored.Description{Route: s.shownRoute(), Shape: shapeOf(s.route, s.sort), Ending: s.served, Wrote: s.wrote, Bytes: s.image.Info.Bytes}
	for _, cell := range s.cells() {
		d.Cells = append(d.Cells, keyspace.HashOf(cell))
	}
	return d
}

// unoffered returns the newest sample that has not been offered, of each wanted shape. Writes come first.
func (all *samples) unoffered(largestCell int64, wanted func(shape uint32) bool) (found []*sample) {
	all.mu.Lock()
	newest := map[uint32]*sample{}
	for _, r := range all.routes {
		for _, so := range r.sorts {
			for _, s := range so.slots {
				if last := newest[so.shape]; !s.offered && s.isStorable(largestCell) && wanted(so.shape) && (last == nil || s.kept.After(last.kept)) {
					newest[so.shape] = s.sample
				}
			}
		}
	}
	all.mu.Unlock()
	return slices.SortedFunc(maps.Values(newest), func(a, b *sample) int { return cmp.Compare(effectOf(b), effectOf(a)) })
}
