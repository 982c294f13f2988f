package bench

import (
	"bytes"
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/bench/traffic"
)

// readRepeats is how often a command that changes nothing is run, for its median.
const readRepeats = 3

// stopwatch times an operator's commands. After one has failed, it runs no more.
type stopwatch struct {
	*session
	ctx    context.Context
	result *Result
	err    error
}

// measure reports a command's median time under a name, and returns what it printed last.
func (w *stopwatch) measure(name string, repeats int, args ...string) (output []byte) {
	var took []time.Duration
	for range repeats {
		if w.err != nil {
			return nil
		}
		began := time.Now()
		output, w.err = w.cli.Run(w.ctx, args...)
		took = append(took, time.Since(began))
	}
	slices.Sort(took)
	w.result.add(strings.NewReplacer(", ", "_", " --", "_", " ", "_").Replace(name)+"_ms", name, ms(took[repeats/2]))
	return output
}

// timeCommands runs the commands of f under the workload's traffic, and reports what that met meanwhile.
func (s *session) timeCommands(ctx context.Context, r *Result, f func(*stopwatch)) error {
	t, err := s.underTraffic(ctx, s.load(), 0, func() error {
		s.sayf("Timing commands")
		w := stopwatch{session: s, ctx: ctx, result: r}
		f(&w)
		return w.err
	})
	if err == nil {
		r.describe(t)
	}
	return err
}

func (s *session) commands(ctx context.Context, r *Result) error {
	// The traffic's record knows nothing of these cells.
	client := traffic.NewClient(s.target(s.Fleet, 2))
	defer client.Close()
	const small, large, largeNotes = 0, 1, 100
	err := client.Write(ctx, small, 3000).Err()
	for i := 0; i < largeNotes && err == nil; i++ {
		err = client.Write(ctx, large, 1e6).Err()
	}
	if err != nil {
		return err
	}
	return s.timeCommands(ctx, r, func(w *stopwatch) {
		for _, command := range []string{"ps", "hosts", "fleet list"} {
			w.measure(command, readRepeats, strings.Fields(command)...)
		}
		for _, command := range []string{"status", "rollout history", "preview list", "events", "logs", "cell list"} {
			w.measure(command, readRepeats, append(strings.Fields(command), s.Fleet)...)
		}
		w.measure("logs --lines 0", readRepeats, "logs", s.Fleet, "--lines", "0")
		list := w.measure("cell list --limit 0", readRepeats, "cell", "list", s.Fleet, "--limit", "0")
		if listed := bytes.Count(list, []byte("\n")) - 1; w.err == nil && listed < s.Cells+2 {
			w.err = fmt.Errorf("%d cells were listed, of %d", listed, s.Cells+2)
		}
		w.cellCommands("small", client.Name(small))
		w.cellCommands("100 MB", client.Name(large))
	})
}

func (w *stopwatch) cellCommands(size, cell string) {
	file := filepath.Join(w.scratch, "cell.db")
	for _, c := range []struct {
		verb    string
		repeats int
		args    []string
	}{
		{"inspect", readRepeats, nil},
		{"query", readRepeats, []string{"SELECT sum(length(text)) FROM notes"}},
		{"export", readRepeats, []string{file, "--force"}},
		{"import", 1, []string{file, "--replace"}},
		{"delete", 1, []string{"--yes"}},
	} {
		w.measure("cell "+c.verb+", "+size, c.repeats, append([]string{"cell", c.verb, w.Fleet, cell}, c.args...)...)
	}
}

// changes times the commands that move cells. A change of secrets takes the same path as one of settings.
func (s *session) changes(ctx context.Context, r *Result) error {
	nodes, err := s.cli.Nodes(ctx, s.Fleet)
	if err != nil {
		return err
	}
	return s.timeCommands(ctx, r, func(w *stopwatch) {
		w.measure("env set", 1, "env", "set", s.Fleet, fmt.Sprint("CHANGED=", time.Now().UnixNano()), "--wait")
		w.measure("rollback", 1, "rollback", s.Fleet, "--wait")
		if slices.ContainsFunc(nodes, func(p rig.Process) bool { return p.Host != nodes[0].Host }) {
			w.measure("drain", 1, "drain", nodes[0].Host, "--wait")
			w.measure("undrain", 1, "undrain", nodes[0].Host)
		}
	})
}

func (s *session) deleteFleet(ctx context.Context, r *Result) error {
	w := stopwatch{session: s, ctx: ctx, result: r}
	w.measure("fleet delete", 1, "fleet", "delete", s.Fleet, "--yes", "--wait")
	return w.err
}
