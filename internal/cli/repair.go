package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"sluice.dev/sluice/internal/backup"
	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/controller/admin"
	"sluice.dev/sluice/internal/controller/lostlogs"
	"sluice.dev/sluice/internal/controller/restore"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/damage"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/letters"
)

// recoveryPatience is how long a repair waits for the ranges of a log that it has given up.
const recoveryPatience = 3 * time.Minute

// mostHolds is how often a repair begins again because a range has moved.
const mostHolds = 5

// repaired is the result of `fleet repair`.
type repaired struct {
	Fleet string `json:"fleet"`
	// GivenUp is false for a listing.
	GivenUp bool           `json:"givenUp"`
	Backup  string         `json:"backup,omitempty"`
	Logs    []lostlogs.Log `json:"logs,omitempty"`
	Ranges  []damage.Loss  `json:"ranges,omitempty"`
	// Letters has those that the repair has left missing or extra.
	Letters []restore.Letters `json:"letters,omitempty"`
	// Beyond has the ranges that no repair can open.
	Beyond cellops.Damaged `json:"beyond,omitempty"`
}

// fleetRepair is one run of `fleet repair`.
type fleetRepair struct {
	place    archiveFlags
	from, id string
	yes      bool

	session
	archive backup.Archive
	backup  backup.Backup
	result  repaired
	// listed has what was to be given up. An attempt whose answer was lost may have done that, and the result then lacks it.
	listed []damage.Loss
}

func fleetRepairCommand(g *globals) *cobra.Command {
	var r fleetRepair
	cmd := clientCommand(g, "repair FLEET", "List what damage to the store has cost, and give it up with --yes", func(ctx context.Context, s session, args []string) error {
		r.session, r.result = s, repaired{Fleet: args[0], GivenUp: r.yes}
		if err := r.run(ctx); err != nil {
			return failWith(s, r.result, err)
		}
		unlisted := r.listLetters(ctx)
		if err := show(s, r.result, r.print); err != nil || len(r.result.Beyond) == 0 {
			return errors.Join(err, unlisted)
		}
		return errors.Join(fmt.Errorf("no repair can open %w; put that back, or restore a backup into a new fleet", r.result.Beyond), unlisted)
	})
	cmd.Flags().BoolVarP(&r.yes, "yes", "y", false, "give up what is listed, for good")
	cmd.Flags().StringVar(&r.from, "from", "", "take cells from the backup in this `SOURCE`, where that is newer than what is left of them")
	return r.place.add(addBackupID(cmd, &r.id))
}

func (r *fleetRepair) run(ctx context.Context) error {
	if r.from == "" && r.id != "" {
		return badInput("--backup needs --from")
	}
	survey, err := r.survey(ctx)
	if err == nil && r.from != "" {
		err = r.openBackup(ctx, survey)
	}
	if err == nil && r.yes {
		survey, err = r.giveUpLogs(ctx, survey)
	} else {
		r.result.Logs = survey.Logs
	}
	if err != nil {
		return err
	}
	r.result.Beyond = survey.Beyond
	// All is listed, and the backup is verified, before any range is touched.
	var losses []damage.Loss
	var parts []backup.Part
	for _, span := range r.suspects(survey) {
		loss, err := admin.GetLoss.Call(ctx, r.Client, admin.RangeRef{Ref: admin.Ref{Fleet: r.result.Fleet}, Pin: admin.Pin{ID: survey.ID}, Range: span})
		if err != nil {
			return err
		} else if len(loss.Objects) == 0 {
			continue
		}
		part, err := r.partFor(ctx, loss)
		if err != nil {
			return err
		}
		if err := checkOrder(r.backup, loss, part.Cells()); err != nil {
			return err
		}
		losses, parts = append(losses, withBackup(loss, part.Cells(), r.backup.AsOf())), append(parts, part)
	}
	if !r.yes {
		r.result.Ranges = losses
		return nil
	}
	r.listed = losses
	return r.giveUp(ctx, survey.ID, losses, parts)
}

// suspects adds to a survey's ranges those of the logs that have been given up. A node knows of their damage only once it has tried to load them.
func (r *fleetRepair) suspects(survey admin.DamageSurvey) []keyspace.Range {
	ranges := slices.Clone(survey.Ranges)
	for _, log := range r.result.Logs {
		if r.yes {
			ranges = append(ranges, log.Ranges...)
		}
	}
	slices.Sort(ranges)
	return slices.Compact(ranges)
}

// giveUp repairs ranges, once their cells' senders have queued the letters that this costs.
func (r *fleetRepair) giveUp(ctx context.Context, id string, losses []damage.Loss, parts []backup.Part) error {
	transfer := r.Transfer(r.result.Fleet, id).AsOf(r.backup.AsOf())
	for tries := 1; len(losses) > 0; tries++ {
		holds, setbacks, err := r.queueLetters(ctx, id, losses)
		if err != nil {
			return fmt.Errorf("%d ranges have not been repaired, since their letters could not be queued again: %w", len(losses), err)
		}
		for ; len(losses) > 0; losses, parts, holds = losses[1:], parts[1:], holds[1:] {
			loss := losses[0]
			r.note("Giving up %s, of range %s.", strings.Join(loss.Objects, " and "), loss.Range)
			terms := damage.Terms{Objects: loss.Objects, Hold: holds[0], Setbacks: setbacks}
			done, err := transfer.Repair(ctx, loss.Range, terms, func(w io.Writer) error { return parts[0].Stream(ctx, w) })
			if refusalStatus(err) == damage.ErrHoldLost.Status && tries < mostHolds {
				break
			} else if err != nil {
				return fmt.Errorf("range %s may not have been repaired, so run this again: %w", loss.Range, err)
			}
			if len(done.Objects) > 0 {
				r.result.Ranges = append(r.result.Ranges, done)
			}
		}
	}
	return nil
}

// queueLetters returns the token of each loss's hold on mail, and its setback.
func (r *fleetRepair) queueLetters(ctx context.Context, id string, losses []damage.Loss) (holds []string, _ letters.Setbacks, _ error) {
	lost := admin.LostLetters{Ref: admin.Ref{Fleet: r.result.Fleet}, Pin: admin.Pin{ID: id}}
	for _, loss := range losses {
		held, err := admin.HoldMail.Call(ctx, r.Client, admin.RangeRef{Ref: lost.Ref, Pin: lost.Pin, Range: loss.Range})
		if err != nil {
			return nil, nil, err
		}
		holds, lost.Setbacks = append(holds, held.Token), append(lost.Setbacks, held.WithBackup(loss, r.backup.AsOf()))
	}
	r.note("Queueing again the letters that these cells are about to lose.")
	defer func(usual time.Duration) { r.Patience = usual }(r.Patience)
	r.Patience = admin.LongestSurvey
	_, err := admin.QueueLettersAgain.Call(ctx, r.Client, lost)
	return holds, lost.Setbacks, err
}

// listLetters names the mail that only the states which were given up had sent, and any that they had had and no sender could queue again.
func (r *fleetRepair) listLetters(ctx context.Context) (err error) {
	var of letters.Subjects
	for _, loss := range slices.Concat(r.listed, r.result.Ranges) {
		if loss.Whole {
			of.Ranges = append(of.Ranges, loss.Range)
			continue
		}
		for _, c := range loss.Cells {
			of.Cells = append(of.Cells, cellops.IDOf(c.Name))
		}
	}
	if !r.yes || len(of.Ranges)+len(of.Cells) == 0 {
		return nil
	}
	r.note("Reading the cells' records of their mail. If this is interrupted, run `sluice fleet letters %s`.", r.result.Fleet)
	if r.result.Letters, err = compareLetters(ctx, r.session, r.result.Fleet, of); err != nil {
		return fmt.Errorf("the letters that the repair has cost are not listed, so run `sluice fleet letters %s`: %w", r.result.Fleet, err)
	}
	return nil
}

func (r *fleetRepair) survey(ctx context.Context) (admin.DamageSurvey, error) {
	return admin.SurveyDamage.Call(ctx, r.Client, admin.Ref{Fleet: r.result.Fleet})
}

func (r *fleetRepair) openBackup(ctx context.Context, survey admin.DamageSurvey) (err error) {
	if r.archive, err = r.place.open(r.from); err != nil {
		return err
	}
	if r.backup, err = r.archive.Open(ctx, r.id); errors.Is(err, backup.ErrNone) {
		return badInput("%w", err)
	} else if err != nil {
		return err
	}
	described, err := admin.Describe.Call(ctx, r.Client, admin.Ref{Fleet: r.result.Fleet})
	if err != nil {
		return err
	} else if r.backup.FleetID != fleet.Lineage(survey.ID, described.Fork) {
		return fmt.Errorf("backup %s is not known to be of this fleet, so nothing was given up", r.backup.ID())
	}
	r.result.Backup = r.backup.ID()
	for _, log := range survey.Logs {
		for _, span := range log.Ranges {
			if _, err := r.partFor(ctx, damage.Loss{Range: span, Whole: true}); err != nil {
				return err
			}
		}
	}
	return nil
}

// giveUpLogs returns the first survey in which the logs' ranges have nodes. Those ranges are still closed then.
func (r *fleetRepair) giveUpLogs(ctx context.Context, survey admin.DamageSurvey) (_ admin.DamageSurvey, err error) {
	for began := time.Now(); r.unrecovered(survey) != ""; {
		for _, log := range survey.Logs {
			if !slices.ContainsFunc(r.result.Logs, func(known lostlogs.Log) bool { return known.Node == log.Node }) {
				r.note("Giving up what the log of %s has lost.", log.Node)
				r.result.Logs = append(r.result.Logs, log)
			}
			if _, err := admin.GiveUpLog.Call(ctx, r.Client, admin.LogRef{Ref: admin.Ref{Fleet: r.result.Fleet}, Pin: admin.Pin{ID: survey.ID}, Node: log.Node}); err != nil {
				return survey, err
			}
		}
		for asked := time.Now(); r.unrecovered(survey) != "" && time.Since(asked) < recoveryPatience/6; {
			if err = clock.Sleep(ctx, clock.System(), time.Second); err == nil {
				survey, err = r.survey(ctx)
			}
			if err != nil {
				return survey, err
			}
		}
		if node := r.unrecovered(survey); node != "" && time.Since(began) > recoveryPatience {
			return survey, fmt.Errorf("the ranges of %s have not been recovered yet: see `sluice status %s`, and run this again", node, r.result.Fleet)
		}
	}
	return survey, nil
}

// unrecovered returns a node whose log has yet to be given up, or whose ranges have yet to get nodes. Such a range can look beyond repair meanwhile.
func (r *fleetRepair) unrecovered(survey admin.DamageSurvey) (node string) {
	if len(survey.Logs) > 0 {
		return survey.Logs[0].Node
	}
	for _, log := range r.result.Logs {
		if slices.ContainsFunc(log.Ranges, func(span keyspace.Range) bool { return survey.Beyond[span] != "" }) {
			return log.Node
		}
	}
	return ""
}

func (r *fleetRepair) partFor(ctx context.Context, loss damage.Loss) (backup.Part, error) {
	if r.from == "" {
		return backup.Part{}, nil
	}
	part, err := r.archive.Part(ctx, r.backup, loss.Range, func(cell string) bool {
		return loss.Whole || slices.ContainsFunc(loss.Cells, func(c damage.Cell) bool { return c.Name == cell })
	})
	if err != nil {
		return part, fmt.Errorf("backup %s will not do, and --backup picks another: %w", r.backup.ID(), err)
	}
	return part, nil
}

// checkOrder refuses a backup that has neither the cluster's time nor those of its copies, unless each copy's commit agrees with the time that it has.
func checkOrder(b backup.Backup, loss damage.Loss, cells map[string]damage.Age) error {
	if !b.Since.IsZero() {
		return nil
	}
	for _, c := range loss.Cells {
		copied, has := cells[c.Name]
		if has && !c.Left.IsZero() && !c.Purged && damage.IsOrderInDoubt(b.Began.Unix(), copied, damage.Age{Second: c.Left.Unix(), Commit: c.Commit}) {
			return fmt.Errorf("backup %s is of Sluice 0.5.0 or earlier, and does not show whether its copy of cell %q is newer than what is left, so no cell was overwritten: "+
				"pick a later backup, or leave out --from, restore this one into another fleet, and import the cells that you want", b.ID(), c.Name)
		}
	}
	return nil
}

// withBackup foretells which cells a backup will replace. The node also leaves out those that have been deleted or purged since.
func withBackup(loss damage.Loss, cells map[string]damage.Age, began time.Time) damage.Loss {
	for name, copied := range cells {
		at, listed := loss.Find(name)
		if !listed {
			loss.Cells = slices.Insert(loss.Cells, at, damage.Cell{Name: name, FromBackup: true})
		} else if c := loss.Cells[at]; !c.Purged && damage.BackupIsNewer(began.Unix(), copied, damage.Age{Second: c.Left.Unix(), Commit: c.Commit}) {
			loss.Cells[at] = damage.Cell{Name: name, FromBackup: true}
		}
	}
	return loss
}

func (r *fleetRepair) print(w io.Writer) {
	result := r.result
	for _, log := range result.Logs {
		fmt.Fprintf(w, "the log of %s: %s\n", log.Node, printable(log.Cause))
		if len(log.Ranges) > 0 {
			fmt.Fprintf(w, "  any cell of its %d ranges may have lost writes\n", len(log.Ranges))
		} else {
			fmt.Fprintln(w, "  no range needs it, but it holds up purges")
		}
	}
	for _, loss := range result.Ranges {
		printLoss(w, loss)
	}
	printLetters(w, result.Letters)
	switch {
	case len(result.Logs)+len(result.Ranges)+len(result.Beyond) == 0:
		fmt.Fprintf(w, "%s: no damage is known\n", result.Fleet)
	case len(result.Logs)+len(result.Ranges) == 0:
	case result.GivenUp:
		fmt.Fprintf(w, "%s: that has been given up\n", result.Fleet)
	default:
		fmt.Fprintf(w, "%s: nothing was changed. Put those objects back, or give this up for good with --yes\n", result.Fleet)
	}
}

func printLoss(w io.Writer, loss damage.Loss) {
	fmt.Fprintf(w, "range %s: %s\n", loss.Range, printable(strings.Join(loss.Objects, ", ")))
	if loss.Whole {
		fmt.Fprintln(w, "  any of its cells may have lost writes, and a cell that was only there is gone")
	}
	if loss.AllHistory {
		fmt.Fprintln(w, "  its history begins afresh")
	}
	for _, c := range loss.Cells {
		fate := "no whole state is left, so it is deleted"
		if c.FromBackup {
			fate = "the backup's state"
		} else if !c.Left.IsZero() {
			fate = "its state of " + localTime(c.Left) + textIf(c.Purged, ", unless its purge is to erase that")
		} else if c.Purged {
			fate = "it is being purged"
		}
		fmt.Fprintf(w, "  %s: %s\n", printable(c.Name), fate)
	}
	for _, name := range loss.Pasts {
		fmt.Fprintf(w, "  %s: stays as it is, and loses some of its history\n", printable(name))
	}
}
