package supervisor

import (
	"bufio"
	"debug/elf"
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"sluice.dev/sluice/internal/base/checked"
	"sluice.dev/sluice/internal/base/proc"
	"sluice.dev/sluice/internal/protocol/host"
	"sluice.dev/sluice/internal/supervisor/sandbox"
	"sluice.dev/sluice/internal/testkit"
)

func TestANodesLife(t *testing.T) {
	t.Setenv("SUPERVISORS_SECRET", "x")
	h := newHost(t, Config{MaxNodes: 1})
	order := h.startOrder("n1")
	order.Env = map[string]string{"COLOUR": "red"}
	p := h.start(order)
	if again := h.start(order); again != p || !strings.HasPrefix(p.Node.Addr, "localhost:") {
		t.Errorf("started %+v, and then %+v", p, again)
	}
	if env := testkit.Must(tell(p, "env")); !strings.Contains(env, "COLOUR=red") || strings.Contains(env, "SECRET") {
		t.Errorf("the node's environment is %s", env)
	}
	remove := host.NodeOrder{Order: h.order, Node: "n1"}
	wantStatus(t, "a node too many", failure(h.Start(t.Context(), h.startOrder("n2"))), http.StatusUnprocessableEntity)
	wantStatus(t, "a name that is a path", failure(h.Start(t.Context(), h.startOrder("../n"))), http.StatusBadRequest)
	wantStatus(t, "removing a running node", h.Remove(t.Context(), remove), http.StatusPreconditionFailed)

	testkit.Must(tell(p, "print one\ntwo"))
	followed := bufio.NewReader(testkit.Must(host.Logs(t.Context(), client, h.addr, notesID, host.LogQuery{Node: "n1", Lines: 1, Follow: true})))
	testkit.Must(tell(p, "print three"))
	_, _ = tell(p, "exit ...")
	if got := string(testkit.Must(io.ReadAll(followed))); got != "two\nthree\n" {
		t.Errorf("followed %q", got)
	}
	if p = h.awaitExit("n1"); p.Exit != "exit status 3" || p.Killed {
		t.Errorf("the exit is reported as %+v", p)
	}

	if err := h.Remove(t.Context(), remove); err != nil {
		t.Fatal(err)
	}
	h.restart(func() {})
	if listed, _ := h.process("n1"); listed.PID != 0 || failure(os.Stat(p.Dir)) == nil {
		t.Errorf("a removed node is still there: %+v", listed)
	}
	wantStatus(t, "a late order to start it", failure(h.Start(t.Context(), order)), http.StatusGone)
	if got := h.log(host.LogQuery{Node: "n1"}); got != "one\ntwo\nthree\n" {
		t.Errorf("the removed node's log is %q", got)
	}
	if err := h.Remove(t.Context(), host.NodeOrder{Order: h.order, Purge: notesID}); err != nil {
		t.Fatal(err)
	}
	wantStatus(t, "a purged log", failure(host.Logs(t.Context(), client, h.addr, notesID, host.LogQuery{Node: "n1"})), http.StatusNotFound)
}

func TestARestartedSupervisorReportsOnlyCertainExits(t *testing.T) {
	h := newHost(t, Config{})
	edit := func(change func(*saved)) func(host.Process) {
		return func(p host.Process) {
			path := home(filepath.Dir(p.Dir)).saved()
			record := testkit.Must(checked.ReadFile[saved](path))
			change(&record)
			if err := checked.WriteFile(path, record, false); err != nil {
				t.Fatal(err)
			}
		}
	}
	cases := map[string]struct {
		meanwhile func(host.Process)
		want      string
	}{
		"untouched":       {func(host.Process) {}, "running"},
		"paused":          {func(p host.Process) { _ = syscall.Kill(p.PID, syscall.SIGSTOP) }, "running"},
		"died":            {func(p host.Process) { end(testkit.Must(proc.Identify(p.PID))) }, "exited"},
		"pid-reused":      {edit(func(s *saved) { s.ID.Started-- }), "exited"},
		"rebooted":        {edit(func(s *saved) { s.ID.Boot = "earlier" }), "exited"},
		"other-namespace": {edit(func(s *saved) { s.ID.Namespace = "pid:[1]" }), "unknown"},
		"copied-disk":     {edit(func(s *saved) { s.Host, s.ID.Boot = "other", "its own" }), "unknown"},
		"torn-record":     {func(p host.Process) { _ = os.Truncate(home(filepath.Dir(p.Dir)).saved(), 20) }, "unknown"},
	}
	started := map[string]host.Process{}
	for name := range cases {
		started[name] = h.start(h.startOrder(name))
		testkit.Must(tell(started[name], "env"))
	}
	h.restart(func() {
		for name, c := range cases {
			c.meanwhile(started[name])
		}
	})
	for name, c := range cases {
		if c.want == "exited" {
			h.awaitExit(name)
		}
		got := "running"
		if p, _ := h.process(name); p.PID == 0 {
			got = "unknown"
		} else if p.Exited {
			got = "exited"
		}
		if got != c.want {
			t.Errorf("%s is %s, want %s", name, got, c.want)
		}
		if err := h.Kill(t.Context(), host.NodeOrder{Order: h.order, Node: name}); err != nil {
			t.Error(err)
		}
	}
	if p, _ := h.process("paused"); !p.Exited || !p.Killed {
		t.Errorf("after Kill, a node that was found again is %+v", p)
	}
	for tries := 0; ; tries++ {
		if _, err := tell(started["torn-record"], "env"); err != nil {
			break
		} else if tries == 500 {
			t.Fatal("a node whose record is lost runs on")
		}
		time.Sleep(10 * time.Millisecond)
	}
	if _, err := tell(started["pid-reused"], "env"); err != nil {
		t.Errorf("Kill hit a stranger that has a dead node's PID: %v", err)
	}
}

func TestARestartedSupervisorTellsAnExitFromAKill(t *testing.T) {
	h := newHost(t, Config{})
	quitter, victim := h.start(h.startOrder("quitter")), h.start(h.startOrder("victim"))
	testkit.Must(tell(quitter, "env"))
	testkit.Must(tell(victim, "env"))
	h.restart(func() {})
	_, _ = tell(quitter, "exit ...") // It gives no answer.
	if p := h.awaitExit("quitter"); p.Exit != "exit status 3" || p.Killed {
		t.Errorf("after its own exit: %+v", p)
	}
	end(testkit.Must(proc.Identify(victim.PID)))
	if p := h.awaitExit("victim"); !p.Killed {
		t.Errorf("after a kill: %+v", p)
	}
}

func TestAnExitWithNoSupervisorIsToldFromAKill(t *testing.T) {
	h := newHost(t, Config{})
	quitter, victim := h.start(h.startOrder("quitter")), h.start(h.startOrder("victim"))
	testkit.Must(tell(quitter, "env"))
	testkit.Must(tell(victim, "env"))
	h.restart(func() {
		_, _ = tell(quitter, "exit ...") // It gives no answer.
		end(testkit.Must(proc.Identify(victim.PID)))
		for _, pid := range []int{quitter.PID, victim.PID} {
			for _, err := proc.ReadStat(pid); err == nil && t.Context().Err() == nil; _, err = proc.ReadStat(pid) {
				time.Sleep(time.Millisecond) // Once it is reaped, the kernel has no status.
			}
		}
	})
	if p := h.awaitExit("quitter"); p.Exit != "exit status 3" || p.Killed || p.Witnessed {
		t.Errorf("after its own exit: %+v", p)
	}
	if p := h.awaitExit("victim"); !p.Killed {
		t.Errorf("after a kill: %+v", p)
	}
}

func TestNodesOutliveTheirParent(t *testing.T) {
	h := newHost(t, Config{})
	first := h.start(h.startOrder("n1"))
	end(testkit.Must(proc.Identify(testkit.Must(proc.ReadStat(first.PID)).Parent)))
	testkit.Must(tell(h.start(h.startOrder("n2")), "env"))
	testkit.Must(tell(first, "env"))
	end(testkit.Must(proc.Identify(first.PID)))
	if p := h.awaitExit("n1"); !p.Killed {
		t.Errorf("after a kill: %+v", p)
	}
}

func TestStaleAndMisdirectedOrdersAreRefusedAcrossRestarts(t *testing.T) {
	h := newHost(t, Config{})
	h.start(h.startOrder("n1"))
	h.restart(func() {})
	for order, status := range map[host.Order]int{
		{LeaderEpoch: 4, Target: "host"}: http.StatusConflict, {LeaderEpoch: 6, Target: "other"}: http.StatusMisdirectedRequest,
	} {
		start := h.startOrder("n2")
		start.Order = order
		wantStatus(t, "start", failure(h.Start(t.Context(), start)), status)
		wantStatus(t, "kill", h.Kill(t.Context(), host.NodeOrder{Order: order, Node: "n1"}), status)
	}
	if p, _ := h.process("n1"); p.Exited {
		t.Error("a refused order had an effect")
	}
	if _, err := Open(h.config); err == nil {
		t.Error("two supervisors share a directory")
	}
}

func TestAProgramThatCannotRunIsAnExit(t *testing.T) {
	text := pack([]byte("not a program"))
	h := newHost(t, Config{Bucket: storeWith(text)})
	order := h.startOrder("n1")
	order.Digest = text.digest
	if p := h.start(order); !p.Exited || p.Killed || !strings.Contains(p.Exit, "exec format") {
		t.Errorf("got %+v", p)
	}
}

func TestLogsAreBounded(t *testing.T) {
	h := newHost(t, Config{})
	p := h.start(h.startOrder("n1"))
	testkit.Must(tell(p, "flood"))
	testkit.Must(tell(p, "print last"))
	path := home(filepath.Dir(p.Dir)).log()
	for deadline := time.Now().Add(30 * time.Second); testkit.Must(os.Stat(path)).Sys().(*syscall.Stat_t).Blocks*512 > 2*keptLogBytes; time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the log was not trimmed")
		}
	}
	testkit.Must(tell(p, "print after"))
	if log := h.log(host.LogQuery{Node: "n1"}); len(log) > keptLogBytes || strings.Contains(log, "\x00") || !strings.HasSuffix(log, "after\n") {
		t.Errorf("the log has %d bytes, and begins with %.40q", len(log), log)
	}
}

func TestRetention(t *testing.T) {
	now := time.Now()
	entries := []cached{
		{"over budget", 1, now.Add(-3 * time.Hour)}, {"fits", 5, now.Add(-2 * time.Hour)},
		{"young", 5, now}, {"old", 0, now.Add(-48 * time.Hour)},
	}
	if got := (retention{time.Hour, 24 * time.Hour, 10}).expired(entries, now); !slices.Equal(got, []string{"over budget", "old"}) {
		t.Errorf("expired %q", got)
	}
}

func greeter(t *testing.T) string {
	listener := testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
	t.Cleanup(func() { listener.Close() })
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			_, _ = io.WriteString(conn, "hello")
			conn.Close()
		}
	}()
	return listener.Addr().String()
}

func TestAConfinedNodeReachesOnlyTheStoreAndKeepsToItsLimits(t *testing.T) {
	if err := sandbox.Check(); err != nil {
		t.Skip("this machine cannot confine: ", err)
	}
	h, store, other := newHost(t, Config{}), greeter(t), greeter(t)
	start := func(name string) host.Process {
		order := h.startOrder(name)
		order.Confined, order.Config.Store.Endpoints = true, []string{"http://" + store}
		if name == "threads" {
			order.Config.Limits.MemoryBytes = 1 << 30
		}
		return h.start(order)
	}
	p := start("dialer")
	for range 2 {
		if got, err := tell(p, "dial "+store); got != "hello" {
			t.Errorf("dialling the store: %q, %v\n%s", got, err, h.log(host.LogQuery{Node: "dialer"}))
		}
		if got, err := tell(p, "dial "+other); err == nil || !strings.Contains(err.Error(), "only to the store") {
			t.Errorf("dialling another server: %q, %v", got, err)
		}
		h.restart(func() {})
	}
	for what, reason := range map[string]string{"memory": "of memory", "threads": "threads", "disk": "of disk", "deleted-files": "of disk"} {
		_, err := tell(start(what), what)
		if p := h.awaitExit(what); !strings.Contains(p.Exit, reason) || p.Killed {
			t.Errorf("a node that hogs %s ended as %+v: %v\n%s", what, p, err, h.log(host.LogQuery{Node: what, Lines: 20}))
		}
	}
}

func TestAHostThatDoesNotConfineSaysWhy(t *testing.T) {
	h := newHost(t, Config{NoPreviews: true})
	order := h.startOrder("n1")
	order.Confined = true
	_, err := h.Start(t.Context(), order)
	wantStatus(t, "start", err, http.StatusUnprocessableEntity)
	state := testkit.Must(h.Watch(t.Context(), host.WatchOrder{Order: h.order}))
	if state.CannotConfine == "" || !strings.Contains(err.Error(), state.CannotConfine) || len(state.Processes) > 0 {
		t.Errorf("refused with %q, in state %+v", err, state)
	}
}

func TestAnotherVersionsDirectoryIsRefusedAndItsNodesRunOn(t *testing.T) {
	h := newHost(t, Config{})
	p := h.start(h.startOrder("n1"))
	testkit.Must(tell(p, "env"))
	h.restart(func() {
		at := home(filepath.Dir(p.Dir))
		ours := testkit.Must(checked.ReadFile[saved](at.saved()))
		theirs := ours
		theirs.Format++
		if err := at.save(theirs); err != nil {
			t.Fatal(err)
		}
		if _, err := Open(h.config); !errors.Is(err, errOtherFormat) {
			t.Fatalf("opening it gave %v", err)
		}
		if err := at.save(ours); err != nil {
			t.Fatal(err)
		}
	})
	testkit.Must(tell(p, "env"))
	if found, _ := h.process("n1"); found != p {
		t.Errorf("the node was %+v, and is now %+v", p, found)
	}
}

func TestAProgramForAnotherProcessorIsExplained(t *testing.T) {
	content := testkit.Must(os.ReadFile(testkit.Must(os.Executable())))
	content[18] = byte(elf.EM_VAX) // The header's e_machine, in little-endian order.
	foreign := pack(content)
	h := newHost(t, Config{Bucket: storeWith(foreign)})
	order := h.startOrder("n1")
	order.Digest = foreign.digest
	if p := h.start(order); !p.Exited || p.Killed || !strings.Contains(p.Exit, "GOARCH="+runtime.GOARCH) {
		t.Errorf("the node is %+v", p)
	}
}

func TestAKillCanLeaveTheStacksInTheLog(t *testing.T) {
	h := newHost(t, Config{})
	for name, paused := range map[string]bool{"running": false, "paused": true} {
		p := h.start(h.startOrder(name))
		testkit.Must(tell(p, "env"))
		if paused {
			_ = syscall.Kill(p.PID, syscall.SIGSTOP)
		}
		if err := h.Kill(t.Context(), host.NodeOrder{Order: h.order, Node: name, Stacks: true}); err != nil {
			t.Fatal(err)
		}
		if p, _ := h.process(name); !p.Exited {
			t.Errorf("the %s node is %+v", name, p)
		}
	}
	if log := h.log(host.LogQuery{Node: "running"}); !strings.Contains(log, "supervisor.TestMain") {
		t.Errorf("the log is\n%s", log)
	}
}
