package cli

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"sluice.dev/sluice/internal/controller/admin"
	"sluice.dev/sluice/internal/controller/restore"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/fleet"
)

// scopeFlags say which writes a restore undoes. Those of a cell and of a fleet share them.
type scopeFlags struct {
	past                            pointFlags
	through                         releaseFlag
	includeMigrated, includeUnknown bool
	again, dryRun                   bool
	key                             string
}

func (f *scopeFlags) add(cmd *cobra.Command) {
	f.past.add(cmd)
	flags := cmd.Flags()
	flags.Var(&f.through, "through-release", "also undo the writes of later releases, up to this `release`")
	flags.BoolVar(&f.includeUnknown, "include-unknown", false, "also take a cell whose commits under the release do not say who made them or what they changed, or whose runs only did steps under it")
	flags.BoolVar(&f.includeMigrated, "include-migrated", false, "also take a cell whose schema the release only added to")
	flags.BoolVar(&f.again, "again", false, "take cells even if the same restore has run before, and with --at undo what was written after it")
	flags.BoolVar(&f.dryRun, "dry-run", false, "only say what would happen")
	flags.StringVar(&f.key, "key", "", "take effect once, however often the command is repeated with this `text`")
}

// restoring is the flags of `fleet restore`.
type restoring struct {
	waiting
	ordering
	scopeFlags
	undo, resume                    restoreFlag
	cellsFrom                       string
	where                           textFlag
	skipLaterWrites, includeDeleted bool
	yes, list, cancel               bool
}

const cellsFromFlag = "cells-from"

func fleetRestoreCommand(g *globals) *cobra.Command {
	var r restoring
	cmd := clientCommand(g, "restore FLEET", "Undo the writes of a release, those since a time, or an earlier restore", func(ctx context.Context, s session, args []string) error {
		if r.cancel {
			return r.stop(ctx, s, args[0])
		}
		return r.run(ctx, s, args[0])
	})
	r.add(cmd)
	flags := cmd.Flags()
	flags.Var(&r.undo, "undo", "make the cells of the restore with this `id` as it found them")
	flags.Var(&r.resume, "resume", "finish the restore with this `id`, and leave the cells that it has taken as they are")
	flags.StringVar(&r.cellsFrom, cellsFromFlag, "", "take only the cells that this `file` names, one on each line; - is the standard input")
	flags.Var(&r.where, "where", "take only the cells in which this `SQL`, which only reads, now returns a row")
	flags.BoolVar(&r.skipLaterWrites, "skip-later-writes", false, "leave the cells that would lose other writes too")
	flags.BoolVar(&r.includeDeleted, "include-deleted", false, "also bring back cells that their users or an operator have deleted since")
	flags.BoolVarP(&r.yes, "yes", "y", false, "do not ask")
	flags.BoolVar(&r.list, "list", false, "only name the cells, and the letters that would be broken")
	flags.BoolVar(&r.cancel, "cancel", false, "end the restore that is under way, and return once no cell can go back any more")
	flags.BoolVar(&r.force, "force", false, "with --cancel, do not wait for its mail to be settled, which may lose letters")
	cmd.MarkFlagsMutuallyExclusive("force", atFlag, beforeFlag, "undo")
	cmd.MarkFlagsOneRequired(atFlag, beforeFlag, "undo", "cancel")
	cmd.MarkFlagsMutuallyExclusive(atFlag, beforeFlag, "undo", "cancel")
	for _, flag := range []string{"dry-run", "list", cellsFromFlag, "where", "resume", "skip-later-writes", "include-migrated", "include-unknown", "include-deleted", "through-release"} {
		cmd.MarkFlagsMutuallyExclusive(flag, "cancel")
	}
	return r.waiting.addFlags(r.addID(cmd), "every cell has been restored, and its mail settled")
}

// orInDoubt adds the way on to an error that leaves it open whether a restore has begun.
func orInDoubt(err error, name, key string) error {
	if !admin.InDoubt(err) {
		return err
	}
	return fmt.Errorf("%w; it may have taken effect, or may yet: `sluice fleet restores %s` shows it, and it is safe to repeat with --key %q", err, name, key)
}

func (r *restoring) query(ctx context.Context, s session, name string) (q admin.RestoreQuery, err error) {
	q = admin.RestoreQuery{Ref: admin.Ref{Fleet: name}, Pin: admin.Pin{ID: r.id}, Where: string(r.where), WithLetters: r.dryRun || !r.yes}
	q.RestoreRequest = fleet.RestoreRequest{
		Scope: cellops.Scope{Through: int(r.through)}, Undo: int(r.undo), Ago: r.past.at.ago, Again: r.again, Resume: int(r.resume),
		SkipLaterWrites: r.skipLaterWrites, IncludeMigrated: r.includeMigrated, IncludeDeleted: r.includeDeleted, IncludeUnknown: r.includeUnknown,
	}
	if q.Scope.Point, err = r.past.point(ctx, s); err != nil || !s.cmd.Flags().Changed(cellsFromFlag) {
		return q, err
	}
	if r.cellsFrom == "-" && !r.yes && !r.dryRun && !r.list {
		return q, badInput("--cells-from - needs --yes, since the question cannot be answered on the same input")
	}
	q.Names, err = readCellNames(r.cellsFrom, s.cmd.InOrStdin())
	return q, err
}

func (r *restoring) run(ctx context.Context, s session, name string) error {
	query, err := r.query(ctx, s, name)
	if err != nil {
		return err
	}
	s.Patience = admin.LongestSurvey
	if r.list {
		return printListing(s, func(see func(admin.ListingLine) error) error { return s.ListPlan(ctx, query, see) })
	}
	if r.where != "" && !r.dryRun {
		query.ForKey = r.key
	}
	plan, err := admin.PlanRestore.Call(ctx, s.Client, query)
	if err != nil {
		return err
	}
	ref := admin.RestoreRef{Ref: plan.Ref, Pin: plan.Pin, Restore: plan.Repeats}
	description, idle := describePlan(plan), plan.Cells+plan.Unreadable == 0 && plan.Contested == 0 && !plan.Waits
	unchanged := func(why string) error {
		plan.Pin = admin.Pin{} // The id of this command's result is a restore's, and none was made.
		return say(s, struct {
			admin.RestorePlan
			waited
		}{plan, r.ended(nil)}, "%s\nNothing was changed.", why)
	}
	switch {
	case r.where != "" && plan.Unmatched == nil:
		return errors.New("the leading controller is too old for --where; nothing was changed")
	case r.dryRun:
		return say(s, plan, "%s\nNothing was changed.", description)
	case len(plan.UnknownCells) > 0:
		return badInput("%s; nothing was changed", describeUnknown(plan))
	case plan.Joins:
		s.note("This restore is already under way.")
	case idle, plan.Contested != 0: // A contested order is refused, unless its key shows that it is a repeat.
	case r.yes:
		fmt.Fprintln(s.cmd.ErrOrStderr(), description)
	default:
		if err := s.confirm(description, name); err != nil {
			return err
		}
	}
	query.Pin, query.RestoreRequest = plan.Pin, plan.RestoreRequest
	order := admin.RestoreOrder{RestoreQuery: query, Key: cmp.Or(r.key, rand.Text()), After: plan.After, Shown: plan.Reach, Contested: plan.Contested}
	order.Idle, order.Same = idle || plan.Joins, plan.Repeats
	var begun fleet.RestoreStatus
	switch {
	case !order.Idle || r.key != "": // A repeat under the key must not take what is written from now on.
		begun, err = admin.BeginRestore.Call(ctx, s.Client, order)
		err = orInDoubt(err, name, order.Key)
	case plan.Repeats != 0:
		begun, err = admin.WatchRestore.Call(ctx, s.Client, ref)
	}
	switch {
	case err != nil:
		return err
	case begun.ID == 0 && idle:
		return unchanged(description)
	case begun.ID == 0:
		plan.Reach = cellops.Reach{}
		return unchanged(name + ": " + admin.IdleBefore + ".")
	}
	ref.Restore = begun.ID
	repeated := begun.ID <= plan.After || begun.ID == plan.Repeats
	return r.report(ctx, s, ref, restoreResult{RestoreStatus: begun, Repeated: repeated && !plan.Joins && !begun.Running()})
}

// restoreResult is what `fleet restore` prints.
type restoreResult struct {
	fleet.RestoreStatus
	// Repeated says that this restore had ended before the command, which changed nothing.
	Repeated    bool   `json:"repeated,omitempty"`
	UndoCommand string `json:"undoCommand"`
	waited
}

// report shows a restore, after its end if that was asked for.
func (r *restoring) report(ctx context.Context, s session, ref admin.RestoreRef, result restoreResult) (err error) {
	began := time.Now()
	result.UndoCommand = undoCommand(ref.Fleet, ref.Restore)
	undo := "To undo this: " + result.UndoCommand
	if result.Running() && !r.asked() {
		return say(s, result, "%s: restore %d has begun; `sluice fleet restores %s` shows how far it is\n%s", ref.Fleet, ref.Restore, ref.Fleet, undo)
	}
	if result.Running() {
		err = r.await(ctx, s, ref, &result.RestoreStatus)
	}
	if err == nil {
		err = restoreError(result.RestoreStatus)
	}
	result.waited = r.ended(err)
	letters := describeBroken(ref, result.BrokenLetters)
	switch {
	case err != nil:
		if result.Running() || result.Planned() {
			fmt.Fprintln(s.cmd.ErrOrStderr(), letters+undo)
		}
		return failWith(s, result, err)
	case result.Repeated:
		return say(s, result, "%s: restore %d has already taken %s %s, so nothing was changed%s\n%s%s", ref.Fleet, ref.Restore, cells(result.Restored), result.Whither(),
			textIf(!result.Scope.At.IsZero() && !r.again, "; --again also undoes what was written after it")+
				textIf(result.Scope.At.IsZero() && !r.again && r.where != "", "; --again takes the cells that --where finds now"), letters, undo)
	}
	left := textIf(result.LeftAlone > 0, fmt.Sprintf(", and left %d that had changed meanwhile", result.LeftAlone))
	return say(s, result, "%s: restored %s %s%s, in %.1fs\n%s%s", ref.Fleet, cells(result.Restored), result.Whither(), left, time.Since(began).Seconds(), letters, undo)
}

// restoreError is for a restore that has ended, and is nil if that is complete.
func restoreError(status fleet.RestoreStatus) error {
	switch {
	case status.Complete():
		return nil
	case status.Cancelled:
		return admin.EndingSuperseded.Because(errors.New(status.String()))
	}
	return admin.EndingVerdict.Because(errors.New(status.String()))
}

// await keeps last up to date until the restore has ended.
func (r *restoring) await(ctx context.Context, s session, ref admin.RestoreRef, last *fleet.RestoreStatus) error {
	progress := newProgress(s.cmd.ErrOrStderr())
	defer progress.close()
	return r.until(ctx, s, func() string { return last.String() }, func(ctx context.Context) error {
		_, err := s.AwaitRestore(ctx, ref, func(status fleet.RestoreStatus) {
			*last = status
			progress.screen.set(func() string { return printable(status.String()) })
		})
		return err
	})
}

// cancelled is the result of `fleet restore --cancel`.
type cancelled struct {
	admin.Receipt
	Restore restoreResult `json:"restore"`
	waited
}

// stop cancels the fleet's restore or, if none is under way, the oldest of a single cell that is.
func (r *restoring) stop(ctx context.Context, s session, name string) error {
	order, status, err := r.forRollout(ctx, s, name)
	if err == nil {
		err = order.CheckFleet(fleet.Fleet{ID: status.Seen.ID})
	}
	if err != nil {
		return err
	}
	running, err := admin.Restores.Call(ctx, s.Client, admin.Ref{Fleet: name})
	if err != nil {
		return err
	}
	running = slices.DeleteFunc(running, func(r fleet.RestoreStatus) bool { return !r.Running() })
	if len(running) == 0 {
		return fmt.Errorf("no restore of %s is under way", name)
	}
	last := running[len(running)-1]
	if i := slices.IndexFunc(running, func(r fleet.RestoreStatus) bool { return r.Cell == nil }); i >= 0 {
		last = running[i]
	}
	ref := admin.RestoreRef{Ref: admin.Ref{Fleet: name}, Pin: admin.Pin{ID: order.Seen.ID}, Restore: last.ID}
	inTime, err := admin.CancelRestore.Call(ctx, s.Client, admin.Cancellation{RestoreRef: ref, Force: r.force})
	if err != nil {
		return err
	}
	err = r.await(ctx, s, ref, &last)
	if err == nil && !inTime {
		return fmt.Errorf("the restore of %s had just ended", name)
	}
	result := cancelled{
		Receipt: admin.Receipt{Fleet: name, ID: ref.ID, Newest: status.Release},
		Restore: restoreResult{RestoreStatus: last, UndoCommand: undoCommand(name, last.ID)},
		waited:  waited{admin.EndingOf(err)},
	}
	if err != nil {
		return failWith(s, result, err)
	}
	if last.Restored == 0 && last.Failure == "" {
		return say(s, result, "%s: restore %d is cancelled, and has restored no cell", name, last.ID)
	}
	return say(s, result, "%s: %s\n%sThe cells that it has reached stay restored. To undo those: %s",
		name, printable(last.String()), describeBroken(ref, last.BrokenLetters), result.Restore.UndoCommand)
}

func restoreCommandLine(name string, q fleet.RestoreRequest) string {
	return "sluice fleet restore " + name + " " + admin.RequestFlags(q)
}

func undoCommand(name string, id int) string {
	return restoreCommandLine(name, fleet.RestoreRequest{Undo: id})
}

func cells(n int) string { return fmt.Sprintf("%d cell%s", n, textIf(n != 1, "s")) }

func lettersCount(n int) string { return fmt.Sprintf("%d letter%s", n, textIf(n != 1, "s")) }

// culprits names the releases of a scope, at the start of a sentence.
func culprits(s cellops.Scope) string { return "R" + s.Releases()[1:] }

// describeBroken returns a whole line, or nothing.
func describeBroken(ref admin.RestoreRef, broken int) string {
	return textIf(broken > 0, fmt.Sprintf("It broke %s, of which only the sending or only the arrival was undone. To list them: sluice fleet restores %s %d\n",
		lettersCount(broken), ref.Fleet, ref.Restore))
}

func describeUnknown(p admin.RestorePlan) string {
	const mostShown = 20
	shown := p.UnknownCells[:min(len(p.UnknownCells), mostShown)]
	more := textIf(len(shown) < len(p.UnknownCells), fmt.Sprintf(" and %d more", len(p.UnknownCells)-len(shown)))
	return fmt.Sprintf("%s has no cell named %s%s", p.Fleet, strings.Trim(fmt.Sprintf("%q", shown), "[]"), more)
}

func describePlan(p admin.RestorePlan) string {
	var lines []string
	add := func(when bool, format string, args ...any) {
		if when {
			lines = append(lines, fmt.Sprintf(format, args...))
		}
	}
	named := textIf(p.Selection != "" && p.Unmatched == nil, " that the file names")
	switch {
	case p.Undo != 0:
		add(true, "Undoing restore %d takes %s of %s%s, and makes each as that restore found it: %d of them will also lose later writes.", p.Undo, cells(p.Cells), p.Fleet, named, p.Later)
	case p.Scope.BeforeRelease == 0:
		add(true, "The restore takes %s of %s%s, and makes each as it was at %s: %d of them will lose later writes.", cells(p.Cells), p.Fleet, named, p.Scope.Point, p.Later)
	default:
		add(true, "The restore takes %s of %s%s, and makes each as it was before %s wrote to it: %d of them will also lose later writes.", cells(p.Cells), p.Fleet, named, p.Scope.Releases(), p.Later)
	}
	add(p.Deleted > 0, "It deletes %d of them, which did not exist then.", p.Deleted)
	add(p.Cells > 0, "It undoes every write to those cells since then, good ones too%s. Whoever lost access by such a write gets it back, unless the app's OnRestore mends that.",
		textIf(p.Scope.BeforeRelease != 0, ", also those made under "+p.Scope.Releases()))
	if p.Unmatched != nil {
		add(*p.Unmatched > 0, "It leaves alone %s in which --where returns no row.", cells(*p.Unmatched))
	}
	add(p.Cells > 1 && p.Selection == "" && p.Undo == 0, "To take only the cells that were harmed, add --where SQL.")
	add(p.KeepLaterWrites > 0, "It leaves alone %s that would lose later writes.", cells(p.KeepLaterWrites))
	add(p.MigratedOnly > 0, "It leaves alone %s whose schema was only added to; --include-migrated takes those too.", cells(p.MigratedOnly))
	add(p.StepsOnly > 0, "It leaves alone %s in which runs only did steps, and keep their results; --include-unknown takes those too.", cells(p.StepsOnly))
	add(p.OriginUnknown > 0, "It leaves alone %s whose commits do not say who made them; --include-unknown takes those too.", cells(p.OriginUnknown))
	add(p.StayDeleted > 0, "It leaves alone %s deleted since; --include-deleted brings those back.", cells(p.StayDeleted))
	add(p.Imported > 0, "It leaves alone %s imported since.", cells(p.Imported))
	add(p.AlreadyUndone > 0, "It leaves alone %s that an earlier restore has taken back.", cells(p.AlreadyUndone))
	add(p.Spared > 0 && p.Undo == 0, "It leaves alone %s that had only other writes.", cells(p.Spared))
	add(p.KeepMigration > 0, "It leaves in %s what a migration of %s may have done there. That ran %s.", cells(p.KeepMigration), p.Scope.Releases(), restore.CureKeptMigration)
	add(p.Unsure > 0, "It leaves in %s what %s may have changed there, and --list marks those `unsure`; %s.", cells(p.Unsure), p.Scope.Releases(), restore.CureUnsure)
	add(p.Unreadable > 0, "It cannot read the past of %s.", cells(p.Unreadable))
	if p.BrokenLetters != nil {
		add(*p.BrokenLetters > 0, "It breaks %s, of which only the sending or only the arrival is undone; --list names them.", lettersCount(*p.BrokenLetters))
	}
	add(len(p.UnknownCells) > 0, "%s.", describeUnknown(p))
	add(p.Repeats != 0, "Restore %d was asked to do the same.", p.Repeats)
	add(p.Contested != 0, "Some cells that restore %d has dealt with have changed since, so this needs --resume %[1]d to leave those, or --again to take them too.", p.Contested)
	add(p.Waits, "It first waits for the rollout to reach every cell, and counts again then.")
	add(p.Hold != "", "Nothing is restored while %s.", p.Hold)
	add(p.SameProgram != 0, "The same program went on under other settings, up to release %d, and those writes stay; --through-release %[1]d undoes them too.", p.SameProgram)
	add(p.Serving != 0, "Release %d still serves, and will go on writing: if it is bad, run `sluice rollback %s` first.", p.Serving, p.Fleet)
	return strings.Join(lines, "\n")
}

// undoing is what a rollback has left to be undone.
type undoing struct {
	// Cells is nil if they were not counted.
	Cells   *int   `json:"cells,omitempty"`
	Command string `json:"command"`

	scope cellops.Scope
	final bool
}

// planUndo returns nil if there is no history to go back in. A rollback has been made, so nothing here is a failure.
func planUndo(ctx context.Context, s session, receipt admin.Receipt, status fleet.Status) *undoing {
	const patience = 10 * time.Second
	// In a larger fleet the count takes about as long as the rollback did, so only a script that may read it waits for it.
	const mostCounted = 5000
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	plan, err := admin.PlanUndo.Call(ctx, s.Client, admin.UndoQuery{
		Ref: admin.Ref{Fleet: receipt.Fleet}, Pin: admin.Pin{ID: receipt.ID}, Rollback: receipt.Release, Uncounted: !s.json && status.Cells > mostCounted,
	})
	if err != nil {
		return nil
	}
	command := restoreCommandLine(receipt.Fleet, fleet.RestoreRequest{Scope: plan.Scope}) + textIf(plan.Cells == nil, " --dry-run")
	return &undoing{Cells: plan.Cells, Command: command, scope: plan.Scope, final: status.Done}
}

func (u *undoing) print(w io.Writer) {
	switch {
	case u == nil:
	case u.Cells == nil:
		fmt.Fprintf(w, "A rollback undoes no writes. To count them: %s\n", u.Command)
	case *u.Cells == 0 && u.final:
		fmt.Fprintf(w, "%s wrote to 0 cells.\n", culprits(u.scope))
	default:
		fmt.Fprintf(w, "%s wrote to %s%s. To make them as they were: %s\n", culprits(u.scope), cells(*u.Cells), textIf(!u.final, " so far"), u.Command)
	}
}
