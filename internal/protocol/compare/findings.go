package compare

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
)

// Kind is a way in which the new release differs.
type Kind string

// The kinds.
const (
	// Status is another Ending, and LetsIn a success where there was a refusal.
	Status Kind = "status"
	LetsIn Kind = "lets in"
	// Missing is a key, a header, a column, a kind of timer or some words of a text.
	Missing Kind = "missing"
	Type    Kind = "type"
	Value   Kind = "value"
	// Length is that of a list, or a number of rows, letters, messages or tasks.
	Length Kind = "length"
	Order  Kind = "order"
	// MoreWork is several times as many of SQLite's steps or statements.
	MoreWork Kind = "more work"
	// CallsOut is a use of the network that the old release does without.
	CallsOut Kind = "calls out"
	// NoWayBack is something that the old release can do after its own write, but not after the new release's.
	NoWayBack Kind = "no way back"
	// LeftBehind is a goroutine that still runs seconds after its event, or memory that each event keeps.
	LeftBehind Kind = "left behind"
	// Exits is a process that has ended, or has not started, while those of the old release run.
	Exits Kind = "exits"
	// Unfinished is a route that may differ, since two tries have not got through a sample of it.
	Unfinished Kind = "unfinished"
)

// Skip says why a sample, or its answer's body, was not compared.
type Skip string

// The reasons. The last two leave out only the body.
const (
	NeedsNetwork Skip = "it needs the network"
	FailsAnyway  Skip = "the old release fails too"
	OutOfDate    Skip = "the old release now refuses it too"
	NoSample     Skip = "no recent request was kept"
	NoTime       Skip = "no time was left"
	CellTooLarge Skip = "the cell is too large"
	CellUnread   Skip = "the cell could not be read"
	BodyNotText  Skip = "the body is not text"
	BodyTooLarge Skip = "the body is too large"
)

// Spot is where a difference is, and of what kind. A path looks like body.items[].total, rows.orders.written[].tax or mail[].payload.amount.
type Spot struct {
	Path string `json:"path"`
	Kind Kind   `json:"kind"`
}

// Count is what the runs of a route have shown at one spot.
type Count struct {
	Spot
	// Old and New describe the first difference, such as "a list" and "null". They are empty for a value, which is a user's.
	Old string `json:"old,omitempty"`
	New string `json:"new,omitempty"`
	// Samples counts the samples that differed at their first run.
	Samples int `json:"samples,omitempty"`
	// Differed counts the runs in which the new release was the odd one out, and Noisy those in which an old one was. Both include repeats.
	Differed int `json:"differed,omitempty"`
	Noisy    int `json:"noisy,omitempty"`
}

// A release that does the same is the odd one out in at most a third of the runs that have one. One that differs is
// taken to be so in nine tenths. The ratio of the two likelihoods reaches certainOdds by chance once in certainOdds
// times, however many runs there are and whenever they stop (Ville's inequality). With no noise that takes Repeats runs.
const (
	byChance, byChange = 1.0 / 3, 0.9
	certainOdds        = 100_000
	Repeats            = 12
)

func (c Count) logOdds() float64 {
	return float64(c.Differed)*math.Log(byChange/byChance) + float64(c.Noisy)*math.Log((1-byChange)/(1-byChance))
}

// Certain reports whether noise is ruled out.
func (c Count) Certain() bool { return c.logOdds() >= math.Log(certainOdds) }

// doubtful reports whether a difference is likelier than noise, but not yet certain.
func (c Count) doubtful() bool { return c.logOdds() > 0 && !c.Certain() }

// doubtsAnswer is doubtful, for any spot but the use of the network itself.
func (c Count) doubtsAnswer() bool { return c.Spot != network && c.doubtful() }

// These bound Findings.
const (
	MaxRoutes = 128
	maxSpots  = 64
	// OtherRoutes stands for those past MaxRoutes.
	OtherRoutes = "(other routes)"
)

// Route is what the samples of one route have shown.
type Route struct {
	// Compared counts the samples that were, and Skipped those that were not, or not in full.
	Compared int          `json:"compared,omitempty"`
	Skipped  map[Skip]int `json:"skipped,omitempty"`
	Counts   []Count      `json:"counts,omitempty"`
}

func (r *Route) skip(why Skip, samples int) {
	if r.Skipped == nil {
		r.Skipped = map[Skip]int{}
	}
	r.Skipped[why] += samples
}

// add returns the spot's new count. A route that has too many spots forgets the noisiest.
func (r *Route) add(more Count) Count {
	i := slices.IndexFunc(r.Counts, func(c Count) bool { return c.Spot == more.Spot })
	if i < 0 && len(r.Counts) < maxSpots {
		i, r.Counts = len(r.Counts), append(r.Counts, Count{Spot: more.Spot})
	} else if i < 0 {
		noisiest := slices.MinFunc(r.Counts, func(a, b Count) int { return cmp.Compare(a.logOdds(), b.logOdds()) })
		if more.logOdds() <= noisiest.logOdds() {
			return more
		}
		i = slices.Index(r.Counts, noisiest)
		r.Counts[i] = Count{Spot: more.Spot}
	}
	c := &r.Counts[i]
	if c.Differed == 0 {
		c.Old, c.New = more.Old, more.New
	}
	c.Samples, c.Differed, c.Noisy = c.Samples+more.Samples, c.Differed+more.Differed, c.Noisy+more.Noisy
	return *c
}

// Findings has the counts of each route, by its name. Those of many holders add up.
type Findings map[string]*Route

func (f Findings) route(name string) *Route {
	if f[name] == nil && len(f) >= MaxRoutes-1 {
		name = OtherRoutes
	}
	if f[name] == nil {
		f[name] = new(Route)
	}
	return f[name]
}

// Note counts a sample's first runs. It returns the spots at which running the sample again could make a difference certain.
func (f Findings) Note(route string, seen Observation) (doubts []Spot) {
	r := f.route(route)
	if seen.Skip != "" {
		r.skip(seen.Skip, 1)
	}
	if seen.Compared {
		r.Compared++
	}
	for _, c := range seen.Counts {
		c.Samples = c.Differed
		if r.add(c).doubtful() && c.Differed > 0 {
			doubts = append(doubts, c.Spot)
		}
	}
	return doubts
}

// NoteRepeat counts further runs of a sample, and returns those of its doubts that are left.
func (f Findings) NoteRepeat(route string, seen Observation, doubts []Spot) (left []Spot) {
	r := f.route(route)
	for _, c := range seen.Counts {
		if r.add(c).doubtful() && c.Differed > 0 && slices.Contains(doubts, c.Spot) {
			left = append(left, c.Spot)
		}
	}
	// A call that does not repeat was made by something in the background, such as an exporter of traces.
	if slices.Contains(doubts, network) && !slices.ContainsFunc(seen.Counts, func(c Count) bool { return c.Spot == network }) {
		r.add(Count{Spot: network, Noisy: 1})
	}
	// Gaps must know of a void repeat, even if no first run was void.
	if seen.Skip == NeedsNetwork && r.Compared > 0 && r.Skipped[NeedsNetwork] == 0 {
		r.skip(NeedsNetwork, 1)
	}
	// Runs whose answers a call kept from being compared settle no doubt about those.
	if seen.Skip == NeedsNetwork || slices.Contains(seen.Counts, Count{Spot: network, Differed: 1}) {
		for _, c := range r.Counts {
			if c.doubtsAnswer() && slices.Contains(doubts, c.Spot) && !slices.Contains(left, c.Spot) {
				left = append(left, c.Spot)
			}
		}
	}
	return left
}

// Add adds other findings, and shares no memory with them.
func (f Findings) Add(other Findings) {
	for _, name := range slices.Sorted(maps.Keys(other)) {
		to, from := f.route(name), cmp.Or(other[name], &Route{})
		to.Compared += from.Compared
		for why, samples := range from.Skipped {
			to.skip(why, samples)
		}
		for _, c := range from.Counts {
			to.add(c)
		}
	}
}

// Difference is a question for whoever has deployed the release.
type Difference struct {
	Route string `json:"route"`
	Spot
	Old string `json:"old,omitempty"`
	New string `json:"new,omitempty"`
	// Samples of the route's Compared showed it.
	Samples  int `json:"samples"`
	Compared int `json:"compared"`
}

// String is like "GET /cart: body.lines: type: a list, now null (3 of 40 samples)".
func (d Difference) String() string {
	parts := []string{d.Route, d.Path, string(d.Kind)}
	if d.Path == string(d.Kind) {
		parts = parts[:2]
	}
	if d.Old != "" {
		parts = append(parts, d.Old+", now "+d.New)
	}
	return fmt.Sprintf("%s (%d of %d samples)", strings.Join(parts, ": "), d.Samples, d.Compared)
}

// Differences returns those that are certain, in the order of their routes and paths.
func (f Findings) Differences() (all []Difference) {
	for name, r := range f {
		for _, c := range r.Counts {
			if c.Path = withoutTags(c.Path); c.Certain() {
				all = append(all, Difference{name, c.Spot, c.Old, c.New, max(c.Samples, 1), max(r.Compared, c.Samples, 1)})
			}
		}
	}
	slices.SortFunc(all, func(a, b Difference) int {
		return cmp.Or(cmp.Compare(a.Route, b.Route), cmp.Compare(a.Path, b.Path), cmp.Compare(a.Kind, b.Kind), cmp.Compare(b.Samples, a.Samples))
	})
	return slices.CompactFunc(all, func(a, b Difference) bool { return a.Route == b.Route && a.Spot == b.Spot })
}

// Gap is a route of which no sample was compared, or whose bodies were not, or where calls left a difference in doubt.
type Gap struct {
	Route string `json:"route"`
	Why   Skip   `json:"why"`
}

// Gaps returns them in the order of their routes, each with its commonest reason.
func (f Findings) Gaps() (all []Gap) {
	for _, name := range slices.Sorted(maps.Keys(f)) {
		r := f[name]
		if r.Compared > 0 && r.Skipped[NeedsNetwork] > 0 && slices.ContainsFunc(r.Counts, Count.doubtsAnswer) {
			all = append(all, Gap{name, NeedsNetwork})
			continue
		}
		if len(r.Skipped) == 0 || r.Compared > r.Skipped[BodyNotText]+r.Skipped[BodyTooLarge] {
			continue
		}
		// What one holder has found says more than what others had no sample or no time for.
		weight := func(why Skip) int {
			if why == NoSample || why == NoTime {
				return 0
			}
			return r.Skipped[why]
		}
		why := slices.MaxFunc(slices.Collect(maps.Keys(r.Skipped)), func(a, b Skip) int { return cmp.Or(cmp.Compare(weight(a), weight(b)), cmp.Compare(a, b)) })
		all = append(all, Gap{name, why})
	}
	return all
}
