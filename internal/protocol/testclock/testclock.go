// Package testclock is how the test kits move an app's time. See journal/time-in-tests.md.
//
// A file has the milliseconds by which the fleet's timers are ahead of the cluster's clock. The node that holds the cells changes it.
// The next node reads it as it starts, and a guest whenever the app asks for the time. Only a node that is given such a file takes the order.
package testclock

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"os"
	"strconv"
	"time"

	"sluice.dev/sluice/internal/base/atomicfile"
	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/rpc"
)

const (
	// Env names the file, for a supervisor, its nodes and their guests.
	Env = "SLUICE_TEST_CLOCK"
	// Most is how far ahead the timers can be.
	Most = 100 * 365 * 24 * time.Hour
	// Patience is how long the clock waits for work that is under way.
	Patience = 30 * time.Second

	advancePath = "/test/advance"
)

// Named returns a node's environment with the name of the file, if there is one.
func Named(env map[string]string, file string) map[string]string {
	if file == "" {
		return env
	}
	named := map[string]string{Env: file}
	maps.Copy(named, env)
	return named
}

// Read returns what the file says.
func Read(file string) (time.Duration, error) {
	text, err := os.ReadFile(file)
	if err != nil {
		return 0, err
	}
	millis, err := strconv.ParseInt(string(text), 10, 64)
	return time.Duration(millis) * time.Millisecond, err
}

// Write sets the file.
func Write(file string, ahead time.Duration) error {
	return atomicfile.Write(file, strconv.AppendInt(nil, ahead.Milliseconds(), 10), false)
}

// Mount serves Advance.
func Mount(mux *http.ServeMux, advance func(ctx context.Context, millis int64) error) {
	rpc.HandleCommand(mux, advancePath, advance)
}

// Advance has the node at addr move the clock, once it is alone. A node that it has replaced goes on while it has tasks, and their results come first.
func Advance(ctx context.Context, client *rpc.Client, addr string, millis int64, alone func() bool) error {
	for began := time.Now(); !alone(); {
		if time.Since(began) > Patience {
			return fmt.Errorf("the clock cannot advance: after %s, the node from before a deploy still has a task, a step or a detached request", Patience)
		}
		if err := clock.Sleep(ctx, clock.System(), 5*time.Millisecond); err != nil {
			return err
		}
	}
	return rpc.Command(ctx, client, addr, advancePath, millis)
}
