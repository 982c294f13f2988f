package cli

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"sluice.dev/sluice/internal/controller/admin"
	"sluice.dev/sluice/internal/protocol/purge"
)

type deleting struct {
	waiting
	yes, purge bool
	key        keyFlag
}

func cellDeleteCommand(g *globals) *cobra.Command {
	var d deleting
	cmd := oneCellCommand(g, "delete FLEET CELL", "Delete a cell's data, timers and sockets", d.run)
	cmd.Flags().BoolVarP(&d.yes, "yes", "y", false, "do not ask")
	cmd.Flags().BoolVar(&d.purge, "purge", false, "also erase its history, its bytes and its name from the store and the hosts")
	d.key.add(cmd, "within ten minutes, or at any time with --purge")
	return d.addFlags(cmd, "the purge is done")
}

func (d *deleting) run(ctx context.Context, s session, cell admin.CellRef, _ []string) error {
	if d.asked() && !d.purge {
		return badInput("only a purge can be waited for: add --purge")
	}
	if !d.yes {
		question := "This deletes cell %q of %s. `sluice cell restore` can bring it back for as long as the history has it."
		if d.purge {
			question = "This erases cell %q of %s and all its history. Only a backup can bring it back."
		}
		if err := s.confirm(fmt.Sprintf(question, cell.Cell, cell.Fleet), cell.Cell); err != nil {
			return err
		}
	}
	if d.purge {
		return d.erase(ctx, s, cell)
	}
	var err error
	if d.key != "" {
		err = s.DeleteCellOnce(ctx, cell, "delete "+string(d.key))
	} else {
		err = s.DeleteCell(ctx, cell)
	}
	if err != nil {
		return err
	}
	return say(s, cell, "%s: deleted", printable(cell.Cell))
}

// purged is what the command reports.
type purged struct {
	admin.CellPurge
	admin.PurgeProgress
	waited
}

func (d *deleting) erase(ctx context.Context, s session, cell admin.CellRef) (err error) {
	p := purged{CellPurge: admin.CellPurge{PurgeRef: admin.PurgeRef{Ref: cell.Ref, Pin: cell.Pin, Purge: purge.NewID()}, Cell: cell.Cell}}
	if d.key != "" {
		p.Purge = purge.KeyedID(string(d.key), cell.Cell)
	}
	if p.PurgeRef, err = admin.PurgeCell.Call(ctx, s.Client, p.CellPurge); admin.InDoubt(err) {
		return fmt.Errorf("%w; the purge may or may not have begun", err)
	} else if err != nil {
		return err
	}
	if !d.asked() {
		return say(s, p, "%s: deleted, and being purged; `sluice status %s` shows how far that is", printable(cell.Cell), cell.Fleet)
	}
	progress, state := newProgress(s.cmd.ErrOrStderr()), "the purge has yet to begin"
	err = d.until(ctx, s, func() string { return state }, func(ctx context.Context) (err error) {
		p.PurgeProgress, err = s.AwaitPurge(ctx, p.PurgeRef, func(seen admin.PurgeProgress) {
			if seen.Status != nil {
				line := printable(seen.Status.String())
				state = line
				progress.screen.set(func() string { return line })
			}
		})
		return err
	})
	progress.close()
	p.waited = d.ended(err)
	if err != nil {
		return failWith(s, p, err)
	}
	return say(s, p, "%s: purged, in %.1fs%s", printable(cell.Cell), time.Since(progress.began).Seconds(),
		textIf(len(p.Away) > 0, "\nThese hosts are away, and erase their copies when they return: "+strings.Join(p.Away, ", ")))
}
