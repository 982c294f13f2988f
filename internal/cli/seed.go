package cli

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"sluice.dev/sluice/internal/controller/admin"
	"sluice.dev/sluice/internal/controller/seeds"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/migration"
)

const (
	maxScrubBytes = 256 << 10
	// parallelScrubs bounds the cells that the leader has in memory.
	parallelScrubs = 4
)

func previewSeedCommand(g *globals) *cobra.Command {
	var cellsFrom, scrub string
	var remove bool
	cmd := clientCommand(g, "seed FLEET NAME", "Make scrubbed copies of some cells, for previews to begin with", func(ctx context.Context, s session, args []string) error {
		d, err := admin.Describe.Call(ctx, s.Client, admin.Ref{Fleet: args[0]})
		if err != nil {
			return err
		}
		seed := admin.SeedRef{Ref: admin.Ref{Fleet: args[0]}, Pin: admin.Pin{ID: d.ID}, Name: args[1]}
		if remove {
			if _, err := admin.DeleteSeed.Call(ctx, s.Client, seed); err != nil {
				return err
			}
			return say(s, seed, "%s: there is no seed %s any more", seed.Fleet, seed.Name)
		}
		cells, err := readCellNames(cellsFrom, s.cmd.InOrStdin())
		if err != nil {
			return err
		}
		if cells = slices.Compact(slices.Sorted(slices.Values(cells))); len(cells) > seeds.MostCells {
			return badInput("--cells-from %s names %d cells, and a seed has up to %d", cellsFrom, len(cells), seeds.MostCells)
		}
		script, err := readScrubScript(s.cmd, scrub)
		if err != nil {
			return err
		}
		if err := makeSeed(ctx, s, seed, cells, script); err != nil {
			return err
		}
		return say(s, struct {
			admin.SeedRef
			Cells int `json:"cells"`
		}{seed, len(cells)}, "%s: the seed %s has %d cell%s", seed.Fleet, seed.Name, len(cells), textIf(len(cells) != 1, "s"))
	})
	cmd.Flags().StringVar(&cellsFrom, "cells-from", "", "a `file` with a cell's name on each line, or - for standard input")
	cmd.Flags().StringVar(&scrub, "scrub", "", "a `file` of SQL that removes from each copy what previews must not see")
	cmd.Flags().BoolVar(&remove, "delete", false, "delete the seed")
	cmd.MarkFlagsRequiredTogether("cells-from", "scrub")
	cmd.MarkFlagsOneRequired("cells-from", "delete")
	cmd.MarkFlagsMutuallyExclusive("cells-from", "delete")
	return cmd
}

// readScrubScript refuses a NUL, at which SQLite would stop reading, and an empty file, such as a failed command leaves.
func readScrubScript(cmd *cobra.Command, path string) (string, error) {
	data, err := readInput(cmd, path, maxScrubBytes)
	if err != nil {
		return "", err
	}
	script, _, err := transform.String(unicode.BOMOverride(transform.Nop), string(data))
	switch {
	case err != nil || !utf8.ValidString(script) || strings.Contains(script, "\x00"):
		return "", badInput("--scrub %s is not text: save it as UTF-8", path)
	case strings.TrimSpace(script) == "":
		return "", badInput("--scrub %s is empty. If previews may see these cells as they are, give it the statement SELECT 1", path)
	}
	if err := migration.CheckRunsWhole(script); err != nil {
		return "", badInput("--scrub %s would leave data as it is: %v", path, err)
	}
	return script, nil
}

func makeSeed(ctx context.Context, s session, seed admin.SeedRef, cells []string, script string) error {
	seed.Attempt = fleet.NewID()
	if _, err := admin.BeginSeed.Call(ctx, s.Client, seed); err != nil {
		return err
	}
	scrubs, scrubbing := errgroup.WithContext(ctx)
	scrubs.SetLimit(parallelScrubs)
	for _, cell := range cells {
		scrubs.Go(func() error {
			if _, err := admin.SeedCell.Call(scrubbing, s.Client, admin.SeedingCell{SeedRef: seed, Scrub: cellops.Scrub{Cell: cell, Script: script}}); err != nil {
				return fmt.Errorf("cell %q: %w; previews do not get this seed", cell, err)
			}
			return nil
		})
	}
	if err := scrubs.Wait(); err != nil {
		return err
	}
	_, err := admin.FinishSeed.Call(ctx, s.Client, seed)
	return err
}

func listSeeds(ctx context.Context, s session, args []string) error {
	all, err := admin.Seeds.Call(ctx, s.Client, admin.Ref{Fleet: args[0]})
	if err != nil {
		return err
	}
	return show(s, all, func(w io.Writer) {
		printTable(w, "NAME\tCELLS\tCREATED\tBY", all, func(seed seeds.Seed) []any {
			return []any{seed.Name + textIf(seed.Unfinished, " (unfinished)"), seed.Cells, localTime(seed.Created), seed.By}
		})
	})
}

// plantSeed gives a preview whose release has ended the cells that it was to begin with, unless it has had them.
func plantSeed(ctx context.Context, s session, preview admin.Receipt, seed string) error {
	status, err := admin.Status.Call(ctx, s.Client, admin.StatusQuery{Ref: admin.Ref{Fleet: preview.Fleet}, Pin: admin.Pin{ID: preview.ID}, Brief: true})
	if err != nil || status.Verdict != "" { // A verdict is reported when the release is followed.
		return err
	}
	change := admin.NewChange(preview.Fleet, admin.Planting{}).Under(fleet.Order{Seen: fleet.Seen{ID: preview.ID}})
	for !change.With.Done {
		if change.With, err = admin.PlantSeed.Call(ctx, s.Client, change); err != nil {
			return plantingFailure(preview.Fleet, err)
		}
	}
	if planted := change.With; planted.Seed != seed {
		s.note("%s did not begin with the seed %s, and keeps its cells. To begin again, delete it first.", preview.Fleet, seed)
	} else if planted.Cells > 0 {
		s.note("%s has had the %d cell%s of the seed %s.", preview.Fleet, planted.Cells, textIf(planted.Cells != 1, "s"), seed)
	}
	return nil
}

// plantingFailure is never bad input, since the preview has been made. It advises a repeat only if that can help.
func plantingFailure(preview string, err error) error {
	if status := refusalStatus(err); isBadInput(err) || status == http.StatusConflict {
		return fmt.Errorf("%s serves, but without its seed: %s", preview, err.Error())
	}
	return fmt.Errorf("%s serves, but has not had all of its seed, so run the command again: %w", preview, err)
}
