package admin

import (
	"context"
	"fmt"
	"net/http"
	"slices"

	"sluice.dev/sluice/internal/protocol/fleet"
)

// Watch calls see with a fleet's status, and again after each change, until it is done or fails.
// It never passes on to a later fleet of the same name.
func (c *Client) Watch(ctx context.Context, q StatusQuery, see func(fleet.Status) (done bool, err error)) error {
	for {
		status, err := Status.Call(ctx, c, q)
		if err != nil {
			return err
		}
		if done, err := see(status); done || err != nil {
			return err
		}
		q.ID, q.Known = status.Seen.ID, status.Version
	}
}

// Await returns the moment that a receipt's release is on every cell and the old nodes
// are gone. It fails if the release is judged bad or superseded, or waits for its differences to be accepted. If the deploy asked
// for a rollback on failure, it first waits for that.
func (c *Client) Await(ctx context.Context, r Receipt, see func(fleet.Status)) (last fleet.Status, err error) {
	deleted, followed := fleetDeleted(r.Fleet), false
	err = c.Watch(ctx, StatusQuery{Ref: Ref{r.Fleet}, Pin: Pin{r.ID}, Brief: true}, func(status fleet.Status) (bool, error) {
		last, followed = status, followed || status.Release == r.Release
		see(status)
		switch {
		case status.Deleting:
			return true, deleted
		case status.Release == r.Release && status.AwaitsAcceptance && !status.Rollout.Comparison.Differs():
			return true, EndingDiffers.Because(fmt.Errorf("release %d waits to be accepted: %v", r.Release, status.Rollout.Comparison))
		case status.Release == r.Release && status.AwaitsAcceptance:
			return true, EndingDiffers.Because(fmt.Errorf("release %d differs from release %d, and waits for that to be accepted", r.Release, status.Rollout.Comparison.With))
		case status.Release == r.Release && status.Verdict == "":
			return status.Done, nil
		}
		d, err := Describe.Call(ctx, c, Ref{r.Fleet})
		if err != nil {
			return true, err
		} else if d.ID != r.ID {
			return true, deleted
		}
		return conclude(d.History, r.Release, status, followed)
	})
	return last, unlessDeleted(err, r.Fleet)
}

func fleetDeleted(name string) error {
	return EndingSuperseded.Because(fmt.Errorf("%s was deleted", name))
}

// unlessDeleted gives a wait its ending if the fleet whose work it follows is not found.
func unlessDeleted(err error, name string) error {
	if refusalStatus(err) == http.StatusNotFound {
		return fleetDeleted(name)
	}
	return err
}

// conclude says what became of a release that has been judged bad, or is no longer the newest. A wait that has not followed
// it as the newest is a late repeat, for which it is not enough that the release was once on every cell.
func conclude(history []Release, number int, status fleet.Status, followed bool) (done bool, err error) {
	i, newest := slices.IndexFunc(history, func(r Release) bool { return r.Release == number }), history[len(history)-1]
	otherProgram := func(r Release) bool { return r.Digest != history[i].Digest }
	if i < 0 || history[i].Outcome == Superseded || !followed && history[i].Outcome == Completed && slices.ContainsFunc(history[i:], otherProgram) {
		return true, EndingSuperseded.Because(fmt.Errorf("release %d was superseded by release %d", number, newest.Release))
	}
	release, earlier, later := history[i], history[:i], history[i+1:]
	if release.Outcome != Bad {
		return release.Outcome == Completed, nil
	}
	err = EndingVerdict.Because(fmt.Errorf("release %d was judged bad: %s", number, release.Verdict))
	canGoBack := slices.ContainsFunc(earlier, func(r Release) bool { return r.Outcome == Completed })
	switch {
	case !release.RollbackOnFailure || !canGoBack:
		return true, err
	case len(later) == 0:
		return false, nil
	case later[0].RollbackTo == 0 || later[0].Outcome == Bad || later[0].Outcome == Superseded:
		return true, err
	case later[0].Outcome == InProgress || status.Release == later[0].Release && !status.Done:
		return false, nil
	}
	return true, fmt.Errorf("%w; release %d has rolled it back", err, later[0].Release)
}
