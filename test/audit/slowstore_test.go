package audit

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync"
	"syscall"
	"testing"
	"time"

	"sluice.dev/sluice/internal/bench/rig"
)

// The manual says how long a cell remembers a write that has no key: usually, and while the store is slow.
const (
	usualMemory = 45 * time.Second
	longMemory  = 135 * time.Second
)

func TestLateRetries(t *testing.T) {
	if *length <= shortLength {
		t.Skip("runs only with a longer -length")
	}
	for _, latency := range []time.Duration{2 * time.Second, 5 * time.Second} {
		t.Run(latency.String(), func(t *testing.T) { start(t, fleetFile(4)).retryLate(latency) })
	}
}

func (a *auditor) retryLate(latency time.Duration) {
	a.leeway = 2 * longMemory
	ctx, spawn, stop := a.clients()
	for i := range *cells {
		at := a.add(&cell{Fleet: fleet, Name: fmt.Sprint("cell-", i)})
		for gateway := range a.gateways {
			spawn(func(r *rand.Rand) { a.insist(ctx, at, r, gateway) })
		}
	}
	sleep(ctx, 5*time.Second)
	a.FaultsBegan = a.now()

	r := rand.New(rand.NewPCG(^*seed, 0))
	nodes := func() []rig.Process {
		return a.AwaitProcesses(1, func(p rig.Process) bool { return p.Role == "node" && a.owns(p) })
	}
	storeTakes := func(each, during time.Duration) {
		_, err := a.askStore(http.MethodPut, "/_sluice/faults", fmt.Sprintf(`{"latency": %d}`, each))
		a.Must(err)
		sleep(ctx, during)
	}
	strike := func(name string, signal syscall.Signal, victims ...rig.Process) {
		a.t.Logf("%7.2f s: %s", a.now().Seconds(), name)
		a.done[name]++
		a.signal(victims, signal)
	}
	const noticed = 25 * time.Second

	// The nodes die with writes saved and unanswered. Their cells age on a quick store, while one gateway cannot retry.
	gateway := a.AwaitProcess(func(p rig.Process) bool { return p.Name == "gateway-1" })
	for _, aged := range []time.Duration{10 * time.Second, usualMemory + 10*time.Second, longMemory} {
		storeTakes(latency, noticed+upTo(r, latency))
		doomed := nodes()
		strike("pause a gateway", syscall.SIGSTOP, gateway)
		strike("kill every node", syscall.SIGKILL, doomed...)
		storeTakes(storeLatency, aged)
		storeTakes(latency, noticed)
		a.signal([]rig.Process{gateway}, syscall.SIGCONT)
	}

	// Whole failovers on the slow store. The paused node wakes beside its successor.
	failover := 14 * latency
	strike("kill a node", syscall.SIGKILL, pick(r, nodes()...))
	sleep(ctx, failover)
	sleeper := pick(r, nodes()...)
	strike("pause a node", syscall.SIGSTOP, sleeper)
	sleep(ctx, failover)
	a.signal([]rig.Process{sleeper}, syscall.SIGCONT)
	sleep(ctx, noticed)
	strike("kill every node", syscall.SIGKILL, nodes()...)
	sleep(ctx, failover)

	a.Must(a.healStore())
	a.wantRecovered()
	stop()
	a.judge()
	a.wantLateAnswers()
}

// insist is probe for writes, half of which have a key. Those are repeated, through any gateway, until they are answered.
func (c *client) insist(ctx context.Context, at *cell, r *rand.Rand, gateway int) {
	var sent sync.WaitGroup
	for sleep(ctx, upTo(r, 2*time.Second)) {
		op := Op{Kind: pick(r, Read, Set, Transfer, Transfer), A: r.IntN(Accounts), B: r.IntN(Accounts)}
		k, body := c.begin(at, op, op.writes() && r.IntN(2) == 0)
		next := r.IntN(len(c.gateways))
		sent.Go(func() {
			for t := c.send(at, k, body, gateway, guise{}); !t.answered() && k.Keyed && sleep(ctx, 5*time.Second); {
				t = c.send(at, k, body, next, guise{})
			}
		})
	}
	sent.Wait()
}

// wantLateAnswers fails a run in which no write without a key was answered after its first 30 s, having taken effect before.
func (a *auditor) wantLateAnswers() {
	counts, latest := map[string]int{}, time.Duration(0)
	for _, at := range a.Cells {
		logged := newChecker(a.record, at, findings{}).logged
		for _, k := range at.Calls {
			e, took := logged[k.ID]
			for _, t := range k.Tries {
				if k.writes() {
					counts[fmt.Sprintf("keyed %v, status %d, in the log %v", k.Keyed, t.Status, took)]++
				}
				if after := t.End - time.UnixMilli(e.At).Sub(a.Began); took && !k.Keyed && t.answered() && after > 30*time.Second {
					counts["late answers"]++
					latest = max(latest, after)
				}
			}
		}
	}
	a.t.Logf("writes: %v; the latest answer came %v after its effect", counts, latest)
	if latest == 0 {
		a.t.Error("no write was answered late")
	}
}
