package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"sluice.dev/sluice/internal/controller/admin"
	"sluice.dev/sluice/internal/protocol/fleet"
)

func previewCompareCommand(g *globals) *cobra.Command {
	var format string
	var timeout durationFlag
	cmd := clientCommand(g, "compare FLEET NAME", "Compare a preview's program with its parent's, on the preview's own requests", func(ctx context.Context, s session, args []string) error {
		printer := map[string]func(io.Writer, string, fleet.DryRun){"text": printPreviewReport, "markdown": printMarkdownReport}[format]
		if printer == nil {
			return badInput("--format takes text or markdown, and not %q", format)
		}
		if err := cmp.Or(fleet.CheckName(args[0]), fleet.CheckName(args[1])); err != nil {
			return badInput("%w", err)
		}
		change := admin.NewChange(fleet.PreviewName(args[0], args[1]), admin.None{})
		result, err := awaitDryRun(ctx, s, "comparison", time.Duration(timeout), admin.ComparePreview, change)
		switch {
		case err != nil:
			return err
		case result.Comparison.Differs() || result.Comparison.More > 0:
			err = admin.EndingDiffers.Because(errors.New("the preview differs from its parent's program"))
		case result.Differs:
			err = admin.EndingDiffers.Because(errors.New("the comparison did not finish"))
		}
		return cmp.Or(show(s, previewCompared{result.Report, result.Differs, result.Comparison, waited{admin.EndingOf(err)}}, func(w io.Writer) { printer(w, args[0], result) }), err)
	})
	cmd.Flags().StringVar(&format, "format", "text", "print the report as `text` or as markdown")
	cmd.Flags().Var(&timeout, "timeout", "give up after this long")
	return cmd
}

// previewCompared is the result of `preview compare`.
type previewCompared struct {
	Report     string            `json:"report"`
	Differs    bool              `json:"differs"`
	Comparison *fleet.Comparison `json:"comparison"`
	waited
}

func printPreviewReport(w io.Writer, _ string, d fleet.DryRun) {
	printComparison(w, d.Comparison)
	printReportID(w, d)
}

// printMarkdownReport puts all that the preview has said into one block of code, which none of that can end. So it has no link, image, mention or HTML.
func printMarkdownReport(w io.Writer, parent string, d fleet.DryRun) {
	var said strings.Builder
	printComparison(&said, d.Comparison)
	fence := strings.Repeat("`", max(3, longestRun(said.String(), '`')+1))
	fmt.Fprintf(w, "### The preview beside `%s`\n\n%stext\n%s%[2]s\n\nReport: `%[4]s`\n", parent, fence, &said, d.Report)
	if d.Comparison.Differs() {
		fmt.Fprintf(w, "\nIf these differences are meant, deploy with `--accept-report %s`.\n", d.Report)
	}
	if note := reportsLimit(d); note != "" {
		fmt.Fprintf(w, "\n%s\n", note)
	}
}

func longestRun(text string, of rune) (longest int) {
	for run := range strings.FieldsFuncSeq(text, func(r rune) bool { return r != of }) {
		longest = max(longest, len(run))
	}
	return longest
}
