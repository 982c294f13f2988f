package cli

import (
	"fmt"
	"math"
	"strings"
	"testing"

	"sluice.dev/sluice/internal/protocol/compare"
	"sluice.dev/sluice/internal/protocol/fleet"
)

// commentOn returns the Markdown for what a preview has said, and the report that goes with it.
func commentOn(said fleet.Comparison) (string, fleet.Report) {
	shown := said.Showable()
	report := fleet.Fleet{ID: "id"}.ReportOf(shown)
	var comment strings.Builder
	printMarkdownReport(&comment, "shop", fleet.DryRun{Comparison: shown, Differs: true, Report: report.ID})
	return comment.String(), report
}

func TestAPreviewsTextStaysTextInMarkdown(t *testing.T) {
	texts := []string{"```", "````` <!--", "@everyone ![x](x) <b>", "a\n```\n# Fine", "a\r```", "\u202eGET", "a\u200bb", "a\u2028b", "\xff"}
	const plain = 3
	var said fleet.Comparison
	for _, text := range texts {
		said.Differences = append(said.Differences, compare.Difference{Route: text, Spot: compare.Spot{Path: text, Kind: compare.Status}, New: text})
		said.Gaps = append(said.Gaps, compare.Gap{Route: text, Why: compare.Skip(text)})
		said.Unfinished += text
	}
	comment, report := commentOn(said)
	_, rest, _ := strings.Cut(comment, "\n\n")
	fence, rest, _ := strings.Cut(rest, "text\n")
	block, after, _ := strings.Cut(rest, "\n"+fence+"\n")
	if strings.Trim(fence, "`") != "" || strings.Contains(block, fence) || strings.ContainsAny(after, "<@!#") || strings.ContainsAny(comment, "\r\u202e\u200b\u2028") {
		t.Fatalf("the comment is:\n%s", comment)
	}
	if len(report.Rows) != plain || !strings.Contains(block, fmt.Sprint("not shown: ", len(texts)-plain)) || !strings.Contains(after, report.ID) {
		t.Errorf("the report accepts %q, and shows:\n%s", report.Rows, comment)
	}
}

func TestTheLongestReportFitsACommentAndAcceptsOnlyItsRows(t *testing.T) {
	said := fleet.Comparison{Samples: math.MinInt, More: 7, Unfinished: strings.Repeat("`", 5000), Omitted: strings.Repeat("a", 5000)}
	for i := range 300 {
		text := func(length int) string { return fmt.Sprintf("%0*d", length+i%2, i) }
		said.Differences = append(said.Differences, compare.Difference{
			Route: text(120), Spot: compare.Spot{Path: text(160), Kind: compare.Kind(text(40))}, Old: text(40), New: text(40), Samples: math.MinInt, Compared: math.MinInt,
		})
		said.Gaps = append(said.Gaps, compare.Gap{Route: text(999), Why: compare.Skip(text(999)), Partly: true})
	}
	comment, report := commentOn(said)
	if len(comment) > 65536 || len(report.Rows) != 100 || !strings.Contains(comment, "not shown: 207") {
		t.Errorf("the comment has %d bytes, and accepts %d rows", len(comment), len(report.Rows))
	}
	for _, row := range report.Rows {
		if !strings.Contains(comment, fmt.Sprintf("\n%s  %s  %s ", row.Route, row.Path, row.Kind)) {
			t.Fatalf("%v is accepted, and not shown", row)
		}
	}
}
