package cli

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"sluice.dev/sluice/internal/controller/admin"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/fleet"
)

// pointFlags name a point in the past, or none.
type pointFlags struct {
	at     timeFlag
	before releaseFlag
}

const atFlag, beforeFlag = "at", "before-release"

func (p *pointFlags) add(cmd *cobra.Command) *cobra.Command {
	cmd.Flags().Var(&p.before, beforeFlag, "as it was just before this `release` first wrote to it")
	cmd.Flags().Var(&p.at, atFlag, "as it was at this `time`: "+timeForms)
	cmd.MarkFlagsMutuallyExclusive(atFlag, beforeFlag)
	return cmd
}

// timeFlag is a whole second.
type timeFlag struct {
	time time.Time
	// ago is set if it was given as a distance from the present.
	ago time.Duration
}

const timeForms = `2027-01-31T14:05:00Z, "2027-01-31 14:05:00" in local time, or 10m for ten minutes ago`

func (f *timeFlag) Set(text string) error {
	t, err := parseTime(text, time.Now())
	*f = timeFlag{t.Truncate(time.Second), parseAgo(text)}
	return err
}

// parseAgo returns zero for text that is no distance from the present.
func parseAgo(text string) time.Duration {
	ago, err := fleet.ParseDuration(strings.TrimPrefix(strings.TrimSuffix(text, " ago"), "-"))
	if err != nil {
		return 0
	}
	return ago
}

func parseTime(text string, now time.Time) (time.Time, error) {
	if ago := parseAgo(text); ago > 0 {
		return now.Add(-ago), nil
	}
	for _, layout := range []string{time.RFC3339, "2006-01-02T15:04:05", "2006-01-02T15:04Z07:00", "2006-01-02T15:04"} {
		t, err := time.ParseInLocation(layout, strings.Replace(text, " ", "T", 1), now.Location())
		switch second := t.Truncate(time.Second); {
		case err != nil:
		case t.Unix() <= 0: // The zero time would stand for the present.
			return t, cellops.ErrOutsideHistory
		case !t.Equal(second):
			return t, fmt.Errorf("the history has only whole seconds: give %s to leave out all writes of that second, or %s to keep them all",
				second.Format(time.RFC3339), second.Add(time.Second).Format(time.RFC3339))
		default:
			return t, nil
		}
	}
	return time.Time{}, errors.New("want " + timeForms)
}

func (f *timeFlag) String() string { return localTime(f.time) }

func (*timeFlag) Type() string { return "time" }

func showCellHistory(ctx context.Context, s session, cell admin.CellRef, _ []string) error {
	history, err := admin.CellHistory.Call(ctx, s.Client, cell)
	if err != nil {
		return err
	}
	return show(s, history, func(w io.Writer) {
		if len(history.Writers) == 0 {
			fmt.Fprintf(w, "Nothing has written to %s since %s.\n", printable(cell.Cell), localTime(history.Since))
			return
		}
		printTable(w, "RELEASE\tBY\tFIRST\tLAST\tCOMMITS\tSIZE AFTER", history.Writers, func(r cellops.Writer) []any {
			return []any{r.Release, describeOrigin(r.Origin), localTime(r.First), localTime(r.Last), r.Commits, cmp.Or(textIf(r.Bytes == 0, "deleted"), fleet.Bytes(r.Bytes).String())}
		})
		fmt.Fprintf(w, "\nThe history begins at %s.\n", localTime(history.Since))
	})
}

// describeOrigin returns nothing for commits that an earlier version stored.
func describeOrigin(o cellops.Origin) string {
	switch {
	case o.Maker == cellops.ByUnknown:
		return ""
	case o.Maker == cellops.ByRestore:
		return fmt.Sprint("restore ", o.Restore)
	case o.Maker == cellops.ByMigration && o.Impact == cellops.SchemaAdded:
		return "migration (schema only)"
	case o.BeginsLeg():
		return "app (steps only)"
	}
	return o.Maker.String()
}

func cellRestoreCommand(g *globals) *cobra.Command {
	var f scopeFlags
	cmd := oneCellCommand(g, "restore FLEET CELL", "Make a cell as it was, also one that has been deleted", func(ctx context.Context, s session, cell admin.CellRef, _ []string) (err error) {
		if cell.Past, err = f.past.point(ctx, s); err != nil {
			return err
		}
		return restoreCell(ctx, s, admin.CellRestoration{
			CellRef: cell, Key: cmp.Or(f.key, rand.Text()), Through: int(f.through), Ago: f.past.at.ago,
			IncludeMigrated: f.includeMigrated, IncludeUnknown: f.includeUnknown, Again: f.again, DryRun: f.dryRun,
		})
	})
	f.add(cmd)
	cmd.MarkFlagsOneRequired(atFlag, beforeFlag)
	return cmd
}

// restoredCell is what `cell restore` prints.
type restoredCell struct {
	admin.RestoredCell
	UndoCommand string `json:"undoCommand,omitempty"`
}

func restoreCell(ctx context.Context, s session, order admin.CellRestoration) error {
	s.Patience = waitPatience / 2 // A large cell takes a while.
	answer, err := admin.RestoreCell.Call(ctx, s.Client, order)
	if err != nil && !order.DryRun {
		return orInDoubt(err, order.Fleet, order.Key)
	} else if err != nil {
		return err
	}
	result := restoredCell{RestoredCell: answer}
	if result.ID != 0 {
		result.UndoCommand = undoCommand(order.Fleet, result.ID)
	}
	name := printable(order.Cell)
	whither := fleet.RestoreRequest{Scope: result.Scope}.Whither() + textIf(result.Deleted, ", when it did not exist")
	switch {
	case result.Unchanged:
		return say(s, result, "%s: %s, so nothing was changed", name, result.Reason)
	case result.DryRun:
		return show(s, result, func(w io.Writer) {
			fmt.Fprintf(w, "%s: it would be restored %s%s\n", name, whither, textIf(result.LosesLater, ", and lose later writes"))
			fmt.Fprint(w, textIf(result.BrokenLetters > 0, "That would break "+lettersCount(result.BrokenLetters)+":\n"))
			for _, letters := range result.Letters {
				fmt.Fprintln(w, " ", printable(letters.Text))
			}
			fmt.Fprintln(w, "Nothing was changed.")
		})
	}
	broken := describeBroken(admin.RestoreRef{Ref: order.Ref, Restore: result.ID}, result.BrokenLetters)
	return say(s, result, "%s: restored %s\n%sTo undo this: %s", name, whither, broken, result.UndoCommand)
}
