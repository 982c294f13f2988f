package cli

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"sluice.dev/sluice/internal/controller/admin"
	"sluice.dev/sluice/internal/protocol/cluster"
	"sluice.dev/sluice/internal/protocol/fleet"
)

// addFrom lets a deploy take another fleet's program in place of a PROGRAM.
func (p *shipping) addFrom(cmd *cobra.Command) {
	cmd.Flags().StringVar(&p.from, "from", "", "release the very program that another fleet runs, named as `CONTEXT_FILE:FLEET`")
	cmd.MarkFlagsMutuallyExclusive("from", "ldflags")
	cmd.MarkFlagsMutuallyExclusive("from", "assets")
	cmd.Args = func(cmd *cobra.Command, args []string) error {
		if cmd.Flags().Changed("from") {
			return cobra.ExactArgs(1)(cmd, args)
		}
		return cobra.ExactArgs(2)(cmd, args)
	}
}

// shipOrCopy takes a deploy's arguments after FLEET.
func (p *shipping) shipOrCopy(ctx context.Context, s session, args []string, wanted fleet.Assets) (shipped, error) {
	if len(args) > 0 {
		return p.ship(ctx, s, args[0], wanted)
	}
	colon := strings.LastIndex(p.from, ":")
	if colon < 1 || colon == len(p.from)-1 {
		return shipped{}, badInput("--from takes CONTEXT_FILE:FLEET, such as staging.json:notes, and not %q", p.from)
	}
	found, err := cluster.ReadContext(p.from[:colon])
	if err != nil {
		return shipped{}, badInput("--from: %w", err)
	}
	source, name := admin.NewClient(found), p.from[colon+1:]
	d, err := admin.Describe.Call(ctx, source, admin.Ref{Fleet: name})
	var live admin.Release
	if err == nil {
		live, err = releaseToPromote(d)
	}
	if err == nil && live.Assets == "" && wanted.Dir != "" {
		err = badInput("release %d has no assets, and this fleet's file names some", live.Release)
	}
	if err == nil {
		err = s.CopyProgram(ctx, source, name, live.Digest)
	}
	if err == nil && live.Assets != "" {
		err = s.CopyProgram(ctx, source, name, live.Assets)
	}
	if err != nil {
		return shipped{}, fmt.Errorf("--from %s: %w", p.from, err)
	}
	s.note("The program is %.12s, of release %d of %s.", live.Digest, live.Release, name)
	return shipped{live.Digest, live.Digest + live.Assets, cmp.Or(p.message, fmt.Sprintf("from %s, release %d: %s", name, live.Release, live.Cause)), live.Assets, live.Provenance}, nil
}

// releaseToPromote returns the last release that has reached every cell of a fleet. It refuses a fleet that has a later program or
// a later verdict, since a job would otherwise ship the older program, or one that nothing has proved, and succeed.
func releaseToPromote(d admin.Description) (admin.Release, error) {
	for _, r := range slices.Backward(d.History) {
		if newest := d.History[len(d.History)-1]; r.Digest != newest.Digest || r.Assets != newest.Assets {
			break
		}
		switch r.Outcome {
		case admin.Bad:
			return r, fmt.Errorf("release %d of %s was judged bad (%s), so nothing was deployed", r.Release, d.Name, r.Verdict)
		case admin.Completed:
			return r, nil
		}
	}
	return admin.Release{}, fmt.Errorf("the newest program of %s has not reached every cell, so nothing was deployed: wait for its rollout, or roll it back", d.Name)
}
