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
	// Stale is a read that answers after a write as it did before, where the old release's answer changes.
	Stale Kind = "stale"
	// Race is any difference that shows only while another cell's event runs in the same process.
	Race Kind = "race"
	// LeftBehind is a goroutine that still runs seconds after its event, or memory that each event keeps.
	LeftBehind Kind = "left behind"
	// Exits is a process that has ended, or has not started, while those of the old release run.
	Exits Kind = "exits"
	// OtherCell is one of the fleet file's routes, some of whose paths go elsewhere. It takes no sample to find.
	OtherCell Kind = "other cell"
	// Unfinished is a route that may differ, since no sample of it has been tried, or one that looked different has not had its repeats.
	Unfinished Kind = "unfinished"
)

// Skip says why a sample, or its answer's body, was not compared.
type Skip string

// The reasons. The last five leave out only a part.
const (
	NeedsNetwork   Skip = "it needs the network"
	Detached       Skip = "it is served detached"
	FailsAnyway    Skip = "the old release fails too"
	FailsSealed    Skip = "it fails only when it is sealed"
	OutOfDate      Skip = "the old release now refuses it too"
	Untested       Skip = "the old release no longer does what the real write did"
	Unrepeatable   Skip = "the old release does not repeat even a fresh write, as when a session is in its memory"
	OldState       Skip = "the new migrations fail on its cell as that was then"
	NoSample       Skip = "no recent request was kept"
	NoTime         Skip = "no time was left"
	NoTimeForLarge Skip = "large cells have used up their share of the time"
	CellTooLarge   Skip = "the cell is too large"
	CellLeftOut    Skip = "a cell is too large to try"
	AsksTooMuch    Skip = "it asks too many questions, or other ones each time"
	CellUnread     Skip = "the cell could not be read"
	BodyNotText    Skip = "the body is not text"
	BodyTooLarge   Skip = "the body is too large"
	SumsVary       Skip = "a part of a large write varies too much for its sums"
	Reworded       Skip = "its wording has changed, so only the rest was compared"
	WayBackUntried Skip = "a migration writes too much for the way back to be tried"
)

// partial are the reasons whose samples are among those compared.
var partial = []Skip{BodyNotText, BodyTooLarge, SumsVary, Reworded, WayBackUntried}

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
	// Agreed counts the repeats, of samples that had differed, in which all three agreed.
	Agreed int `json:"agreed,omitempty"`
	// Proven counts the samples that differed in Repeats runs in a row. What varies from run to run does not explain that, however often it does.
	Proven int `json:"proven,omitempty"`
	// Seeded counts the samples whose difference a value explains that each process fixes. Stands counts those that none explains.
	Seeded int `json:"seeded,omitempty"`
	Stands int `json:"stands,omitempty"`
	// A holder of protocol 6 counts the samples whose first run was noisy, and those found to be so because of such a value.
	NoisySamples int `json:"noisySamples,omitempty"`
	Fixed        int `json:"fixed,omitempty"`
}

// A release that does the same is the odd one out in at most a third of the runs that have one. One that differs is
// taken to be so in nine tenths. The ratio of the two likelihoods reaches certainOdds by chance once in certainOdds
// times, however many runs there are and whenever they stop (Ville's inequality). With no noise that takes Repeats runs.
const (
	byChance, byChange = 1.0 / 3, 0.9
	certainOdds        = 100_000
	Repeats            = 12
)

// MostRuns bounds those of a sample that differs only now and then.
const MostRuns = 8 * Repeats

func (c Count) logOdds() float64 {
	odds := float64(c.Differed)*math.Log(byChange/byChance) + float64(c.Noisy)*math.Log((1-byChange)/(1-byChance))
	switch {
	// Safeguard: a seed hides no difference that stands.
	case c.Stands > 0:
		return max(odds, math.Log(certainOdds))
	// Safeguard: a seed is no difference.
	case c.Seeded > 0, c.Fixed > 0 && c.Samples < c.NoisySamples:
		return min(odds, 0)
	// Safeguard: noise erases no proof.
	case c.Proven > 0:
		return max(odds, math.Log(certainOdds))
	}
	return odds
}

// Certain reports whether noise is ruled out.
func (c Count) Certain() bool { return c.logOdds() >= math.Log(certainOdds) }

// doubtful reports whether a difference is likelier than noise, but not yet certain. It takes Repeats repeats that agree to put one run that
// differed down to chance. The measure is a sum, so counts that are not in doubt add up to one that is not.
func (c Count) doubtful() bool { return c.logOdds() > float64(c.Agreed)/Repeats && !c.Certain() }

func (c Count) isOpen() bool { return c.Differed > 0 && c.Proven == 0 }

// These bound Findings.
const (
	MaxRoutes = 1024
	maxSpots  = 256
	// OtherRoutes stands for those past MaxRoutes.
	OtherRoutes = "(other routes)"
)

// AdmitRoute is the route of App.Admit. Each sample of a request that was admitted is tried there first.
const AdmitRoute = "Admit"

// MigrationsRoute is that of the migrations, and TimerRoute begins those of timers.
const MigrationsRoute, TimerRoute = "Migrations", "OnTimer"

// Route is what the samples of one route have shown.
type Route struct {
	// Compared counts the samples that were, and Skipped those that were not, or not in full.
	Compared int          `json:"compared,omitempty"`
	Skipped  map[Skip]int `json:"skipped,omitempty"`
	Counts   []Count      `json:"counts,omitempty"`
	// Blank counts the samples that ran and left nothing to compare, as when there is no migration to run.
	Blank int `json:"blank,omitempty"`
	// Refused counts those among Compared and Skipped whose real event had been refused, and which said something.
	Refused int `json:"refused,omitempty"`
	// Writes counts those whose real event had written, and which said something.
	Writes int `json:"writes,omitempty"`
	// Crowded says that a spot has differed for which Counts had no room.
	Crowded bool `json:"crowded,omitempty"`
}

// SaysNothing reports whether a sample that is skipped for this reason leaves its route untried.
func (s Skip) SaysNothing() bool {
	return s == NoTime || s == NoTimeForLarge || s == CellLeftOut || s == CellUnread || s == NoSample || s == AsksTooMuch || s == FailsSealed || s == Untested
}

func (r *Route) skip(why Skip, samples int) {
	if r.Skipped == nil {
		r.Skipped = map[Skip]int{}
	}
	r.Skipped[why] += samples
}

// orElse parts the endings in the New of a Status, if its samples end in several ways.
const orElse = " or "

// Endings returns those.
func Endings(text string) []string {
	return slices.DeleteFunc(strings.Split(text, orElse), func(e string) bool { return e == "" })
}

// add returns the spot's new count. A route that has too many spots forgets the noisiest.
func (r *Route) add(more Count) Count {
	i := slices.IndexFunc(r.Counts, func(c Count) bool { return c.Spot == more.Spot })
	if i < 0 && len(r.Counts) < maxSpots {
		i, r.Counts = len(r.Counts), append(r.Counts, Count{Spot: more.Spot})
	} else if i < 0 {
		noisiest := slices.MinFunc(r.Counts, func(a, b Count) int { return cmp.Compare(a.logOdds(), b.logOdds()) })
		r.Crowded = r.Crowded || min(more.logOdds(), noisiest.logOdds()) > 0
		if more.logOdds() <= noisiest.logOdds() {
			return Count{Spot: more.Spot}
		}
		i = slices.Index(r.Counts, noisiest)
		r.Counts[i] = Count{Spot: more.Spot}
	}
	c := &r.Counts[i]
	if c.Differed == 0 {
		c.Old, c.New = more.Old, more.New
	} else if c.Kind == Status && more.Differed > 0 { // A 404 that is meant must not stand for another sample's failure.
		c.New = strings.Join(slices.Compact(slices.Sorted(slices.Values(slices.Concat(Endings(c.New), Endings(more.New))))), orElse)
	}
	c.Samples, c.Differed, c.Noisy, c.Agreed = c.Samples+more.Samples, c.Differed+more.Differed, c.Noisy+more.Noisy, c.Agreed+more.Agreed
	c.Proven, c.NoisySamples, c.Fixed = c.Proven+more.Proven, c.NoisySamples+more.NoisySamples, c.Fixed+more.Fixed
	c.Seeded, c.Stands = c.Seeded+more.Seeded, c.Stands+more.Stands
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
	} else if seen.Skip == "" {
		r.Blank++
	}
	for _, c := range seen.Counts {
		c.Samples = c.Differed
		if r.add(c).isOpen() && c.Differed > 0 {
			doubts = append(doubts, c.Spot)
		}
	}
	return doubts
}

// NoteRepeat counts further runs of a sample whose first runs have raised doubts. It returns the doubts that the sample has now.
func (f Findings) NoteRepeat(route string, first, seen Observation, doubts []Spot) (left []Spot) {
	r, counts := f.route(route), slices.Clone(seen.Counts)
	// Runs whose answers a call kept from being compared settle no doubt about those.
	void := first.Compared && !seen.Compared || seen.Skip.SaysNothing() || slices.Contains(seen.Counts, Count{Spot: network, Differed: 1})
	for _, at := range doubts {
		switch {
		case slices.ContainsFunc(seen.Counts, func(c Count) bool { return c.Spot == at }):
		case at == network: // A call that does not repeat was made by something in the background, such as an exporter of traces.
			counts = append(counts, Count{Spot: at, Noisy: 1})
		case void:
			counts = append(counts, Count{Spot: at})
		default:
			counts = append(counts, Count{Spot: at, Agreed: 1})
		}
	}
	for _, c := range counts {
		sum, again, before := r.add(c), c.Differed > 0, slices.Contains(doubts, c.Spot)
		// A sample is repeated for as long as it differs and nothing is proven, however noisy the route's others are.
		if sum.doubtful() && (again || before) || sum.isOpen() && again && before {
			left = append(left, c.Spot)
		}
	}
	return left
}

// HasTried reports whether a sample of a route has been compared, or has shown that it never could be.
func (f Findings) HasTried(route string) bool { return f.of(route).tried() > 0 }

// HasTriedServed is HasTried for the samples of events that had not been refused. A refusal says little of what a route does.
func (f Findings) HasTriedServed(route string) bool { return f.of(route).tried() > f.of(route).Refused }

// IsUntested reports whether a route has samples of writes, and only ones that the old release no longer does.
func (f Findings) IsUntested(route string) bool {
	return f.of(route).Skipped[Untested] > 0 && f.of(route).Writes == 0
}

func (f Findings) of(route string) *Route {
	if f[route] == nil && len(f) >= MaxRoutes-1 {
		route = OtherRoutes
	}
	return cmp.Or(f[route], &Route{})
}

func (r *Route) tried() int {
	count := r.Compared + r.Blank
	for why, samples := range r.Skipped {
		if !why.SaysNothing() && !slices.Contains(partial, why) {
			count += samples
		}
	}
	return count
}

// Add adds other findings, and shares no memory with them.
func (f Findings) Add(other Findings) {
	for _, name := range slices.Sorted(maps.Keys(other)) {
		to, from := f.route(name), cmp.Or(other[name], &Route{})
		to.Compared, to.Blank, to.Crowded = to.Compared+from.Compared, to.Blank+from.Blank, to.Crowded || from.Crowded
		to.Refused, to.Writes = to.Refused+from.Refused, to.Writes+from.Writes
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
	if d.Path == string(d.Kind) || d.Path == "" {
		parts = slices.Delete(parts, 1, 2)
	}
	if d.Old != "" {
		parts = append(parts, d.Old+", now "+d.New)
	}
	if d.Kind == OtherCell {
		return strings.Join(parts, ": ")
	}
	return fmt.Sprintf("%s (%d of %d samples)", strings.Join(parts, ": "), d.Samples, d.Compared)
}

// Differences returns those that are certain, in the order of their routes and paths.
func (f Findings) Differences() (all []Difference) {
	for name, r := range f {
		for _, c := range r.Counts {
			if c.Certain() {
				all = append(all, r.difference(name, c))
			}
		}
	}
	return inOrder(all)
}

// Doubts returns the spots that have differed, and are neither certain nor put down to chance. Each is of the kind Unfinished.
func (f Findings) Doubts() (all []Difference) {
	for name, r := range f {
		for _, c := range r.Counts {
			// A few goroutines may be a pool's, and no repeat is made for them.
			if c.doubtful() && c.Kind != LeftBehind {
				all = append(all, r.difference(name, Count{Spot: Spot{c.Path, Unfinished}, Old: c.Old, New: c.New, Samples: c.Samples}))
			}
		}
		if r.Crowded {
			all = append(all, r.difference(name, Count{Spot: Spot{"(further paths)", Unfinished}}))
		}
	}
	return inOrder(all)
}

// ToGoOn returns what a holder needs of the findings to go on from them: the counts that are in doubt.
func (f Findings) ToGoOn() Findings {
	needed := Findings{}
	for name, r := range f {
		for _, c := range r.Counts {
			if c.doubtful() {
				needed.route(name).add(c)
			}
		}
	}
	return needed
}

// IsKnown reports whether a route's runs have shown that a spot is noisy, or that it differs for certain.
func (f Findings) IsKnown(route string, at Spot) bool {
	c := f.count(route, at)
	return c.Noisy > 0 || c.Seeded > 0 || c.Certain()
}

// InDoubt returns those of a route's spots that are.
func (f Findings) InDoubt(route string, spots []Spot) (open []Spot) {
	for _, c := range f.of(route).Counts {
		if c.doubtful() && slices.Contains(spots, c.Spot) {
			open = append(open, c.Spot)
		}
	}
	return open
}

// IsCertain reports whether a route is certain to differ at one of some spots.
func (f Findings) IsCertain(route string, spots []Spot) bool {
	return slices.ContainsFunc(f.of(route).Counts, func(c Count) bool { return c.Certain() && slices.Contains(spots, c.Spot) })
}

func (r *Route) difference(name string, c Count) Difference {
	return Difference{name, Spot{withoutTags(c.Path), c.Kind}, c.Old, c.New, max(c.Samples, 1), max(r.Compared, c.Samples, 1)}
}

func inOrder(all []Difference) []Difference {
	slices.SortFunc(all, func(a, b Difference) int {
		return cmp.Or(cmp.Compare(a.Route, b.Route), cmp.Compare(a.Path, b.Path), cmp.Compare(a.Kind, b.Kind), cmp.Compare(b.Samples, a.Samples))
	})
	return slices.CompactFunc(all, func(a, b Difference) bool { return a.Route == b.Route && a.Spot == b.Spot })
}

// Gap is a route of which samples, or their bodies, were not compared.
type Gap struct {
	Route string `json:"route"`
	Why   Skip   `json:"why"`
	// Partly says that other samples of the route were compared in full.
	Partly bool `json:"partly,omitempty"`
}

// Gaps returns them in the order of their routes, each with its commonest reason.
func (f Findings) Gaps() (all []Gap) {
	for _, name := range slices.Sorted(maps.Keys(f)) {
		r := f[name]
		// What one holder has found says more than what others had no sample or no time for.
		weight := func(why Skip) int {
			if why == NoSample || why == NoTime || why == Untested && r.Writes > 0 {
				return 0
			}
			if why == Unrepeatable && r.Compared == 0 { // It explains the others.
				return math.MaxInt
			}
			return r.Skipped[why]
		}
		if len(r.Skipped) == 0 {
			continue
		}
		why := slices.MaxFunc(slices.Collect(maps.Keys(r.Skipped)), func(a, b Skip) int { return cmp.Or(cmp.Compare(weight(a), weight(b)), cmp.Compare(a, b)) })
		if weight(why) > 0 || !f.HasTried(name) {
			whole := r.Compared
			for _, part := range partial {
				whole -= r.Skipped[part]
			}
			all = append(all, Gap{Route: name, Why: why, Partly: whole > 0})
		}
	}
	return all
}
