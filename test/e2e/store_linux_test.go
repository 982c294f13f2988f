package e2e

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/bench/testcluster"
	"sluice.dev/sluice/internal/protocol/cluster"
)

// exchange swaps two directories.
func exchange(c *testcluster.Cluster, a, b string) {
	c.Must(os.Rename(a, a+".moving"))
	c.Must(os.Rename(b, a))
	c.Must(os.Rename(a+".moving", b))
}

func TestStoreComesBackEmpty(t *testing.T) {
	c, load := loadedFleet(t)
	store, other := c.AwaitProcess(role("store")), filepath.Join(c.Rig.Dir, "other-disk")
	c.Must(os.Mkdir(other, 0o700))
	changeDisk := func() {
		c.Must(store.Signal(syscall.SIGSTOP))
		exchange(c, store.Dir, other)
		c.Must(store.Kill(c.Context()))
	}
	changeDisk()

	// This is longer than a lease, so any fencing would have happened.
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	for ctx.Err() == nil {
		r, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+c.Rig.Gateway+"/new/notes", strings.NewReader("into the void"))
		c.Must(err)
		r.Host = fleet + ".localhost"
		if answer, err := http.DefaultClient.Do(r); err == nil {
			if answer.Body.Close(); answer.StatusCode < http.StatusInternalServerError {
				t.Fatalf("a write to an empty store got %s", answer.Status)
			}
		}
	}
	if logged, _ := os.ReadFile(filepath.Join(c.Rig.Dir, "logs", store.Name+".log")); !strings.Contains(string(logged), "refusing every request") {
		t.Errorf("the store's log does not say what is wrong:\n%s", logged)
	}

	// With the controllers refusing to run, nothing lists the new store process.
	store = rig.Process{Role: store.Role, Name: store.Name, Dir: store.Dir, PID: holderOf(c, store.Dir)}
	changeDisk()
	load.AwaitEveryCell()
	load.AwaitAnswers(rate)
	load.Verify()
}

// holderOf returns the process that was started on dir.
func holderOf(c *testcluster.Cluster, dir string) (pid int) {
	commands, err := filepath.Glob("/proc/*/cmdline")
	c.Must(err)
	for _, path := range commands {
		if command, _ := os.ReadFile(path); strings.Contains(string(command), dir+"\x00") {
			_, err := fmt.Sscanf(path, "/proc/%d/", &pid)
			c.Must(err)
			return pid
		}
	}
	c.Must(fmt.Errorf("no process uses %s", dir))
	return 0
}

func TestClusterRefusesToStartOnAnOlderStore(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, rig.Options{})
	c.ServeNotes(1)
	store, backup := c.AwaitProcess(role("store")), filepath.Join(c.Rig.Dir, "backup")
	c.Must(c.Rig.Stop())
	c.Must(os.CopyFS(backup, os.DirFS(store.Dir)))
	c.Restart()
	if answer := c.Do(post("/shop/notes", "not in the backup", nil)); answer.Status != http.StatusCreated {
		t.Fatalf("the write got %+v", answer)
	}
	c.Must(c.Rig.Stop())

	exchange(c, store.Dir, backup)
	output, err := c.Rig.Command(c.Context(), "up", "--dir", c.Rig.Dir, "--listen", c.Rig.Gateway).CombinedOutput()
	if err == nil || !strings.Contains(string(output), bucket.ErrBehind.Error()) {
		t.Fatalf("up ended with %v:\n%s", err, output)
	}
	t.Logf("%s", output)

	exchange(c, store.Dir, backup)
	c.Restart()
	if answer := c.Do(get("/shop/notes")); !strings.Contains(answer.Body, "not in the backup") {
		t.Errorf("with the right disk back, the cell has %+v", answer)
	}
}

func TestUpAcceptsAnOlderStoreWhenItIsTold(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, rig.Options{})
	c.ServeNotes(1)
	c.Do(post("/shop/notes", "in the backup", nil))
	store, backup := c.AwaitProcess(role("store")), filepath.Join(c.Rig.Dir, "backup")
	c.Must(c.Rig.Stop())
	c.Must(os.CopyFS(backup, os.DirFS(store.Dir)))
	c.Restart()
	c.Do(post("/shop/notes", "given up", nil))
	c.Must(c.Rig.Stop())

	exchange(c, store.Dir, backup)
	if output, err := c.Rig.Command(c.Context(), "up", "--dir", c.Rig.Dir, "--listen", c.Rig.Gateway).CombinedOutput(); err == nil || !strings.Contains(string(output), "--accept-loss") {
		t.Fatalf("up ended with %v:\n%s", err, output)
	}
	accepting, err := rig.Up(c.Context(), rig.Options{Sluice: c.Rig.Sluice, Dir: c.Rig.Dir, Hosts: 3, Listen: c.Rig.Gateway, Args: []string{"--accept-loss"}})
	c.Must(err)
	c.Must(accepting.Stop())
	// The store's last port is taken, so it has another address.
	config, err := cluster.ReadConfig(filepath.Join(c.Rig.Dir, "cluster.json"))
	c.Must(err)
	if taken, err := net.Listen("tcp", strings.TrimPrefix(config.Store.Endpoints[0], "http://")); err == nil {
		defer taken.Close()
	}
	c.Restart()
	if answer := c.Do(get("/shop/notes")); !strings.Contains(answer.Body, "in the backup") || strings.Contains(answer.Body, "given up") {
		t.Errorf("the cell has %+v", answer)
	}
}
