package comparison

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"sluice.dev/sluice/internal/engine"
	"sluice.dev/sluice/internal/engine/patch"
	"sluice.dev/sluice/internal/node/sealed"
	"sluice.dev/sluice/internal/protocol/compare"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/link"
)

func sampleOf(route, uri string, served compare.Ending, cell, bodyBytes int) sample {
	return sample{route: route, served: served, trial: sealed.Trial{Cell: fmt.Sprint(cell), Request: &link.Request{URI: uri, Body: make([]byte, bodyBytes)}}}
}

func TestNoVolumeOfTrafficHidesARouteAStatusOrAParameter(t *testing.T) {
	all := samples{maxBytes: 1 << 20}
	flood := func() {
		for i := range 2000 {
			all.offer(sampleOf("GET /a", fmt.Sprint("/a?page=", i), "200", i, 0))
			all.offer(sampleOf(fmt.Sprint("GET /scan", i), "/scan", "404", i, 0))
		}
	}
	flood()
	all.offer(sampleOf("GET /rare", "/rare", "200", 0, 0))
	all.offer(sampleOf("GET /a", "/a?page=missing", "404", 0, 0))
	all.offer(sampleOf("GET /a", "/a?sku=1", "200", 0, 0))
	flood()
	taken := map[string]int{}
	for s := all.take(nil, false); s != nil; s = all.take(nil, false) {
		taken[s.trial.Request.URI]++
	}
	if taken["/rare"] != 1 || taken["/a?page=missing"] != 1 || taken["/a?sku=1"] != 1 || len(taken) != 4+perSort {
		t.Errorf("took %v", taken)
	}
}

func TestTheSampleStaysWithinItsMemory(t *testing.T) {
	all := samples{maxBytes: 1 << 20}
	for i := range 3000 {
		all.offer(sampleOf(fmt.Sprint("POST /", i%40), fmt.Sprint("/?p", i), "200", i, 20<<10))
		all.take(nil, false)
	}
	var kept int64
	all.drop(func(s *sample) bool {
		kept += int64(len(s.trial.Request.Body))
		return true
	})
	if kept == 0 || kept > all.maxBytes || all.bytes != 0 || len(all.routes) != 0 {
		t.Errorf("it kept %d bytes, and then counts %d in %d routes", kept, all.bytes, len(all.routes))
	}
}

func TestNoVolumeOfTrafficHidesABodyWithOtherKeys(t *testing.T) {
	all := samples{maxBytes: 1 << 20}
	for i := range 100 {
		s := sampleOf("PATCH /a", "/a", "200", i, 0)
		if s.trial.Request.Body = []byte(`{"phone":"1"}`); i == 50 {
			s.trial.Request.Body = []byte(`{"email":"1"}`)
		}
		all.offer(s)
	}
	if first, second := all.take(nil, false), all.take(nil, false); first.trial.Cell != "50" && second.trial.Cell != "50" {
		t.Error("the rare body was not among the first two")
	}
}

func TestAHolderTriesWhatItsSetHasHadLeastOf(t *testing.T) {
	all := samples{maxBytes: 1 << 20}
	for _, route := range []string{"GET /common", "GET /rare", "GET /usual"} {
		all.offer(sampleOf(route, "/", "200", 0, 0))
	}
	spent := ledger{"GET /common": 9, "GET /usual": 5}
	if all.take(spent, true).route != "GET /rare" || all.has(spent, true) || all.take(spent, false).route != "GET /usual" {
		t.Error("the routes were taken in another order")
	}
}

func TestASortThatLacksRoomMeasuresALongTailOncePerRefresh(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		all := samples{maxBytes: 1 << 20}
		keeps := func(cell, commits, bytes int) bool {
			s := sampleOf("POST /", "/", "200", cell, 0)
			s.image.Tail = make(engine.Tail, commits)
			s.image.Tail[0].Extents = []patch.Extent{{Data: make([]byte, bytes)}}
			before := all.bytes
			all.offer(s)
			return all.bytes > before
		}
		if !keeps(0, 1, 2<<20) || all.bytes > all.maxBytes {
			t.Error("a route's only request was not kept, or was kept with a state that had no room")
		}
		if keeps(1, longTail+1, 2<<20) || keeps(1, longTail+1, 1) {
			t.Error("a long tail was kept without room, or measured again at once")
		}
		if !keeps(2, longTail, 1) {
			t.Error("a short tail had to wait too")
		}
		time.Sleep(refresh)
		if !keeps(1, longTail+1, 1) {
			t.Error("a long tail that fits was never kept")
		}
	})
}

func TestARefusalTakesNoTurnFromARoutesOtherSamples(t *testing.T) {
	all := samples{maxBytes: 1 << 20}
	all.offer(sampleOf("POST /a", "/a", "400", 0, 0))
	refusal := all.take(nil, true)
	all.offer(sampleOf("POST /a", "/a", "200", 0, 0))
	if !all.has(ledger{account(refusal.route, refusal.served): 1}, true) {
		t.Error("the route counts as tried")
	}
}

func TestEachOfAnAppsRoutesHasASampleOrTheRoundSaysSo(t *testing.T) {
	all := samples{maxBytes: 32 << 20}
	for i := range compare.MaxRoutes + 1 {
		route := fmt.Sprint("GET /", i)
		if all.offer(sampleOf(route, "/", "200", 0, 0)); all.hasRoute(route) == all.isCrowded() || i < 1000 && all.isCrowded() {
			t.Fatalf("at %s, crowded is %t", route, all.isCrowded())
		}
	}
}

func TestABequestPrefersSmallBodiesAndHasFewLargeOnes(t *testing.T) {
	all := samples{maxBytes: 32 << 20}
	for i := range 10 {
		all.offer(sampleOf(fmt.Sprint("POST /both", i), "/", "200", 0, smallBodyBytes))
		all.offer(sampleOf(fmt.Sprint("POST /both", i), "/", "200", 0, maxBodyBytes))
		all.offer(sampleOf(fmt.Sprint("POST /large", i), "/", "200", 0, maxBodyBytes))
	}
	sizes := map[int]int{}
	for _, s := range all.bequest([]keyspace.Range{keyspace.Root}, false) {
		sizes[len(s.trial.Request.Body)]++
	}
	if sizes[smallBodyBytes] != 10 || sizes[maxBodyBytes] != 4 {
		t.Errorf("the counts by size are %v", sizes)
	}
}

func TestANewMigrationIsDueOnALargeCellOfEachSize(t *testing.T) {
	all, spent := samples{maxBytes: 64 << 20}, ledger{}
	offer := func(cell int, bytes int64) {
		var image engine.Image
		image.Info.Name, image.Info.Bytes = fmt.Sprint(cell), bytes
		all.offer(migrationOf(sample{image: image}))
	}
	for cell := range maxSorts {
		offer(cell, 1<<10)
	}
	for i, megabytes := range []int64{5, 12, 25} {
		offer(maxSorts+i, megabytes<<20)
	}
	all.require(func(*sample) bool { return true })
	large := 0
	for s := all.take(spent, true); s != nil; s = all.take(spent, true) {
		if s.image.Info.Bytes > smallCellBytes && all.isDue(s, spent) {
			large++
		}
		spent[migrationsRoute], spent[shapeAccount(shapeOf(s.route, s.sort))] = 1, 1
	}
	if large != 3 {
		t.Errorf("%d large cells were due", large)
	}
}

func TestALargeCellThatIsLeftOutIsListedBesideOnesThatWereCompared(t *testing.T) {
	svc, s, found := &Service{samples: samples{maxBytes: 64 << 20}}, new(sample), compare.Findings{}
	s.image.Info.Bytes = 2 * smallCellBytes
	found.Note(migrationsRoute, compare.Observation{Compared: true})
	found.Note(migrationsRoute, compare.Observation{Skip: svc.read(t.Context(), s, smallCellBytes)})
	if gaps := found.Gaps(); len(gaps) != 1 || !gaps[0].Partly || !gaps[0].Why.SaysNothing() {
		t.Errorf("the gaps are %v", gaps)
	}
}

func TestAMigrationsSampleThatLacksRoomIsKeptWithoutItsCellsState(t *testing.T) {
	all := samples{maxBytes: 1 << 20}
	for _, cell := range []string{"a", "b", "c"} {
		var image engine.Image
		image.Info.Name, image.Info.Bytes = cell, 900<<10
		image.Tail = append(image.Tail, patch.Patch{Extents: []patch.Extent{{Data: make([]byte, image.Info.Bytes)}}})
		all.offer(migrationOf(sample{image: image}))
	}
	if all.bytes > all.maxBytes {
		t.Errorf("the samples take %d bytes", all.bytes)
	}
	cells := map[string]bool{}
	all.drop(func(s *sample) bool {
		cells[s.trial.Cell] = true
		return true
	})
	if len(cells) != 3 {
		t.Errorf("only %v are to be migrated", cells)
	}
}
