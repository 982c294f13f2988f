package cli

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"sluice.dev/sluice/internal/cli/custody"
	"sluice.dev/sluice/internal/protocol/cluster"
)

// custodian is a command that goes to the store itself, with the cluster file.
type custodian struct {
	session
	config cluster.Config
	yes    bool
}

func custodyCommand(g *globals, use, short string, run func(context.Context, custodian) error) *cobra.Command {
	var file clusterFile
	var c custodian
	cmd := &cobra.Command{
		Use: use, Short: short, Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if c.config, err = file.readBeside(g.contextPath()); err != nil {
				return err
			}
			c.session = session{cmd: cmd, globals: g}
			if err = run(cmd.Context(), c); errors.Is(err, custody.ErrUnfit) {
				return badInput("%w", err)
			}
			return err
		},
	}
	file.add(cmd)
	cmd.Flags().BoolVar(&c.yes, "yes", false, "do not ask")
	cmd.Flags().Bool("wait", true, "has no effect, since the command always waits")
	return cmd
}

// ask has the user type the name of the bucket.
func (c custodian) ask(warning string, a cluster.Address) error {
	if c.yes {
		return nil
	}
	return c.confirm(fmt.Sprintf("%s\nThis is about the bucket %s.", warning, a.Bucket), a.Bucket)
}

// withCustody adds to `sluice store` the commands that act on a store.
func withCustody(g *globals, store *cobra.Command) *cobra.Command {
	store.AddCommand(storeAcceptCommand(g), storeMoveCommand(g))
	return store
}

func storeAcceptCommand(g *globals) *cobra.Command {
	var loss bool
	var key keyFlag
	cmd := custodyCommand(g, "accept", "Say that the store's data is the best that there is", func(ctx context.Context, c custodian) error {
		doubt, err := custody.Accept(ctx, c.config, custody.AcceptOptions{
			Loss: loss, Key: string(key), Progress: c.note,
			Confirm: func(d custody.Doubt) error { return c.ask(describeDoubt(d), c.config.Address()) },
		})
		switch {
		case err != nil:
			return err
		case doubt.None() && loss:
			return say(c.session, doubt, "This loss has been accepted already.")
		case doubt.None():
			return say(c.session, doubt, "The store waits for nobody, so nothing was changed. If controllers call it empty or older, add --loss.")
		case doubt.Loss:
			return say(c.session, doubt, "Accepted. Controllers, gateways and supervisors have exited: start any that nothing restarts.")
		case len(doubt.Unreadable) > 0:
			return say(c.session, doubt, "Dropped what could not be read of %v. `sluice status` names the objects that a fleet misses.", doubt.Unreadable)
		}
		return say(c.session, doubt, "Accepted. The store takes writes again.")
	})
	key.add(cmd, "until the next loss is accepted")
	cmd.Flags().BoolVar(&loss, "loss", false, "give up the writes that an empty or older store lacks, and have every role and node start again")
	return cmd
}

func describeDoubt(d custody.Doubt) string {
	var lines []string
	for _, span := range d.Unreadable {
		lines = append(lines, fmt.Sprintf("This deletes for good what cannot be read of %s.", span))
	}
	if d.Loss {
		lines = append(lines, "This gives up every write that the store lacks, ends every node, and deletes the nodes' logs on their hosts.")
	} else if d.Waiting {
		lines = append(lines, fmt.Sprintf("This vouches for the store in place of the absent controllers %v. If it runs on an older copy, writes are lost.", d.Absent))
	}
	return strings.Join(lines, "\n")
}

func storeMoveCommand(g *globals) *cobra.Command {
	var to clusterFile
	var gone, cancel bool
	cmd := custodyCommand(g, "move", "Move the cluster to another store, and close the old one", func(ctx context.Context, c custodian) error {
		if cancel {
			target, err := custody.CancelMove(ctx, c.config)
			if err != nil {
				return err
			}
			return say(c.session, map[string]cluster.Address{"from": c.config.Address(), "to": target},
				"The store is open again: start any role that nothing restarts. Delete the partial copy in %s.", target)
		}
		target, err := to.read()
		if err != nil {
			return err
		}
		warning := "This replaces all that is in %[2]s. The cluster then serves nothing until each role runs with the new file, and %[1]s stays closed."
		if gone {
			warning = "This takes the copy in %[2]s as it is. Later writes to %[1]s are lost, and any of its nodes that still run go on."
		}
		moved, err := custody.Move(ctx, custody.MoveOptions{
			From: c.config, To: target, OriginalGone: gone, Progress: c.note,
			Confirm: func(m custody.Moved) error { return c.ask(fmt.Sprintf(warning, m.From, m.To), m.To) },
		})
		if err != nil {
			return err
		}
		for _, key := range moved.Damaged {
			c.note("%s could not be read, and is damaged in the new store too.", key)
		}
		if moved.Same {
			return say(c.session, moved, "%s is the same store, and roles may now use that address too.", moved.To)
		}
		return say(c.session, moved, "Moved to %s. Make %s the cluster file of each machine, and start the roles again.", moved.To, to.path)
	})
	flags := cmd.Flags()
	flags.StringVar(&to.path, "to", "", "a copy of the cluster `file` that names the new store")
	flags.BoolVar(&gone, "original-gone", false, "the old store cannot be reached: take the copy that the new one has, as it is")
	flags.BoolVar(&cancel, "cancel", false, "open the old store again, after a move that has not ended")
	cmd.MarkFlagsOneRequired("to", "cancel")
	cmd.MarkFlagsMutuallyExclusive("to", "cancel")
	cmd.MarkFlagsMutuallyExclusive("original-gone", "cancel")
	return cmd
}

func forkCommand(g *globals) *cobra.Command {
	return custodyCommand(g, "fork", "Make a copy of a store a cluster of its own", func(ctx context.Context, c custodian) error {
		at := c.config.Address()
		if err := c.ask(fmt.Sprintf("The copy in %s becomes a second cluster. Its timers, tasks and mail run there too, with the same secrets.", at), at); err != nil {
			return err
		}
		if err := custody.Fork(ctx, c.config, c.note); err != nil {
			return err
		}
		return say(c.session, map[string]cluster.Address{"store": at}, "%s is a cluster of its own. Start its roles with this cluster file.", at)
	})
}
