package alerts

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"sluice.dev/sluice/internal/base/proc"
	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/bench/testcluster"
	"sluice.dev/sluice/internal/cli/role"
	"sluice.dev/sluice/internal/protocol/cluster"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// member is a role with a metrics port, which `sluice up` gives to none.
type member struct {
	args    []string
	sockets []*os.File
	// addrs has the address behind each flag that names a socket.
	addrs map[string]string
	stop  func()
}

func (m *member) metrics() string { return m.addrs["--metrics-listen"] }

// site is a cluster whose roles were each started by hand.
type site struct {
	*testcluster.Cluster
	t       *testing.T
	dir     string
	config  cluster.Config
	members map[string]*member
}

func startSite(t *testing.T) *site {
	testcluster.AwaitTurn(t)
	s := &site{t: t, dir: t.TempDir(), members: map[string]*member{}}
	setup := []string{"cluster", "init", "--dir", s.dir, "--store", s.add("store", "store", "--listen").addrs["--listen"]}
	for _, name := range []string{"ctl1", "ctl2"} {
		setup = append(setup, "--controller", s.add("controller", name, "--listen", "--admin-listen").addrs["--admin-listen"])
	}
	for _, name := range []string{"host1", "host2", "host3"} {
		host := s.add("supervisor", name, "--listen")
		host.args = append(host.args, "--node-ports", "0", "--max-nodes", "6")
	}
	gateway, small := s.add("gateway", "gateway", "--listen", "--peer-listen"), s.add("gateway", "small", "--listen", "--peer-listen")
	small.args = append(small.args, "--memory-mib", "8")

	cli := rig.CLI{Sluice: testcluster.Sluice(t), Context: filepath.Join(s.dir, "context.json")}
	s.Cluster = testcluster.Attach(t, cli, gateway.addrs["--listen"])
	s.Run(setup...)
	s.config = must(cluster.ReadConfig(filepath.Join(s.dir, "cluster.json")))
	for name := range s.members {
		s.start(name)
	}
	s.AwaitProcesses(len(s.members), func(rig.Process) bool { return true })
	return s
}

// add holds a role's sockets for the whole test, so that no other can take their ports.
func (s *site) add(command, name string, socketFlags ...string) *member {
	m := &member{args: []string{command, "--name", name, "--cluster", filepath.Join(s.dir, "cluster.json")}, addrs: map[string]string{}}
	if command != "gateway" {
		m.args = append(m.args, "--dir", filepath.Join(s.dir, name))
	}
	for _, flag := range append(socketFlags, "--metrics-listen") {
		listener := must(net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}))
		socket := must(listener.File())
		s.t.Cleanup(func() { _, _ = socket.Close(), listener.Close() })
		m.args, m.addrs[flag] = append(m.args, flag, fmt.Sprint("fd:", 3+len(m.sockets))), listener.Addr().String()
		m.sockets = append(m.sockets, socket)
	}
	s.members[name] = m
	return m
}

func (s *site) start(name string) {
	m, signal := s.members[name], syscall.SIGKILL
	if m.args[0] == "supervisor" {
		signal = role.StopHost
	}
	command := exec.Command(s.Rig.Sluice, m.args...)
	command.ExtraFiles = m.sockets
	m.stop = background(s.t, command, signal)
}

// background runs a program until the test ends or stop is called. If the test fails, it shows the end of its output.
func background(t *testing.T, command *exec.Cmd, signal syscall.Signal) (stop func()) {
	const shownBytes = 3000
	log := must(os.CreateTemp(t.TempDir(), "log"))
	defer log.Close()
	command.Stdout, command.Stderr, command.SysProcAttr = log, log, proc.Tied(signal)
	if err := command.Start(); err != nil {
		t.Fatal(err)
	}
	stop = func() { _, _ = command.Process.Signal(signal), command.Wait() }
	t.Cleanup(func() {
		if stop(); t.Failed() {
			output := must(os.ReadFile(log.Name()))
			t.Logf("the end of the output of %v:\n%s", command.Args[:4], output[max(len(output)-shownBytes, 0):])
		}
	})
	return stop
}
