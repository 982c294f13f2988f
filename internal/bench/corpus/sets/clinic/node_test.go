package clinic

import (
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"
)

// A node is `sluice dev --test`, with an app that has every release in it.
type node struct {
	url     string
	orders  io.Writer
	replies *json.Decoder
}

func startNode(t *testing.T, runs map[string]*run) node {
	typescript, err := filepath.Abs("../../../../../typescript")
	check(t, err)
	if _, err := exec.LookPath("node"); err != nil {
		t.Skip("there is no node on the PATH")
	}
	if _, err := os.Stat(filepath.Join(typescript, "node_modules/hono")); err != nil {
		t.Skip("run `npm ci` in typescript")
	}
	dir, program := t.TempDir(), filepath.Join(t.TempDir(), "sluice")
	command(t, ".", "go", "build", "-ldflags=-s -w", "-o", program, "sluice.dev/sluice/cmd/sluice")
	write := func(name, text string) { check(t, os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600)) }
	check(t, os.CopyFS(dir, os.DirFS("testdata")))
	apps := "export const apps = {};\n"
	for name := range runs {
		check(t, os.CopyFS(filepath.Join(dir, name), os.DirFS(filepath.Join(typescript, "apps/clinic/src"))))
		write(name+"/release.ts", fmt.Sprintf("export const release = %q;", name))
		apps += fmt.Sprintf("import app%[1]d from './%[2]s/index.js'; apps[%[2]q] = app%[1]d;\n", len(apps), name)
	}
	env, stop, err := Set.Services()
	check(t, err)
	t.Cleanup(stop)
	fleet, err := json.Marshal(map[string]any{"name": "clinic", "env": env})
	check(t, err)
	write("apps.ts", apps)
	write("fleet.yaml", string(fleet))
	write("package.json", `{"type": "module", "main": "index.ts"}`)
	check(t, os.MkdirAll(filepath.Join(dir, "node_modules/sluice"), 0o700))
	command(t, dir, program, "init", "--library")
	command(t, dir, "tar", "-xzf", "third_party/sluice.tgz", "--strip-components=1", "-C", "node_modules/sluice")
	for _, module := range []string{"node_modules/hono", "node_modules/zod"} {
		check(t, os.Symlink(filepath.Join(typescript, module), filepath.Join(dir, module)))
	}

	dev := exec.Command(program, "dev", "--test", "--json")
	dev.Dir, dev.Stderr = dir, t.Output()
	orders, err := dev.StdinPipe()
	check(t, err)
	replies, err := dev.StdoutPipe()
	check(t, err)
	check(t, dev.Start())
	t.Cleanup(func() {
		_ = orders.Close()
		_ = dev.Wait()
	})
	n := node{orders: orders, replies: json.NewDecoder(replies)}
	var announced struct{ URL string }
	check(t, n.replies.Decode(&announced))
	n.url = announced.URL
	return n
}

// advance lets time pass, and waits for the timers and tasks that are then due.
func (n node) advance(t *testing.T, by time.Duration) {
	_, err := fmt.Fprintf(n.orders, `{"do": "advance", "ms": %d}`+"\n", by.Milliseconds())
	check(t, err)
	var reply struct{ Error string }
	if err := n.replies.Decode(&reply); err != nil || reply.Error != "" {
		t.Fatal(err, reply.Error)
	}
}

func command(t *testing.T, dir, program string, args ...string) {
	cmd := exec.Command(program, args...)
	cmd.Dir = dir
	if out, err := cmd.CombinedOutput(); err != nil {
		t.Fatalf("%s: %v: %s", program, err, out)
	}
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
