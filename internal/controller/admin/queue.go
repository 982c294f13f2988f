package admin

import (
	"context"
	"errors"
	"maps"
	"slices"

	"sluice.dev/sluice/internal/protocol/fleet"
)

var errQueuedSettings = fleet.ConflictError("a queued deploy takes the settings and secrets that the fleet has when it starts, and this one's files would change them: " +
	"import those first, or deploy once the rollout has ended")

// queued has a deploy wait if it asks for that. Next is what the deploy has made of f.
func (s *server) queued(ctx context.Context, c Change[Program], f, next fleet.Fleet) (fleet.Fleet, error) {
	switch {
	case !c.With.Queue:
		return next, nil
	case f.Parent != "":
		return f, invalid("a preview has no queue")
	}
	after := c.Queue(f, next.Credit(f, callerOf(ctx).String(), callerOf(ctx).person()), c.Request, s.present())
	if !maps.Equal(after.Config.Env, next.Config.Env) || !maps.EqualFunc(after.Config.Secrets, next.Config.Secrets, slices.Equal) {
		return f, errQueuedSettings
	}
	return after, nil
}

// AwaitStart returns the release that a queued deploy has become. It fails if the deploy is dropped.
func (c *Client) AwaitStart(ctx context.Context, r Receipt) (release int, err error) {
	err = c.Watch(ctx, StatusQuery{Ref: Ref{r.Fleet}, Pin: Pin{r.ID}, Brief: true}, func(status fleet.Status) (bool, error) {
		return status.Queued == nil || status.Queued.Request != r.Queued, nil
	})
	if err != nil {
		return 0, unlessDeleted(err, r.Fleet)
	}
	d, err := Describe.Call(ctx, c, Ref{r.Fleet})
	if err != nil {
		return 0, unlessDeleted(err, r.Fleet)
	}
	if i := slices.IndexFunc(d.History, func(line Release) bool { return line.QueuedAs == r.Queued }); i >= 0 {
		return d.History[i].Release, nil
	}
	return 0, EndingSuperseded.Because(errors.New("the queued deploy was dropped, by a later deploy, a rollback or a verdict"))
}
