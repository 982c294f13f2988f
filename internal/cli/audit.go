package cli

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"sluice.dev/sluice/internal/controller/admin"
	"sluice.dev/sluice/internal/controller/audit"
)

func auditCommand(g *globals) *cobra.Command {
	var filter audit.Filter
	var since timeFlag
	cmd := clientCommand(g, "audit [FLEET]", "List who changed or read what, and who was refused, in the last 400 days", func(ctx context.Context, s session, args []string) error {
		if filter.Since = since.time; since.ago > 0 {
			now, err := admin.Time.Call(ctx, s.Client, admin.None{})
			if err != nil {
				return err
			}
			filter.Since = now.At.Add(-since.ago)
		}
		entries, damaged := []audit.Entry{}, []string{}
		err := s.ReadAudit(ctx, strings.Join(args, ""), filter, func(page audit.Page) {
			damaged = append(damaged, page.Damaged...)
			for _, e := range page.Entries {
				if e.Cell = cmp.Or(e.Cell, filter.Cell); s.json {
					entries = append(entries, e)
				} else {
					fmt.Fprintln(s.cmd.OutOrStdout(), printable(auditLine(e)))
				}
			}
		})
		if err == nil && s.json {
			err = show(s, entries, nil)
		}
		if err == nil && len(damaged) > 0 {
			err = fmt.Errorf("entries are missing, since these objects are damaged: %s", strings.Join(damaged, ", "))
		}
		return err
	})
	flags := cmd.Flags()
	flags.Var(&since, "since", "only from this `time` on: "+timeForms)
	flags.StringVar(&filter.By, "by", "", "only the calls of the token with this `name`")
	flags.StringVar(&filter.Cell, "cell", "", "only the calls about this `cell`")
	flags.BoolVar(&filter.OnlyRefused, "refused", false, "only the calls that were refused")
	return cmd
}

func auditLine(e audit.Entry) string {
	line := fmt.Sprintf("%s  %-12s %s: %s", e.Time.Local().Format(time.DateTime), cmp.Or(e.Fleet, "-"), cmp.Or(e.By, "(unknown)"), e.Action)
	if e.Cell != "" {
		line += fmt.Sprintf(" %q", e.Cell)
	} else if e.CellHash != "" {
		line += fmt.Sprintf(" (cell #%.8s)", e.CellHash)
	}
	if e.Refused != "" {
		line += ", refused" + textIf(e.Count > 1, fmt.Sprintf(" %d times", e.Count)) + textIf(e.From != "", " from "+e.From) + ": " + e.Refused
	}
	return line
}
