package e2e

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/bench/testcluster"
	"sluice.dev/sluice/internal/protocol/cluster"
	"sluice.dev/sluice/internal/store"
	"sluice.dev/sluice/internal/testkit"
)

// The fleet has over 2,000 ranges. A node that learnt their routes from leases alone would read one for every other letter, for long after the test's patience has ended.
func TestMailToNewCellsSoonReadsNoLeases(t *testing.T) {
	t.Parallel()
	program := testcluster.Program(t, "./test/e2e/testdata/dialects", "")
	c := testcluster.Start(t, rig.Options{})
	c.Apply("name: notes\nnodes: {min: 2, max: 32}")
	c.Apply("name: notes\nnodes: 2\nnoWarmCopies: true")
	c.Run("deploy", fleet, program, "--wait")
	counters := testkit.Must(store.NewClient(testkit.Must(cluster.ReadContext(c.Rig.Context)).Store))
	leaseReads := func() int64 {
		return testkit.Must(counters.Stats(c.Context())).Sum(store.Series{Op: store.Get, Kind: store.Leases}).Requests
	}
	first := leaseReads()
	reads, sent, inARow := first, 0, 0
	testcluster.Await(c, func() (int, error) {
		sent++
		answer := c.Do(post(fmt.Sprintf("/user/?to=group-%d", sent), "", http.Header{}))
		time.Sleep(50 * time.Millisecond) // This only bounds how many letters the test can send.
		if now := leaseReads(); now > reads || now == first || answer.Status >= 300 {
			reads, inARow = now, 0
		} else {
			inARow++
		}
		return inARow, nil
	}, func(lettersWithoutARead int) bool { return lettersWithoutARead >= 50 })
}
