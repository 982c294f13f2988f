package role

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"syscall"
	"time"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/protocol/cluster"
	"sluice.dev/sluice/internal/supervisor"
)

// DrainHost is the signal that has a supervisor drain its host, and then exit.
const DrainHost = syscall.SIGUSR2

const (
	// farewellPatience is how long an empty host waits for the leader to learn that.
	farewellPatience = 2 * time.Second
	stayListedEvery  = time.Minute
)

// drain empties the host, and ends what is left after the timeout or at a StopHost. It reports whether the leader knows that nothing runs here.
func (s Supervisor) drain(ctx context.Context, host *supervisor.Supervisor, stopped context.Context) bool {
	slog.Info("draining this host before stopping", "timeout", s.DrainTimeout)
	draining, cancel := context.WithTimeout(stopped, s.DrainTimeout)
	defer cancel()
	if host.Drain(draining) != nil {
		slog.Warn("ending the nodes that are left: their cells fail over")
	}
	host.KillAll()
	farewell, cancel := context.WithTimeout(ctx, farewellPatience)
	defer cancel()
	return host.AwaitRemoved(farewell) == nil
}

// scrubIfUnlisted reports whether the host has no record, and then erases its warm copies and its logs' lines about cells. Purges neither wait for such a
// host nor note that it was away, so nobody else will ask for that. It must precede the announcement, which ends this evidence.
func (p *process) scrubIfUnlisted(ctx context.Context, host *supervisor.Supervisor) (unlisted bool, _ error) {
	_, err := p.store.Get(ctx, cluster.HostsPrefix+p.self.Name)
	if !errors.Is(err, bucket.ErrNotFound) {
		return false, err
	}
	if err := host.ScrubAll(ctx); err != nil {
		return true, fmt.Errorf("erase what is left of cells that may have been purged while this host was not listed: %w", err)
	}
	return true, nil
}

// stayListed announces the host again if its record has gone, until ctx ends. It may have been
// forgotten while it was cut off, and the deletion by which an earlier life left can land late.
// It fails if another machine has taken the host's name meanwhile, since the leader would never call this one again.
func (p *process) stayListed(ctx context.Context, host *supervisor.Supervisor) error {
	for clock.Sleep(ctx, p.store.Clock, stayListedEvery) == nil {
		switch unlisted, err := p.scrubIfUnlisted(ctx, host); {
		case unlisted && err != nil:
			slog.Error("cannot join the cluster again", "err", err)
		case unlisted:
			_ = cluster.Announce(ctx, p.store, cluster.HostsPrefix, p.self) // It is tried again.
		case err == nil:
			if _, err := p.cluster.CheckName(ctx, p.store, cluster.HostsPrefix, p.self); errors.Is(err, cluster.ErrNameTaken) {
				return err
			}
		}
	}
	return nil
}
