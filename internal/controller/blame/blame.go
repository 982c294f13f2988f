// Package blame is the record of a fleet's lost nodes, and what each loss is held against.
package blame

import (
	"slices"
	"time"

	"sluice.dev/sluice/internal/controller/timing"
)

// Cause says how a node was lost.
type Cause int

// The causes.
const (
	Blameless   Cause = iota // It was not needed, or fell silent along with its host.
	Interrupted              // Its start was cut short from outside, or had no answer.
	Refused                  // Its host would not start it. The program may be missing, or the disk full.
	Stillborn                // It exited before its first report.
	Unready                  // It ran, and never reported.
	Crashed                  // It exited by its own fault.
	Quit                     // The same, but an earlier leader started it, and may have fenced it.
	Killed                   // It was ended from outside, or while the store was away.
	Hung                     // It fell silent on a host that answers.
	Storeless                // It could not save.
	Isolated                 // It and the node whose cells it was to take could not reach each other.
	Unreachable              // A gateway could not reach it.
)

// rules says what each cause is held against.
var rules = [...]struct {
	// A misstart, or a crash, counts against the release. Only a fatal misstart can bring a verdict.
	misstart, fatal, crash bool
	// A host that is shunned gets no node for a moment. One that is doubted is used only for want of others.
	shun, doubt bool
	// A node that dies young adds a strike to its line, which tries another host after each so many. A
	// crash gets more tries, because its host knows which cell was running.
	young time.Duration
	tries int
}{
	Interrupted: {shun: true},
	Refused:     {shun: true, misstart: true},
	Stillborn:   {shun: true, misstart: true, fatal: true},
	Unready:     {doubt: true, misstart: true, fatal: true},
	Crashed:     {young: timing.Young, tries: 7, crash: true},
	Quit:        {young: timing.Young, tries: 7},
	Killed:      {young: timing.KilledYoung, tries: 3},
	Hung:        {young: timing.Young, tries: 3},
	Storeless:   {doubt: true},
	Isolated:    {doubt: true},
	Unreachable: {doubt: true},
}

const (
	// strikesAllowed is how many of a line may die young before that counts as a crash, whatever the cause.
	strikesAllowed = 3
	keptLosses     = 1024
)

// Loss is the end of one node.
type Loss struct {
	Cause   Cause
	At, Age time.Duration
	Release int
	Host    string
	// Line names the nodes of one release that held the same ranges in turn. For is the node whose cells it was to take.
	Line, For string
	What      string
}

// Record has a fleet's latest losses, oldest first.
type Record []Loss

// With returns the record with one more loss.
func (r Record) With(l Loss) Record { return append(r[max(len(r)+1-keptLosses, 0):], l) }

// Pardon returns the record without a release's losses.
func (r Record) Pardon(release int) Record {
	return slices.DeleteFunc(slices.Clone(r), func(l Loss) bool { return l.Release == release })
}

// FailedToStartSince reports whether a start of a release that began no sooner than some instant has ended in a fatal misstart.
func (r Record) FailedToStartSince(release int, since time.Duration) bool {
	return slices.ContainsFunc(r, func(l Loss) bool { return l.Release == release && rules[l.Cause].fatal && l.At-l.Age >= since })
}

// FailingSince returns, for each host on which a release has had a fatal misstart that began no sooner than some instant, when the first began.
func (r Record) FailingSince(release int, since time.Duration) map[string]time.Duration {
	first := map[string]time.Duration{}
	for _, l := range slices.Backward(r) {
		if l.Release == release && rules[l.Cause].fatal && l.At-l.Age >= since {
			first[l.Host] = l.At - l.Age
		}
	}
	return first
}

// Run is a series of losses that is still going on.
type Run struct {
	Count       int
	First, Last time.Duration
	// What describes the last.
	What string
	// slack is how much longer than timing.Memory it lasts.
	slack time.Duration
}

func (r Run) with(l Loss, counts bool) Run {
	if !counts {
		return r
	}
	if r = r.at(l.At); r.Count == 0 {
		r.First = l.At
	}
	return Run{r.Count + 1, r.First, l.At, l.What, 0}
}

func (r Run) at(now time.Duration) Run {
	if now-r.Last > timing.Memory+r.slack {
		r.Count = 0
	}
	return r
}

// Release is what stands against a release. Crashes counts all, and Crashing the present run.
type Release struct {
	Crashes                            int
	Crashing, Misstarts, StartFailures Run
}

// Host is what stands against a host.
type Host struct{ Shunned, Doubted Run }

// Line is what stands against a line of nodes.
type Line struct {
	Strikes int
	// Move says that its host has had its tries.
	Move bool
	// Hosts are those on which it has had its strikes.
	Hosts []string
}

// InLoop reports whether more of the line have died young in a row than one bad cell, or chance, explains.
func (l Line) InLoop() bool { return l.Strikes > strikesAllowed }

// Charges is what a record comes to.
type Charges struct {
	Releases map[int]Release
	Hosts    map[string]Host
	Lines    map[string]Line
	// Rebuffs counts each node's successors that were Isolated.
	Rebuffs map[string]int
	// misstarted has when each host's last failed start of each release began and ended, as far as that still counts.
	misstarted map[placement]attempt
}

type attempt struct{ began, failed time.Duration }

// Misstarted reports whether a host has a part in a release's present run of misstarts.
func (c Charges) Misstarted(host string, release int) bool {
	last, failed := c.misstarted[placement{host, release}]
	run := c.Releases[release].Misstarts
	return failed && run.Count > 0 && last.failed >= run.First
}

// MisstartedSince is Misstarted for a start that began no sooner than some instant.
func (c Charges) MisstartedSince(host string, release int, since time.Duration) bool {
	return c.Misstarted(host, release) && c.misstarted[placement{host, release}].began >= since
}

type placement struct {
	host    string
	release int
}

// Charges sums up the record. A failed start stops counting against its release once another node of it has
// become ready since that start began, and against its host once a new release is deployed.
func (r Record) Charges(now, deployed time.Duration, ready map[int]time.Duration) Charges {
	c := Charges{map[int]Release{}, map[string]Host{}, map[string]Line{}, map[string]int{}, map[placement]attempt{}}
	for _, l := range r {
		rule, release, host, line := rules[l.Cause], c.Releases[l.Release], c.Hosts[l.Host], Line{Strikes: 1}
		if before := c.Lines[l.Line]; l.Age < rule.young && before.Strikes > 0 {
			line.Strikes, line.Hosts = before.Strikes+1, before.Hosts
		}
		if rule.young > 0 && !slices.Contains(line.Hosts, l.Host) {
			line.Hosts = append(line.Hosts, l.Host)
		}
		if rule.young > 0 {
			c.Lines[l.Line] = Line{line.Strikes, line.Strikes%rule.tries == 0, line.Hosts}
		}
		if rule.crash || line.InLoop() {
			release.Crashes, release.Crashing = release.Crashes+1, release.Crashing.with(l, true)
		}
		if l.At-l.Age >= ready[l.Release] {
			if rule.misstart {
				c.misstarted[placement{l.Host, l.Release}] = attempt{l.At - l.Age, l.At}
			}
			release.Misstarts, release.StartFailures = release.Misstarts.with(l, rule.misstart), release.StartFailures.with(l, rule.fatal)
			if l.Cause == Unready { // The next start takes as long to fail, and may follow one that was called off.
				release.Misstarts.slack = 2 * l.Age
			}
		}
		if l.At > deployed || !rule.misstart {
			host = Host{host.Shunned.with(l, rule.shun), host.Doubted.with(l, rule.doubt)}
		}
		if l.Cause == Isolated {
			c.Rebuffs[l.For]++
		}
		c.Releases[l.Release], c.Hosts[l.Host] = release, host
	}
	for number, r := range c.Releases {
		c.Releases[number] = Release{r.Crashes, r.Crashing.at(now), r.Misstarts.at(now), r.StartFailures.at(now)}
	}
	for name, h := range c.Hosts {
		c.Hosts[name] = Host{h.Shunned.at(now), h.Doubted.at(now)}
	}
	return c
}
