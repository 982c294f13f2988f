package e2e

import (
	"fmt"
	"syscall"
	"testing"

	"sluice.dev/sluice/internal/bench/testcluster"
)

// A large cell keeps the restore under way for as long as the test needs.
func TestOnlyThePlansCellsAreHeldAndOnEveryNodeUntilTheEnd(t *testing.T) {
	t.Parallel()
	p := servePayments(t, testcluster.Program(t, paymentsApp, ""))
	p.pay("large", "bob", "1")
	p.pay("ann", "bob", "2")
	testcluster.Await(p.Cluster, func() (string, error) { return p.log("bob", "got"), nil }, func(got string) bool { return len(got) == len("1 2") })
	p.Run("cell", "exec", fleet, "large", "INSERT INTO log VALUES ('ballast', hex(zeroblob(10000000)))")
	then := atNextSecond()
	for _, cell := range []string{"large", "ann"} {
		p.Run("cell", "exec", fleet, cell, "INSERT INTO log VALUES ('sent', 'undone')")
	}
	p.Apply(fmt.Sprintf("name: %s\nnodes: 3\nenv: {CLOSED: %q}\nrollout: {watch: 0s, bytesPerSecond: 1MB}\n", fleet, p.closed))
	p.Run("fleet", "restore", fleet, then, "--yes")
	p.awaitLog("ann", "sent", "2")

	p.pay("ann", "held", "from-ann")
	p.pay("cat", "ann", "to-ann")
	free := ""
	othersGoOn := func(id string) {
		t.Helper()
		p.pay("cat", "dan", id)
		free += " " + id
		p.awaitLog("dan", "got", free[1:])
		p.awaitLog("held", "got", "")
		p.awaitLog("ann", "got", "")
	}
	othersGoOn("at-first")
	p.Run("env", "set", fleet, "ROUND=2", "--wait")
	othersGoOn("after-a-rollout")
	p.Must(p.AwaitProcess(leader).Signal(syscall.SIGKILL))
	for _, node := range p.AwaitProcesses(3, role("node")) {
		p.Must(node.Kill(p.Context()))
	}
	othersGoOn("after-the-loss-of-all")

	p.Run("fleet", "restore", fleet, "--cancel")
	p.awaitLog("held", "got", "from-ann")
	p.awaitLog("ann", "got", "to-ann")
}
