package cli

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"sluice.dev/sluice/internal/controller/admin"
	"sluice.dev/sluice/internal/controller/restore"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/letters"
)

func fleetLettersCommand(g *globals) *cobra.Command {
	return clientCommand(g, "letters FLEET [CELL]...", "List the letters that cells have no record of, though their senders or recipients have", func(ctx context.Context, s session, args []string) error {
		var of letters.Subjects
		for _, name := range args[1:] {
			if err := keyspace.CheckName(name); err != nil {
				return badInput("%w", err)
			}
			of.Cells = append(of.Cells, cellops.IDOf(name))
		}
		if len(of.Cells) == 0 {
			of.Ranges = []keyspace.Range{keyspace.Root}
		}
		found, err := compareLetters(ctx, s, args[0], of)
		if err != nil {
			return err
		}
		result := struct {
			Fleet   string            `json:"fleet"`
			Letters []restore.Letters `json:"letters"`
		}{args[0], append([]restore.Letters{}, found...)}
		return show(s, result, func(w io.Writer) {
			if printLetters(w, found); len(found) == 0 {
				fmt.Fprintf(w, "%s: no letter is missing or extra\n", args[0])
			}
		})
	})
}

func compareLetters(ctx context.Context, s session, fleet string, of letters.Subjects) ([]restore.Letters, error) {
	s.Patience = admin.LongestSurvey
	return s.CompareLetters(ctx, admin.LettersQuery{Ref: admin.Ref{Fleet: fleet}, Subjects: of})
}

func printLetters(w io.Writer, found []restore.Letters) {
	for _, l := range found {
		fmt.Fprintln(w, printable(l.Text))
	}
}
