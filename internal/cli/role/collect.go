package role

import (
	"context"
	"errors"
	"io/fs"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/otlp"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/base/telemetry"
	"sluice.dev/sluice/internal/controller/observe"
	"sluice.dev/sluice/internal/protocol/cluster"
	"sluice.dev/sluice/internal/protocol/evidence"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/supervisor"
	"sluice.dev/sluice/internal/supervisor/collect"
)

// observers returns what follows each of a host's nodes. traces may be nil.
func (s Supervisor) observers(p *process, traces *otlp.Exporter) (observers []supervisor.Observer) {
	if s.ForwardLogs {
		forwarder := &collect.Forwarder{Out: collectedOutput(), Format: telemetry.Format, Mask: p.maskOf}
		observers = append(observers, forwarder.Follow)
	}
	if traces != nil {
		observers = append(observers, collect.Spans{Exporter: traces, Credentials: p.nodeCredentials}.Follow)
	}
	return observers
}

func (p *process) nodeCredentials(fleetID string) rpc.Credentials {
	return p.cluster.Credentials(cluster.Nodes(fleetID))
}

// maskOf waits for the store. It fails with fs.ErrNotExist if the node's fleet has been deleted, or its secrets are not known.
func (p *process) maskOf(ctx context.Context, n collect.Node) (*evidence.Masker, error) {
	found, err := record.Read[fleet.Fleet](ctx, p.store, fleet.Key(n.Fleet))
	if errors.Is(err, bucket.ErrNotFound) || err == nil && found.Value.ID != n.FleetID {
		err = fs.ErrNotExist
	}
	if _, dry := observe.DryRunOf(n.Release); dry && n.Adopted { // No record has a dry run's secrets.
		err = fs.ErrNotExist
	}
	return evidence.Mask(append(fleet.NewVault(p.cluster).SecretValues(found.Value), n.Secrets...)), err
}
