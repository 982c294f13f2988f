package dryrun

import (
	"sluice.dev/sluice/internal/controller/diagnose"
	"sluice.dev/sluice/internal/controller/plan/comparison"
	"sluice.dev/sluice/internal/protocol/fleet"
)

// comparesPreviews is the first protocol whose confined nodes keep samples, and can reach sealed processes.
const comparesPreviews = 7

// comparePreview is the dry run of a preview, whose release is its parent's program. That gets no node, and only runs sealed.
// The Result's Verdict says why nothing can be compared, if that is so.
func (d *State) comparePreview(f *diagnose.Fleet, last comparison.Memo) (ask []string) {
	holder := f.Holders.Find(func(n *node) bool { return !n.Gone() })
	switch {
	case (holder == nil || holder.Report == nil) && d.sampler == "" && f.Record.Verdict(f.Newest) == "" && !f.CannotRun(f.Newest.Number):
		d.Result.Reason = "waiting for the preview's node"
		return nil
	case holder == nil || holder.Report == nil || d.sampler != "" && d.sampler != holder.Name:
		d.Result.Verdict = fleet.SamplesLost
	case holder.Release != f.Newest.Number:
		d.Result.Verdict = "it does not serve its newest program"
	case holder.Report.Protocol < comparesPreviews:
		d.Result.Verdict = "its program was built with an earlier version of Sluice"
	default:
		compared := comparison.OfPreview(f, holder, f.DryRun.Release.Number, last)
		if d.sampler, d.Comparison, d.Result.Comparison = holder.Name, compared.Memo, compared.Result; compared.Waiting != nil {
			d.Result.Reason = compared.Waiting.String()
			return compared.Ask
		}
		if holder.Report.Traffic.Requests == 0 {
			d.Result.Verdict = "it has had no request since it started or woke: send it some first"
		}
	}
	d.ended, d.Result.Done, d.Result.Reason = true, true, ""
	return nil
}
