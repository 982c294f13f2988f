package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"sluice.dev/sluice/internal/controller/admin"
	"sluice.dev/sluice/internal/protocol/compare"
	"sluice.dev/sluice/internal/protocol/fleet"
)

// This file shows how a release differs from the old one, and accepts that.

// acceptFlag is the routes whose differences are accepted beforehand.
type acceptFlag fleet.Routes

func (f *acceptFlag) add(cmd *cobra.Command, usage string) {
	cmd.Flags().Var(f, "accept", usage)
}

// addUnusedAccept is for a command whose release is never compared, so that a script can give every release the same flags.
func addUnusedAccept(cmd *cobra.Command, release string) {
	new(acceptFlag).add(cmd, "changes nothing, since "+release+" never waits for a difference on any `route`")
	new(acceptPathFlag).add(cmd, "changes nothing either, at any")
}

func (f *acceptFlag) Set(route string) error {
	*f = append(*f, route)
	return fleet.Routes(*f).Check()
}

func (*acceptFlag) String() string { return "" }

func (*acceptFlag) Type() string { return "route" }

// acceptPathFlag is single paths whose differences are accepted.
type acceptPathFlag fleet.Paths

func (f *acceptPathFlag) add(cmd *cobra.Command, usage string) {
	cmd.Flags().Var(f, "accept-path", usage+" `ROUTE=PATH`; may be repeated")
}

func (f *acceptPathFlag) Set(path string) error {
	*f = append(*f, path)
	return fleet.Paths(*f).Check()
}

func (*acceptPathFlag) String() string { return "" }

func (*acceptPathFlag) Type() string { return "path" }

// reportFlag is a report's ID.
type reportFlag string

func (f *reportFlag) Set(id string) error {
	if *f != "" {
		return errors.New("a deploy accepts one report")
	}
	*f = reportFlag(id)
	return fleet.CheckReportID(id)
}

func (f *reportFlag) String() string { return string(*f) }

func (*reportFlag) Type() string { return "id" }

func acceptCommand(g *globals) *cobra.Command {
	var o ordering
	var report reportFlag
	cmd := clientCommand(g, "accept FLEET", "Let a release go on that differs from the old one", func(ctx context.Context, s session, args []string) error {
		if report != "" {
			return acceptReport(ctx, s, args[0], o.stated(""), string(report))
		}
		order, status, err := o.forRollout(ctx, s, args[0])
		if err != nil {
			return err
		}
		what := fmt.Sprintf("the differences of release %d", order.Seen.Release)
		if len(order.AcceptPaths) > 0 {
			what += " at " + printable(strings.Join(order.AcceptPaths, ", "))
		}
		if err := steer(ctx, s, admin.Accept, args[0], order, "accepted "+what, "already accepted "+what); err != nil {
			return err
		}
		c := status.Rollout.Comparison
		if c == nil || c.Unaccepted == 0 {
			return nil
		}
		left := c.Accepting(fleet.Routes{fleet.AllRoutes})
		if len(order.AcceptPaths) > 0 {
			left = c.AcceptingPaths(order.AcceptPaths)
		}
		if !s.json {
			printDifferences(s.cmd.OutOrStdout(), left)
		}
		if left.Unaccepted > 0 {
			s.note("Release %d still waits. Differences that nobody has accepted: %d.", order.Seen.Release, left.Unaccepted)
		}
		return nil
	})
	o.paths.add(cmd, "accept only the differences at this")
	cmd.Flags().Var(&report, "accept-report", "accept no release, but the report with this `id`, which somebody else's deploy may then name")
	o.addFlags(cmd).MarkFlagsMutuallyExclusive("accept-report", "accept-path")
	cmd.MarkFlagsMutuallyExclusive("accept-report", "if-release")
	return cmd
}

// acceptAdvice names the release, so that the command accepts no later one's differences.
func acceptAdvice(s fleet.Status) string {
	if c := s.Rollout.Comparison; c != nil && c.Unseen() > 0 {
		return "To see the rest, release it again with --accept for each route whose differences are meant. If any is not, deploy a fix or roll back."
	} else if c != nil && !c.Differs() {
		return fmt.Sprintf("To go on without it, run `sluice rollout accept %s --if-release %d`. Or send requests: it is then compared again, unless something has looked different. "+
			"To compare no release of this fleet, set `rollout.rehearseWrites: never`.", s.Name, s.Release)
	}
	return fmt.Sprintf("If this is meant, go on with `sluice rollout accept %s --if-release %d`. If not, deploy a fix or roll back. `sluice rollout diff %[1]s` shows the samples.", s.Name, s.Release)
}

// printComparison prints nothing for a release that has not been compared.
func printComparison(w io.Writer, c *fleet.Comparison) {
	switch {
	case c == nil:
		return
	case c.Differs():
		fmt.Fprintf(w, "It differs from release %d (samples compared: %d):\n", c.With, c.Samples)
		printDifferences(w, *c)
	case len(c.Differences)+c.More > 0:
		fmt.Fprintf(w, "It may differ from release %d (samples compared: %d):\n", c.With, c.Samples)
		printDifferences(w, *c)
	case c.Off != "":
		fmt.Fprintf(w, "It was not compared, since %s.\n", printable(c.Off))
	case c.Samples > 0:
		fmt.Fprintf(w, "No difference from release %d was found (samples compared: %d).\n", c.With, c.Samples)
	default:
		fmt.Fprintln(w, "Nothing was compared with the old release.")
	}
	for _, gap := range c.Gaps {
		fmt.Fprintf(w, "Not compared: %s%s, since %s.\n", textIf(gap.Partly, "some samples of "), printable(gap.Route), printable(string(gap.Why)))
	}
	if c.Unfinished != "" {
		fmt.Fprintf(w, "The comparison did not finish: %s.\n", printable(c.Unfinished))
	}
	if c.Omitted != "" {
		fmt.Fprintf(w, "Samples were left out: %s.\n", printable(c.Omitted))
	}
}

func printDifferences(w io.Writer, c fleet.Comparison) {
	rows := 0
	printTable(w, "ROUTE\tPATH\tDIFFERENCE\tOLD\tNEW\tSAMPLES\tACCEPTED", c.Differences, func(d compare.Difference) []any {
		rows++
		return []any{d.Route, d.Path, d.Kind, d.Old, d.New, textIf(d.Kind != compare.OtherCell, fmt.Sprintf("%d of %d", d.Samples, d.Compared)), cmp.Or(textIf(rows > c.Unaccepted, "yes"), "no")}
	})
	if c.More > 0 {
		fmt.Fprintf(w, "More differences, which are not shown: %d.\n", c.More)
	}
}
