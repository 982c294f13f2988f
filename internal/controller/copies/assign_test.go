package copies

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/host"
	"sluice.dev/sluice/internal/protocol/keyspace"
)

const rangeBytes, rangesPerNode = 100, 4

// cluster has so many hosts in each zone, and so many nodes on each host.
func cluster(nodesPerHost int, zones ...int) World {
	w, spans := World{Settled: true}, keyspace.Level(12)
	for zone, hosts := range zones {
		for i := range hosts {
			h := Host{Name: fmt.Sprintf("z%d-h%02d", zone, i), Zone: fmt.Sprint("z", zone), Free: 1 << 40}
			w.Hosts = append(w.Hosts, h)
			for range nodesPerHost {
				n := Holder{Host: h.Name, Zone: h.Zone}
				for _, span := range spans[:rangesPerNode] {
					n.Ranges = append(n.Ranges, Range{span, 1, rangeBytes, 0})
				}
				w.Holders, spans = append(w.Holders, n), spans[rangesPerNode:]
			}
		}
	}
	return w
}

// carriedOut returns the world once hosts have fetched all that they are told to.
func carriedOut(w World) World {
	orders := Assign(w)
	w.Hosts = slices.Clone(w.Hosts)
	for i := range w.Hosts {
		h := &w.Hosts[i]
		h.Copies = host.Copies{Dir: "dir"}
		for _, want := range orders[h.Name] {
			h.Ranges = append(h.Ranges, host.Copy{Range: want.Range, Revision: want.Revision, Bytes: rangeBytes})
		}
	}
	return w
}

// keepers returns the host of each holder's copy.
func keepers(w World) (hosts []Host) {
	index := IndexOf(w.Hosts)
	for _, n := range w.Holders {
		var spans []keyspace.Range
		for _, r := range n.Ranges {
			spans = append(spans, r.Range)
		}
		var found Host
		if i := slices.IndexFunc(w.Hosts, func(h Host) bool { return h.Name == index.HostOf(spans) }); i >= 0 {
			found = w.Hosts[i]
		}
		hosts = append(hosts, found)
	}
	return hosts
}

func moved(before, after World) (count int) {
	now := keepers(after)
	for i, h := range keepers(before) {
		if h.Name != now[i].Name {
			count++
		}
	}
	return count
}

func spread[K comparable](counts map[K]int) int {
	values := slices.Collect(maps.Values(counts))
	return slices.Max(values) - slices.Min(values)
}

func TestAZonesCopiesAreSpreadOverAllOtherHosts(t *testing.T) {
	w := carriedOut(cluster(9, 7, 7, 6))
	ofZone, ofHost := map[string]map[string]int{"z0": {}, "z1": {}, "z2": {}}, map[[2]string]int{}
	for i, h := range keepers(w) {
		n := w.Holders[i]
		if h.Name == "" || h.Zone == n.Zone {
			t.Fatalf("a node on %s has its copy on %q", n.Host, h.Name)
		}
		ofZone[n.Zone][h.Name]++
		ofHost[[2]string{n.Host, h.Name}]++
	}
	for zone, others := range map[string]int{"z0": 13, "z1": 13, "z2": 14} {
		if len(ofZone[zone]) != others || spread(ofZone[zone]) > 1 {
			t.Errorf("the copies of %s are on %v", zone, ofZone[zone])
		}
	}
	if most := slices.Max(slices.Collect(maps.Values(ofHost))); most > 2 {
		t.Errorf("one host would get %d nodes of another", most)
	}
	if s := Status(w); s.Covered != 180*rangesPerNode/4096.0 || s.Bytes != 180*rangesPerNode*rangeBytes {
		t.Errorf("the status is %+v", s)
	}
}

func TestWithoutZonesEachHostKeepsAboutAsManyAsItRuns(t *testing.T) {
	w, counts := carriedOut(cluster(9, 20)), map[string]int{}
	for i, h := range keepers(w) {
		if counts[h.Name]++; h.Name == w.Holders[i].Host {
			t.Fatalf("a node on %s has its copy there", h.Name)
		}
	}
	if len(counts) != 20 || spread(counts) > 2 {
		t.Errorf("the hosts keep %v", counts)
	}
}

func TestASingleHostHasNoCopies(t *testing.T) {
	if w := cluster(3, 1); len(Assign(w)) > 0 || Status(w) != nil {
		t.Errorf("the orders are %v, and the status is %v", Assign(w), Status(w))
	}
}

func TestCopiesGoWhereThereIsRoom(t *testing.T) {
	w := cluster(3, 2, 1)
	w.Hosts[2].Free = 0
	for i, h := range keepers(carriedOut(w))[:6] {
		if h.Zone != "z0" || h.Name == w.Holders[i].Host {
			t.Errorf("with no room in the other zone, a node on %s has its copy on %q", w.Holders[i].Host, h.Name)
		}
	}
	w.Hosts[0].Free, w.Hosts[1].Free = 0, 2*rangesPerNode*rangeBytes+1
	if orders := Assign(w); len(orders) != 1 || len(orders[w.Hosts[1].Name]) != 2*rangesPerNode {
		t.Errorf("with room for two copies, the orders are %v", orders)
	}
}

func TestCopiesComeToRest(t *testing.T) {
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		zones := make([]int, 1+random.IntN(3))
		for i := range zones {
			zones[i] = 1 + random.IntN(5)
		}
		w := carriedOut(cluster(1+random.IntN(5), zones...))
		for range 5 {
			n, h := &w.Holders[random.IntN(len(w.Holders))], w.Hosts[random.IntN(len(w.Hosts))]
			n.Host, n.Zone = h.Name, h.Zone
			w.Hosts[random.IntN(len(w.Hosts))].Away = random.IntN(4) == 0
			w.Hosts[random.IntN(len(w.Hosts))].Free = random.Int64N(3) * 1000
			for range 6 {
				w = carriedOut(w)
			}
			random.Shuffle(len(w.Holders), func(i, j int) { w.Holders[i], w.Holders[j] = w.Holders[j], w.Holders[i] })
			if !reflect.DeepEqual(w, carriedOut(w)) {
				t.Fatalf("seed %d: copies go on moving", seed)
			}
			var kept int
			for _, h := range w.Hosts {
				kept += len(h.Ranges)
			}
			if kept > len(w.Holders)*rangesPerNode {
				t.Fatalf("seed %d: some ranges keep two copies", seed)
			}
		}
	}
}

func TestANewHostGetsItsShareOnlyOnceTheFleetIsAtRest(t *testing.T) {
	before := carriedOut(cluster(6, 1, 1))
	w := before
	w.Hosts, w.Settled = append(slices.Clone(w.Hosts), Host{Name: "z1-new", Zone: "z1", Free: 1 << 40}), false
	if count := moved(before, carriedOut(w)); count != 0 {
		t.Errorf("%d copies move while cells do", count)
	}
	w.Settled = true
	if orders := Assign(w); len(orders["z1-h00"]) != 6*rangesPerNode || len(orders["z1-new"]) != 3*rangesPerNode {
		t.Errorf("until the new copies are whole, the orders are %v", orders)
	}
	w = carriedOut(carriedOut(w))
	if count := moved(before, w); count != 3 || len(w.Hosts[1].Ranges) != 3*rangesPerNode {
		t.Errorf("%d copies have moved, and their old host has %v", count, w.Hosts[1].Ranges)
	}
}

func TestACopyStaysWhileItsRangeIsBetweenHolders(t *testing.T) {
	before := carriedOut(cluster(2, 2, 2))
	w := before
	w.Holders, w.Settled = slices.Clone(w.Holders[1:]), false
	w.Holders[0].Host, w.Holders[0].Zone = "", ""
	after := carriedOut(w)
	after.Holders = before.Holders
	if count := moved(before, after); count != 0 {
		t.Errorf("%d copies have moved or gone", count)
	}
}

func TestOnlyWhatIsUpToDateAndWithinReachIsCovered(t *testing.T) {
	w := carriedOut(cluster(1, 1, 1))
	share := w.Holders[0].Ranges[0].Share()
	w.Holders[0].Ranges[0].Revision++
	if s := Status(w); s.Covered != 7*share {
		t.Errorf("with one lease of eight changed, the status is %+v", s)
	}
	w.Hosts[0].Away = true
	if s := Status(w); s.Covered != 3*share {
		t.Errorf("with one host of two away, the status is %+v", s)
	}
}

func TestACopyIsNoLargerThanItsNodesDisk(t *testing.T) {
	census := &control.Report{Storage: control.Storage{Loads: []control.RangeLoad{{Range: 4, Bytes: 60, Revision: 7}, {Range: 5, Bytes: 60}, {Range: 7, Bytes: 900, DiskBytes: 30, WorkingSet: 2}}}}
	if got, want := OnDisk([]keyspace.Range{4, 5, 6, 7}, census, 100), []Range{{4, 7, 60, 0}, {6, 0, 0, 0}, {7, 0, 30, 2}}; !reflect.DeepEqual(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}
