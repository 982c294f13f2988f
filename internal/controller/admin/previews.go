package admin

import (
	"context"
	"errors"
	"fmt"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/protocol/cluster"
	"sluice.dev/sluice/internal/protocol/fleet"
)

func (s *server) deployPreview(ctx context.Context, c Change[fleet.PreviewOrder]) (Receipt, error) {
	order := c.With
	order.Cause = clip(order.Cause)
	if err := fleet.CheckName(order.Name); err != nil {
		return Receipt{}, err
	}
	parent, err := s.Controller.Fleet(c.Fleet)
	if err != nil {
		return Receipt{}, err
	}
	if err := c.CheckFleet(parent); err != nil {
		return Receipt{}, err
	}
	if err := s.needPreviewDomain(); err != nil {
		return Receipt{}, err
	}
	if err := s.needConfinement(); err != nil {
		return Receipt{}, err
	}
	if err := s.needLimitedCredentials(ctx); err != nil {
		return Receipt{}, err
	}
	if err := s.needUploads(ctx, order.Digest, order.Assets); err != nil {
		return Receipt{}, err
	}
	name := fleet.PreviewName(parent.Name, order.Name)
	if known, _ := s.Controller.Fleet(name); order.Seed != "" && (!known.Exists() || known.Deleted) && !order.Again {
		if _, err := s.shelfOf(parent.ID).Find(ctx, order.Seed); err != nil {
			return Receipt{}, err
		}
	}
	if err := s.reserve(parent, name); err != nil {
		return Receipt{}, err
	}
	defer s.unreserve(name)
	return s.update(ctx, name, c.Request, c.shortcuts(), func(f fleet.Fleet) (fleet.Fleet, error) {
		next, err := f.DeployPreview(parent, order, fleet.NewID(), s.now())
		// Force only starts a rollout over. Cells that skipped an edited migration would fail, and a preview can be reset instead.
		marking := c.Order
		marking.Join, marking.Force = c.Join && !c.Force, false
		return marking.Mark(f, next), err
	})
}

// needConfinement refuses a preview that no host would run.
func (s *server) needConfinement() error {
	hosts, err := s.usableHosts()
	for _, host := range hosts {
		if host.CannotConfine == "" {
			return nil
		}
		err = fleet.ConflictError(fmt.Sprintf("no host can confine a preview; %s says: %s", host.Name, host.CannotConfine))
	}
	return err
}

// needLimitedCredentials refuses a preview that could never get credentials of its own for the store.
func (s *server) needLimitedCredentials(ctx context.Context) error {
	if s.Issuer == nil {
		return nil
	}
	_, err := s.Issuer.Issue(ctx, cluster.DataPrefix(fleet.NewID()), bucket.Untrusted)
	if errors.Is(err, bucket.ErrCannotLimit) || errors.Is(err, bucket.ErrUnconfined) {
		return fleet.ConflictError("a preview needs credentials of its own, and " + err.Error())
	}
	// Any other failure may pass. The preview waits for that, as each of its nodes gets only a session that has been tried.
	return nil
}

// reserve takes a place in the parent's quota, unless the preview has one.
func (s *server) reserve(parent fleet.Fleet, name string) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	fleets, err := s.Controller.Fleets()
	if err != nil {
		return err
	}
	taken := map[string]bool{}
	for _, f := range fleets {
		if f.IsPreviewOf(parent) && (!f.Deleted || f.Resetting) {
			taken[f.Name] = true
		}
	}
	for other := range s.creating {
		if ownPreview(parent.Name, other) {
			taken[other] = true
		}
	}
	if limit := parent.Spec.Previews.Max; !taken[name] && len(taken) >= limit {
		return fleet.ConflictError(fmt.Sprintf("%s has %d previews, and previews.max is %d: delete one first", parent.Name, len(taken), limit))
	}
	s.creating[name]++
	return nil
}

func (s *server) unreserve(name string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.creating[name]--; s.creating[name] == 0 {
		delete(s.creating, name)
	}
}
