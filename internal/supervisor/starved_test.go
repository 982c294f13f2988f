//go:build linux

package supervisor

import (
	"os/exec"
	"testing"
	"time"

	"sluice.dev/sluice/internal/base/proc"
	"sluice.dev/sluice/internal/protocol/host"
)

func TestOnlyANodeThatWantsACoreIsStarved(t *testing.T) {
	run := func(args ...string) int {
		cmd := exec.CommandContext(t.Context(), args[0], args[1:]...)
		if err := cmd.Start(); err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = cmd.Wait() })
		return cmd.Process.Pid
	}
	spins, hangs := run("sh", "-c", "while :; do :; done"), run("sleep", "600")
	for began := time.Now(); proc.WantsCore(hangs); time.Sleep(time.Millisecond) {
		if time.Since(began) > time.Minute {
			t.Fatal("a process that sleeps wants a core")
		}
	}
	guest := func(of string) []proc.Resident {
		return []proc.Resident{{ID: proc.ID{PID: spins}, Dir: "/h/nodes/" + of + "/data/guests/work"}}
	}
	for name, c := range map[string]struct {
		pid        int
		residents  []proc.Resident
		lived, had time.Duration
		want       time.Duration
	}{
		"it has a core":           {spins, nil, 0, time.Second, 0},
		"it has a tenth of one":   {spins, nil, 0, 100 * time.Millisecond, 900 * time.Millisecond},
		"it hangs":                {hangs, nil, 0, 0, 0},
		"its guest has a tenth":   {hangs, guest("n"), 0, 100 * time.Millisecond, 900 * time.Millisecond},
		"another's guest has":     {hangs, guest("other"), 0, 100 * time.Millisecond, 0},
		"it has long been living": {spins, nil, followedFor, 0, 0},
	} {
		n := &node{saved: saved{Process: host.Process{PID: c.pid}}, lived: c.lived}
		n.Node.Name = "n"
		s, now := &Supervisor{nodes: map[string]*node{"n": n}}, time.Now()
		s.noteStarved(processorSample{at: now, own: map[int]time.Duration{spins: 0, hangs: 0}},
			processorSample{at: now.Add(time.Second), own: map[int]time.Duration{spins: c.had}}, c.residents)
		if got := time.Duration(n.starved.Load()); got != c.want {
			t.Errorf("if %s, it was starved for %s of a second", name, got)
		}
	}
}
