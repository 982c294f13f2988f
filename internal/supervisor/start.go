package supervisor

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"syscall"
	"time"

	"sluice.dev/sluice/internal/base/atomicfile"
	"sluice.dev/sluice/internal/base/proc"
	"sluice.dev/sluice/internal/base/resend"
	"sluice.dev/sluice/internal/protocol/host"
	"sluice.dev/sluice/internal/protocol/launch"
	"sluice.dev/sluice/internal/protocol/rekey"
	"sluice.dev/sluice/internal/protocol/testclock"
	"sluice.dev/sluice/internal/supervisor/guests"
	"sluice.dev/sluice/internal/supervisor/parent"
)

// Ports says where nodes listen.
type Ports struct {
	// Bind is a local IP address, and Advertise the name by which others reach it.
	Bind, Advertise string
	// First and Last bound the ports. If both are zero, the system chooses.
	First, Last int
}

// Start implements host.Host.
func (s *Supervisor) Start(ctx context.Context, o host.StartOrder) (host.Process, error) {
	name := o.Config.Node.Name
	if err := s.admit(o.Order); err != nil {
		return host.Process{}, err
	}
	if n, process := s.find(name); n != nil {
		return process, nil
	}
	if !validNodeName.MatchString(name) {
		return host.Process{}, refuse(http.StatusBadRequest, "%q is not a node's name", name)
	}
	if o.Confined && s.cannotConfine() != "" {
		return host.Process{}, refuse(http.StatusUnprocessableEntity, "host %s cannot confine a preview: %s", s.config.Name, s.cannotConfine())
	}
	if err := s.unlessDiskHangs(func() error { return s.startOnce(ctx, o) }); err != nil {
		return host.Process{}, err
	}
	_, process := s.find(name)
	return process, nil
}

func (s *Supervisor) startOnce(ctx context.Context, o host.StartOrder) error {
	if err := s.programs.fetch(ctx, o.Digest, o.Sources); err != nil {
		return err
	}
	s.starting.Lock()
	defer s.starting.Unlock()
	// While the program came, a newer leader may have called, or a repeat of this order.
	if err := errors.Join(s.admit(o.Order), s.ctx.Err()); err != nil {
		return err
	}
	if n, _ := s.find(o.Config.Node.Name); n != nil {
		return nil
	}
	return s.start(o)
}

func (s *Supervisor) start(o host.StartOrder) (err error) {
	if o.Config.KeySocket, err = s.keySocketFor(o); err != nil {
		return err
	}
	if err := s.refuseIfLeaving(); err != nil {
		return err
	}
	trusted := slices.DeleteFunc(s.running(), func(n *node) bool { return n.Confine != nil })
	if limit := s.config.MaxNodes; !o.Confined && limit > 0 && len(trusted) >= limit {
		return refuse(http.StatusUnprocessableEntity, "host %s already runs its limit of %d nodes", s.config.Name, limit)
	}
	listener, err := s.listen()
	if err != nil {
		return err
	}
	defer listener.Close()
	n := &node{home: s.home(o.Config.Node.Name), exited: make(chan struct{}), born: time.Now()}
	o.Config.Node.Addr = net.JoinHostPort(s.config.Ports.Advertise, strconv.Itoa(int(listener.Addr().(*net.TCPAddr).AddrPort().Port())))
	o.Config.Dir, o.Config.Confined, o.Config.Traced = n.home.data(), o.Confined, s.config.Traced
	for _, other := range trusted {
		if other.FleetID == o.Config.FleetID {
			o.Config.Guests = max(o.Config.Guests, int(other.guestCount.Load()))
		}
	}
	n.saved = saved{
		Format: savedFormat, Host: s.config.Name, Store: s.config.Store, Digest: o.Digest, Grant: rekey.GrantIn(o.Config.Store.AccessKey),
		Process: host.Process{Node: o.Config.Node, FleetID: o.Config.FleetID, Fleet: o.Config.Fleet, Dir: o.Config.Dir},
	}
	if o.Config.Store.Proxies = s.config.Proxies; o.Confined {
		// Its broker goes through the proxy for it.
		n.Confine, o.Config.Store.Proxies = confinementOf(o), nil
	}
	n.keyring, n.secrets = s.keyring(), launch.SecretsIn(o.Env)
	o.Config = s.withOwnKeys(o.Config, n.keyHolder())
	if !o.Confined {
		o.Config.RollSocket = n.home.rollSocket()
	}
	if err := s.claim(n); err != nil {
		return err
	}
	if !o.Confined {
		o.Env = testclock.Named(n.home.withOwnTempDir(o.Env), s.config.TestClock)
	}
	if err := s.spawn(n, o, listener); err != nil {
		if errors.Is(err, syscall.ENOEXEC) {
			err = fmt.Errorf("%w: this host needs a program built with GOARCH=%s", err, runtime.GOARCH)
		}
		s.ended(n, exit{cause: crashed, how: "could not start: " + err.Error()}, true)
	}
	s.observe(n)
	return nil
}

// listen goes round the range of ports, so that a dead node's is the last to be used again.
func (s *Supervisor) listen() (*net.TCPListener, error) {
	ports := s.config.Ports
	count := ports.Last - ports.First + 1
	var err error
	for range count {
		s.nextPort++
		var listener *net.TCPListener
		if listener, err = net.ListenTCP("tcp", &net.TCPAddr{IP: net.ParseIP(ports.Bind), Port: ports.First + (s.nextPort-1)%count}); err == nil {
			resend.After(resend.Soon, listener) // The leader connects before the node serves.
			return listener, nil
		}
	}
	return nil, refuse(http.StatusUnprocessableEntity, "host %s has no free port for a node: %v", s.config.Name, err)
}

// claim uses up the node's name, durably.
func (s *Supervisor) claim(n *node) error {
	if err := os.MkdirAll(s.homes(), 0o700); err != nil {
		return err
	}
	err := os.Mkdir(string(n.home), 0o700)
	if errors.Is(err, fs.ErrExist) {
		return refuse(http.StatusGone, "a node named %s has been started before", n.Node.Name)
	}
	if err == nil {
		n.Home, err = identify(string(n.home))
	}
	if err == nil {
		err = errors.Join(os.MkdirAll(filepath.Join(n.Dir, "tmp"), 0o700), n.home.save(n.saved), atomicfile.SyncDir(s.homes()))
	}
	if err != nil {
		return errors.Join(err, os.RemoveAll(string(n.home)))
	}
	return nil
}

// spawn runs and supervises the process. After an error, none is left.
func (s *Supervisor) spawn(n *node, o host.StartOrder, listener *net.TCPListener) error {
	box := newBoxMemory()
	if o.Config.BoxInMemory = box != nil; box != nil {
		defer box.Close()
	}
	config, err := json.Marshal(o.Config)
	if err != nil {
		return err
	}
	readEnd, writeEnd, err := os.Pipe()
	if err != nil {
		return err
	}
	defer readEnd.Close()
	if n.ID, err = s.exec(n, o, readEnd, box, listener); err != nil {
		return errors.Join(err, writeEnd.Close())
	}
	n.PID = n.ID.PID
	if n.handle, err = proc.Find(n.ID); errors.Is(err, proc.ErrGone) {
		s.ended(n, s.howEnded(n, s.kills.count()), true)
		_ = writeEnd.Close() // Nothing was written to it.
		return nil
	} else if err == nil {
		if err = n.home.save(n.saved); err != nil {
			n.kill()
			n.handle.Close()
		}
	}
	if err != nil { // Without its configuration, the process exits.
		return errors.Join(err, writeEnd.Close())
	}
	go func() {
		_, _ = writeEnd.Write(config) // A node that does not get it exits, and that is reported.
		_ = writeEnd.Close()
	}()
	slog.Info("node started", "node", n.Node.Name, "pid", n.PID, "addr", n.Node.Addr, "confined", o.Confined)
	s.supervise(n)
	return nil
}

func (s *Supervisor) exec(n *node, o host.StartOrder, config, box *os.File, listener *net.TCPListener) (id proc.ID, _ error) {
	socket, err := listener.File()
	if err != nil {
		return id, err
	}
	defer socket.Close()
	// The node writes straight to the file, so nothing is lost while no supervisor runs.
	output, err := os.OpenFile(n.home.log(), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return id, err
	}
	defer output.Close()
	cmd := exec.Cmd{
		Path: s.programs.path(n.Digest), Args: []string{CommandOf(n.Node.Name)}, Env: environment(n.Dir, o), Dir: n.Dir,
		Stdout: output, ExtraFiles: []*os.File{config, socket},
	}
	var keepsake parent.Keepsake
	if box != nil {
		launch.Pass(&cmd, launch.BoxFD, box)
		keepsake = parent.Keepsake{FD: launch.BoxFD, Path: filepath.Join(n.Dir, launch.BlackBoxFile)}
	}
	if n.Guests, err = guests.Prepare(cmd.Path, n.Dir, o.Config.Limits); err != nil {
		return id, fmt.Errorf("on %s, %w", s.config.Name, err)
	}
	if n.Guests != nil {
		listener, err := guests.AsNode(&cmd, n.home.guests())
		if err != nil {
			return id, err
		}
		defer listener.Close()
	}
	if n.Confine != nil {
		broker, err := confine(&cmd, n)
		if err != nil {
			return id, err
		}
		defer broker.Close()
	}
	for tries := 1; ; tries++ {
		// A program that was just written is busy while some other new child still has its descriptor.
		if id, err := s.parent.Start(&cmd, n.home.status(), keepsake); !errors.Is(err, syscall.ETXTBSY) || tries == 100 {
			return id, err
		}
		time.Sleep(5 * time.Millisecond)
	}
}

// CommandOf returns the first argument of a node's process.
func CommandOf(node string) string { return commandPrefix + node }

// environment has nothing of the supervisor's own.
func environment(dir string, o host.StartOrder) []string {
	values := map[string]string{"PATH": "/usr/local/bin:/usr/bin:/bin", "HOME": dir, "TMPDIR": filepath.Join(dir, "tmp")}
	maps.Copy(values, o.Env)
	maps.Copy(values, launch.Environment(o.Format))
	var env []string
	for _, name := range slices.Sorted(maps.Keys(values)) {
		env = append(env, fmt.Sprintf("%s=%s", name, values[name]))
	}
	return env
}
