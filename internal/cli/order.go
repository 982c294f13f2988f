package cli

import (
	"cmp"
	"context"
	"errors"
	"strconv"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"sluice.dev/sluice/internal/controller/admin"
	"sluice.dev/sluice/internal/protocol/fleet"
)

// ordering is the flags by which a script says what it saw. For what they leave out, the command looks itself.
type ordering struct {
	id      string
	release releaseFlag
	force   bool
	accept  acceptFlag
	paths   acceptPathFlag
	on      onFlag
	urgent  bool
}

func (o *ordering) addID(cmd *cobra.Command) *cobra.Command {
	cmd.Flags().Var((*idFlag)(&o.id), "if-id", "change nothing unless the fleet has this `id`, which a fleet made again does not")
	return cmd
}

func (o *ordering) addFlags(cmd *cobra.Command) *cobra.Command {
	cmd.Flags().Var(&o.release, "if-release", "change nothing unless this is the newest `release`")
	return o.addID(cmd)
}

// addForce adds the flags of an order that may make a release.
func (o *ordering) addForce(cmd *cobra.Command) *cobra.Command {
	o.accept.add(cmd, "accept differences from the old release on this `route`, or on all; may be repeated")
	o.paths.add(cmd, "accept differences from the old release at this")
	cmd.Flags().BoolVar(&o.force, "force", false, "release again a program or settings that stand judged bad, or migrations that disagree with those applied")
	return cmd
}

// addSettings adds the flags of a change of settings.
func (o *ordering) addSettings(cmd *cobra.Command) *cobra.Command {
	cmd.Flags().Var(&o.on, "on", "the `program` that gets the change while a rollout is unfinished: live, which rolls that back, or newest")
	cmd.Flags().BoolVar(&o.urgent, "urgent", false, "skip the stages, and only report differences; it is still rehearsed, watched at the canary and judged")
	return o.addForce(o.addFlags(cmd))
}

// forRollout returns an order for the rollout as it stands, and the status on which that rests.
func (o *ordering) forRollout(ctx context.Context, s session, name string) (fleet.Order, fleet.Status, error) {
	status, err := admin.Status.Call(ctx, s.Client, admin.StatusQuery{Ref: admin.Ref{Fleet: name}, Brief: true})
	seen := status.Seen
	seen.ID, seen.Release = cmp.Or(o.id, seen.ID), cmp.Or(int(o.release), seen.Release)
	return o.about(seen), status, err
}

// forProgram returns an order that brings its own program, and so may follow any release.
func (o *ordering) forProgram(ctx context.Context, s session, name string) (fleet.Order, error) {
	d, err := admin.Describe.Call(ctx, s.Client, admin.Ref{Fleet: name})
	return o.stated(d.ID), err
}

// forSettings returns an order that releases a program again. Force holds only for the one that was seen.
func (o *ordering) forSettings(ctx context.Context, s session, name string) (fleet.Order, error) {
	if !o.force {
		return o.forProgram(ctx, s, name)
	}
	order, _, err := o.forRollout(ctx, s, name)
	return order, err
}

// forFile is forSettings for a fleet file, which makes a fleet if there is none, or once it has been deleted.
func (o *ordering) forFile(ctx context.Context, s session, name string) (fleet.Order, error) {
	order, status, err := o.forRollout(ctx, s, name)
	switch {
	case isNotFound(err) || status.Deleting:
		return o.stated(""), nil
	case !o.force:
		order = o.stated(status.Seen.ID)
	}
	return order, err
}

// stated returns an order that names only what the flags say, and the fleet with this id if they name none.
func (o *ordering) stated(id string) fleet.Order {
	return o.about(fleet.Seen{ID: cmp.Or(o.id, id), Release: int(o.release)})
}

func (o *ordering) about(seen fleet.Seen) fleet.Order {
	return fleet.Order{Seen: seen, Force: o.force, Accept: fleet.Routes(o.accept), AcceptPaths: fleet.Paths(o.paths), On: fleet.On(o.on), Urgent: o.urgent}
}

// forDeletion returns the fleet to delete.
func (o *ordering) forDeletion(ctx context.Context, s session, name string) (admin.Description, error) {
	d, err := admin.Describe.Call(ctx, s.Client, admin.Ref{Fleet: name})
	if err == nil {
		err = o.stated(d.ID).CheckFleet(fleet.Fleet{ID: d.ID})
	}
	return d, err
}

// keyFlag is a text under which a command takes effect once. It refuses an empty one, as idFlag does.
type keyFlag string

// add takes the words that say which repeats are recognised.
func (f *keyFlag) add(cmd *cobra.Command, which string) {
	cmd.Flags().Var(f, "key", "take effect once, however often the command is repeated with this `text` "+which)
}

func (f *keyFlag) Set(text string) error {
	if text == "" || !utf8.ValidString(text) {
		return errors.New("want UTF-8 text that is the same in each attempt, such as a job's id")
	}
	*f = keyFlag(text)
	return nil
}

func (f *keyFlag) String() string { return string(*f) }

func (*keyFlag) Type() string { return "text" }

// idFlag refuses an empty value, such as a script's unset variable gives, which would guard nothing.
type idFlag string

func (f *idFlag) Set(text string) error {
	if *f = idFlag(text); text == "" {
		return errors.New("want the id that `sluice status --json` shows under seen")
	}
	return nil
}

func (f *idFlag) String() string { return string(*f) }

func (*idFlag) Type() string { return "id" }

type onFlag fleet.On

func (f *onFlag) Set(text string) error {
	if *f = onFlag(text); text == "" || fleet.On(text).Check() != nil {
		return errors.New("want live or newest")
	}
	return nil
}

func (f *onFlag) String() string { return string(*f) }

func (*onFlag) Type() string { return "program" }

// releaseFlag is a release's number.
type releaseFlag int

func (f *releaseFlag) Set(text string) error {
	number, err := strconv.Atoi(text)
	if *f = releaseFlag(number); err != nil || number < 1 {
		return errors.New("releases are numbered from 1")
	}
	return nil
}

func (f *releaseFlag) String() string { return strconv.Itoa(int(*f)) }

func (*releaseFlag) Type() string { return "release" }
