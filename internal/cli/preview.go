package cli

import (
	"cmp"
	"context"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"sluice.dev/sluice/internal/controller/admin"
	"sluice.dev/sluice/internal/protocol/fleet"
)

func previewCommand(g *globals) *cobra.Command {
	return commandGroup("preview", "Manage short-lived fleets that cannot touch their parent",
		previewCreateCommand(g),
		clientCommand(g, "list FLEET", "List a fleet's previews", listPreviews),
		previewCompareCommand(g),
		previewDeleteCommand(g),
		previewSeedCommand(g),
		clientCommand(g, "seeds FLEET", "List a fleet's seeds", listSeeds),
		commandGroup("token", "Manage tokens that may only manage one fleet's previews",
			previewTokenCreateCommand(g),
			clientCommand(g, "list FLEET", "List the names of a fleet's tokens", func(ctx context.Context, s session, args []string) error {
				d, err := admin.Describe.Call(ctx, s.Client, admin.Ref{Fleet: args[0]})
				if err != nil {
					return err
				}
				return listNames(s, d.Tokens)
			}),
			clientCommand(g, "revoke FLEET NAME", "Revoke a token", func(ctx context.Context, s session, args []string) error {
				receipt, err := admin.RevokeToken.Call(ctx, s.Client, admin.NewChange(args[0], args[1]))
				if err != nil {
					return err
				}
				return say(s, receipt, "%s: token revoked", args[0])
			}),
		),
	)
}

func previewCreateCommand(g *globals) *cobra.Command {
	var (
		w     waiting
		ship  shipping
		env   []string
		force bool
		reset bool
		seed  string
		key   keyFlag
		ttl   = durationFlag(24 * time.Hour)
	)
	cmd := clientCommand(g, "create FLEET NAME PROGRAM", "Create a preview, or deploy to it", func(ctx context.Context, s session, args []string) (err error) {
		order := fleet.PreviewOrder{Name: args[1], TTL: time.Duration(ttl), Seed: seed}
		if err := fleet.CheckName(seed); err != nil && s.cmd.Flags().Changed("seed") {
			return badInput("--seed: %w", err)
		}
		if err := fleet.CheckName(order.Name); err != nil {
			return badInput("%w", err)
		}
		if order.Env, err = parseAssignments(env); err != nil {
			return err
		}
		assets, err := admin.PreviewAssets.Call(ctx, s.Client, admin.Ref{Fleet: args[0]})
		if err != nil {
			return err
		}
		app, err := ship.ship(ctx, s, args[2], assets)
		if err != nil {
			return err
		}
		order.Digest, order.Assets, order.Cause, order.Reset = app.digest, app.assets, app.cause, reset
		content := []any{app.source, order.TTL, order.Env}
		if reset { // Only then, so that the keys of other orders stay as version 0.3.0 made them.
			content = append(content, "reset")
		}
		if seed != "" {
			content = append(content, map[string]string{"seed": seed})
		}
		change := admin.NewChange(args[0], order).Under(fleet.Order{Force: force, Join: true}).Keyed(string(key), content...)
		receipt, err := admin.DeployPreview.Call(ctx, s.Client, change)
		if err == nil && (reset || seed != "") {
			w.wait = true
			receipt, err = w.followReset(ctx, s, receipt, change)
		}
		if err == nil && seed != "" {
			err = plantSeed(ctx, s, receipt, seed)
		}
		if err != nil {
			return err
		}
		app.noteOtherBuild(s, receipt)
		return w.followProgram(ctx, s, receipt)
	})
	cmd.Flags().StringVar(&seed, "seed", "", "wait, and give a new preview the cells of the seed with this `name`")
	cmd.Flags().Var(&ttl, "ttl", "delete the preview after this long")
	cmd.Flags().StringArrayVar(&env, "env", nil, "a setting of the preview's own, as `NAME=VALUE`; may be repeated")
	cmd.Flags().BoolVar(&force, "force", false, "start over a rollout of the same program that is under way")
	addUnusedAccept(cmd, "a preview")
	cmd.Flags().BoolVar(&reset, "reset", false, "wait, and if the migrations disagree with those applied, delete the preview's cells and begin again")
	key.add(cmd, "for the same commit")
	ship.addFlags(cmd)
	return w.addFlags(cmd, "the preview serves the program")
}

// followReset waits for a preview's release. If the controller resets the preview meanwhile, it waits again, and returns the order's receipt under the new ID.
func (w *waiting) followReset(ctx context.Context, s session, receipt admin.Receipt, change admin.Change[fleet.PreviewOrder]) (admin.Receipt, error) {
	awaited := receipt
	awaited.Release = cmp.Or(receipt.Release, receipt.Newest) // It may have joined a rollout.
	var status fleet.Status
	latest := receipt
	err := w.until(ctx, s, func() string { return headline(status) }, func(ctx context.Context) (err error) {
		switch status, err = s.Await(ctx, awaited, func(fleet.Status) {}); admin.EndingOf(err) {
		case admin.EndingVerdict:
			return nil // It is reported when the release is followed.
		case admin.EndingSuperseded:
			change.With.Again = true
			again, lost := admin.DeployPreview.Call(ctx, s.Client, change) // The controller waits out the deletion.
			if lost == nil && again.ID != receipt.ID {
				latest, err = again, nil
			} else if lost != nil && !isNotFound(lost) {
				err = lost
			}
		}
		return err
	})
	if err != nil {
		status.Release = cmp.Or(status.Release, awaited.Release) // No status may have come in time.
		return receipt, failWith(s, released{Fleet: receipt.Fleet, URL: s.URL(receipt.Fleet), waited: w.ended(err), Status: status}, err)
	}
	if latest.ID != receipt.ID {
		s.note("Migrations disagreed with those applied, so %s has lost its cells and begun again.", receipt.Fleet)
		return w.followReset(ctx, s, latest, change) // A seed waits for the new preview to serve.
	}
	return latest, nil
}

// previewLine has the name that the preview commands take, and in Fleet the one that all others take.
type previewLine struct {
	admin.Summary
	Fleet string `json:"fleet"`
	URL   string `json:"url,omitempty"`
}

func listPreviews(ctx context.Context, s session, args []string) error {
	previews, err := admin.Previews.Call(ctx, s.Client, admin.Ref{Fleet: args[0]})
	if err != nil {
		return err
	}
	lines := []previewLine{}
	for _, p := range previews {
		line := previewLine{p, p.Name, s.URL(p.Name)}
		if line.Name, _, _ = strings.Cut(p.Name, "."); !p.Deleting {
			lines = append(lines, line)
		}
	}
	return show(s, lines, func(w io.Writer) {
		printTable(w, "NAME\tRELEASE\tSTATE\tHEALTH\tEXPIRES\tURL", lines, func(p previewLine) []any {
			return []any{p.Name, p.Release, fleetState(p.Summary), p.Health, localTime(p.Expires), p.URL}
		})
	})
}

func previewDeleteCommand(g *globals) *cobra.Command {
	var w waiting
	var o ordering
	var ifExists bool
	cmd := clientCommand(g, "delete FLEET NAME", "Delete a preview and its data", func(ctx context.Context, s session, args []string) error {
		name := fleet.PreviewName(args[0], args[1])
		d, err := o.forDeletion(ctx, s, name)
		if ifExists && isNotFound(err) {
			return say(s, changed{admin.Receipt{Fleet: name}, w.ended(nil)}, "%s: no such preview", name)
		} else if err != nil {
			return err
		}
		return w.deleteFleet(ctx, s, d)
	})
	cmd.Flags().BoolVar(&ifExists, "if-exists", false, "succeed if there is no such preview")
	return w.addFlags(o.addID(cmd), allGone)
}

// createToken makes the token here, so that the cluster only ever sees its hash until it is used.
func previewTokenCreateCommand(g *globals) *cobra.Command {
	var ttl tokenTTL
	cmd := clientCommand(g, "create FLEET NAME", "Print a context file that holds a new token", func(ctx context.Context, s session, args []string) error {
		expires, err := ttl.expiry(ctx, s)
		if err != nil {
			return err
		}
		token := admin.NewPreviewToken(args[0])
		if _, err := admin.AddToken.Call(ctx, s.Client, admin.NewChange(args[0], fleet.Token{Name: args[1], Hash: fleet.HashToken(token), Expires: expires})); err != nil {
			return err
		}
		return s.printContext(token)
	})
	ttl.add(cmd)
	return cmd
}
