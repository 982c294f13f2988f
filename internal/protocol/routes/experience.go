package routes

import (
	"context"
	"maps"
	"math"
	"slices"
	"sync"
	"time"
)

// This file tells the leader what each release's users have met at the gateways. Only the dashboard uses that.

const experiencesPath = "/routes/experiences"

// Durations counts waits by their bucket. Each bucket's bound is 4% above the last, so that a rise by a tenth shows.
type Durations map[int]uint64

const (
	shortestWait    = 50 * time.Microsecond
	bucketsToDouble = 16
)

// Add counts a wait.
func (d Durations) Add(took time.Duration) {
	d[int(math.Ceil(bucketsToDouble*math.Log2(float64(max(took, shortestWait))/float64(shortestWait))))]++
}

// Count is the number of waits.
func (d Durations) Count() (all uint64) {
	for _, count := range d {
		all += count
	}
	return all
}

// Quantile is an upper bound on that share of the waits, or zero if there are none.
func (d Durations) Quantile(share float64) time.Duration {
	left := math.Ceil(share * float64(d.Count()))
	for _, bucket := range slices.Sorted(maps.Keys(d)) {
		if left -= float64(d[bucket]); left <= 0 {
			return time.Duration(float64(shortestWait) * math.Exp2(float64(bucket)/bucketsToDouble))
		}
	}
	return 0
}

// Experience is what some requests have met.
type Experience struct {
	// Waits has how long gateways waited for answers, retries included.
	Waits Durations `json:"waits,omitempty"`
	// Refused counts the requests that Sluice did not serve, through no fault of their clients.
	Refused uint64 `json:"refused,omitempty"`
}

// Merge adds other to e.
func (e *Experience) Merge(other Experience) {
	if e.Refused += other.Refused; e.Waits == nil {
		e.Waits = Durations{}
	}
	for bucket, count := range other.Waits {
		e.Waits[bucket] += count
	}
}

// Experiences has them by their fleet's ID, and then by release. That is zero if no node was known for a request.
type Experiences map[string]map[int]*Experience

// experienceBook collects experiences until they are taken, at a gateway and at the leader.
type experienceBook struct {
	mu  sync.Mutex
	all Experiences
}

func (b *experienceBook) edit(fleetID string, release int, change func(*Experience)) {
	b.mu.Lock()
	defer b.mu.Unlock()
	e := b.all[fleetID][release]
	if e == nil {
		if b.all == nil {
			b.all = Experiences{}
		}
		if b.all[fleetID] == nil {
			b.all[fleetID] = map[int]*Experience{}
		}
		e = &Experience{Waits: Durations{}}
		b.all[fleetID][release] = e
	}
	change(e)
}

func (b *experienceBook) take() (all Experiences) {
	b.mu.Lock()
	defer b.mu.Unlock()
	all, b.all = b.all, nil
	return all
}

// NoteAnswer counts how long a user has waited for a release. Previews have no charts.
func (v *View) NoteAnswer(release int, took time.Duration) {
	if f := v.Fleet(); !f.Preview {
		v.table.experiences.edit(f.ID, release, func(e *Experience) { e.Waits.Add(took) })
	}
}

// NoteRefusal counts a request that Sluice has not served, against the release that has its cell.
func (v *View) NoteRefusal(release int) {
	if f := v.Fleet(); !f.Preview {
		v.table.experiences.edit(f.ID, release, func(e *Experience) { e.Refused++ })
	}
}

func (p *Publisher) hearExperiences(_ context.Context, all Experiences) error {
	for id, releases := range all {
		for release, heard := range releases {
			p.experiences.edit(id, release, func(e *Experience) { e.Merge(*heard) })
		}
	}
	return nil
}

// TakeExperiences returns what the gateways have told since it was last called.
func (p *Publisher) TakeExperiences() Experiences { return p.experiences.take() }
