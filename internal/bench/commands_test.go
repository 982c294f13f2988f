package bench_test

import (
	"bufio"
	"bytes"
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"sluice.dev/sluice/internal/bench"
	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/bench/testcluster"
	"sluice.dev/sluice/internal/supervisor/sandbox"
)

func TestDemoLeavesNothingBehind(t *testing.T) {
	if testing.Short() {
		t.Skip("runs real processes")
	}
	for name, interrupt := range map[string]bool{"to its end": false, "interrupted in its rollout": true} {
		t.Run(name, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), 3*testcluster.Patience)
			defer cancel()
			dir := t.TempDir()
			cli := rig.CLI{Sluice: testcluster.Sluice(t), Context: filepath.Join(dir, "context.json")}
			var output bytes.Buffer
			demo := cli.Command(ctx, "demo", "--dir", dir)
			demo.Stdout, demo.Stderr = &output, &output
			if err := demo.Start(); err != nil {
				t.Fatal(err)
			}
			exited := make(chan error, 1)
			go func() { exited <- demo.Wait(); cancel() }()

			_, statusErr := cli.Await(ctx, "notes", func(s rig.Status) bool { return s.Release == 2 })
			processes, listErr := cli.Processes(ctx)
			if interrupt {
				_ = demo.Process.Signal(os.Interrupt)
			}
			err := <-exited
			if statusErr != nil || listErr != nil || (err != nil) != interrupt || strings.Contains(output.String(), "every answer was right") == interrupt {
				t.Fatalf("status: %v; ps: %v; demo: %v\n%s", statusErr, listErr, err, &output)
			}
			if caught := regexp.MustCompile(`(?s)on 0% of the cells.*POST /notes: rows\.notes`); !interrupt && sandbox.CheckSeal() == nil && !caught.Match(output.Bytes()) {
				t.Errorf("the bad release was not caught:\n%s", &output)
			}
			if i := slices.IndexFunc(processes, rig.Process.Running); i >= 0 || len(processes) < 10 {
				t.Fatalf("of %+v, the one at %d still runs", processes, i)
			}
		})
	}
}

func startWorker(t *testing.T) (addr string) {
	worker := exec.CommandContext(t.Context(), testcluster.Sluice(t), "bench", "worker", "--listen", "127.0.0.1:0")
	stderr, err := worker.StderrPipe()
	if err == nil {
		err = worker.Start()
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = worker.Wait() })
	line, err := bufio.NewReader(stderr).ReadString('\n')
	if err != nil {
		t.Fatal(err)
	}
	return strings.TrimSpace(strings.TrimPrefix(line, "listening on"))
}

func TestStepsAsSeparateCommandsShareOneRecord(t *testing.T) {
	t.Setenv("SLUICE_BENCH_TOKEN", "secret")
	c := testcluster.Start(t, rig.Options{})
	plot := filepath.Join(t.TempDir(), "rollout.svg")
	flags := []string{
		"bench", "quillwell", "--existing", "--workers", startWorker(t) + "," + startWorker(t), "--programs", t.TempDir(),
		"--nodes", "2", "--cells", "500", "--width", "16", "--rate", "200", "--previews", "0", "--settle", "0s", "--warmup", "1s", "--plot", plot,
	}
	run := func(step string) bench.Report {
		report, err := rig.JSON[bench.Report](c.Context(), c.Rig.CLI, append(flags, "--steps", step)...)
		c.Must(err)
		return report
	}
	seeded, rolled := run("seed"), run("rollout")
	if seeded.Verdict.Cells != 500 || rolled.Figure("moves") != 1 || rolled.Figure("store_during") == 0 || rolled.Verdict.Messages == 0 {
		t.Fatalf("seeded %+v\nrolled %+v", seeded, rolled)
	}
	if drawn, err := os.ReadFile(plot); err != nil || !bytes.Contains(drawn, []byte("new release")) {
		t.Fatalf("the plot shows no progress: %v", err)
	}
	c.Must(rig.KillAndWipe(c.Context(), c.AwaitProcesses(2, func(p rig.Process) bool { return p.Role == "node" })...))
	if read := run("read-back"); read.Verdict.Requests < rolled.Verdict.Requests+500 {
		t.Fatalf("the record had %d requests after the rollout, and %d after reading back", rolled.Verdict.Requests, read.Verdict.Requests)
	}
}
