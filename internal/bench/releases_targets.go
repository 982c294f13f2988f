package bench

import (
	"cmp"
	"fmt"
	"io"
	"strings"

	"sluice.dev/sluice/internal/bench/corpus"
	"sluice.dev/sluice/internal/bench/corpus/catalog"
)

const notFinished corpus.Ending = "not finished"

// targetOf names the count that a deploy belongs to, and says whether it is counted there.
func targetOf(o corpus.Outcome) (label string, met bool) {
	switch {
	case o.State != "":
		return fmt.Sprintf("releases that change no behaviour, passed on %s fleets", o.State), o.Met()
	case o.Release.Kind == catalog.Healthy:
		return "harmless releases, passed", o.Met()
	case o.Release.Kind == catalog.Intended:
		return "releases that change answers on purpose, passed or held for that", o.Met()
	case o.Release.Rare:
		label = "bad releases on rare routes"
	default:
		label = "bad releases on routes in use"
	}
	return label + ", stopped before any user met them", o.Caught() && o.Moved+o.Seen == 0
}

// printTargets names each miss among the sets that have an app of their own, and ends with the counts. A deploy that was not finished is a miss.
func printTargets(w io.Writer, all []corpus.Outcome) {
	all = those(all, func(o corpus.Outcome) bool { return ownApps[o.Release.Set].Play != nil })
	if len(all) > 0 {
		fmt.Fprintln(w)
	}
	var labels []string
	tried, met := map[string]int{}, map[string]int{}
	for _, o := range all {
		label, ok := targetOf(o)
		if tried[label]++; tried[label] == 1 {
			labels = append(labels, label)
		}
		if ok {
			met[label]++
			continue
		}
		what := cmp.Or(string(o.State), string(o.Release.Kind))
		if o.Release.Rare {
			what += ", rare"
		}
		line := fmt.Sprintf("MISSED %s/%s (%s): %s. %.200s", o.Release.Set, o.Release.Name, what, cmp.Or(o.Ending, notFinished), o.Verdict)
		fmt.Fprintln(w, strings.Join(strings.Fields(line), " "))
	}
	for _, label := range labels {
		fmt.Fprintf(w, "%d of %d %s\n", met[label], tried[label], label)
	}
}
