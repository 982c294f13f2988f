package cli

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/controller/admin"
	"sluice.dev/sluice/internal/protocol/logs"
)

const (
	parallelLogs    = 32
	endedLogs       = 10
	maxLogLineBytes = 64 << 10
	followPause     = time.Second
)

// logView is one run of `sluice logs`.
type logView struct {
	session
	query   admin.LogQuery
	pin     admin.Pin
	release int
	filter  logs.Filter
	since   string
}

func logsCommand(g *globals) *cobra.Command {
	var v logView
	cmd := clientCommand(g, "logs FLEET", "Show what a fleet's nodes have printed, crashed ones too", func(ctx context.Context, s session, args []string) error {
		v.session = s
		if err := v.takeFilter(); err != nil {
			return err
		}
		d, err := admin.Describe.Call(ctx, s.Client, admin.Ref{Fleet: args[0]})
		if err != nil {
			return err
		}
		v.query.Fleet, v.pin.ID = args[0], d.ID
		if v.filter != (logs.Filter{}) && !v.query.Follow {
			return v.search(ctx)
		}
		sources, err := v.sources(ctx)
		switch {
		case err != nil:
			return err
		case len(sources) == 0 && v.query.Node != "":
			return badInput("%s has no node %q", v.query.Fleet, v.query.Node)
		case v.query.Follow:
			return v.follow(ctx, sources)
		case len(sources) == 0:
			s.note("No node has a log to show.")
		}
		return v.print(ctx, sources)
	})
	cmd.Flags().StringVar(&v.query.Node, "node", "", "only this `node`")
	cmd.Flags().IntVar(&v.release, "release", 0, "only the nodes of this `release`")
	cmd.Flags().StringVar(&v.filter.Cell, "cell", "", "search for the lines about this `cell`")
	cmd.Flags().StringVar(&v.filter.Request, "request", "", "search for the lines of the request with this `id`: its Sluice-Request, trace id or X-Request-Id")
	cmd.Flags().StringVar(&v.since, "since", "", "search for the lines from this `time` on, such as 15m")
	cmd.Flags().IntVarP(&v.query.Lines, "lines", "n", 100, "how many `lines` of each node or of a search, or 0 for all that are kept")
	cmd.Flags().BoolVarP(&v.query.Follow, "follow", "f", false, "go on until interrupted, with new nodes too")
	return cmd
}

// sources returns the running nodes that pass the filters, after the last few that have ended. With --lines 0, it leaves none out.
func (v *logView) sources(ctx context.Context) ([]admin.LogSource, error) {
	sources, err := admin.LogSources.Call(ctx, v.Client, admin.SourcesQuery{Ref: v.query.Ref, Pin: v.pin})
	sources = slices.DeleteFunc(sources, func(s admin.LogSource) bool {
		return v.query.Node != "" && s.Node != v.query.Node || v.release != 0 && s.Release != v.release
	})
	for v.query.Lines > 0 && len(sources) > endedLogs && sources[endedLogs].Ended {
		sources = sources[1:]
	}
	return sources, err
}

// print keeps each node's lines together. It asks a few nodes ahead, whose lines wait in their pipes.
func (v *logView) print(ctx context.Context, sources []admin.LogSource) error {
	logs := make(chan io.Reader, parallelLogs)
	go func() {
		defer close(logs)
		for _, source := range sources {
			log, w := io.Pipe()
			logs <- log
			go func() {
				lines := bufio.NewWriterSize(w, maxLogLineBytes)
				_, err := v.copy(ctx, source, v.query.Lines, lines)
				w.CloseWithError(errors.Join(err, lines.Flush()))
			}()
		}
	}()
	var failures []error
	for log := range logs {
		_, err := io.Copy(v.cmd.OutOrStdout(), log)
		if failures = append(failures, err); ctx.Err() != nil {
			return context.Cause(ctx)
		}
	}
	return errors.Join(failures...)
}

// follow gives each node that appears a goroutine, until interrupted.
func (v *logView) follow(ctx context.Context, sources []admin.LogSource) (err error) {
	v.Patience = waitPatience
	ended := map[string]*atomic.Bool{}
	for lines := v.query.Lines; err == nil; lines = 0 {
		for node, flag := range ended {
			flag.Store(!slices.ContainsFunc(sources, func(s admin.LogSource) bool { return s.Node == node && !s.Ended }))
		}
		for _, source := range sources {
			if ended[source.Node] == nil {
				ended[source.Node] = new(atomic.Bool)
				ended[source.Node].Store(source.Ended)
				go v.followNode(ctx, source, lines, ended[source.Node])
			}
		}
		if err = clock.Sleep(ctx, clock.System(), followPause); err == nil {
			sources, err = v.sources(ctx)
		}
	}
	if ctx.Err() != nil {
		return nil
	}
	return err
}

// followNode asks again if the log breaks off, or does not exist yet because its node is still starting.
func (v *logView) followNode(ctx context.Context, source admin.LogSource, lines int, ended *atomic.Bool) {
	for quiet := false; ; {
		source.Ended = ended.Load()
		copied, err := v.copy(ctx, source, lines, v.cmd.OutOrStdout())
		if source.Ended || copied && err == nil || clock.Sleep(ctx, clock.System(), followPause) != nil {
			return
		}
		if copied {
			lines, quiet = 1, false
		}
		if err != nil && !quiet {
			v.note("%v; trying again, so lines may be missing or repeated", err)
			quiet = true
		}
	}
}

// copy writes each of a node's records in one call, so that several copies can share a file.
func (v *logView) copy(ctx context.Context, source admin.LogSource, lines int, w io.Writer) (copied bool, _ error) {
	query := v.query
	query.Node, query.Lines = source.Node, lines
	splitter := lineSplitter{emit: func(line string) {
		if copied = true; !v.picks(line) {
			return
		}
		if v.json {
			_ = json.NewEncoder(w).Encode(logLine{source, line})
			return
		}
		_, _ = w.Write(shownLine(source.Node, line))
	}}
	err := v.Logs(ctx, query, &splitter)
	splitter.flush()
	switch {
	case err == nil || isNotFound(err):
	case source.Ended && ctx.Err() == nil:
		// Its host may be gone for good, which is no failure of this command.
		v.note("The log of %s, which has ended, is left out: %v", source.Node, err)
	default:
		return copied, fmt.Errorf("the log of %s: %w", source.Node, err)
	}
	return copied, nil
}

// shownLine is a line as people see it, after the name of the node or the gateway that wrote it.
func shownLine(source, line string) (shown []byte) {
	for _, part := range unfoldStack(line) {
		shown = fmt.Appendf(shown, "%s | %s\n", source, printableLine(part))
	}
	return shown
}

// unfoldStack gives the stack that ends a node's record of a panic lines of its own.
func unfoldStack(line string) []string {
	if at := strings.LastIndex(line, ` stack="`); at >= 0 {
		if stack, err := strconv.Unquote(line[at+len(" stack="):]); err == nil {
			return slices.AppendSeq([]string{line[:at]}, strings.Lines(stack))
		}
	}
	return []string{line}
}

type logLine struct {
	admin.LogSource
	Line string `json:"line"`
}

// lineSplitter emits what is written to it line by line, and a very long line in parts.
type lineSplitter struct {
	emit    func(line string)
	pending []byte
}

func (l *lineSplitter) Write(p []byte) (int, error) {
	for part := range bytes.Lines(p) {
		l.pending = append(l.pending, part...)
		if bytes.HasSuffix(part, []byte("\n")) || len(l.pending) >= maxLogLineBytes {
			l.flush()
		}
	}
	return len(p), nil
}

func (l *lineSplitter) flush() {
	if len(l.pending) > 0 {
		l.emit(strings.TrimRight(string(l.pending), "\r\n"))
		l.pending = l.pending[:0]
	}
}
