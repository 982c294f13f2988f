package cli

import (
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/rogpeppe/go-internal/testscript"

	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/bench/testcluster"
)

func gatewayPort(c *testcluster.Cluster) string {
	_, port, _ := net.SplitHostPort(c.Rig.Gateway)
	return port
}

func cannotConfine(c *testcluster.Cluster) bool { return !strings.Contains(c.Run("hosts"), "accepted") }

// userEnv is what a user of the cluster has set.
func userEnv(t *testing.T, c *testcluster.Cluster) []string {
	return []string{
		"PATH=" + filepath.Dir(testcluster.Sluice(t)) + string(os.PathListSeparator) + os.Getenv("PATH"),
		"SLUICE_CONTEXT=" + filepath.Join(c.Rig.Dir, "context.json"),
	}
}

// The scripts share one cluster and run side by side, each on a fleet of its own.
func TestScripts(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, rig.Options{})
	goEnv, err := exec.Command("go", "env", "GOCACHE", "GOMODCACHE").Output()
	c.Must(err)
	caches := strings.Split(string(goEnv), "\n")
	vars := append(userEnv(t, c),
		"GOCACHE="+caches[0], "GOMODCACHE="+caches[1], "GOPROXY=off", "GOTOOLCHAIN=local",
		"V1="+testcluster.Notes(t, "v1"), "V2="+testcluster.Notes(t, "v2"), "SLUICE="+testcluster.Sluice(t),
	)
	confines := !cannotConfine(c)
	testscript.Run(t, testscript.Params{
		Dir:       "testdata",
		Setup:     func(env *testscript.Env) error { env.Vars = append(env.Vars, vars...); return nil },
		Condition: func(name string) (bool, error) { return name == "confines" && confines, nil },
		Cmds: map[string]func(*testscript.TestScript, bool, []string){
			"exits": exits,
			"http":  func(ts *testscript.TestScript, _ bool, args []string) { request(ts, c.Rig.Gateway, args) },
		},
	})
}

// exits is the script command "exits CODE PROGRAM ARG...".
func exits(ts *testscript.TestScript, _ bool, args []string) {
	code := 0
	err := ts.Exec(args[1], args[2:]...)
	if exit, ok := errors.AsType[*exec.ExitError](err); ok {
		code, err = exit.ExitCode(), nil
	}
	if ts.Check(err); strconv.Itoa(code) != args[0] {
		ts.Fatalf("exit code %d, want %s", code, args[0])
	}
}

// request is the script command "http METHOD FLEET PATH [BODY]", which prints the status, the headers and the body.
func request(ts *testscript.TestScript, gateway string, args []string) {
	r, err := http.NewRequest(args[0], "http://"+gateway+args[2], strings.NewReader(strings.Join(args[3:], " ")))
	ts.Check(err)
	r.Host = rig.Host(args[1])
	response, err := http.DefaultClient.Do(r)
	ts.Check(err)
	defer response.Body.Close()
	fmt.Fprintln(ts.Stdout(), "status", response.StatusCode)
	ts.Check(response.Header.Write(ts.Stdout()))
	_, err = io.Copy(ts.Stdout(), response.Body)
	ts.Check(err)
}
