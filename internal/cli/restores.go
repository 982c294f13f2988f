package cli

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"sluice.dev/sluice/internal/controller/admin"
	"sluice.dev/sluice/internal/controller/restore"
	"sluice.dev/sluice/internal/protocol/fleet"
)

// restoreFlag is a restore's ID.
type restoreFlag int

func (f *restoreFlag) Set(text string) error {
	id, err := strconv.Atoi(text)
	if err != nil || id < 1 {
		return errors.New("want the id of a restore, as `sluice fleet restores` shows it")
	}
	*f = restoreFlag(id)
	return nil
}

func (f *restoreFlag) String() string { return strconv.Itoa(int(*f)) }

func (*restoreFlag) Type() string { return "id" }

func fleetRestoresCommand(g *globals) *cobra.Command {
	return clientCommand(g, "restores FLEET [ID]", "List a fleet's restores, or the cells and letters of one", func(ctx context.Context, s session, args []string) error {
		ref := admin.Ref{Fleet: args[0]}
		if len(args) == 1 {
			return listRestores(ctx, s, ref)
		}
		var id restoreFlag
		if err := id.Set(args[1]); err != nil {
			return badInput("%w", err)
		}
		s.Patience = admin.LongestSurvey
		return printListing(s, func(see func(admin.ListingLine) error) error {
			return s.ListOutcome(ctx, admin.RestoreRef{Ref: ref, Restore: int(id)}, see)
		})
	})
}

func listRestores(ctx context.Context, s session, ref admin.Ref) error {
	restores, err := admin.Restores.Call(ctx, s.Client, ref)
	if err != nil {
		return err
	}
	return show(s, restores, func(w io.Writer) {
		if len(restores) == 0 {
			fmt.Fprintf(w, "%s has had no restore within its history.\n", ref.Fleet)
			return
		}
		printTable(w, "ID\tBEGAN\tOF\tFLAGS\tRESTORED\tBROKEN LETTERS\tSTATE", restores, func(r fleet.RestoreStatus) []any {
			of := cmp.Or(textIf(r.Cell != nil, "one cell"), textIf(r.Selection != "", "named cells"), "the fleet")
			state := cmp.Or(textIf(r.Cancelled && !r.Running(), "cancelled"), string(r.Phase))
			why := cmp.Or(r.Reason, r.Failure)
			return []any{
				r.ID, localTime(r.Began), of, admin.RequestFlags(r.RestoreRequest),
				fmt.Sprintf("%d of %d", r.Restored, r.Reach.Cells), r.BrokenLetters, state + textIf(why != "", ": "+why),
			}
		})
	})
}

// printListing prints each line as it comes, since a restore may have millions of cells.
func printListing(s session, read func(see func(admin.ListingLine) error) error) error {
	out := bufio.NewWriter(s.cmd.OutOrStdout())
	if !s.json {
		return errors.Join(read(func(line admin.ListingLine) error { return printListingLine(out, line) }), out.Flush())
	}
	listing := &jsonListing{out: out}
	if err := read(listing.add); err != nil {
		return err
	}
	listing.end()
	return out.Flush()
}

// printListingLine prints what --cells-from can read. Only the cells that are taken have lines that are not comments.
func printListingLine(w io.Writer, line admin.ListingLine) error {
	var text string
	switch {
	case line.Plan != nil:
		text = "# " + strings.ReplaceAll(describePlan(*line.Plan), "\n", "\n# ")
	case line.Status != nil:
		text = "# " + printable(line.Status.String())
	case line.Letters != nil:
		text = "# " + printable(line.Letters.Text)
	case line.Cell != nil:
		text = describeRow(*line.Cell)
	}
	_, err := fmt.Fprintln(w, text)
	return err
}

func describeRow(row restore.Row) string {
	var marks []string
	missed := row.Action == restore.Restore && row.Outcome.MayBeMissed()
	if missed {
		marks = append(marks, string(row.Outcome))
	}
	for _, mark := range row.Marks {
		marks = append(marks, string(mark))
	}
	return textIf(row.Action == restore.Leave || missed, "# ") + spellCellName(row.Cell) + textIf(len(marks) > 0, "\t"+strings.Join(marks, " "))
}

// jsonListing prints one object: the fields of the plan or the status, and then the arrays "list" and "letters".
type jsonListing struct {
	out *bufio.Writer
	// inLetters says which array is open, and separator what its next item follows.
	inLetters bool
	separator string
}

func (l *jsonListing) add(line admin.ListingLine) error {
	switch {
	case line.Plan != nil:
		return l.begin(line.Plan)
	case line.Status != nil:
		return l.begin(line.Status)
	case line.Cell != nil:
		return l.item(line.Cell)
	}
	l.beginLetters()
	return l.item(line.Letters)
}

func (l *jsonListing) begin(head any) error {
	fields, err := json.MarshalIndent(head, "", "  ")
	fmt.Fprintf(l.out, "%s,\n  \"list\": [", bytes.TrimSuffix(fields, []byte("\n}")))
	return err
}

func (l *jsonListing) item(item any) error {
	text, err := json.Marshal(item)
	if err == nil {
		_, err = fmt.Fprintf(l.out, "%s\n    %s", l.separator, text)
	}
	l.separator = ","
	return err
}

func (l *jsonListing) beginLetters() {
	if !l.inLetters {
		fmt.Fprint(l.out, textIf(l.separator != "", "\n  "), "],\n  \"letters\": [")
		l.inLetters, l.separator = true, ""
	}
}

func (l *jsonListing) end() {
	l.beginLetters()
	fmt.Fprint(l.out, textIf(l.separator != "", "\n  "), "]\n}\n")
}
