package cli

import (
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"sluice.dev/sluice/internal/controller/admin"
	"sluice.dev/sluice/internal/protocol/fleet"
)

// editEndpoints change what a fleet runs with, and what it keeps for its previews.
type editEndpoints struct {
	own, previews admin.Endpoint[admin.Change[fleet.Edit], admin.Receipt]
}

var (
	envEndpoints    = editEndpoints{admin.Env, admin.PreviewEnv}
	secretEndpoints = editEndpoints{admin.Secrets, admin.PreviewSecrets}
)

func addPreviewsFlag(cmd *cobra.Command, previews *bool) *cobra.Command {
	cmd.Flags().BoolVar(previews, "previews", false, "act on those that all of the fleet's previews get, and the fleet does not")
	return cmd
}

func listCommand(g *globals, short string, list func(session, admin.Description) error) *cobra.Command {
	var previews bool
	return addPreviewsFlag(clientCommand(g, "list FLEET", short, func(ctx context.Context, s session, args []string) error {
		d, err := admin.Describe.Call(ctx, s.Client, admin.Ref{Fleet: args[0]})
		if err != nil {
			return err
		}
		if previews {
			d.Env, d.Secrets = d.PreviewEnv, d.PreviewSecrets
		}
		return list(s, d)
	}), &previews)
}

func envCommand(g *globals) *cobra.Command {
	return commandGroup("env", "Manage a fleet's environment settings; a change is a release",
		listCommand(g, "List the settings", listEnv),
		editCommand(g, envEndpoints, "set FLEET NAME=VALUE...", "Add or change settings", func(_ session, args []string) (fleet.Edit, error) {
			set, err := parseAssignments(args)
			return fleet.Edit{Set: set}, err
		}),
		editCommand(g, envEndpoints, "import FLEET FILE", "Add or change the settings of a dotenv file, in one release", importing(fleet.SettingProblem)),
		editCommand(g, envEndpoints, "unset FLEET NAME...", "Remove settings", unsetNames),
	)
}

func secretCommand(g *globals) *cobra.Command {
	return commandGroup("secret", "Manage settings that are stored encrypted and never shown",
		listCommand(g, "List the names of the secrets", func(s session, d admin.Description) error { return listNames(s, d.Secrets) }),
		editCommand(g, secretEndpoints, "set FLEET NAME", "Add or change a secret, whose value is read from standard input", readSecret),
		editCommand(g, secretEndpoints, "import FLEET FILE", "Add or change the secrets of a dotenv file, in one release", importing(secretProblem)),
		editCommand(g, secretEndpoints, "unset FLEET NAME...", "Remove secrets", unsetNames),
	)
}

// editCommand gives parse the arguments after FLEET.
func editCommand(g *globals, e editEndpoints, use, short string, parse func(session, []string) (fleet.Edit, error)) *cobra.Command {
	var w waiting
	var o ordering
	var previews bool
	cmd := clientCommand(g, use, short, func(ctx context.Context, s session, args []string) error {
		// A secret's prompt may stay open for long, so the fleet is looked at first.
		order, err := o.forSettings(ctx, s, args[0])
		if err != nil {
			return err
		}
		edit, err := parse(s, args[1:])
		if err != nil {
			return err
		}
		if previews {
			receipt, err := e.previews.Call(ctx, s.Client, admin.NewChange(args[0], edit).Under(order))
			if err != nil {
				return err
			}
			return say(s, receipt, "%s: saved; each preview gets it at its next `preview create`", args[0])
		}
		receipt, err := e.own.Call(ctx, s.Client, admin.NewChange(args[0], edit).Under(order))
		if err != nil {
			return err
		}
		return w.conclude(ctx, s, receipt, "saved, and no release was needed")
	})
	w.addFlags(o.addSettings(addPreviewsFlag(cmd, &previews)), rolledOut)
	for _, ofRelease := range []string{"if-release", "on", "urgent"} {
		cmd.MarkFlagsMutuallyExclusive("previews", ofRelease)
	}
	return cmd
}

func unsetNames(_ session, names []string) (fleet.Edit, error) { return fleet.Edit{Unset: names}, nil }

func parseAssignments(assignments []string) (map[string]string, error) {
	set := map[string]string{}
	for _, assignment := range assignments {
		name, value, ok := strings.Cut(assignment, "=")
		if !ok || !utf8.ValidString(value) {
			return nil, badInput("%q: want NAME=VALUE, in UTF-8", assignment)
		}
		set[name] = value
	}
	return set, nil
}

// readSecret keeps the value out of the shell's history and the process list.
func readSecret(s session, args []string) (fleet.Edit, error) {
	name, _, inline := strings.Cut(args[0], "=")
	if inline {
		return fleet.Edit{}, badInput("give the value of %s on standard input, where other users of this machine cannot see it", name)
	}
	var value []byte
	var err error
	if file, ok := terminal(s.cmd.InOrStdin()); ok {
		value, err = s.askUnseen(file, "Value of "+name+": ")
	} else {
		value, err = readInput(s.cmd, "-", fleet.MaxEnvBytes)
	}
	text := strings.TrimPrefix(string(value), "\ufeff") // Some editors begin a file with a byte-order mark.
	if line, ok := strings.CutSuffix(text, "\n"); ok && !strings.Contains(line, "\n") {
		text = strings.TrimSuffix(line, "\r")
	}
	if err == nil && (text == "" || !utf8.ValidString(text)) {
		err = badInput("the value of %s must be UTF-8 text, and not empty", name)
	}
	return fleet.Edit{Set: map[string]string{name: text}}, err
}

func listEnv(s session, d admin.Description) error {
	return show(s, d.Env, func(w io.Writer) {
		for _, name := range slices.Sorted(maps.Keys(d.Env)) {
			fmt.Fprintf(w, "%s=%s\n", name, printable(d.Env[name]))
		}
	})
}

func listNames(s session, names []string) error {
	return show(s, names, func(w io.Writer) {
		for _, name := range names {
			fmt.Fprintln(w, name)
		}
	})
}
