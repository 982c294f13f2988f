package audit

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"sluice.dev/sluice/internal/bench/rig"
)

// action is a fault or an operator's command. It undoes itself before it returns.
type action struct {
	name string
	do   func(ctx context.Context, r *rand.Rand) error
}

func except(actions []action, names ...string) []action {
	return slices.DeleteFunc(actions, func(a action) bool { return slices.Contains(names, a.name) })
}

// perform deals out actions in shuffled rounds, so that a long run has each, until ctx ends.
func (a *auditor) perform(ctx context.Context, r *rand.Rand, actions []action) {
	for {
		for _, i := range r.Perm(len(actions)) {
			if !sleep(ctx, upTo(r, 3*time.Second)) {
				return
			}
			a.act(ctx, rand.New(rand.NewPCG(r.Uint64(), 0)), actions[i])
		}
	}
}

func (a *auditor) act(ctx context.Context, r *rand.Rand, action action) {
	began := a.now()
	err := action.do(ctx, r)
	a.t.Logf("%7.2f to %7.2f s: %s (error: %v)", began.Seconds(), a.now().Seconds(), action.name, err)
	if err == nil {
		a.mu.Lock()
		defer a.mu.Unlock()
		a.done[action.name]++
	}
}

// command runs the command line. Faults may make it fail.
func (a *auditor) command(ctx context.Context, args ...string) error {
	ctx, cancel := context.WithTimeout(ctx, 20*time.Second)
	defer cancel()
	if c := a.run(ctx, args...); c.Exit != 0 {
		return errors.New(c.String())
	}
	return nil
}

// nextGeneration is the command that makes a release with one more migration.
func (a *auditor) nextGeneration(flags ...string) []string {
	a.generation++
	return append([]string{"env", "set", fleet, fmt.Sprint("GENERATION=", a.generation), "BROKEN=false"}, flags...)
}

func (a *auditor) operations() []action {
	run := func(args ...string) func(context.Context, *rand.Rand) error {
		return func(ctx context.Context, _ *rand.Rand) error { return a.command(ctx, args...) }
	}
	return []action{
		{"migrate", func(ctx context.Context, _ *rand.Rand) error { return a.command(ctx, a.nextGeneration("--wait")...) }},
		{"migrate, not waiting", func(ctx context.Context, _ *rand.Rand) error { return a.command(ctx, a.nextGeneration()...) }},
		{"deploy to other hosts", run("deploy", fleet, a.program, "--replace-hosts", "--wait")},
		{"roll back", run("rollback", fleet, "--wait")},
		{"deploy to the preview", run(a.createPreview()...)},
		{"fail a migration", func(ctx context.Context, _ *rand.Rand) error {
			_ = a.command(ctx, a.nextGeneration("BROKEN=true", "--timeout", "3s")...) // It is meant to fail.
			return a.command(ctx, a.nextGeneration("--wait")...)
		}},
		a.drain(),
		{"resize", func(ctx context.Context, r *rand.Rand) error { return a.Rig.Apply(ctx, fleetFile(pick(r, 3, 4, 5, 6))) }},
	}
}

func (a *auditor) drain() action {
	return action{"drain", func(ctx context.Context, r *rand.Rand) error {
		host := fmt.Sprint("host-", 1+r.IntN(hosts))
		return errors.Join(a.command(ctx, "drain", host, "--wait"), a.command(context.WithoutCancel(ctx), "undrain", host))
	}}
}

func (a *auditor) faults() []action {
	role := func(role string) func(rig.Process) bool {
		return func(p rig.Process) bool { return p.Role == role && (role != "controller" || p.Leader) }
	}
	on := func(match func(rig.Process) bool, most int, harm func(context.Context, *rand.Rand, []rig.Process) error) func(context.Context, *rand.Rand) error {
		return func(ctx context.Context, r *rand.Rand) error {
			all, err := a.Rig.Processes(ctx)
			all = slices.DeleteFunc(all, func(p rig.Process) bool { return !match(p) || !a.owns(p) })
			if len(all) == 0 {
				return errors.Join(err, errors.New("no such process"))
			}
			r.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
			return harm(ctx, r, all[:min(most, len(all))])
		}
	}
	store := func(faults string) func(context.Context, *rand.Rand) error {
		return func(ctx context.Context, r *rand.Rand) error {
			err := a.setStoreFaults(faults)
			sleep(ctx, faultTime(r))
			return errors.Join(err, a.healStore())
		}
	}
	wipe := func(_ context.Context, _ *rand.Rand, nodes []rig.Process) error {
		return rig.KillAndWipe(a.Context(), nodes...)
	}
	const all = 1000
	onHost := func(p rig.Process) bool { return p.Host == "host-1" && (p.Role == "node" || p.Role == "supervisor") }
	actions := []action{
		{"wipe a node", on(role("node"), 1, wipe)},
		{"wipe every node", on(role("node"), all, wipe)},
		{"corrupt a node's disk", on(role("node"), 1, a.corrupt)},
		{"wipe a running node's disk", on(role("node"), 1, func(_ context.Context, _ *rand.Rand, nodes []rig.Process) error {
			return os.RemoveAll(nodes[0].Dir)
		})},
		{"pause two nodes", on(role("node"), 2, a.pause)},
		{"pause a host", on(onHost, all, a.pause)},
		{"pause a host and a gateway", on(func(p rig.Process) bool { return onHost(p) || p.Name == "gateway-1" }, all, a.pause)},
		{"lose answers behind a paused gateway", on(role("gateway"), 1, a.loseAnswers)},
		{"kill the relays", on(relays, all, a.kill)},
		{"pause the relays", on(relays, all, a.pause)},
		{"kill a relay", on(relays, 1, a.kill)},
		{"pause a relay", on(relays, 1, a.pause)},
		{"kill a host", on(onHost, all, a.kill)},
		{"kill everything", on(func(rig.Process) bool { return true }, all, a.kill)},
		{"store loses replies", store(`"lostReplyRate": 0.2, "errorRate": 0.1, "conflictRate": 0.1`)},
		{"store is late", store(`"lateWriteRate": 0.1, "lateReplyRate": 0.05, "lateBy": 4000000000, "longTail": true`)},
		{"store is away", store(`"outage": true`)},
	}
	for _, name := range []string{"node", "controller", "supervisor", "gateway", "store"} {
		actions = append(actions, action{"kill a " + name, on(role(name), 1, a.kill)}, action{"pause a " + name, on(role(name), 1, a.pause)})
	}
	return actions
}

func relays(p rig.Process) bool { return p.Relay }

// faultTime is often past a read lease, and sometimes past the time for which a gateway holds or retries a request.
func faultTime(r *rand.Rand) time.Duration {
	if r.IntN(8) == 0 {
		return 20*time.Second + upTo(r, 20*time.Second)
	}
	return upTo(r, 7*time.Second)
}

// owns guards against a listed pid that has died and gone to a stranger.
func (a *auditor) owns(p rig.Process) bool {
	command, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", p.PID))
	dir, _ := os.Readlink(fmt.Sprintf("/proc/%d/cwd", p.PID))
	return strings.Contains(string(command)+dir, a.Rig.Dir+"/")
}

func (a *auditor) signal(victims []rig.Process, signal syscall.Signal) {
	for _, p := range victims {
		if a.owns(p) {
			_ = p.Signal(signal) // It may have just ended.
		}
	}
}

func (a *auditor) pause(ctx context.Context, r *rand.Rand, victims []rig.Process) error {
	a.signal(victims, syscall.SIGSTOP)
	sleep(ctx, faultTime(r))
	a.signal(victims, syscall.SIGCONT)
	return nil
}

// loseAnswers kills the nodes between saving and answering, and keeps a gateway from retrying while their cells move on.
func (a *auditor) loseAnswers(ctx context.Context, r *rand.Rand, gateway []rig.Process) error {
	nodes, err := a.Rig.Nodes(ctx, fleet)
	if err != nil {
		return err
	}
	err = a.setStoreFaults(`"lateReplyRate": 1, "lateBy": 300000000`)
	sleep(ctx, time.Second)
	a.signal(gateway, syscall.SIGSTOP)
	a.signal(nodes, syscall.SIGKILL)
	return errors.Join(err, a.healStore(), a.pause(ctx, r, gateway))
}

func (a *auditor) kill(_ context.Context, _ *rand.Rand, victims []rig.Process) error {
	ctx, began := a.Context(), a.now()
	a.signal(victims, syscall.SIGKILL)
	for _, p := range victims {
		var n int
		if _, err := fmt.Sscanf(p.Name, "gateway-%d", &n); err != nil {
			continue
		}
		_ = p.AwaitExit(ctx)
		_, _ = rig.Poll(ctx, func() (bool, error) {
			conn, err := net.Dial("tcp", strings.TrimPrefix(a.gateways[n-1], "http://"))
			return err == nil && conn.Close() == nil, err
		}, func(up bool) bool { return up })
		a.mu.Lock()
		a.Kills[n-1] = append(a.Kills[n-1], span{began, a.now() + time.Second})
		a.mu.Unlock()
	}
	return ctx.Err()
}

// corrupt flips a byte in each of a node's files, and kills it.
func (a *auditor) corrupt(ctx context.Context, r *rand.Rand, nodes []rig.Process) error {
	_ = filepath.WalkDir(nodes[0].Dir, func(path string, entry fs.DirEntry, _ error) error {
		if f, err := os.OpenFile(path, os.O_RDWR, 0); err == nil {
			defer f.Close()
			if info, err := entry.Info(); err == nil && info.Mode().IsRegular() {
				b, at := []byte{0}, r.Int64N(info.Size()+1)
				_, _ = f.ReadAt(b, at)
				_, _ = f.WriteAt([]byte{^b[0]}, at)
			}
		}
		return nil
	})
	return a.kill(ctx, r, nodes)
}

func (a *auditor) healStore() error {
	_, err := rig.Poll(a.Context(), func() (bool, error) { return true, a.setStoreFaults(`"outage": false`) }, func(bool) bool { return true })
	return err
}

// setStoreFaults makes the call that internal/store/README.md describes, to the cluster's own store.
func (a *auditor) setStoreFaults(fields string) error {
	_, err := a.askStore(http.MethodPut, "/_sluice/faults", fmt.Sprintf(`{"latency": %d, %s}`, storeLatency, fields))
	return err
}
