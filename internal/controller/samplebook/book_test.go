package samplebook

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/protocol/compare"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/samples"
)

// scene is a book with a store, and nodes that do as they are told.
type scene struct {
	*Book
	record  fleet.Fleet
	at      time.Time
	saved   []samples.Stored
	objects []string
	// names counts the places that have been given, and offers the offers that have been made.
	names, offers uint64
}

func newScene() *scene {
	s := &scene{record: fleet.Fleet{Spec: fleet.DefaultSpec(), Releases: []fleet.Release{{Number: 1}, {Number: 2}}}, at: time.Unix(1e9, 0)}
	s.newLeader()
	return s
}

func (s *scene) newLeader() {
	s.Book = New(func() samples.Place {
		s.names++
		return samples.Place{Object: fmt.Sprint(s.names)}
	})
	s.Follow(s.record, clock.Reading{At: s.at})
	s.Load(s.saved)
}

// wait lets time pass, and does the chores.
func (s *scene) wait(d time.Duration) {
	s.at = s.at.Add(d)
	for s.Follow(s.record, clock.Reading{At: s.at}); s.HasChore(); {
		chore := s.NextChore()
		if chore.Save {
			s.saved = chore.Index
		}
		if chore.Sweep {
			strays := s.Strays(chore, slices.Clone(s.objects))
			s.objects = slices.DeleteFunc(s.objects, func(object string) bool { return slices.Contains(strays, object) })
		}
		s.EndChore(chore, true)
	}
}

func (s *scene) offerOf(route string, shape uint32, cells ...keyspace.Hash) samples.Offer {
	s.offers++
	return samples.Offer{ID: s.offers, Description: samples.Description{Route: route, Shape: shape, Ending: "200", Wrote: true, Cells: cells}}
}

func (s *scene) ask(o samples.Offer) (place samples.Place, answered bool) {
	place, answered = s.Hear("node", 1, []samples.Offer{o}).Answers[o.ID]
	return place, answered
}

// store goes through with an offer, and reports whether it was wanted.
func (s *scene) store(t *testing.T, o samples.Offer) bool {
	t.Helper()
	place, _ := s.ask(o)
	if o.Object = place.Object; o.Object == "" {
		return false
	}
	s.objects = append(s.objects, o.Object)
	if _, answered := s.ask(o); answered {
		t.Error("the node is done with its offer before the index has been saved")
	}
	s.wait(time.Second)
	if place, answered := s.ask(o); !answered || place.Object != "" {
		t.Errorf("the upload was answered with %v, %v", place, answered)
	}
	return true
}

func (s *scene) want(t *testing.T, objects ...string) {
	t.Helper()
	var listed []string
	for _, one := range s.saved {
		listed = append(listed, one.Object)
	}
	if slices.Sort(listed); !slices.Equal(listed, objects) || !slices.Equal(slices.Sorted(slices.Values(s.objects)), objects) {
		t.Errorf("the index has %v and the store %v, want %v", listed, s.objects, objects)
	}
}

func TestAShapeKeepsAFewSamplesOfOtherCellsAndReplacesThemSlowly(t *testing.T) {
	s := newScene()
	for _, cell := range []keyspace.Hash{1, 1, 2, 3, 4} {
		s.store(t, s.offerOf("PUT /", 7, cell))
	}
	s.want(t, "1", "2", "3")
	s.wait(longestRefresh)
	s.store(t, s.offerOf("PUT /", 7, 5))
	s.store(t, s.offerOf("PUT /", 7, 6))
	s.want(t, "2", "3", "4")
}

func TestNoVolumeOfOtherTrafficPushesOutARareRouteOrGrowsTheBill(t *testing.T) {
	s := newScene()
	s.store(t, s.offerOf("DELETE /", 0, 1))
	for i := range 1000 {
		o := s.offerOf(fmt.Sprint("GET /", i%30), uint32(1+i%300), keyspace.Hash(i))
		o.Bytes = 1 << 20
		s.store(t, o)
	}
	var bytes int64
	for _, one := range s.saved {
		bytes += one.Bytes
	}
	if !slices.Contains(s.objects, "1") || len(s.objects) != len(s.saved) || len(s.saved) > mostSamples || bytes > mostBytes || s.names > 300 {
		t.Errorf("%d uploads have left %d objects of %d bytes", s.names, len(s.objects), bytes)
	}
	late := s.offerOf("POST /new", 1000, 1)
	if late.Bytes = 1 << 20; !s.store(t, late) {
		t.Error("a full index takes no new route")
	}
}

func TestAThousandNodesThatOfferOneShapeUploadOnlyAFew(t *testing.T) {
	s := newScene()
	for node := range 1000 {
		s.Hear(fmt.Sprint(node), 1, []samples.Offer{s.offerOf("GET /", 7, keyspace.Hash(node))})
	}
	if s.names != perShape {
		t.Errorf("%d upload", s.names)
	}
}

func TestSamplesExpireWithHistoryUnlessTheFleetSaysOtherwise(t *testing.T) {
	s := newScene()
	s.store(t, s.offerOf("PUT /", 1, 1))
	s.wait(s.record.Spec.History - time.Hour)
	s.store(t, s.offerOf("PUT /", 2, 1))
	s.want(t, "1", "2")
	s.wait(time.Hour)
	s.want(t, "2")
	s.record.Spec.Rollout.KeepSamples = fleet.KeepSamples{Set: true}
	s.wait(time.Second)
	s.store(t, s.offerOf("PUT /", 3, 1))
	s.want(t)
}

func TestAPurgeRemovesEachSampleWithSomethingOfItsCellHoweverLateThatLands(t *testing.T) {
	s, purged := newScene(), []keyspace.Hash{1}
	s.store(t, s.offerOf("PUT /", 1, 1))
	s.store(t, s.offerOf("PUT /", 2, 2, 1))
	s.store(t, s.offerOf("PUT /", 3, 2))
	slow := s.offerOf("PUT /", 4, 1)
	place, _ := s.ask(slow)
	ticket := s.BeginPurge(purged)
	if s.Swept(ticket) || s.store(t, s.offerOf("PUT /", 5, 3, 1)) {
		t.Error("the purge is over at once, or takes a sample of its cell")
	}
	if s.wait(time.Second); !s.Swept(ticket) {
		t.Error("the purge still waits")
	}
	s.want(t, "3")
	s.EndPurge(purged)
	for _, delay := range []time.Duration{time.Minute, 3 * time.Hour} {
		s.objects = append(s.objects, place.Object)
		s.wait(delay)
		s.want(t, "3")
	}
}

func TestANewLeaderKeepsTheIndexAndHasAnUploadRepeatedWhoseKeyItLacks(t *testing.T) {
	s := newScene()
	s.store(t, s.offerOf("PUT /", 1, 1))
	cut := s.offerOf("PUT /", 2, 1)
	place, _ := s.ask(cut)
	cut.Object, s.objects = place.Object, append(s.objects, place.Object)
	s.newLeader()
	s.store(t, cut)
	s.wait(firstLook)
	s.want(t, "1", "3")
	s.objects = []string{"3"}
	s.wait(slowestLook)
	s.want(t, "3")
}

func TestAPurgeThatComesBeforeTheIndexIsReadAppliesToIt(t *testing.T) {
	s := newScene()
	s.store(t, s.offerOf("PUT /", 1, 1))
	s.Book = New(nil)
	s.BeginPurge([]keyspace.Hash{1})
	s.Load(s.saved)
	s.wait(time.Second)
	s.want(t)
}

func TestASampleThatDifferedStaysUntilAComparedReleaseGoesOut(t *testing.T) {
	s := newScene()
	s.store(t, s.offerOf("PUT /", 1, 1))
	again := s.offerOf("PUT /", 1, 1)
	again.Object, again.Differed = "1", true
	s.ask(again)
	for cell := range keyspace.Hash(5) {
		s.wait(longestRefresh)
		s.store(t, s.offerOf("PUT /", 1, cell))
	}
	s.want(t, "1", "4", "5", "6")
	s.record.Progress.Rollout = fleet.Rollout{Release: 2, Steps: 1, Comparison: &fleet.Comparison{}}
	s.wait(time.Second)
	s.want(t, "4", "5", "6")
}

func TestAcceptingARouteExcusesItsSamplesUntilItIsNextCalled(t *testing.T) {
	s := newScene()
	s.store(t, s.offerOf("DELETE /", 1, 1))
	s.store(t, s.offerOf("PUT /", 2, 1))
	excused := func() (objects []string) {
		for _, one := range s.saved {
			if one.Excused {
				objects = append(objects, one.Object)
			}
		}
		return objects
	}
	untested := fleet.Comparison{Unaccepted: 1, Differences: []compare.Difference{{Route: "DELETE /", Spot: compare.Spot{Kind: compare.Unfinished}}}}
	s.record.Progress.Rollout = fleet.Rollout{Release: 2, Steps: 1, Comparison: &untested}
	if s.wait(time.Second); excused() != nil {
		t.Errorf("%v are excused while the release waits", excused())
	}
	untested.Unaccepted = 0
	if s.wait(time.Second); !slices.Equal(excused(), []string{"1"}) {
		t.Errorf("%v are excused", excused())
	}
	next := s.offerOf("DELETE /", 1, 1)
	if s.Hear("node", 2, []samples.Offer{next}).Answers[next.ID].Object == "" {
		t.Error("the route's next call is not stored")
	}
}

func TestARouteNoneOfWhoseWritesCanBeRepeatedHasItsSamplesExcused(t *testing.T) {
	for _, partly := range []bool{false, true} {
		s := newScene()
		s.store(t, s.offerOf("DELETE /", 1, 1))
		compared := fleet.Comparison{Gaps: []compare.Gap{{Route: "DELETE /", Why: compare.Unrepeatable, Partly: partly}}}
		s.record.Progress.Rollout = fleet.Rollout{Release: 2, Steps: 1, Comparison: &compared}
		if s.wait(time.Second); s.saved[0].Excused == partly {
			t.Errorf("other samples were compared: %v, and it is excused: %v", partly, s.saved[0].Excused)
		}
	}
}
