package e2e

import (
	"context"
	"io"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"sluice.dev/sluice/internal/base/proc"
	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/bench/testcluster"
	"sluice.dev/sluice/internal/bundler"
	"sluice.dev/sluice/internal/testkit"
	"sluice.dev/sluice/internal/testkit/tsapp"
)

func TestDevDeploysEachSave(t *testing.T) {
	t.Parallel()
	testcluster.SkipIfShort(t)
	for lang, edit := range map[string]struct{ file, old, new string }{
		"go":         {"main.go", `json:"count"`, `json:"total"`},
		"typescript": {"src/index.ts", "count: row", "total: row"},
	} {
		t.Run(lang, func(t *testing.T) {
			sluice, dir := testcluster.Sluice(t), filepath.Join(t.TempDir(), "hello")
			testkit.Must(exec.Command(sluice, "init", "--lang", lang, dir).Output())
			if lang == "typescript" {
				tsapp.Versions(t)
				testkit.Must(0, bundler.Install(dir))
			}
			log := testkit.Must(os.Create(filepath.Join(dir, "dev.log")))
			defer log.Close()
			logged := func() string { return string(testkit.Must(os.ReadFile(log.Name()))) }
			dev := exec.Command(sluice, "dev", dir, "--listen", "127.0.0.1:0")
			dev.Stdout, dev.Stderr = log, log
			testkit.Must(0, testcluster.AwaitTurn(t)(dev.Start))
			defer func() {
				_ = dev.Process.Signal(syscall.SIGINT) // If it has ended, Wait says how.
				if err := dev.Wait(); err != nil || t.Failed() {
					t.Errorf("dev ended with %v, and said:\n%s", err, logged())
				}
				testkit.Eventually(t, "no process is left", func() bool { return len(proc.Residents(dir)) == 0 })
			}()

			await := func(look func() string, want string) {
				t.Helper()
				ctx, cancel := context.WithTimeout(t.Context(), testcluster.Patience)
				defer cancel()
				if last, err := rig.Poll(ctx, func() (string, error) { return look(), nil }, func(s string) bool { return strings.Contains(s, want) }); err != nil {
					t.Fatalf("no %q in %s", want, last)
				}
			}
			await(logged, "/CELL/PATH")
			at := testkit.Must(url.Parse(regexp.MustCompile(`answers at (\S+)`).FindStringSubmatch(logged())[1]))
			send := func(method string) string {
				r := testkit.Must(http.NewRequestWithContext(t.Context(), method, "http://127.0.0.1:"+at.Port()+"/ada/count", nil))
				r.Host = at.Host
				answer := testkit.Must(http.DefaultClient.Do(r))
				defer answer.Body.Close()
				return string(testkit.Must(io.ReadAll(answer.Body)))
			}
			read := func() string { return send(http.MethodGet) }
			send(http.MethodPost)
			if kept := testkit.Must(os.ReadDir(filepath.Join(dir, ".sluice"))); len(kept) != 1 || kept[0].Name() != "dev" {
				t.Errorf("sluice up would find %v", kept)
			}
			status := exec.Command(sluice, "status", "hello")
			status.Dir, status.Env = dir, append(os.Environ(), "SLUICE_CONTEXT=")
			if said, err := status.CombinedOutput(); !strings.Contains(string(said), "release 1") {
				t.Errorf("a command in the app's folder ends with %v: %s", err, said)
			}

			source := string(testkit.Must(os.ReadFile(filepath.Join(dir, edit.file))))
			tsapp.Write(dir, edit.file, source+"}")
			await(logged, "tried again at the next change")
			await(read, `"count":1`)
			tsapp.Write(dir, edit.file, strings.Replace(source, edit.old, edit.new, 1))
			await(read, `"total":1`)
			// This save comes while the last is still being judged.
			saved := time.Now()
			tsapp.Write(dir, edit.file, strings.Replace(source, edit.old, strings.Replace(edit.new, "total", "sum", 1), 1))
			await(read, `"sum":1`)
			t.Logf("the save was served after %v", time.Since(saved))

			// A release is refused, and its fix comes with a setting.
			tsapp.Write(dir, edit.file, strings.Replace(source, "CREATE TABLE", "CREATE TABLE edited (x); CREATE TABLE", 1))
			await(logged, "was judged bad")
			tsapp.Write(dir, "fleet.yaml", "name: hello\nenv: {A: b}\n")
			tsapp.Write(dir, edit.file, source)
			await(read, `"count":1`)
		})
	}
}
