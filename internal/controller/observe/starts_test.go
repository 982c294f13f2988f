package observe

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

func TestAHostAdmitsStartsByRank(t *testing.T) {
	of := func(count int, s Start) []Start { return slices.Repeat([]Start{s}, count) }
	crowd := func(count int, s Start) (starts []Start) {
		for i := range count {
			s.FleetID = fmt.Sprint("f", i)
			starts = append(starts, s)
		}
		return starts
	}
	starved := Start{Age: 20 * time.Second, Starved: 19 * time.Second}
	for name, c := range map[string]struct {
		starts []Start
		rank   Rank
		want   bool
	}{
		"a repair beside 15":                 {crowd(15, Start{}), ForRepair, true},
		"a repair beside 16":                 {crowd(16, Start{}), ForRepair, false},
		"a repair beside 16 of its own":      {of(16, Start{FleetID: "mine"}), ForRepair, false},
		"a repair beside 16 of one fleet":    {of(16, Start{FleetID: "other"}), ForRepair, true},
		"a repair beside 5 that are starved": {crowd(5, starved), ForRepair, false},
		"a repair beside 16 that hang":       {crowd(16, Start{Age: 5 * time.Second}), ForRepair, true},
		"a repair beside 16 previews":        {crowd(16, Start{Rank: ForPreview}), ForRepair, true},
		"a preview beside 16 previews":       {crowd(16, Start{Rank: ForPreview}), ForPreview, false},
		"a preview beside 16 repairs":        {crowd(16, Start{}), ForPreview, false},
		"a successor beside 2 repairs":       {crowd(2, Start{}), ForLater, false},
		"a successor beside 15 of its own":   {of(15, Start{FleetID: "mine", Rank: ForLater}), ForLater, true},
	} {
		if got := (Allowance{Cores: 4, Short: slices.ContainsFunc(c.starts, Start.LacksCore), Starts: c.starts}).Admits("mine", c.rank); got != c.want {
			t.Errorf("%s is admitted: %v", name, got)
		}
	}
}

func TestAStrainedHostKeepsItsAllowanceForRepairs(t *testing.T) {
	mine := slices.Repeat([]Start{{FleetID: "mine", Rank: ForLater}}, 8)
	if idle := (Allowance{Cores: 4, Starts: mine}); !idle.Admits("mine", ForLater) || idle.CopyPace(800) != 800 {
		t.Error("a host with idle cores holds up a ninth successor, or a copy")
	}
	if a := (Allowance{Cores: 4, Queueing: true, Starts: mine}); a.Admits("mine", ForLater) || !a.Admits("mine", ForRepair) || a.CopyPace(800) != 100 {
		t.Error("a host whose requests queue does not keep its cores for them and for repairs")
	}
	for name, c := range map[string]struct {
		Allowance
		want bool
	}{
		"an idle host with other work": {Allowance{Trials: []string{"a", "b"}, Starts: []Start{{}}}, true},
		"a queue":                      {Allowance{Queueing: true}, true},
		"a queue and another's trial":  {Allowance{Queueing: true, Trials: []string{"a"}}, false},
		"a queue and its own trial":    {Allowance{Queueing: true, Trials: []string{"a", "mine"}}, true},
		"a repair that lacks a core":   {Allowance{Short: true, Starts: []Start{{}}}, false},
	} {
		if got := c.AdmitsTrial("mine"); got != c.want {
			t.Errorf("with %s, a trial is admitted: %v", name, got)
		}
	}
}
