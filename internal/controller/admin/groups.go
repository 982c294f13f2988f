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
		return f.Unhold(c.With, s.now())
	})
}

// AwaitCatchUp returns the release that is to reach a group whose hold has ended, once there is one. It returns zero if the group is on the newest.
func (c *Client) AwaitCatchUp(ctx context.Context, r Receipt, group string) (release int, err error) {
	err = c.Watch(ctx, StatusQuery{Ref: Ref{r.Fleet}, Pin: Pin{r.ID}, Brief: true}, func(status fleet.Status) (bool, error) {
		i := slices.IndexFunc(status.Groups, func(g fleet.GroupStatus) bool { return g.Name == group })
		switch {
		case i < 0 || status.Groups[i].Hold != nil:
			return true, EndingSuperseded.Because(fmt.Errorf("the group %s has been removed, or is held again", group))
		case !status.Done || status.Verdict != "":
			release = status.Release
			return true, nil
		}
		g := status.Groups[i]
		return g.Cells == 0 || slices.Equal(g.Releases, []int{status.Release}), nil
	})
	return release, unlessDeleted(err, r.Fleet)
}
