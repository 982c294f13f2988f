package e2e

import (
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/bench/testcluster"
	"sluice.dev/sluice/internal/testkit/browser"
)

const till = "./test/e2e/testdata/till"

// The app's answers have no noise, so any sample of a route shows its difference.
func TestADifferenceWaitsForAPerson(t *testing.T) {
	t.Parallel()
	testcluster.SkipIfShort(t)
	v1, v2 := testcluster.Program(t, till, ""), testcluster.Program(t, till, "-X main.version=v2")
	c := testcluster.Start(t, rig.Options{})
	c.Apply("name: notes\nnodes: 2\nrollout: {watch: 0s, rehearse: 8s, compare: hold}\n")
	c.Run("deploy", fleet, v1, "--wait")

	var client sync.WaitGroup
	var over atomic.Bool
	var rounds, nulls atomic.Int64
	defer client.Wait()
	defer over.Store(true)
	client.Go(func() {
		for ; !over.Load(); time.Sleep(20 * time.Millisecond) {
			cell := fmt.Sprint("/till-", rounds.Add(1)%20)
			if c.Do(get(cell + "/profile")); strings.Contains(c.Do(get(cell+"/cart")).Body, "null") {
				nulls.Add(1)
			}
		}
	})
	testcluster.Await(c, func() (int64, error) { return rounds.Load(), nil }, func(n int64) bool { return n > 20 })

	wantShown := func(output string, words ...string) {
		t.Helper()
		for _, want := range words {
			if !strings.Contains(strings.Join(strings.Fields(output), " "), want) || strings.Contains(output, "private-") {
				t.Fatalf("want %q, and no user's value, in:\n%s", want, output)
			}
		}
	}
	differs := func(args ...string) (stdout, stderr string) {
		t.Helper()
		out, err := c.Rig.Run(c.Context(), args...)
		exit, _ := errors.AsType[*rig.ExitError](err)
		if exit == nil || exit.Code != 1 {
			t.Fatalf("%q printed %s, and ended with %v", args, out, err)
		}
		return string(out), exit.Stderr
	}
	const cart = "GET /cart body.lines type a list null"
	stdout, stderr := differs("deploy", fleet, v2, "--dry-run")
	wantShown(stdout+stderr, cart, "--accept-report ")

	stdout, stderr = differs("deploy", fleet, v2, "--wait", "--json", "--accept", "GET /profile")
	wantShown(stdout+stderr, cart, "sluice rollout accept notes --if-release 2")
	var result struct{ Ending, Phase string }
	if c.Must(json.Unmarshal([]byte(stdout), &result)); result.Ending != "differs" || result.Phase != "Paused" {
		t.Fatalf("the deploy printed %s", stdout)
	}

	// A leader that is killed may lose its last events, though never those of orders.
	wantShown(c.Run("events", fleet), "release 2 waits for a person", `deploy --accept "GET /profile"`)
	first := c.AwaitProcess(leader)
	c.Must(syscall.Kill(first.PID, syscall.SIGKILL))
	c.AwaitProcess(func(p rig.Process) bool { return p.Leader && p.PID != first.PID })
	c.Await(fleet, func(s rig.Status) bool { return s.Phase == "Paused" && s.Nodes == 2 })
	wantShown(c.Run("status", fleet), "release 2 Paused, 0% moved", cart)
	wantShown(c.Run("events", fleet), `deploy --accept "GET /profile"`)
	if nulls.Load() > 0 {
		t.Fatal("users have met the release")
	}

	wantShown(c.Run("rollout", "accept", fleet), "accepted the differences of release 2", cart)
	c.Await(fleet, rig.Status.Ready)
	wantShown(c.Do(get("/till-1/cart")).Body, `"lines":null`)

	c.Run("env", "set", fleet, "TIER=private-gold", "--accept", "GET /profile", "--wait")
	wantShown(c.Run("rollout", "status", fleet), "release 3 Ready", "GET /profile body.tier value")
	c.Run("rollback", fleet, "--to", "1", "--wait")
	wantShown(c.Run("events", fleet), "rollout accept", `env set TIER --accept "GET /profile"`)
}

func TestAQuietFleetsDifferenceIsAcceptedInABrowser(t *testing.T) {
	t.Parallel()
	testcluster.SkipIfShort(t)
	v1, v2 := testcluster.Program(t, till, ""), testcluster.Program(t, till, "-X main.version=v2")
	c := testcluster.Start(t, rig.Options{})
	b := browser.Start(t)
	c.Apply("name: notes\nrollout: {watch: 0s, rehearse: 8s}\n")
	c.Run("deploy", fleet, v1, "--wait")
	c.Do(get("/ada/cart"))
	b.Open(strings.TrimSpace(c.Run("dashboard")))
	c.Run("deploy", fleet, v2)

	b.AwaitText("#differences b", "Release 2 differs from release 1")
	for _, text := range []string{"GET /cart", "body.lines", "a list", "No cell moves"} {
		b.AwaitText("#differences", text)
	}
	if page, cart := b.Evaluate("document.body.innerText"), c.Do(get("/ada/cart")).Body; strings.Contains(string(page), "private-") || !strings.Contains(cart, "private-line") {
		t.Fatalf("the cart is %s, and the page reads %s", cart, page)
	}
	b.Click("#accept")
	b.Click("#yes")
	b.AwaitText("#title", "Every cell is on release 2")
	if cart := c.Do(get("/ada/cart")).Body; !strings.Contains(cart, `"lines":null`) {
		t.Errorf("the cart is %s", cart)
	}
}
