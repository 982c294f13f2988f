package e2e

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"sluice.dev/sluice/internal/base/proc"
	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/bench/testcluster"
)

// site is a cluster whose roles are started by hand, as docs/operations.md says.
// Each machine has a loopback address of its own, so its ports are closed while it is down.
type site struct {
	*testcluster.Cluster
	t        *testing.T
	dir      string
	network  string
	machines []*machine
}

// machine runs one role.
type machine struct {
	site           *site
	role, name, ip string
	flags          []string
	process        *exec.Cmd
	exited         chan struct{}
}

const (
	listenPort  = "17400"
	adminPort   = "17402"
	peerPort    = "17403"
	metricsPort = "17414"
)

func newSite(t *testing.T) *site {
	testcluster.SkipIfShort(t)
	s := &site{t: t, dir: t.TempDir(), network: fmt.Sprintf("127.%d.%d", 1+rand.IntN(254), rand.IntN(256))}
	s.Cluster = testcluster.Attach(t, rig.CLI{Sluice: testcluster.Sluice(t), Context: s.path("context.json")}, "")
	testcluster.AwaitTurn(t)
	t.Cleanup(s.end)
	return s
}

func (s *site) path(name string) string { return filepath.Join(s.dir, name) }

// add describes a machine, and does not start it.
func (s *site) add(role, name string, flags ...string) *machine {
	m := &machine{site: s, role: role, name: name, ip: fmt.Sprint(s.network, ".", len(s.machines)+1)}
	m.flags = slices.Concat(
		[]string{"--name", name, "--cluster", s.path("cluster.json"), "--listen", m.addr(listenPort), "--metrics-listen", m.addr(metricsPort)},
		map[string][]string{
			"store":      {"--dir", s.path(name)},
			"controller": {"--dir", s.path(name), "--admin-listen", m.addr(adminPort)},
			"gateway":    {"--peer-listen", m.addr(peerPort)},
			"supervisor": {"--dir", s.path(name), "--node-ports", "17500-17599"},
		}[role], flags)
	s.machines = append(s.machines, m)
	return m
}

func (s *site) of(role string) []*machine {
	return slices.DeleteFunc(slices.Clone(s.machines), func(m *machine) bool { return m.role != role })
}

func (s *site) nodes() []rig.Process {
	s.t.Helper()
	listed, err := s.Rig.Nodes(s.Context(), fleet)
	s.Must(err)
	return listed
}

// init makes the cluster's files.
func (s *site) init(domain string) error {
	args := []string{"cluster", "init", "--dir", s.dir, "--domain", domain}
	for _, m := range s.of("store") {
		args = append(args, "--store", m.addr(listenPort))
	}
	for _, m := range s.of("controller") {
		args = append(args, "--controller", m.addr(adminPort))
	}
	_, err := s.Rig.Run(s.Context(), args...)
	return err
}

// start runs a program on some machines, and returns once the leader lists them all.
func (s *site) start(sluice string, machines ...*machine) {
	s.t.Helper()
	for _, m := range machines {
		m.launch(sluice)
	}
	for _, m := range machines {
		s.AwaitProcess(func(p rig.Process) bool { return p.Role == m.role && p.PID == m.process.Process.Pid })
	}
}

// end leaves no process behind, whether or not the hosts still have supervisors.
func (s *site) end() {
	for _, m := range s.machines {
		if m.process != nil {
			_ = m.process.Process.Kill() // It fails if the process has exited.
			<-m.exited
		}
		if lines := slices.Collect(strings.Lines(m.log())); s.t.Failed() {
			s.t.Logf("%s last said:\n%s", m.name, strings.Join(lines[max(0, len(lines)-30):], ""))
		}
	}
	for _, p := range proc.Residents(s.dir) {
		if node, err := proc.Find(p.ID); err == nil {
			node.Kill()
			_ = node.Wait() // Only a closed handle fails.
			node.Close()
		}
	}
}

func (m *machine) addr(port string) string { return net.JoinHostPort(m.ip, port) }

// log returns all that the machine's roles have printed.
func (m *machine) log() string {
	text, _ := os.ReadFile(m.site.path(m.name + ".log")) // One that was never started has none.
	return string(text)
}

func (m *machine) launch(sluice string) {
	log, err := os.OpenFile(m.site.path(m.name+".log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	m.site.Must(err)
	defer log.Close()
	process, exited := exec.Command(sluice, append([]string{m.role}, m.flags...)...), make(chan struct{})
	orphaned := syscall.SIGKILL
	if m.role == "supervisor" {
		orphaned = syscall.SIGUSR1 // Should the test die, the nodes must end too.
	}
	process.Stderr, process.SysProcAttr = log, proc.Tied(orphaned)
	m.site.Must(process.Start())
	m.process, m.exited = process, exited
	go func() {
		_ = process.Wait() // The state has the outcome.
		close(exited)
	}()
}

// awaitExit returns the role's exit code.
func (m *machine) awaitExit() int {
	m.site.t.Helper()
	select {
	case <-m.exited:
	case <-m.site.Context().Done():
		m.site.Must(errors.New(m.name + " does not exit"))
	}
	return m.process.ProcessState.ExitCode()
}

func (m *machine) stop() {
	m.site.t.Helper()
	m.site.Must(m.process.Process.Signal(syscall.SIGTERM))
	if code := m.awaitExit(); code != 0 {
		m.site.t.Fatalf("%s stopped with exit code %d", m.name, code)
	}
}
