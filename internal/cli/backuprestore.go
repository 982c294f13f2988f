package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"github.com/spf13/cobra"

	"sluice.dev/sluice/internal/backup"
	"sluice.dev/sluice/internal/controller/admin"
	"sluice.dev/sluice/internal/protocol/cellops"
)

// backupRestore has the flags of `backup restore`.
type backupRestore struct {
	place          archiveFlags
	id             string
	replace, force bool
}

func backupRestoreCommand(g *globals) *cobra.Command {
	var r backupRestore
	cmd := clientCommand(g, "restore FLEET SOURCE", "Verify a backup, and put its cells into a fleet", func(ctx context.Context, s session, args []string) error {
		return r.run(ctx, s, args[0], args[1])
	})
	cmd.Flags().BoolVar(&r.replace, "replace", false, "overwrite the fleet's cells that the backup has too")
	cmd.Flags().BoolVar(&r.force, "force", false, "restore although migrations or forms of times disagree, the backup lacks cells that could not be read, or the fleet's program would drop its mail or feed entries")
	return r.place.add(addBackupID(cmd, &r.id))
}

func (r *backupRestore) run(ctx context.Context, s session, name, source string) error {
	archive, err := r.place.open(source)
	if err != nil {
		return err
	}
	layout, err := admin.GetLayout.Call(ctx, s.Client, admin.Ref{Fleet: name})
	if err != nil {
		return err
	}
	if err := r.checkFleet(ctx, s, name, layout); err != nil {
		return err
	}
	id, err := r.choose(ctx, archive, layout.Loading)
	if err != nil {
		return fmt.Errorf("nothing was restored: %w", err)
	}
	if r.id == "" && id != "" {
		s.note("This goes on with the restore of backup %s, which was interrupted.", id)
	}
	b, err := verified(s.cmd, archive, id)
	if err != nil {
		return fmt.Errorf("nothing was restored: %w", err)
	}
	transfer := s.Transfer(name, layout.ID).AsOf(b.Began)
	if layout.Loading == b.ID() {
		transfer = transfer.Resuming()
	}
	objection, err := archive.Objection(ctx, b, layout.Migrations)
	if objection == "" && err == nil {
		objection, err = timesObjection(ctx, s, name, layout, b)
	}
	if objection == "" {
		objection = layout.Unended.Objection(len(b.Migrations)) // Its own fleet would have run the earlier ones too.
	}
	var hasEntries bool
	if err == nil {
		hasEntries, err = archive.HasWaitingEntries(ctx, b)
	}
	if hasEntries {
		transfer = transfer.KeepingEntries()
	}
	if err != nil {
		return fmt.Errorf("nothing was restored: %w", err)
	}
	if objection != "" && !r.force {
		return fmt.Errorf("nothing was restored from backup %s: %s (--force overrules this)", b.ID(), objection)
	}
	if r.replace {
		s.note("Any cells that the backup lacks stay as they are. A restored timer may mail them again, and what they have sent to restored cells since the backup is undone there.")
	}
	write := func(to admin.Transfer) error {
		receipts, err := archive.ReceiptsOf(ctx, b)
		if len(receipts) > 0 && err == nil {
			err = to.AddReceipts(ctx, receipts)
		}
		if err != nil {
			return fmt.Errorf("restoring the receipts of imports: %w", err)
		}
		return showShare(s.cmd, "restoring", func(progress backup.Progress) error { return archive.Restore(ctx, b, layout, to, r.replace, progress) })
	}
	if err := r.whileHeld(ctx, name, transfer, b, write); err != nil {
		return err
	}
	return say(s, lineOf(b), "%s: restored %d cells from backup %s of %s", name, b.Cells, b.ID(), printable(b.Fleet))
}

// choose returns the ID of the backup to restore, or none for the newest. An interrupted restore goes on with its own, even if a newer one
// has been made since. Only with --replace does it give way to another source.
func (r *backupRestore) choose(ctx context.Context, archive backup.Archive, interrupted string) (string, error) {
	if r.id != "" || interrupted == "" || !r.replace {
		return cmp.Or(r.id, interrupted), nil
	}
	ids, err := archive.IDs(ctx)
	if !slices.Contains(ids, interrupted) {
		return "", err
	}
	return interrupted, err
}

// checkFleet fails unless the fleet can take cells, and has none that would be in the way.
func (r *backupRestore) checkFleet(ctx context.Context, s session, name string, layout admin.Layout) error {
	if len(layout.Damaged) > 0 {
		return fmt.Errorf("nothing was restored, since %s cannot serve %w", name, layout.Damaged)
	}
	if r.replace || layout.Loading != "" {
		return nil
	}
	some, err := hasCells(ctx, s, name)
	if some {
		return fmt.Errorf("%s has cells, so nothing was restored: restore into a new fleet, or add --replace", name)
	}
	return err
}

func hasCells(ctx context.Context, s session, name string) (bool, error) {
	page, err := admin.ListCells.Call(ctx, s.Client, admin.CellFilter{Ref: admin.Ref{Fleet: name}, Filter: cellops.Filter{Limit: 1}})
	return err == nil && len(page.Cells) > 0, err
}

// timesObjection is empty unless the restore could leave the fleet with cells of both forms of times.
func timesObjection(ctx context.Context, s session, name string, layout admin.Layout, b backup.Backup) (string, error) {
	if b.FixedTimes == layout.FixedTimes {
		return "", nil
	}
	if some, err := hasCells(ctx, s, name); !some {
		return "", err
	}
	return "its fleet stores times in another form than the cells that " + name + " has: restore into a new fleet, which takes the backup's form", nil
}

// whileHeld writes the cells while the fleet's timers and mail wait. After a failure they go on waiting, for the next run.
func (r *backupRestore) whileHeld(ctx context.Context, name string, transfer admin.Transfer, b backup.Backup, write func(admin.Transfer) error) error {
	held, err := transfer.BeginLoad(ctx, b.ID(), r.replace, b.FixedTimes)
	if refusalStatus(err) == http.StatusConflict {
		return fmt.Errorf("nothing was restored: %w", err)
	}
	if err == nil {
		err = write(held)
	}
	if errors.Is(err, admin.ErrLoadOver) {
		return fmt.Errorf("some cells may not have been restored: %w", err)
	} else if err != nil {
		again := "run this again"
		if refusalStatus(err) == http.StatusConflict && !r.replace {
			again += " with --replace"
		}
		return fmt.Errorf("some cells may not have been restored, and the fleet's timers and mail wait until you %s, or give up with `sluice backup cancel %s`: %w", again, name, err)
	}
	if err := held.EndLoad(ctx); err != nil {
		return fmt.Errorf("every cell was restored, but `sluice status %s` may show that timers and mail still wait: %w", name, err)
	}
	return nil
}

func backupCancelCommand(g *globals) *cobra.Command {
	return clientCommand(g, "cancel FLEET", "End a restore of a backup, and let the fleet's timers and mail go on", func(ctx context.Context, s session, args []string) error {
		if _, err := admin.CancelLoad.Call(ctx, s.Client, admin.NewChange(args[0], admin.None{})); err != nil {
			return err
		}
		return say(s, admin.Ref{Fleet: args[0]}, "%s: timers and mail go on, and the cells that were restored stay", args[0])
	})
}
