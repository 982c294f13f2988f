package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"sluice.dev/sluice/internal/controller/admin"
	"sluice.dev/sluice/internal/protocol/fleet"
)

// waitPatience is how long a wait outlasts a cluster that has no leader.
const waitPatience = 10 * time.Minute

// pollPause paces the waits that are on no rollout's clock.
const pollPause = 100 * time.Millisecond

// waiting is the flags of a command that starts something which takes time.
type waiting struct {
	wait    bool
	timeout durationFlag
	// changes is part of the result, if the command has made a rollback.
	changes *admin.RollbackPreview
}

func (w *waiting) addFlags(cmd *cobra.Command, until string) *cobra.Command {
	cmd.Flags().BoolVar(&w.wait, "wait", false, "return once "+until)
	cmd.Flags().Var(&w.timeout, "timeout", "wait, but fail after this long; the work itself goes on")
	return cmd
}

func (w *waiting) asked() bool { return w.wait || w.timeout > 0 }

// waited is part of the result of each command that can wait.
type waited struct {
	Ending admin.Ending `json:"ending,omitempty"`
}

// ended describes a wait that returned err, or is empty if none was asked for.
func (w *waiting) ended(err error) waited {
	if !w.asked() {
		return waited{}
	}
	return waited{admin.EndingOf(err)}
}

// failWith returns err. If JSON was asked for, it first prints the result, so that a script can tell one failure from another.
func failWith[T any](s session, result T, err error) error {
	if s.json {
		_ = say(s, result, "") // The error that matters is the work's.
	}
	return err
}

// until runs wait under the timeout. If it is cut short, the error says what stands, as told by state.
func (w *waiting) until(ctx context.Context, s session, state func() string, wait func(context.Context) error) error {
	s.Patience = waitPatience
	if w.timeout > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, time.Duration(w.timeout))
		defer cancel()
	}
	err := wait(ctx)
	switch {
	case admin.EndingOf(err) != "" || ctx.Err() == nil:
		return err
	case errors.Is(ctx.Err(), context.DeadlineExceeded):
		return admin.EndingTimeout.Because(fmt.Errorf("timed out after %s, and the work goes on: %s", &w.timeout, state()))
	}
	return fmt.Errorf("interrupted, and the work goes on: %s", state())
}

// changed is the result of a change that makes no release.
type changed struct {
	admin.Receipt
	waited
}

// released is the result of a command that makes a release.
type released struct {
	Fleet string `json:"fleet"`
	URL   string `json:"url,omitempty"`
	// Unchanged says that an earlier order made the release.
	Unchanged bool `json:"unchanged,omitempty"`
	// Changes names what a fleet file changed.
	Changes []string `json:"changes,omitempty"`
	// Rollback and Undo are set for a rollback.
	Rollback *admin.RollbackPreview `json:"rollback,omitempty"`
	Undo     *undoing               `json:"undo,omitempty"`
	waited
	fleet.Status
}

// say shows the result. For a rollback it also asks what is left to be undone, so the headline comes first.
func (r released) say(ctx context.Context, s session, rollback *admin.Receipt, format string, args ...any) error {
	if !s.json {
		if err := say(s, r, format, args...); err != nil {
			return err
		}
	}
	if rollback != nil {
		r.Undo = planUndo(ctx, s, *rollback, r.Status)
	}
	return show(s, r, r.Undo.print)
}

const rolledOut = "every cell is on the release and the old nodes are gone"

// follow reports the release that a change made, after its rollout if that was asked for.
func (w *waiting) follow(ctx context.Context, s session, receipt admin.Receipt) error {
	return w.followAs(ctx, s, receipt, nil)
}

// followProgram is follow for a deploy, which may have joined a rollout of the same program.
func (w *waiting) followProgram(ctx context.Context, s session, receipt admin.Receipt) error {
	if receipt.Release == 0 {
		s.note("Release %d is already rolling this program out, so no other was made.", receipt.Newest)
		receipt.Release, receipt.Unchanged = receipt.Newest, true
	}
	return w.follow(ctx, s, receipt)
}

// followAs is follow for a release that may be a rollback.
func (w *waiting) followAs(ctx context.Context, s session, receipt admin.Receipt, rollback *admin.Receipt) error {
	result := released{Fleet: receipt.Fleet, URL: s.URL(receipt.Fleet), Unchanged: receipt.Unchanged, Changes: receipt.Changes, Rollback: w.changes}
	at := textIf(result.URL != "", " at "+result.URL)
	if receipt.Continues != 0 {
		s.note("Release %d has the program of release %d, which has not reached every cell. Its rollout begins again, and each cell lacks this change until that reaches it.",
			receipt.Release, receipt.Continues)
	}
	if receipt.Paused {
		s.note("Rollouts are paused, so release %d waits for `sluice rollout resume %s`.", receipt.Release, receipt.Fleet)
	}
	var err error
	if !w.asked() {
		query := admin.StatusQuery{Ref: admin.Ref{Fleet: receipt.Fleet}, Pin: admin.Pin{ID: receipt.ID}, Brief: true}
		if result.Status, err = admin.Status.Call(ctx, s.Client, query); err != nil {
			return fmt.Errorf("release %d was made, and then: %w", receipt.Release, err)
		}
		if receipt.Unchanged {
			return result.say(ctx, s, rollback, "%s: nothing was changed; %s", receipt.Fleet, headline(result.Status))
		}
		result.Release = receipt.Release
		return result.say(ctx, s, rollback, "%s: release %d is on its way%s", receipt.Fleet, receipt.Release, at)
	}

	progress := newProgress(s.cmd.ErrOrStderr())
	err = w.until(ctx, s, func() string { return headline(result.Status) }, func(ctx context.Context) (err error) {
		result.Status, err = s.Await(ctx, receipt, progress.see)
		return err
	})
	progress.close()
	result.waited = w.ended(err)
	if result.Release == receipt.Release {
		printComparison(s.cmd.ErrOrStderr(), result.Rollout.Comparison)
	}
	if err != nil {
		if result.Ending == admin.EndingDiffers {
			s.note("%s", acceptAdvice(result.Status))
		}
		if result.Verdict != "" {
			back := textIf(result.Release > 1 && result.Advice == "", ", and go back with `sluice rollback "+receipt.Fleet+"`")
			s.note("See why with `sluice logs %s --release %d`%s.", receipt.Fleet, result.Release, back)
		}
		if result.Advice != "" {
			s.note("%s", result.Advice)
		}
		result.Release = cmp.Or(result.Release, receipt.Release) // No status may have come in time.
		return failWith(s, result, err)
	}
	if warning := changedAnswers(result.Rehearsal); warning != "" && result.Rollout.Comparison == nil {
		s.note("%s", warning)
	}
	unproven := textIf(result.Rollout.Unproven != "", "; it is unproven: "+printable(result.Rollout.Unproven))
	return result.say(ctx, s, rollback, "%s: release %d is live%s, after %.1fs%s", receipt.Fleet, receipt.Release, at, time.Since(progress.began).Seconds(), unproven)
}

// conclude reports a change that made a release only if it altered what a deployed fleet runs with.
func (w *waiting) conclude(ctx context.Context, s session, receipt admin.Receipt, done string) error {
	if receipt.CarriesSettings && w.asked() { // An earlier attempt may have made the release, which is what there is to wait for.
		receipt.Release = receipt.Newest
	}
	if receipt.Release == 0 {
		return say(s, changed{receipt, w.ended(nil)}, "%s: %s", receipt.Fleet, done)
	}
	return w.follow(ctx, s, receipt)
}
