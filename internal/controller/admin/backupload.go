package admin

import (
	"context"
	"crypto/rand"
	"errors"
	"time"

	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/fleet"
)

// The endpoints that make a fleet's timers and mail wait while a backup is restored into it, and let them go on.
const (
	CancelLoad Endpoint[Change[None], None] = "/v1/backup/cancel-load"

	beginLoad Endpoint[Change[loadTerms], fleet.Load] = "/v1/backup/begin-load"
	endLoad   Endpoint[Change[string], None]          = "/v1/backup/end-load"
)

// announcePatience is how long one call waits for every node to hear of a change. The client then asks again.
const announcePatience = 20 * time.Second

// ErrLoadOver refuses the cells of a load that is no longer under way.
var ErrLoadOver = errors.New("the restore was cancelled or ended by another command, so this one has stopped")

type loadTerms struct {
	Backup     string `json:"backup"`
	Replace    bool   `json:"replace,omitempty"`
	FixedTimes bool   `json:"fixedTimes,omitempty"`
}

func changeOf[T any](t Transfer, with T) Change[T] {
	c := NewChange(t.ref.Fleet, with)
	c.Seen.ID = t.pin.ID
	return c
}

// BeginLoad returns once no timer fires and no letter arrives in the fleet. The result writes cells under the load's key.
// From then on, new cells have the backup's form of times.
func (t Transfer) BeginLoad(ctx context.Context, backup string, replace, fixedTimes bool) (Transfer, error) {
	load, err := beginLoad.Call(ctx, t.client, changeOf(t, loadTerms{backup, replace, fixedTimes}))
	t.key, t.ofLoad = load.Key, true
	return t, err
}

// EndLoad must be called on the result of BeginLoad.
func (t Transfer) EndLoad(ctx context.Context) error {
	_, err := endLoad.Call(ctx, t.client, changeOf(t, t.key))
	return err
}

func (s *server) mountBackupLoad() {
	serve(s, beginLoad, changes(Admin, "backup restore: hold timers and mail"), s.beginLoad)
	serve(s, endLoad, changes(Admin, "backup restore: finish"), func(ctx context.Context, c Change[string]) (None, error) {
		return None{}, changeLoad(ctx, s, c, func(f fleet.Fleet) (fleet.Fleet, error) { return f.EndLoad(c.With) })
	})
	serve(s, CancelLoad, changes(Admin, "backup cancel"), func(ctx context.Context, c Change[None]) (None, error) {
		return None{}, changeLoad(ctx, s, c, fleet.Fleet.CancelLoad)
	})
}

func (s *server) beginLoad(ctx context.Context, c Change[loadTerms]) (fleet.Load, error) {
	if _, err := s.transferClient(ctx, c.Fleet, Pin{c.Seen.ID}); err != nil {
		return fleet.Load{}, err
	}
	restorer, err := s.Controller.Restorer(c.Fleet)
	if err != nil {
		return fleet.Load{}, err
	}
	if r := restorer.OfFleet(); r.Running() {
		return fleet.Load{}, fleet.ConflictError("a restore of " + c.Fleet + " from its history is under way: wait for it, or end it with `sluice fleet restore --cancel`")
	}
	load := fleet.Load{Backup: c.With.Backup, Key: rand.Text()[:12], Began: s.now()}
	err = changeLoad(ctx, s, c, func(f fleet.Fleet) (fleet.Fleet, error) {
		f, err := f.TakeTimes(c.With.FixedTimes)
		if err != nil {
			return f, err
		}
		return f.BeginLoad(load, c.With.Replace)
	})
	if err != nil {
		return fleet.Load{}, err
	}
	f, err := s.Controller.Fleet(c.Fleet)
	if err != nil {
		return fleet.Load{}, err
	}
	if f.Loading == nil || f.Loading.Backup != load.Backup {
		return fleet.Load{}, fleet.ConflictError("the restore was cancelled as it began")
	}
	return *f.Loading, nil
}

// changeLoad applies a change once, and returns when every node acts on it.
func changeLoad[T any](ctx context.Context, s *server, c Change[T], change func(fleet.Fleet) (fleet.Fleet, error)) error {
	if _, err := amend(ctx, s, c, func(f fleet.Fleet, _ Change[T]) (fleet.Fleet, error) { return change(f) }); err != nil {
		return err
	}
	restorer, err := s.Controller.Restorer(c.Fleet)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, announcePatience)
	defer cancel()
	// A fleet that sleeps has no node to hear of it until it is woken.
	if _, err = s.Controller.Holders(ctx, c.Fleet); err == nil || errors.As(err, new(cellops.Damaged)) {
		err = restorer.Announce(ctx)
	}
	if ctx.Err() != nil {
		return tryAgain("not every node has heard of the change yet")
	}
	return err
}
