package admin

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/protocol/fleet"
)

const (
	maxRequestBytes = 64
	maxCauseRunes   = 200
)

var errNoRequest = invalid("a change needs a random request id of up to %d bytes", maxRequestBytes)

func (s *server) mountChanges() {
	steers := func(deed string) access { return changes(Deployer, deed).onDashboard() }
	serve(s, Apply, changes(Deployer, "apply"), s.apply)
	serve(s, PlanApply, looks(Deployer), s.planApply)
	serve(s, Deploy, changes(Deployer, "deploy"), s.deploy)
	serve(s, DryRun, looks(Deployer), s.dryRun)
	serve(s, DeployPreview, changes(Deployer, "preview create").orPreviewToken(ownParent), s.deployPreview)
	serve(s, ComparePreview, looks(Deployer).orPreviewToken(ownPreview), s.comparePreview)
	serve(s, Rollback, steers("rollback"), s.rollback)
	serve(s, PlanRollback, looks(Deployer), s.planRollback)
	serve(s, Pause, steers("rollout pause"), s.pause)
	serve(s, Resume, steers("rollout resume"), s.resume)
	serveChange(s, Promote, steers("rollout promote"), func(f fleet.Fleet, c Change[None]) (fleet.Fleet, error) { return c.Promote(f) })
	serveChange(s, Accept, steers("rollout accept"), func(f fleet.Fleet, c Change[None]) (fleet.Fleet, error) { return c.AcceptDifferences(f) })
	serve(s, Env, changes(Deployer, "env"), func(ctx context.Context, c Change[fleet.Edit]) (Receipt, error) {
		return s.editSettings(ctx, c, func(f fleet.Fleet) (fleet.Fleet, error) { return f.EditEnv(c.With, s.now()) })
	})
	serve(s, Secrets, changes(Deployer, "secret"), func(ctx context.Context, c Change[fleet.Edit]) (Receipt, error) {
		return s.editSettings(ctx, c, func(f fleet.Fleet) (fleet.Fleet, error) { return f.EditSecrets(c.With, s.vault, s.now()) })
	})
	serveChange(s, PreviewEnv, changes(Deployer, "env --previews"), func(f fleet.Fleet, c Change[fleet.Edit]) (fleet.Fleet, error) {
		return f.EditShared(func(f fleet.Fleet) (fleet.Fleet, error) { return f.EditEnv(c.With, s.now()) })
	})
	serveChange(s, PreviewSecrets, changes(Deployer, "secret --previews"), func(f fleet.Fleet, c Change[fleet.Edit]) (fleet.Fleet, error) {
		return f.EditShared(func(f fleet.Fleet) (fleet.Fleet, error) { return f.EditSecrets(c.With, s.vault, s.now()) })
	})
	serve(s, AddToken, changes(Admin, "preview token create"), s.addPreviewToken)
	serveChange(s, RevokeToken, changes(Admin, "preview token revoke"), func(f fleet.Fleet, c Change[string]) (fleet.Fleet, error) {
		return f.RevokeToken(c.With)
	})
	s.mountGroups()
	serve(s, Delete, looks(Admin).orPreviewToken(ownPreview), s.delete)
	serve(s, Drain, changes(Admin, "host"), s.drain)
	serve(s, Withdraw, looks(Deployer).onDashboard(), s.withdraw)
}

func (s *server) drain(ctx context.Context, o DrainOrder) (None, error) {
	hosts, err := s.Controller.Hosts()
	if err != nil {
		return None{}, err
	}
	if !slices.ContainsFunc(hosts, func(h fleet.HostStatus) bool { return h.Name == o.Host }) {
		return None{}, fmt.Errorf("host %s: %w", o.Host, fleet.ErrUnknown)
	}
	if err := s.record(ctx, deedOf(ctx)); err != nil {
		return None{}, err
	}
	return None{}, s.Controller.Drain(ctx, o.Host, o.Drained)
}

// withdraw gives a request that has no receipt one that changes nothing, so that it can never be applied.
func (s *server) withdraw(ctx context.Context, c Change[None]) (Receipt, error) {
	receipt, err := amend(ctx, s, c, func(f fleet.Fleet, _ Change[None]) (fleet.Fleet, error) { return f, nil })
	if err != nil || !receipt.Unchanged {
		return receipt, err
	}
	// The events go further back than the receipts.
	events, err := s.Controller.Events(ctx, c.Fleet, 0)
	if i := slices.IndexFunc(events, func(e fleet.Event) bool { return e.Call == c.Request }); i >= 0 {
		receipt.Unchanged, receipt.Release = false, events[i].Release
	}
	return receipt, err
}

// serveChange mounts an operator's change to a fleet that exists.
func serveChange[T any](s *server, e Endpoint[Change[T], Receipt], rule access, change func(fleet.Fleet, Change[T]) (fleet.Fleet, error)) {
	serve(s, e, rule, func(ctx context.Context, c Change[T]) (Receipt, error) { return amend(ctx, s, c, change) })
}

func amend[T any](ctx context.Context, s *server, c Change[T], change func(fleet.Fleet, Change[T]) (fleet.Fleet, error)) (Receipt, error) {
	if _, err := s.Controller.Fleet(c.Fleet); err != nil {
		return Receipt{}, err
	}
	return s.update(ctx, c.Fleet, c.Request, c.shortcuts(), func(f fleet.Fleet) (fleet.Fleet, error) {
		if !f.Exists() {
			return f, fleet.ErrUnknown
		}
		if err := c.CheckFleet(f); err != nil {
			return f, err
		}
		return change(f, c)
	})
}

// update applies a request once, to a fleet that may not exist yet.
func (s *server) update(ctx context.Context, name, request string, asked fleet.Shortcuts, change func(fleet.Fleet) (fleet.Fleet, error)) (Receipt, error) {
	if request == "" || len(request) > maxRequestBytes {
		return Receipt{}, errNoRequest
	}
	who, deed := callerOf(ctx), deedOf(ctx)
	f, err := s.Controller.Update(ctx, name, func(f fleet.Fleet) (fleet.Fleet, error) {
		next, err := f.Once(request, s.permitted(ctx, asked, change))
		if err == nil && !who.owns(next) {
			return f, fleet.ErrUnknown // Its fleet was deleted meanwhile.
		}
		if _, repeated := f.Receipt(request); err == nil && !repeated && !deed.settled {
			next = next.WithEvent(deed.changes, func(r fleet.Receipt) fleet.Event { return deed.eventIn(r, s.now()) })
		}
		return next.Credit(f, who.String(), who.person()), err
	})
	if err != nil {
		return Receipt{}, err
	}
	kept, _ := f.Receipt(request)
	made, _ := f.Release(kept.Release)
	var continues int
	if origin := f.Origin(made.Number); origin < made.Number {
		continues = origin
	}
	var queued string
	if kept.Queued {
		queued = request
	}
	return Receipt{
		Changes: kept.Changes, Queued: queued,
		Fleet: name, ID: f.ID, Release: kept.Release, Program: made.Digest, Newest: cmp.Or(kept.Newest, f.Newest().Number),
		Unchanged: kept.Unchanged, CarriesSettings: kept.Unchanged && f.CarriesSettings(),
		Continues: continues, Paused: f.IsHeldByPause() && !f.Progress.Reached(f.Newest().Number),
	}, s.recordChange(ctx, deed, name, kept)
}

func (s *server) now() time.Time { return s.present().At }

// present is now with the jumps of the cluster's clock.
func (s *server) present() clock.Reading {
	present := s.Controller.Time()
	present.At = present.At.UTC().Truncate(time.Millisecond)
	return present
}

func clip(cause string) string { return fmt.Sprintf("%.*s", maxCauseRunes, cause) }

func (s *server) deploy(ctx context.Context, c Change[Program]) (Receipt, error) {
	if err := cmp.Or(c.With.Check(), s.needUploads(ctx, c.With.Digest, c.With.Assets)); err != nil {
		return Receipt{}, err
	}
	hosts, err := s.usableHosts()
	if err != nil {
		return Receipt{}, err
	}
	known, err := s.Controller.Fleet(c.Fleet)
	if err != nil {
		return Receipt{}, err
	}
	// A repeat of a deploy that has been applied needs its report no more.
	if _, repeated := known.Receipt(c.Request); !repeated && c.With.AcceptReport != "" {
		c.Seen.ID = cmp.Or(c.Seen.ID, known.ID)
		if c.Reported, err = s.reported(ctx, known, c.With.AcceptReport); err != nil {
			return Receipt{}, err
		}
	}
	return amend(ctx, s, c, func(f fleet.Fleet, c Change[Program]) (fleet.Fleet, error) {
		if c.With.ReplaceHosts && len(hosts) < 2 {
			return f, invalid("--replace-hosts needs two hosts that are not drained, and the cluster has %d", len(hosts))
		}
		next, err := c.Release(f, func(f fleet.Fleet) (fleet.Fleet, error) {
			f, err := s.readyFor(f, c.With)
			return f.Deploy(c.With.Digest, clip(c.With.Cause), c.With.Options, s.now()).UploadedIn(c.Upload).From(c.With.Provenance), err
		})
		if err != nil {
			return f, err
		}
		return s.queued(ctx, c, f, next)
	})
}

// readyFor returns the fleet with all that a deploy brings besides its program.
func (s *server) readyFor(f fleet.Fleet, p Program) (fleet.Fleet, error) {
	f, err := f.With(p.Alongside, s.vault)
	if err != nil {
		return f, err
	}
	return f.WithAssets(p.Assets)
}

// dryRun refuses what a deploy would, and keeps the release that a deploy would make out of the record.
func (s *server) dryRun(ctx context.Context, c Change[Program]) (fleet.DryRun, error) {
	f, err := s.Controller.Fleet(c.Fleet)
	switch {
	case err != nil:
		return fleet.DryRun{}, err
	case c.Request == "" || len(c.Request) > maxRequestBytes:
		return fleet.DryRun{}, errNoRequest
	case f.Parent != "" || f.Newest().Number == 0 || f.Deleted:
		return fleet.DryRun{}, invalid("a dry run needs a fleet that serves a release, and no preview")
	}
	if err := s.needUploads(ctx, c.With.Digest, c.With.Assets); err != nil {
		return fleet.DryRun{}, err
	}
	next, err := c.Release(f, func(f fleet.Fleet) (fleet.Fleet, error) {
		f, err := s.readyFor(f, c.With)
		return f.Deploy(c.With.Digest, "", fleet.Options{Urgent: c.With.Urgent}, s.now()), err
	})
	if err != nil {
		return fleet.DryRun{}, err
	}
	release := next.Newest()
	if release.Reported, err = s.reported(ctx, f, c.With.AcceptReport); err != nil {
		return fleet.DryRun{}, err
	}
	result, err := s.Controller.DryRun(c.Fleet, c.Request, release)
	if err == nil && result.Done && result.Verdict == "" {
		result.Report, err = s.fileReport(ctx, f, dryRunShelf, result.Comparison)
	}
	return result, err
}

// usableHosts counts a host that is out of reach for the moment, as all are to a leader that has just begun.
func (s *server) usableHosts() ([]fleet.HostStatus, error) {
	all, err := s.Controller.Hosts()
	var usable []fleet.HostStatus
	for _, host := range all {
		if !host.Drained {
			usable = append(usable, host)
		}
	}
	return usable, err
}

// delete records itself, since the event does not belong to the fleet.
func (s *server) delete(ctx context.Context, c Change[string]) (Receipt, error) {
	f, err := s.Controller.Fleet(c.Fleet)
	switch {
	case err != nil || f.Deleted && !f.Resetting:
		return Receipt{Fleet: c.Fleet}, err
	case !f.Answers(c.With) || !callerOf(ctx).owns(f):
		return Receipt{}, fleet.ErrUnknown
	}
	// A fleet's events go with it. Previews come and go too often for the cluster's, so only the log keeps their deletions.
	journal, command := "", "fleet delete "+f.Name
	if f.Parent != "" {
		journal, command = f.Name, "preview delete"
	}
	remove := s.permitted(ctx, fleet.Shortcuts{}, func(f fleet.Fleet) (fleet.Fleet, error) {
		if !f.Exists() || !f.Answers(c.With) {
			return f, fleet.ErrUnknown
		}
		return f.Delete(), nil
	})
	if _, err := remove(f); err != nil { // The events tell of no deletion that is refused.
		return Receipt{}, err
	}
	deed, err := newDeed(ctx, journal, command, c.Ref)
	if err == nil {
		err = s.record(ctx, deed)
	}
	if err != nil {
		return Receipt{}, err
	}
	_, err = s.Controller.Update(ctx, c.Fleet, remove)
	return Receipt{Fleet: c.Fleet}, err
}
