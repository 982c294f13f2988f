package supervisor

import (
	"context"
	"io"
	"net"
	"net/url"
	"os/exec"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/protocol/broker"
	"sluice.dev/sluice/internal/protocol/cluster"
	"sluice.dev/sluice/internal/protocol/host"
	"sluice.dev/sluice/internal/protocol/launch"
	"sluice.dev/sluice/internal/protocol/outbound"
	"sluice.dev/sluice/internal/supervisor/sandbox"
)

// confinement is what the supervisor allows a confined node.
type confinement struct {
	sandbox.Allowance
	// Addrs are the store's. Those, Outbound and its own sealed processes are all that the node may connect to.
	Addrs    []string      `json:"addrs"`
	Outbound outbound.List `json:"outbound,omitempty"`
	// ParentNames is as in host.StartOrder. parent, unless nil, finds where they lead.
	ParentNames []string `json:"parentNames,omitempty"`
	parent      *cluster.Perimeter
}

// allowanceFor leaves room above a process's limits, which an honest one aims at and may overshoot.
func allowanceFor(l launch.Limits) sandbox.Allowance {
	return sandbox.Allowance{MemoryBytes: l.MemoryBytes*3/2 + 64<<20, DiskBytes: 2*l.DiskBytes + 64<<20}
}

func confinementOf(o host.StartOrder) *confinement {
	c := o.Config
	allowed := &confinement{Allowance: allowanceFor(c.Limits), Outbound: o.Outbound, ParentNames: o.ParentNames}
	for _, endpoint := range c.Store.Endpoints {
		if u, err := url.Parse(endpoint); err == nil {
			allowed.Addrs = append(allowed.Addrs, bucket.HostPort(u))
		}
	}
	return allowed
}

// cannotConfine says why the host refuses confined programs, if it does.
func (s *Supervisor) cannotConfine() string {
	if s.config.NoPreviews {
		return "its supervisor was started with --no-previews"
	}
	if err := sandbox.Check(); err != nil {
		return err.Error()
	}
	return ""
}

// confine puts cmd in a sandbox. The caller closes the result once cmd has started.
func confine(cmd *exec.Cmd, n *node) (io.Closer, error) {
	cmd.Env = append(cmd.Env, launch.EnvConfined+"=1")
	if err := sandbox.Confine(cmd, n.Confine.Limits()); err != nil {
		return nil, err
	}
	socket, err := broker.Listen(n.home.broker())
	launch.Pass(cmd, launch.BrokerFD, socket)
	return socket, err
}

// guard makes a confined node's connections, and ends it if it takes too much, until ctx ends.
func (s *Supervisor) guard(ctx context.Context, n *node) {
	n.Confine.parent = s.parentsPerimeter(n.Fleet, n.Confine.ParentNames)
	dial := func(ctx context.Context, addr string) (*net.TCPConn, error) {
		if p := s.seals.ofPreview(n.FleetID, addr); p != nil {
			return p.dial(ctx)
		}
		return s.dialFor(ctx, n.Confine, addr)
	}
	s.work.Go(func() { broker.Serve(ctx, n.home.broker(), dial) })
	s.work.Go(func() {
		n.Confine.Watch(ctx, n.PID, n.Dir, func(offence error) {
			n.offence.CompareAndSwap(nil, new(offence.Error()))
			n.kill()
		})
	})
}
