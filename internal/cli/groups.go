package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"sluice.dev/sluice/internal/controller/admin"
	"sluice.dev/sluice/internal/protocol/fleet"
)

func groupCommand(g *globals) *cobra.Command {
	return commandGroup("group", "List groups of cells, or hold one on its release",
		clientCommand(g, "list FLEET", "List the fleet file's groups, with their releases and holds", listGroups), holdCommand(g), unholdCommand(g))
}

func listGroups(ctx context.Context, s session, args []string) error {
	status, err := admin.Status.Call(ctx, s.Client, admin.StatusQuery{Ref: admin.Ref{Fleet: args[0]}, Brief: true})
	if err != nil {
		return err
	}
	return show(s, append([]fleet.GroupStatus{}, status.Groups...), func(w io.Writer) { printGroups(w, status.Groups) })
}

func printGroups(w io.Writer, groups []fleet.GroupStatus) {
	printTable(w, "GROUP\tCELLS\tFOLLOWERS\tRELEASE\tSTATE", groups, func(g fleet.GroupStatus) []any {
		return []any{g.Name, g.Cells, g.Followers, releasesOf(g), groupState(g)}
	})
}

func releasesOf(g fleet.GroupStatus) string { return strings.Trim(fmt.Sprint(g.Releases), "[]") }

func groupState(g fleet.GroupStatus) string {
	state := "goes with the rest"
	if g.Staged {
		state = "goes first"
	} else if g.Hold != nil {
		state = "held until " + localTime(g.Hold.Until) + textIf(g.Hold.By != "", " by "+g.Hold.By)
	}
	state += textIf(g.Absent > 0, "; "+absentNames(g))
	return state + textIf(len(g.Misses) > 0, "; misses "+strings.Join(g.Misses, ", ")) + textIf(g.Reason != "", "; "+g.Reason)
}

func absentNames(g fleet.GroupStatus) string {
	return fmt.Sprintf("there is no cell for %d of its %d names", g.Absent, g.Cells)
}

// holdPatience is how long a hold may take to come into force, unless --timeout says otherwise.
const holdPatience = 2 * time.Minute

func holdCommand(g *globals) *cobra.Command {
	var o ordering
	var until untilFlag
	var key keyFlag
	timeout := durationFlag(holdPatience)
	cmd := clientCommand(g, "hold FLEET GROUP", "Keep a group on its release while later ones reach all other cells", func(ctx context.Context, s session, args []string) error {
		if until == (untilFlag{}) {
			return badInput("say with --until when the hold ends: %s", untilForms)
		}
		order, err := o.forProgram(ctx, s, args[0])
		if err != nil {
			return err
		}
		hold := fleet.Hold{Group: args[1]}
		if hold.Until, err = until.on(ctx, s); err != nil {
			return err
		}
		before, err := admin.Status.Call(ctx, s.Client, admin.StatusQuery{Ref: admin.Ref{Fleet: args[0]}, Brief: true})
		if err != nil {
			return err
		}
		change := admin.NewChange(args[0], hold).Under(order).Keyed(string(key), "hold", hold.Group, until.date, until.after)
		receipt, err := admin.HoldGroup.Call(ctx, s.Client, change)
		if err != nil {
			return err
		}
		var was fleet.GroupStatus
		if i := slices.IndexFunc(before.Groups, func(g fleet.GroupStatus) bool { return g.Name == hold.Group }); i >= 0 {
			was = before.Groups[i]
		}
		group, err := awaitHold(ctx, s, receipt, hold.Group, time.Duration(timeout), was.Hold != nil)
		if err != nil {
			return err
		}
		if len(was.Releases) > 0 && !slices.Equal(was.Releases, group.Releases) {
			s.note("The group was on release %s, but a step that was already under way has moved it.", releasesOf(was))
		}
		if group.Absent > 0 {
			s.note("Check how the fleet file spells the group's cells: %s.", absentNames(group))
		}
		on := textIf(len(group.Releases) > 0, " on release "+releasesOf(group))
		return say(s, receipt, "%s: the group %s is held%s until %s", args[0], hold.Group, on, localTime(hold.Until))
	})
	cmd.Flags().Var(&timeout, "timeout", "withdraw the hold if it is not in force after this long")
	cmd.Flags().Var(&until, "until", "when the hold ends: "+untilForms)
	key.add(cmd, "for the same group and time")
	return o.addID(cmd)
}

// awaitHold withdraws a hold that does not come into force in time, unless the group was held before the command.
func awaitHold(ctx context.Context, s session, receipt admin.Receipt, name string, limit time.Duration, renewed bool) (fleet.GroupStatus, error) {
	limited, cancel := context.WithTimeout(ctx, cmp.Or(limit, holdPatience))
	defer cancel()
	group, err := s.AwaitHold(limited, receipt, name)
	if err == nil || admin.EndingOf(err) != "" {
		return group, err
	}
	why := cmp.Or(group.HoldAwaits, err.Error())
	if !renewed && ctx.Err() == nil {
		withdrawal := admin.NewChange(receipt.Fleet, name).Under(fleet.Order{Seen: fleet.Seen{ID: receipt.ID}})
		if _, err := admin.UnholdGroup.Call(ctx, s.Client, withdrawal); err == nil {
			return group, fmt.Errorf("the group %s is not held, since %s. The hold was withdrawn: give it again once the fleet is well", name, why)
		}
	}
	return group, fmt.Errorf("the hold on the group %s is saved, but is not known to be in force, since %s. See `sluice group list %s`", name, why, receipt.Fleet)
}

func unholdCommand(g *globals) *cobra.Command {
	var o ordering
	var w waiting
	var key keyFlag
	cmd := clientCommand(g, "unhold FLEET GROUP", "End a hold, and roll the newest release out to the group", func(ctx context.Context, s session, args []string) error {
		order, err := o.forProgram(ctx, s, args[0])
		if err != nil {
			return err
		}
		receipt, err := admin.UnholdGroup.Call(ctx, s.Client, admin.NewChange(args[0], args[1]).Under(order).Keyed(string(key), "unhold", args[1]))
		if err != nil {
			return err
		}
		if receipt.CarriesSettings = false; receipt.Release == 0 && w.asked() { // Only the group says what there is to wait for.
			err = w.until(ctx, s, func() string { return "the group " + args[1] + " is behind" }, func(ctx context.Context) (err error) {
				receipt.Release, err = s.AwaitCatchUp(ctx, receipt, args[1])
				return err
			})
		}
		if err != nil {
			return failWith(s, changed{receipt, w.ended(err)}, err)
		}
		return w.conclude(ctx, s, receipt, "the group "+args[1]+" is not held")
	})
	key.add(cmd, "for the same group")
	return w.addFlags(o.addID(cmd), "the group is on the newest release")
}
