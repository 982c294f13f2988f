package sandbox_test

import (
	"encoding/json"
	"errors"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"sluice.dev/sluice/internal/supervisor/sandbox"
	"sluice.dev/sluice/internal/supervisor/sandbox/sandboxtest"
	"sluice.dev/sluice/internal/testkit"
)

const targetsEnv, printEnv = "SANDBOX_TEST_TARGETS", "SANDBOX_TEST_PRINT"

func TestMain(m *testing.M) {
	if os.Getenv(printEnv) != "" {
		_, _ = os.Stdout.WriteString(strings.Join(os.Environ(), "\x00"))
		os.Exit(0)
	}
	var targets sandboxtest.Targets
	if json.Unmarshal([]byte(os.Getenv(targetsEnv)), &targets) != nil {
		os.Exit(m.Run())
	}
	if err := useOwnDirectory(); err != nil {
		panic(err)
	}
	results := sandboxtest.Try(targets)
	// Descriptors 3 to 5 are sockets that are not connected, as one from the broker is once it has been reset.
	port := testkit.Must(net.ResolveTCPAddr("tcp", targets.Addrs["server"])).Port
	to := &unix.SockaddrInet4{Addr: [4]byte{127, 0, 0, 1}, Port: port}
	for route, err := range map[string]error{
		"connect": unix.Connect(3, to), "fast open": unix.Sendto(4, []byte("x"), unix.MSG_FASTOPEN, to),
		"fast open by sendmsg": unix.Sendmsg(5, []byte("x"), nil, to, unix.MSG_FASTOPEN),
	} {
		results["given socket: "+route] = map[bool]string{true: sandboxtest.Refused, false: sandboxtest.Open}[errors.Is(err, os.ErrPermission)]
	}
	_ = json.NewEncoder(os.Stdout).Encode(results)
	os.Exit(0)
}

func useOwnDirectory() error {
	return errors.Join(os.Mkdir("a", 0o700), os.WriteFile("a/1", []byte("x"), 0o600), os.Rename("a/1", "2"), os.Link("2", "a/3"), os.RemoveAll("a"))
}

func TestEveryRouteIsOpenOutsideTheSandboxAndRefusedInside(t *testing.T) {
	if err := sandbox.Check(); err != nil {
		t.Skip("this machine cannot confine: ", err)
	}
	dir := t.TempDir()
	secret, socket := filepath.Join(dir, "secret"), filepath.Join(dir, "s")
	if err := os.WriteFile(secret, []byte("secret"), 0o600); err != nil {
		t.Fatal(err)
	}
	server := testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
	defer server.Close()
	defer testkit.Must(net.Listen("unix", socket)).Close()
	targets := testkit.Must(json.Marshal(sandboxtest.Targets{
		Files: map[string]string{"file": secret}, Processes: map[string]int{"test": os.Getpid()},
		Addrs: map[string]string{"server": server.Addr().String()}, UnixSockets: map[string]string{"server": socket},
	}))
	try := func(confined bool) (results map[string]string) {
		cmd := exec.Command(testkit.Must(os.Executable()))
		cmd.Dir, cmd.Env = t.TempDir(), []string{targetsEnv + "=" + string(targets)}
		for range 3 {
			given := os.NewFile(uintptr(testkit.Must(unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0))), "socket")
			defer given.Close()
			cmd.ExtraFiles = append(cmd.ExtraFiles, given)
		}
		var stderr strings.Builder
		cmd.Stderr = &stderr
		if confined {
			if err := sandbox.Confine(cmd, sandbox.Limits{}); err != nil {
				t.Fatal(err)
			}
		}
		output, err := cmd.Output()
		if err = errors.Join(err, json.Unmarshal(output, &results)); err != nil {
			t.Fatal(err, stderr.String())
		}
		return results
	}
	outside, inside := try(false), try(true)
	if len(outside) < 30 {
		t.Fatalf("only these routes were tried: %v", outside)
	}
	for route, result := range outside {
		// Many machines keep even ordinary processes out of each other's memory.
		if result != sandboxtest.Open && !strings.Contains(route, "memory, by") {
			t.Errorf("outside the sandbox, %s: %s", route, result)
		}
		if inside[route] != sandboxtest.Refused {
			t.Errorf("inside the sandbox, %s: %s", route, inside[route])
		}
	}
}

func TestTheSandboxHoldsWithoutRoot(t *testing.T) {
	if os.Getuid() != 0 {
		t.Skip("the other test has just run without root")
	}
	dir := testkit.Must(os.MkdirTemp("", "sandbox"))
	defer os.RemoveAll(dir)
	const nobody = 65534
	program := filepath.Join(dir, "test")
	if err := errors.Join(os.WriteFile(program, testkit.Must(os.ReadFile(testkit.Must(os.Executable()))), 0o755), os.Chown(dir, nobody, nobody)); err != nil {
		t.Fatal(err)
	}
	cmd := exec.Command(program, "-test.run=TestEveryRoute")
	cmd.Dir, cmd.Env = dir, []string{"TMPDIR=" + dir}
	cmd.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: nobody, Gid: nobody}}
	output, err := cmd.CombinedOutput()
	if cmd.Process == nil && errors.Is(err, os.ErrPermission) {
		t.Skip("another user cannot run programs in the temporary directory: ", err)
	}
	if err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
}

// BenchmarkStart shows what confinement adds to a preview's waking.
func BenchmarkStart(b *testing.B) {
	for name, confined := range map[string]bool{"free": false, "confined": true} {
		b.Run(name, func(b *testing.B) {
			for dir := b.TempDir(); b.Loop(); {
				cmd := exec.Command("/bin/true")
				if cmd.Dir = dir; confined {
					testkit.Must(cmd, sandbox.Confine(cmd, sandbox.Limits{}))
				}
				testkit.Must(cmd, cmd.Run())
			}
		})
	}
}

// The kernel takes no variable of over 128 KiB, which these would be as JSON.
func TestTheLargestSettingsReachTheProgramUnchanged(t *testing.T) {
	if err := sandbox.Check(); err != nil {
		t.Skip("this machine cannot confine: ", err)
	}
	env := []string{printEnv + "=1", "PAGE=" + strings.Repeat(`<"`+"\n", 21_000), "BYTES=\xff\x01="}
	cmd := exec.Command(testkit.Must(os.Executable()))
	cmd.Dir, cmd.Env = t.TempDir(), env
	testkit.Must(0, sandbox.Confine(cmd, sandbox.Limits{}))
	if output, err := cmd.Output(); err != nil || string(output) != strings.Join(env, "\x00") {
		t.Errorf("the program has %.100q, %v", output, err)
	}
}
