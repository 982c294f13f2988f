package admin

import (
	"context"
	"fmt"
	"slices"

	"sluice.dev/sluice/internal/protocol/fleet"
)

// The endpoints of holds. UnholdGroup takes the group's name.
const (
	HoldGroup   Endpoint[Change[fleet.Hold], Receipt] = "/v1/groups/hold"
	UnholdGroup Endpoint[Change[string], Receipt]     = "/v1/groups/unhold"
)

func (s *server) mountGroups() {
	serve(s, HoldGroup, changes(Deployer, "group hold"), func(ctx context.Context, c Change[fleet.Hold]) (Receipt, error) {
		c.With.By, c.With.Person = callerOf(ctx).String(), callerOf(ctx).person()
		return amend(ctx, s, c, func(f fleet.Fleet, c Change[fleet.Hold]) (fleet.Fleet, error) { return f.Hold(c.With, s.now()) })
	})
	serveChange(s, UnholdGroup, changes(Deployer, "group unhold"), func(f fleet.Fleet, c Change[string]) (fleet.Fleet, error) {
		return f.Unhold(c.With, s.present())
	})
}

// watchGroup is Watch for one group of a receipt's fleet.
func (c *Client) watchGroup(ctx context.Context, r Receipt, group string, see func(fleet.Status, fleet.GroupStatus) (done bool, err error)) error {
	err := c.Watch(ctx, StatusQuery{Ref: Ref{r.Fleet}, Pin: Pin{r.ID}, Brief: true}, func(status fleet.Status) (bool, error) {
		i := slices.IndexFunc(status.Groups, func(g fleet.GroupStatus) bool { return g.Name == group })
		if i < 0 {
			return true, EndingSuperseded.Because(fmt.Errorf("the group %s has been removed", group))
		}
		return see(status, status.Groups[i])
	})
	return unlessDeleted(err, r.Fleet)
}

// AwaitHold returns once a hold is in force: no order from before it can still move the group's cells. It returns the last that it has seen of the group.
func (c *Client) AwaitHold(ctx context.Context, r Receipt, group string) (last fleet.GroupStatus, err error) {
	err = c.watchGroup(ctx, r, group, func(_ fleet.Status, g fleet.GroupStatus) (bool, error) {
		if last = g; g.Hold == nil {
			return true, EndingSuperseded.Because(fmt.Errorf("the hold on the group %s has already ended", group))
		}
		return g.HoldAwaits == "", nil
	})
	return last, err
}

// AwaitCatchUp returns once a group whose hold has ended is on the newest release, or that release has stopped short of the group.
// It returns the release whose end is then to be awaited, or zero if that is over.
func (c *Client) AwaitCatchUp(ctx context.Context, r Receipt, group string) (release int, err error) {
	err = c.watchGroup(ctx, r, group, func(status fleet.Status, g fleet.GroupStatus) (bool, error) {
		arrived := g.Cells == 0 || slices.Equal(g.Releases, []int{status.Release})
		switch {
		case g.Hold != nil:
			return true, EndingSuperseded.Because(fmt.Errorf("the group %s is held again", group))
		case status.Verdict != "", status.AwaitsAcceptance, arrived && !status.Done:
			release = status.Release
			return true, nil
		}
		return arrived, nil
	})
	return release, err
}
