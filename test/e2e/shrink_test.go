package e2e

import (
	"fmt"
	"net/http"
	"testing"

	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/bench/testcluster"
)

func TestAnIdleFleetOfAHeavyProgramShrinksOnceItsTasksHaveEnded(t *testing.T) {
	program := testcluster.Program(t, "./test/e2e/testdata/heavy", "")
	c := testcluster.Start(t, rig.Options{Hosts: 1})
	const file = "name: notes\nnodes: {min: %d, max: 3}\nrollout: {watch: 0s}\nautoscale: {shrinkAfter: 2s}\nlimits: {memory: 256MiB, body: 1MiB, grace: 1s}"
	c.Apply(fmt.Sprintf(file, 2))
	c.Run("deploy", fleet, program, "--wait")
	const tasks = 20
	for i := range tasks {
		wantAnswer(t, c, post(fmt.Sprintf("/c%d/", i), "", nil), http.StatusOK, "")
	}
	c.Apply(fmt.Sprintf(file, 1))
	if status := c.Await(fleet, func(s rig.Status) bool { return s.Nodes != 2 }); status.Nodes != 1 {
		t.Fatalf("the idle fleet went from 2 nodes to %d", status.Nodes)
	}
	for i := range tasks {
		outcome := testcluster.Await(c, func() (string, error) {
			return c.Do(testcluster.Request{Fleet: fleet, Method: http.MethodGet, Path: fmt.Sprintf("/c%d/", i)}).Body, nil
		}, func(outcome string) bool { return outcome != "" })
		if outcome != "failure: <nil>" {
			t.Errorf("task %d ended with %s", i, outcome)
		}
	}
}
