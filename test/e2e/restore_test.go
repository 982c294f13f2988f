package e2e

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/coder/websocket"

	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/bench/testcluster"
)

type restoreStatus struct {
	Number, Restored int
	Ended            string
}

func awaitRestore(c *testcluster.Cluster, done func(restoreStatus) bool) restoreStatus {
	return testcluster.Await(c, func() (restoreStatus, error) {
		var status struct{ Restore restoreStatus }
		err := json.Unmarshal([]byte(c.Run("status", fleet, "--json")), &status)
		return status.Restore, err
	}, done)
}

// The byte budget holds the restore up for as long as the test needs.
func TestARestoreOutlastsItsCommandAndItsCluster(t *testing.T) {
	t.Parallel()
	const count, file = 12, "name: notes\nnodes: 2\nrollout: {watch: 0s, bytesPerSecond: %s}"
	c, text := testcluster.Start(t, rig.Options{}), strings.Repeat("good ", 200_000)
	each := func(f func(path string)) {
		for cell := range count {
			f(fmt.Sprintf("/cell-%d/notes", cell))
		}
	}
	c.ServeNotes(2)
	each(func(path string) { wantAnswer(t, c, post(path, text, nil), http.StatusCreated, "") })
	c.Run("deploy", fleet, testcluster.Program(t, "./examples/notes", rig.Notes{Version: "v2", Fault: "blank"}.LinkerFlags()), "--wait")
	each(func(path string) { wantAnswer(t, c, get(path), http.StatusOK, `"text":""`) })
	c.Run("rollback", fleet, "--wait")
	c.Apply(fmt.Sprintf(file, "64KiB"))

	restore := []string{"fleet", "restore", fleet, "--before-release", "2", "--yes", "--wait"}
	ctx, lose := context.WithCancel(c.Context())
	lost := make(chan error)
	go func() {
		_, err := c.Rig.Run(ctx, restore...)
		lost <- err
	}()
	awaitRestore(c, func(r restoreStatus) bool { return r.Number == 1 })
	if lose(); <-lost == nil {
		t.Fatal("the restore ended before its command was lost")
	}
	// A note that is added to a cell once it has been restored must stay.
	early := testcluster.Await(c, func() (paths []string, _ error) {
		each(func(path string) {
			if strings.Contains(c.Do(get(path)).Body, "good") {
				paths = append(paths, path)
			}
		})
		return paths, nil
	}, func(paths []string) bool { return len(paths) > 0 })
	for _, path := range early {
		wantAnswer(t, c, post(path, "later", nil), http.StatusCreated, `"seq":2`)
	}
	c.Restart()
	c.Run(restore[:len(restore)-1]...)
	c.Apply(fmt.Sprintf(file, "1GB"))
	if r := awaitRestore(c, func(r restoreStatus) bool { return r.Ended != "" }); r.Number != 1 || r.Restored != count {
		t.Errorf("the restore ended as %+v", r)
	}
	each(func(path string) { wantAnswer(t, c, get(path), http.StatusOK, text) })
	for _, path := range early {
		wantAnswer(t, c, get(path+"?after=1"), http.StatusOK, "later")
	}

	socket, _, err := websocket.Dial(c.Context(), "ws://"+c.Rig.Gateway+"/cell-0/live?after=9", &websocket.DialOptions{Host: fleet + ".localhost"}) //nolint:bodyclose // The socket owns it.
	c.Must(err)
	t.Cleanup(func() { _ = socket.CloseNow() })
	since := nextSecond()
	wantAnswer(t, c, post("/cell-0/notes", "undone", nil), http.StatusCreated, "")
	c.Run("cell", "restore", fleet, "cell-0", "--at", since)
	if _, _, err := socket.Read(c.Context()); websocket.CloseStatus(err) != websocket.StatusTryAgainLater {
		t.Errorf("a socket to a restored cell got %v", err)
	}

	each(func(path string) { wantAnswer(t, c, post(path, "undone", nil), http.StatusCreated, "") })
	c.Apply(fmt.Sprintf(file, "64KiB"))
	wantRefusal(t, c, "timed out after 1s, and the work goes on", "fleet", "restore", fleet, "--at", since, "--resume", "2", "--yes", "--timeout", "1s")
	wantRefusal(t, c, "is under way", "fleet", "restore", fleet, "--before-release", "3", "--yes")
	c.Run("fleet", "restore", fleet, "--cancel")
	c.Run("fleet", "restore", fleet, "--before-release", "3", "--yes")
}
