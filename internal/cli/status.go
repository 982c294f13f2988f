package cli

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/controller/admin"
	"sluice.dev/sluice/internal/protocol/fleet"
)

func statusCommand(g *globals, short string, text func(io.Writer, fleet.Status)) *cobra.Command {
	var watch bool
	cmd := clientCommand(g, "status FLEET", short, func(ctx context.Context, s session, args []string) error {
		query := admin.StatusQuery{Ref: admin.Ref{Fleet: args[0]}, Brief: watch || !s.json}
		if watch {
			return watchStatus(ctx, s, query, text)
		}
		status, err := admin.Status.Call(ctx, s.Client, query)
		if err != nil {
			return err
		}
		return show(s, status, func(w io.Writer) { text(w, status) })
	})
	cmd.Flags().BoolVarP(&watch, "watch", "w", false, "keep showing it until the newest release is on every cell, or is judged bad")
	return cmd
}

func watchStatus(ctx context.Context, s session, query admin.StatusQuery, text func(io.Writer, fleet.Status)) error {
	s.Patience = waitPatience
	view := newScreen(s.cmd.OutOrStdout())
	defer view.flush()
	return s.Watch(ctx, query, func(status fleet.Status) (bool, error) {
		switch {
		case s.json:
			if err := json.NewEncoder(s.cmd.OutOrStdout()).Encode(status); err != nil {
				return true, err
			}
		case view.isTerminal():
			view.set(func() string {
				var page strings.Builder
				text(&page, status)
				return strings.TrimSuffix(page.String(), "\n")
			})
		default:
			view.set(func() string { return headline(status) })
		}
		if status.Verdict != "" {
			return true, fmt.Errorf("release %d was judged bad: %s", status.Release, status.Verdict)
		}
		if status.Done {
			return true, nil
		}
		return false, clock.Sleep(ctx, clock.System(), terminalPace)
	})
}

func printStatus(w io.Writer, s fleet.Status) {
	fmt.Fprintf(w, "%s: %s\n", s.Name, headline(s))
	if s.Advice != "" {
		fmt.Fprintln(w, printable(s.Advice))
	}
	if !s.JudgedUntil.IsZero() {
		fmt.Fprintf(w, "It is still being judged, until %s.\n", localTime(s.JudgedUntil))
	}
	if s.Paused && s.Done {
		fmt.Fprintln(w, "Rollouts are paused: the next release will wait for `sluice rollout resume`.")
	}
	if s.Freeze != nil {
		fmt.Fprintln(w, "Releases are", printable(s.Freeze.String()))
	}
	printQueued(w, s.Queued)
	fmt.Fprintf(w, "Health: %s\n", s.Health)
	for _, problem := range s.Problems {
		fmt.Fprintf(w, "  %s\n", printable(problem))
	}
	fmt.Fprintf(w, "Nodes: %d running, %d wanted%s\n", s.Nodes, s.Size, textIf(s.SizeReason != "", " ("+printable(s.SizeReason)+")"))
	if s.Unplaced > 0 {
		fmt.Fprintf(w, "No host has room for %d of them.\n", s.Unplaced)
	}
	if risk := s.ZoneRisk; risk.Nodes > 0 {
		fmt.Fprintf(w, "If zone %s were lost, no host would have room for %d of its nodes.\n", printable(risk.Zone), risk.Nodes)
	}
	if copies := s.WarmCopies; copies != nil {
		fmt.Fprintf(w, "Warm copies: %d%% of the cells have an up-to-date one on another host\n", int(100*copies.Covered))
	}
	printBuilds(w, s.Builds)
	fmt.Fprintf(w, "Cells: %d\n", s.Cells)
	printSchemas(w, s)
	printRecentMigration(w, s)
	if r := s.Restore; r != nil && (r.Running() || time.Since(r.Ended) < 24*time.Hour) {
		fmt.Fprintf(w, "Since %s, %s\n", localTime(r.Began), printable(r.String()))
	}
	if load := s.Loading; load != nil {
		fmt.Fprintf(w, "Since %s, timers and mail wait for the restore of backup %s. If its command has ended, run it again, or `sluice backup cancel`.\n",
			localTime(load.Began), printable(load.Backup))
	}
	if s.Purges != nil {
		fmt.Fprintln(w, "Now", printable(s.Purges.String()))
	}
	if s.AwaitsAcceptance {
		fmt.Fprintln(w)
		printComparison(w, s.Rollout.Comparison)
		fmt.Fprintln(w, acceptAdvice(s))
	}
	if len(s.Groups) > 0 {
		fmt.Fprintln(w)
		printGroups(w, s.Groups)
	}
	if len(s.Releases) > 0 {
		fmt.Fprintln(w)
		printTable(w, "RELEASE\tNODES\tCELLS\tREQUESTS\tERRORS\tCRASHES\tP50\tP99", s.Releases, func(r fleet.ReleaseStatus) []any {
			return []any{r.Release, r.Nodes, r.Cells, r.Requests, r.Errors, r.Crashes, r.P50.Round(10 * time.Microsecond), r.P99.Round(10 * time.Microsecond)}
		})
	}
}

func printRollout(w io.Writer, s fleet.Status) {
	printStatus(w, s)
	if s.Rollout.Comparison != nil && !s.AwaitsAcceptance {
		fmt.Fprintln(w)
		printComparison(w, s.Rollout.Comparison)
	}
	if s.Rehearsal != nil {
		fmt.Fprintln(w)
		printRehearsal(w, *s.Rehearsal, s.Rollout.Comparison)
	}
	if len(s.Stops) > 0 {
		fmt.Fprintln(w)
		printTable(w, "STOP\tWATCH\tSTATE", s.Stops, func(stop fleet.Stop) []any {
			return []any{stop.Name + textIf(stop.Manual, ", manual"), stop.Watch, strings.ToLower(string(stop.State))}
		})
	}
	if len(s.Conditions) > 0 {
		fmt.Fprintln(w)
		printTable(w, "GATE\tSTATE", s.Conditions, func(c fleet.Condition) []any {
			if c.Met {
				return []any{c.Name, "met"}
			}
			return []any{c.Name, "waiting: " + c.Detail}
		})
	}
	if s.Step != nil && len(s.Step.Transfers) > 0 {
		first, more := s.Step.Transfers[0], len(s.Step.Transfers)-1
		fmt.Fprintf(w, "\nStep: %s from %s%s%s\n", s.Step.Purpose, first.From, textIf(first.To != "", " to "+first.To), textIf(more > 0, fmt.Sprintf(", and %d more", more)))
	}
	if s.AwaitsPromotion {
		fmt.Fprintf(w, "\nGo on with `sluice rollout promote %s --if-release %d %s`.\n", s.Name, s.Release, stageFlag(s.Seen))
	}
}

func dashboardCommand(g *globals) *cobra.Command {
	return clientCommand(g, "dashboard", "Print a link that opens the dashboard for 12 hours", func(ctx context.Context, s session, _ []string) error {
		link, err := s.DashboardLink(ctx)
		if err != nil {
			return err
		}
		if s.cluster.Credentials.Pin != "" {
			defer s.note("The controller signs its own certificate, so a browser will ask. Its key's SHA-256 is %s.", s.cluster.Credentials.Pin)
		}
		return say(s, map[string]string{"url": link}, "%s", link)
	})
}
