package rig

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/procfs"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/proc"
)

const (
	longestBurst = 120 * time.Millisecond
	// relistAfter is how long a new process may run without losing time.
	relistAfter = 250 * time.Millisecond
)

// Machine is some processes that lose time together.
type Machine struct {
	Name string
	// Loses is the share of its time that it loses, above 0 and below 1.
	Loses     float64
	Processes []Process
}

// Loss is the share of its time that a contended machine loses: from 10 to 30% by its name, or 60% if it is starved.
func Loss(name string, starved bool) float64 {
	if starved {
		return 0.6
	}
	return 0.1 + float64(xxhash.Sum64String(name)%21)/100
}

// Contend stops each machine's processes in bursts of up to 120 ms, as a busy hypervisor would, until end is called. List says which there are.
func Contend(ctx context.Context, list func() []Machine) (end func()) {
	ctx, cancel := context.WithCancel(ctx)
	var work sync.WaitGroup
	work.Go(func() {
		known := map[string]*atomic.Pointer[Machine]{}
		for rest := time.Duration(0); clock.Sleep(ctx, clock.System(), rest) == nil; rest = relistAfter {
			for _, m := range list() {
				latest, begun := known[m.Name]
				if !begun {
					latest = new(atomic.Pointer[Machine])
					known[m.Name] = latest
				}
				if latest.Store(&m); !begun {
					work.Go(func() { keepStopping(ctx, latest) })
				}
			}
		}
	})
	return func() {
		cancel()
		work.Wait()
	}
}

func keepStopping(ctx context.Context, machine *atomic.Pointer[Machine]) {
	for ctx.Err() == nil {
		m, burst := machine.Load(), rand.N(longestBurst)
		resume := pauses.burst(m.Processes)
		_ = clock.Sleep(ctx, clock.System(), burst) // The loop's condition sees the error.
		resume()
		between := float64(longestBurst/2) * (1 - m.Loses) / m.Loses
		_ = clock.Sleep(ctx, clock.System(), time.Duration(2*rand.Float64()*between))
	}
}

// pauses keeps the end of a burst from waking a process that a fault has paused. It is one for the program, as PIDs are.
var pauses = pauseBook{paused: map[int]bool{}}

type pauseBook struct {
	mu     sync.RWMutex
	paused map[int]bool
}

func (b *pauseBook) signal(p Process, signal syscall.Signal) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	switch signal {
	case syscall.SIGSTOP:
		b.paused[p.PID] = true
	case syscall.SIGCONT, syscall.SIGKILL:
		delete(b.paused, p.PID)
	default:
	}
	return p.send(signal)
}

func (b *pauseBook) burst(processes []Process) (resume func()) {
	send := func(signal syscall.Signal) {
		b.mu.RLock()
		defer b.mu.RUnlock()
		for _, p := range processes {
			if !b.paused[p.PID] {
				_ = p.send(signal) // It may have ended.
			}
		}
	}
	send(syscall.SIGSTOP)
	return func() { send(syscall.SIGCONT) }
}

// Tree is the processes of this machine at one moment, by their parents' PIDs.
type Tree map[int][]Process

// ReadTree is empty without /proc.
func ReadTree() Tree {
	tree := Tree{}
	all, _ := procfs.AllProcs()
	for _, p := range all {
		if stat, err := proc.ReadStat(p.PID); err == nil {
			tree[stat.Parent] = append(tree[stat.Parent], Process{PID: p.PID, started: stat.Started})
		}
	}
	return tree
}

// Family returns a process and its descendants.
func (t Tree) Family(p Process) []Process {
	family := []Process{p}
	for _, child := range t[p.PID] {
		family = append(family, t.Family(child)...)
	}
	return family
}

// Contend makes a machine of each role and what it has started, and of each of some others. The first host and the first store are starved.
func (c *Cluster) Contend(ctx context.Context, others []Process) (end func()) {
	return Contend(ctx, func() (machines []Machine) {
		tree := ReadTree()
		for _, role := range slices.Concat(tree[c.up.Process.Pid], others) {
			name := roleName(role.PID)
			starved := name == "host-1" || name == "store-1" || name == lentStore
			machines = append(machines, Machine{name, Loss(name, starved), tree.Family(role)})
		}
		return machines
	})
}

func roleName(pid int) string {
	if p, err := procfs.NewProc(pid); err == nil {
		args, _ := p.CmdLine() // It may have ended.
		if i := slices.Index(args, "--name"); i >= 0 && i+1 < len(args) {
			return args[i+1]
		}
	}
	return fmt.Sprint(pid)
}
