package comparison

import (
	"fmt"
	"slices"
	"time"

	"sluice.dev/sluice/internal/controller/diagnose"
	"sluice.dev/sluice/internal/controller/observe"
	"sluice.dev/sluice/internal/protocol/fleet"
)

// previewTime stands in for rollout.rehearse, which is zero in a preview.
const previewTime = 3 * time.Second

// OfPreview goes on with the comparison of a preview's one holder with its parent's program, which runs under a dry run's number.
// The roles are swapped: the holder has the new program, and it has no samples but its own.
func OfPreview(f *diagnose.Fleet, holder *diagnose.Node, parents int, m Memo) Outcome {
	if m.release != parents {
		m = Memo{release: parents}
	}
	var ask []string
	if m.result == nil {
		m, ask = m.advance(subjectOf(confinedTo(f, holder.Host), parents))
	}
	if m.result != nil {
		return Outcome{Result: m.result, Memo: Memo{release: parents, result: m.result}}
	}
	return Outcome{Waiting: comparingPreview{}, Ask: ask, Memo: m}
}

// confinedTo returns a preview as its comparison sees it. Only the holder's host takes a set, since a preview reaches no other.
func confinedTo(f *diagnose.Fleet, host string) *diagnose.Fleet {
	seen, observed := *f, *f.Fleet
	observed.Record.Spec.Rollout.Rehearse, observed.Record.Spec.Rollout.Compare = previewTime, fleet.HoldOnDifference
	seen.Fleet, seen.Hosts = &observed, slices.Clone(f.Hosts)
	for i := range seen.Hosts {
		seen.Hosts[i].Drained = seen.Hosts[i].Name != host
	}
	return &seen
}

// roles returns the releases that a set runs as the old one and as the new one.
func roles(f *observe.Fleet, holders, compared int) (was, now int) {
	if f.Confined {
		return compared, holders
	}
	return holders, compared
}

// nameOf names a release that a set runs.
func (s subject) nameOf(release int) string {
	if _, dry := observe.DryRunOf(release); dry && s.Confined {
		return "the parent's program"
	}
	return fmt.Sprint("release ", release)
}

type comparingPreview struct{}

func (comparingPreview) String() string {
	return "the preview is being compared with its parent's program"
}
