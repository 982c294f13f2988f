package cli

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"sluice.dev/sluice/internal/controller/admin"
	"sluice.dev/sluice/internal/protocol/fleet"
)

func fleetCommand(g *globals) *cobra.Command {
	var w waiting
	var o ordering
	var yes bool
	remove := clientCommand(g, "delete FLEET", "Delete a fleet, with all its cells and previews", func(ctx context.Context, s session, args []string) error {
		d, err := o.forDeletion(ctx, s, args[0])
		if err != nil {
			return err
		}
		if !yes {
			if err := s.confirm(fmt.Sprintf("This deletes fleet %s for good, with all its cells and previews.", d.Name), d.Name); err != nil {
				return err
			}
		}
		return w.deleteFleet(ctx, s, d)
	})
	remove.Flags().BoolVarP(&yes, "yes", "y", false, "do not ask")
	return commandGroup("fleet", "List or delete fleets, and work on all of their cells",
		clientCommand(g, "list", "List the fleets", listFleets),
		fleetQueryCommand(g),
		fleetMailCommand(g),
		fleetImportCommand(g),
		fleetMigrateCommand(g),
		fleetRepairCommand(g),
		fleetLettersCommand(g),
		fleetRestoreCommand(g),
		fleetRestoresCommand(g),
		w.addFlags(o.addID(remove), allGone),
	)
}

const allGone = "its processes, files and objects are gone"

func listFleets(ctx context.Context, s session, _ []string) error {
	fleets, err := admin.Fleets.Call(ctx, s.Client, admin.None{})
	if err != nil {
		return err
	}
	return show(s, fleets, func(w io.Writer) {
		printTable(w, "NAME\tRELEASE\tSTATE\tHEALTH\tNODES\tCELLS\tPREVIEWS", fleets, func(f admin.Summary) []any {
			return []any{f.Name, f.Release, fleetState(f), f.Health, f.Nodes, f.Cells, f.Previews}
		})
	})
}

func fleetState(f admin.Summary) string {
	switch {
	case f.Deleting:
		return "Deleting"
	case f.Asleep:
		return "Asleep"
	}
	return string(f.Phase)
}

// deleteFleet deletes a fleet or a preview that was just seen to exist, so its absence means success.
func (w *waiting) deleteFleet(ctx context.Context, s session, d admin.Description) error {
	receipt := admin.Receipt{Fleet: d.Name, ID: d.ID}
	_, err := admin.Delete.Call(ctx, s.Client, admin.NewChange(d.Name, d.ID))
	if err != nil && !isNotFound(err) {
		return err
	}
	if err == nil && !w.asked() {
		return say(s, receipt, "%s: being deleted", d.Name)
	}
	if err == nil {
		err = w.until(ctx, s, func() string { return d.Name + " is being deleted" }, func(ctx context.Context) error {
			query := admin.StatusQuery{Ref: admin.Ref{Fleet: d.Name}, Pin: admin.Pin{ID: d.ID}, Brief: true}
			return s.Watch(ctx, query, func(fleet.Status) (bool, error) { return false, nil })
		})
	}
	if err != nil && !isNotFound(err) {
		return failWith(s, changed{receipt, w.ended(err)}, err)
	}
	return say(s, changed{receipt, w.ended(nil)}, "%s: deleted", d.Name)
}
