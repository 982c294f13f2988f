package guest

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"sluice.dev/sluice/internal/base/backoff"
	"sluice.dev/sluice/internal/node/app"
	"sluice.dev/sluice/internal/node/guest/wire"
)

const (
	// mostFailures is how many guests in a row may fail to start, while events wait and no other can take them, before the node gives up.
	mostFailures = 5
	// startPatience is how long the supervisor may take over any guest but the first.
	startPatience = 3 * time.Second
)

var startRetry = backoff.Policy{First: 100 * time.Millisecond, Most: 10 * time.Second}

// startGuest adds a guest to a lane, in the background. It needs mu.
func (r *Runtime) startGuest(l *lane) {
	l.starting, l.backlogged = true, 0
	patience := startPatience
	if r.manifest.Kinds == 0 {
		patience = loadTime
	}
	go func() {
		ctx, cancel := context.WithTimeoutCause(r.ctx, patience, errors.New("the host's supervisor does not answer"))
		defer cancel()
		process, err := r.config.Start(ctx)
		r.change(func() {
			l.starting = false
			switch {
			case err != nil:
				r.failedToStart(l, fmt.Errorf("no process could be started for the app: %w", err))
			case r.ctx.Err() != nil:
				process.Close()
			default:
				g := &guest{
					runtime: r, lane: l, process: process, calls: bufio.NewReaderSize(process.Calls, 64<<10), output: copyOutput(process.Output, r.config.Output),
					events: map[uint32]*event{}, used: time.Now(), meter: meter{process: process}, tunnel: newTunnel(r.ctx, r.config),
				}
				l.guests = append(l.guests, g)
				r.running.Inc()
				go g.read()
			}
		})
	}()
}

// failedToStart needs mu.
func (r *Runtime) failedToStart(l *lane, err error) {
	l.failures++
	l.restUntil = time.Now().Add(startRetry.After(min(l.failures, 64)))
	hasOther := slices.ContainsFunc(l.guests, func(g *guest) bool { return g.ready && !g.retired }) // A busy one comes free, or is ended.
	if r.manifest.Kinds == 0 || l.failures >= mostFailures && l.isWanted() && !hasOther {
		r.stop(err)
	} else if r.ctx.Err() == nil {
		slog.Error("a guest failed to start", "error", err)
	}
}

// greet takes in a guest's first frame.
func (g *guest) greet(f *wire.Frame) error {
	if version := f.Uint(); version != wire.Version {
		return fmt.Errorf("it speaks version %d of the guests' protocol, and this host version %d: "+
			"with the cluster's version of Sluice, run `sluice init --library` and `npm install` in the app's folder, and deploy it again", version, wire.Version)
	}
	kinds, manifest, readOnlyMethods := f.Texts(), app.Manifest{Migrations: f.Texts(), NamesPages: true}, f.Texts()
	if slices.Contains(kinds, kindNames[app.OnRun]) {
		manifest.Runs = f.Texts()
	}
	if err := f.Finish(); err != nil {
		return err
	}
	for kind, name := range kindNames {
		if slices.Contains(kinds, name) {
			manifest.Kinds |= kind
		}
	}
	r := g.runtime
	switch {
	case g.ready:
		return wire.ErrMalformed
	case !manifest.Has(app.OnRequest):
		return errors.New("it takes no requests")
	case r.manifest.Kinds == 0:
		r.readOnlyMethods = readOnlyMethods
		r.adopt(manifest)
	case r.manifest.Kinds != manifest.Kinds || !slices.Equal(r.manifest.Migrations, manifest.Migrations):
		return errors.New("it has other handlers or migrations than when it was first loaded")
	}
	g.ready, g.takesShutdown, g.lane.failures = true, slices.Contains(kinds, shutdownKind), 0
	g.loadedBytes, g.used = g.meter.privateBytes(), time.Now()
	return nil
}

// adopt takes the first guest's manifest as the app's. It needs mu.
func (r *Runtime) adopt(manifest app.Manifest) {
	r.manifest = manifest
	if r.config.Spares && manifest.Has(app.OnTask|app.OnRun|app.OnServe) {
		r.tasks.least = 1
	}
	close(r.loaded)
}

// ending is why a guest has ended.
type ending struct {
	// label is for the metrics. line completes "the app's process", and is empty if nothing was wrong.
	label, line string
	// said is the guest's last words, which may hold users' data.
	said  string
	blame blame
}

// blame says how far a guest's end is the fault of the code that had its thread. Zero is not at all.
type blame uint8

const (
	// A suspected event fails only if it has had to run again before.
	suspected blame = iota + 1
	guilty
)

// end kills the guest, and settles its events. It needs Runtime.mu.
func (g *guest) end(why ending) {
	if g.ended {
		return
	}
	r, holder := g.runtime, g.holder()
	r.spentCPU += g.meter.cpu()
	g.ended = true
	g.endSpell()
	g.lane.remove(g)
	g.tunnel.closeAll()
	r.running.Dec()
	r.endings.WithLabelValues(why.label).Inc()
	_ = g.process.Leash.Close()
	r.work.Go(func() {
		g.output.lastWords() // What the guest has printed is still logged.
		g.process.Close()
	})

	line, culprit := "the app's process "+why.line, g.recall(holder)
	full := line
	if why.said != "" {
		full += ": " + why.said
	}
	blamed := false
	for id, e := range g.events {
		switch {
		case id == holder && (why.blame == guilty || why.blame == suspected && e.Reruns > 0):
			blamed = true
			e.finish(app.Outcome{}, &app.Crash{Text: full})
		case e.isMovable():
			e.finish(app.Outcome{}, app.ErrAgain)
			r.reruns.Inc()
		default:
			e.finish(app.Outcome{}, app.ErrProcessLost)
		}
	}
	switch {
	case why.line == "":
	case !g.ready:
		r.failedToStart(g.lane, errors.New(full))
	case !blamed:
		slog.Error("a guest has ended", "cell", culprit.Cell, "request", culprit.Cause.Request.String(), "error", full)
		if !culprit.brokenOff { // Otherwise its timeout has been counted, or a move or a rehearsal has cut it short.
			r.fault(app.Fault{Cell: culprit.Cell, Line: line})
		}
	}
}
