package supervisor

import (
	"context"
	"errors"
	"net"
	"net/http"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"time"

	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/protocol/host"
	"sluice.dev/sluice/internal/protocol/rekey"
	"sluice.dev/sluice/internal/supervisor/sandbox"
	"sluice.dev/sluice/internal/supervisor/sealed"
)

// mostSealed is four sets of three.
const mostSealed = 12

var (
	errUnwanted = errors.New("it was no longer wanted")
	errPurged   = errors.New("its fleet has purged a cell")
)

// seals are the host's sealed processes, by name. One that has ended stays for as long as it is ordered.
type seals struct {
	mu  sync.Mutex
	all map[string]*seal
}

type seal struct {
	*sealed.Process
	fleetID, addr string
	ordered       time.Time
	offline       bool
	keepsPriority bool
}

func (p *seal) describe() host.Sealed {
	exit, output := p.Exit()
	return host.Sealed{Addr: p.addr, PID: p.PID, ReachedOut: p.ReachedOut(), Exit: exit, Dismissed: p.Dismissed(), LastWords: lastWordsIn(output)}
}

func (s *Supervisor) sealedDir() string { return filepath.Join(s.OwnDir(), "sealed") }

func (s *Supervisor) seal(ctx context.Context, o host.SealOrder) (host.Sealed, error) {
	name := o.Config.Node.Name
	if err := s.admit(o.Order); err != nil {
		return host.Sealed{}, err
	}
	if !validNodeName.MatchString(name) {
		return host.Sealed{}, refuse(http.StatusBadRequest, "%q is not a process's name", name)
	}
	if p := s.seals.renew(name); p != nil {
		if o.End {
			p.End(errUnwanted)
		}
		return p.describe(), nil
	}
	if o.End {
		return host.Sealed{Exit: "it was not running"}, nil
	}
	if err := sandbox.CheckSeal(); err != nil {
		return host.Sealed{}, refuse(http.StatusUnprocessableEntity, "host %s cannot seal a process: %v", s.config.Name, err)
	}
	if o.Offline && s.cannotConfine() != "" {
		return host.Sealed{}, refuse(http.StatusUnprocessableEntity, "host %s cannot confine a preview: %s", s.config.Name, s.cannotConfine())
	}
	var p *seal
	if err := s.unlessDiskHangs(func() (err error) {
		p, err = s.sealOnce(ctx, o)
		return err
	}); err != nil {
		return host.Sealed{}, err
	}
	return p.describe(), nil
}

func (s *Supervisor) sealOnce(ctx context.Context, o host.SealOrder) (*seal, error) {
	if err := s.programs.fetch(ctx, o.Digest, o.Sources); err != nil {
		return nil, err
	}
	s.starting.Lock()
	defer s.starting.Unlock()
	// While the program came, a newer leader may have called, or a repeat of this order.
	if err := errors.Join(s.admit(o.Order), s.ctx.Err(), s.refuseIfLeaving()); err != nil {
		return nil, err
	}
	name := o.Config.Node.Name
	if p := s.seals.renew(name); p != nil {
		return p, nil
	}
	if s.seals.running() >= mostSealed {
		return nil, refuse(host.StatusFullOfSealed, "host %s already runs its limit of %d sealed processes", s.config.Name, mostSealed)
	}
	if o.Offline && len(s.seals.matching(func(p *seal) bool { return p.offline && p.Serves() && p.fleetID != o.Config.FleetID })) > 0 {
		return nil, refuse(host.StatusFullOfSealed, "host %s compares one preview at a time", s.config.Name)
	}
	if most := mostWithPriority(runtime.NumCPU(), s.vitals.lastQuota()); o.KeepPriority && !s.seals.admitsPriority(o.Config.FleetID, most) {
		return nil, refuse(host.StatusFullOfSealed, "host %s gives a node's priority to the comparisons of %d of its fleets at a time", s.config.Name, most)
	}
	port, err := s.listen()
	if err != nil {
		return nil, err
	}
	home := filepath.Join(s.sealedDir(), name)
	addr := net.JoinHostPort(s.config.Ports.Advertise, strconv.Itoa(port.Addr().(*net.TCPAddr).Port))
	p := &seal{fleetID: o.Config.FleetID, ordered: time.Now(), addr: addr + "/" + name, offline: o.Offline, keepsPriority: o.KeepPriority}
	allowance := allowanceFor(o.Config.Limits)
	allowance.KeepPriority = o.KeepPriority
	p.Process, err = sealed.Start(s.ctx, sealed.Spec{
		Program: s.programs.path(o.Digest), Home: home, Env: environment(sealed.DataDir(home), host.StartOrder{Env: o.Env, Format: record.CommitFormat}),
		Config:    s.withOwnKeys(o.Config, rekey.Node{FleetID: o.Config.FleetID, Confined: true}),
		Allowance: allowance, Port: port, KeptOutput: lastWordsWithin, Offline: o.Offline,
	})
	if err == nil {
		s.seals.add(name, p)
	}
	return p, err
}

// mostWithPriority is how many fleets may have sealed processes at a node's priority. A set runs one trial at a time, and so needs one core.
func mostWithPriority(cores int, quota float64) int {
	if quota > 0 {
		cores = min(cores, int(quota))
	}
	return max(cores/2, 1)
}

func (s *seals) admitsPriority(fleetID string, most int) bool {
	fleets := map[string]bool{}
	for _, p := range s.matching(func(p *seal) bool { return p.keepsPriority }) {
		if exit, _ := p.Exit(); exit == "" {
			fleets[p.fleetID] = true
		}
	}
	return fleets[fleetID] || len(fleets) < most
}

// ofPreview returns the process of a preview that listens at an address, or nil.
func (s *seals) ofPreview(fleetID, addr string) *seal {
	for _, p := range s.matching(func(p *seal) bool { return p.offline && p.fleetID == fleetID && p.Serves() && p.hostPort() == addr }) {
		return p
	}
	return nil
}

func (p *seal) hostPort() string {
	addr, _, _ := strings.Cut(p.addr, "/")
	return addr
}

// dial fails if the process has ended meanwhile, since its port may then be another's.
func (p *seal) dial(ctx context.Context) (*net.TCPConn, error) {
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", p.hostPort())
	if err != nil {
		return nil, err
	}
	if !p.Serves() {
		return nil, errors.Join(errUnwanted, conn.Close())
	}
	return conn.(*net.TCPConn), nil
}

func (s *seals) add(name string, p *seal) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.all[name] = p
}

// renew returns nil for an unknown name.
func (s *seals) renew(name string) *seal {
	s.mu.Lock()
	defer s.mu.Unlock()
	p := s.all[name]
	if p != nil {
		p.ordered = time.Now()
	}
	return p
}

func (s *seals) running() (count int) {
	for _, p := range s.matching(func(*seal) bool { return true }) {
		if exit, _ := p.Exit(); exit == "" {
			count++
		}
	}
	return count
}

func (s *seals) matching(match func(*seal) bool) map[string]*seal {
	s.mu.Lock()
	defer s.mu.Unlock()
	found := map[string]*seal{}
	for name, p := range s.all {
		if match(p) {
			found[name] = p
		}
	}
	return found
}

// drop ends and forgets some processes, and so their output too. A later order for one starts it anew.
func (s *seals) drop(cause error, match func(*seal) bool) {
	for name, p := range s.matching(match) {
		p.End(cause)
		s.mu.Lock()
		if s.all[name] == p {
			delete(s.all, name)
		}
		s.mu.Unlock()
	}
}

func (s *seals) dropUnordered(now time.Time) {
	s.drop(errUnwanted, func(p *seal) bool { return now.Sub(p.ordered) > host.SealLasts })
}
