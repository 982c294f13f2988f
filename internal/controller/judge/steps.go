package judge

import (
	"slices"

	"sluice.dev/sluice/internal/protocol/evidence"
)

// lastProtocolWithoutSteps is that of Sluice 0.6.0, whose nodes do not count the steps of runs.
const lastProtocolWithoutSteps = 7

// lacksStandard reports whether a series has steps that the old release may have failed just as often, without counting them.
// Steps of which none has worked are judged all the same, as a new route is.
func (t *Trial) lacksStandard(l *line) bool {
	switch {
	case !t.oldOmitsSteps:
		return false
	case l.key == evidence.Key{Work: evidence.Tasks}: // Its routes are judged one by one.
		return slices.ContainsFunc(t.lines, func(route *line) bool { return route.key.IsSteps() })
	}
	return l.key.IsSteps() && l.old.all.Calls == 0 && l.all.Succeeded() > 0
}
