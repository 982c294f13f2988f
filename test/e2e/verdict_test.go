package e2e

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/bench/testcluster"
)

// Half of the traffic goes to a cell that always fails. The release passes its checks, and goes wrong after its last step.
func TestAVerdictAfterTheLastStep(t *testing.T) {
	t.Parallel()
	// The secret shares a word with the requests, and has spaces that a node joins.
	const password = "sk-live-4f9a01c7"
	const secret = "user=ada  password=" + password
	var checked atomic.Int64
	check := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { checked.Add(1) }))
	defer check.Close()
	c, trigger := testcluster.Start(t, rig.Options{}), filepath.Join(t.TempDir(), "trigger")
	c.Apply(fmt.Sprintf("name: %s\nnodes: 2\nenv: {TRIGGER: %q}\nrollout: {watch: 2s, checks: [%q]}\n", fleet, trigger, check.URL))
	set := c.Rig.Command(c.Context(), "secret", "set", fleet, "KEY")
	set.Stdin = strings.NewReader(secret)
	c.Must(set.Run())
	c.Run("deploy", fleet, testcluster.Program(t, "./test/e2e/testdata/fickle", ""), "--wait")
	next := testcluster.Program(t, "./test/e2e/testdata/fickle", "-X main.version=v2")

	var clients sync.WaitGroup
	var over atomic.Bool
	var rounds atomic.Int64
	defer clients.Wait()
	defer over.Store(true)
	for range 4 {
		clients.Go(func() {
			for ; !over.Load(); time.Sleep(10 * time.Millisecond) {
				c.Do(get("/broken/orders/1"))
				c.Do(get(fmt.Sprint("/shop-", rounds.Add(1)%200, "/orders/1?user=ada")))
			}
		})
	}
	testcluster.Await(c, func() (int64, error) { return rounds.Load(), nil }, func(n int64) bool { return n > 400 })
	c.Run("deploy", fleet, next, "--wait", "--rollback-on-failure")
	if status := c.Run("status", fleet); !strings.Contains(status, "still being judged") || checked.Load() == 0 {
		t.Errorf("the check was asked %d times, and the status is\n%s", checked.Load(), status)
	}

	c.Must(os.WriteFile(trigger, nil, 0o600))
	c.Await(fleet, func(s rig.Status) bool { return s.Release == 3 && s.Phase == "Ready" })
	for _, said := range []string{c.Run("rollout", "history", fleet), c.Run("events", fleet)} {
		for _, want := range []string{"errors: ", "requests to GET /orders/{id}", `such as "shop-`, "logged: a handler panicked at main.go:", ": the key [secret] was refused for …"} {
			if !strings.Contains(said, want) || strings.Contains(said, password) || strings.Contains(said, `"broken"`) {
				t.Errorf("want %q, and neither the secret nor the cell that always failed, in\n%s", want, said)
			}
		}
	}
	t.Log(c.Run("rollout", "history", fleet))
}
