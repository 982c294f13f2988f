package mixed

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/bench/check"
	"sluice.dev/sluice/internal/controller/admin"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/test/faults/mixed/op"
)

// Program is the app's package.
const Program = "./test/faults/mixed/app"

// unmade is a cell to which only a stranger writes.
const unmade = "unmade"

// Options describe a load on a fleet that runs Program.
type Options struct {
	Fleet    string
	Gateways []string
	Admin    *admin.Client
	// Dir takes the files that are imported and exported.
	Dir string
	// Cells is how many are busy at once. Each is left, deleted or replaced after up to Lifetime, and the next begins.
	Cells    int
	Lifetime time.Duration
	// Crowd is how many new cells come at once, a few times in a Lifetime.
	Crowd int
	Seed  uint64
	// Patience bounds Stop and Audit.
	Patience time.Duration
}

// Load is the traffic, and its record.
type Load struct {
	Options
	// New work begins until working ends. What has begun goes on until ctx ends.
	ctx, working     context.Context
	abandon, relent  context.CancelFunc
	workers          sync.WaitGroup
	prompt, sluggish *http.Transport
	turn             atomic.Uint64
	lives            atomic.Int64

	mu sync.Mutex
	// audited lives have their last content. Those that are left still have their cells, and each doubt has one of its two.
	audited []*Life
	left    []*client
	doubts  []doubt
	errs    []error
	counts  map[string]int
	post    Post
}

// doubt is an import or a deletion that got no answer. Its cell must be wholly as before, or wholly as after.
type doubt struct{ before, after *client }

// Start begins the traffic.
func Start(ctx context.Context, o Options) *Load {
	l := &Load{Options: o, prompt: &http.Transport{MaxIdleConnsPerHost: 4 * o.Cells}, sluggish: sluggishTransport(), counts: map[string]int{}}
	l.ctx, l.abandon = context.WithCancel(ctx)
	l.working, l.relent = context.WithCancel(l.ctx)
	for worker := range o.Cells {
		l.workers.Go(func() {
			random := rand.New(rand.NewPCG(o.Seed, uint64(worker)))
			for l.working.Err() == nil {
				l.useCell(split(random))
			}
		})
	}
	l.workers.Go(func() { l.runOffices(rand.New(rand.NewPCG(o.Seed, uint64(o.Cells+1)))) })
	if o.Crowd > 0 {
		l.workers.Go(func() {
			for random := rand.New(rand.NewPCG(o.Seed, uint64(o.Cells))); pause(l.working, upTo(random, o.Lifetime/2)); {
				l.crowd(random)
			}
		})
	}
	return l
}

// crowd brings many new cells at once, some imported and some empty, each for a write and a read.
// A node then runs them on connections to SQLite that have served cells of other formats.
func (l *Load) crowd(random *rand.Rand) {
	imported := min(l.Crowd/4, 20)
	var visitors sync.WaitGroup
	for i := range l.Crowd {
		if i == imported {
			visitors.Wait()
		}
		random := split(random)
		visitors.Go(func() {
			c := l.newClient("")
			if i < imported {
				c = l.overwrite(c, true, random)
			}
			if c != nil {
				c.write(c.draw(op.Put, random), random)
				c.do(c.draw(op.Scan, random), manner{})
				l.locked(func() { l.left = append(l.left, c) })
			}
		})
	}
	visitors.Wait()
}

func (l *Load) locked(f func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	f()
}

func (l *Load) count(what string) { l.locked(func() { l.counts[what]++ }) }

// newClient begins a life of a cell, or of a new one.
func (l *Load) newClient(cell string) *client {
	number := l.lives.Add(1)
	if cell == "" {
		cell = fmt.Sprint("mixed-", number)
	}
	c := &client{Load: l, life: Life{Cell: cell}}
	c.lastID.Store(number * 1_000_000)
	return c
}

// useCell takes a new cell through one life or more. Two in three begin with an import.
func (l *Load) useCell(random *rand.Rand) {
	l.newClient(unmade).do(op.Op{Kind: op.Put}, manner{stranger: true})
	c := l.newClient("")
	if random.IntN(3) > 0 {
		c = l.overwrite(c, true, random)
	}
	for c != nil {
		c.work(upTo(random, l.Lifetime), random)
		if random.IntN(2) == 0 || l.working.Err() != nil || !c.settled() || c.export() != nil {
			l.locked(func() { l.left = append(l.left, c) })
			return
		}
		c = l.overwrite(c, random.IntN(3) > 0, random)
	}
}

// settled reports whether the cell has been written to, and no write can still be on its way to it.
func (c *client) settled() bool {
	writes := slices.DeleteFunc(slices.Clone(c.life.Attempts), func(a Attempt) bool { return a.Kind.Reads() || a.OnSocket })
	return slices.ContainsFunc(writes, func(a Attempt) bool { return a.Outcome == check.OK }) &&
		!slices.ContainsFunc(writes, func(a Attempt) bool { return a.Outcome == check.Unknown }) &&
		!slices.ContainsFunc(c.life.Streams, func(s Stream) bool { return s.Broken != "" })
}

// overwrite imports a file into a cell or deletes the cell, and returns its next life, or nil if that is in doubt.
func (l *Load) overwrite(before *client, imports bool, random *rand.Rand) *client {
	ctx, cancel := context.WithTimeout(l.ctx, answerPatience)
	defer cancel()
	after, used := l.newClient(before.life.Cell), len(before.life.Attempts) > 0
	var err error
	if imports {
		err = after.importFile(ctx, used, random)
	} else if err = l.Admin.DeleteCell(ctx, after.ref()); err == nil {
		l.count("cells deleted")
	}
	l.locked(func() {
		if err == nil && used {
			l.audited = append(l.audited, &before.life)
		} else if err != nil {
			l.doubts = append(l.doubts, doubt{before, after})
			l.counts["imports and deletions in doubt"]++
		}
		if refusal, ok := errors.AsType[*rpc.Error](err); ok && refusal.Status < http.StatusInternalServerError {
			l.errs = append(l.errs, fmt.Errorf("overwriting cell %s with %+v: %w", after.life.Cell, after.life.File, err))
		}
	})
	if err != nil {
		pause(l.working, time.Second)
		return nil
	}
	return after
}

func (c *client) ref() admin.CellRef {
	return admin.CellRef{Ref: admin.Ref{Fleet: c.Fleet}, Target: cellops.Target{Cell: c.life.Cell}}
}

// path names a scratch file of this life's own.
func (c *client) path() string { return filepath.Join(c.Dir, fmt.Sprint(c.lastID.Add(1), ".db")) }

func (c *client) importFile(ctx context.Context, replace bool, random *rand.Rand) error {
	c.life.File = pick(random, formats())
	for range 1 + random.IntN(keys) {
		c.life.Initial = append(c.life.Initial, c.draw(op.Put, random))
	}
	path := c.path()
	defer os.Remove(path)
	err := writeFile(path, c.life.File, c.life.Initial)
	file, readErr := os.ReadFile(path)
	if err := errors.Join(err, readErr); err != nil {
		c.locked(func() { c.errs = append(c.errs, err) })
		return err
	}
	if err := c.Admin.Import(ctx, c.ref(), io.NewSectionReader(bytes.NewReader(file), 0, int64(len(file))), admin.ImportOptions{Replace: replace}); err != nil {
		return err
	}
	c.count(fmt.Sprintf("imports with pages of %d", c.life.File.PageSize))
	c.count("imports with auto_vacuum " + c.life.File.Vacuum)
	return nil
}

// export makes one attempt to note the cell's last content.
func (c *client) export() error {
	ctx, cancel := context.WithTimeout(c.ctx, answerPatience)
	defer cancel()
	var file bytes.Buffer
	err := c.Admin.Export(ctx, c.ref(), &file)
	if refusal, ok := errors.AsType[*rpc.Error](err); ok && refusal.Status == http.StatusNotFound {
		c.life.Final = Content{Integrity: "ok"} // The cell is empty.
		return nil
	}
	path := c.path()
	defer os.Remove(path)
	if err = errors.Join(err, os.WriteFile(path, file.Bytes(), 0o600)); err == nil {
		c.life.Final = readFile(path)
	}
	return err
}

// Stop returns once every request has ended, every timer and task has run, and every socket has had its messages.
// The fleet must be healthy by then.
func (l *Load) Stop() {
	l.relent()
	defer time.AfterFunc(l.Patience, l.abandon).Stop()
	l.workers.Wait()
}

// Failures returns the requests that were refused or have an unknown outcome. It is for after Stop, and before Audit.
func (l *Load) Failures() (failed []Attempt) {
	lives := slices.Clone(l.audited)
	for _, c := range l.left {
		lives = append(lives, &c.life)
	}
	for _, life := range lives {
		for _, a := range life.Attempts {
			if (a.Outcome == check.Refused || a.Outcome == check.Unknown) && !a.Rejected && !a.OnSocket {
				failed = append(failed, a)
			}
		}
	}
	return failed
}

// Audit reads back every cell, after Stop, and returns each life's whole record.
// An export is rewritten on its way out, so the app checks the integrity of the cell's own file.
func (l *Load) Audit() ([]*Life, error) {
	defer l.prompt.CloseIdleConnections()
	defer time.AfterFunc(l.Patience, l.abandon).Stop()
	insist := func(c *client, try func() error) {
		err := try()
		for ; err != nil && pause(l.ctx, retryPause); err = try() {
		}
		if err != nil {
			l.locked(func() { l.errs = append(l.errs, fmt.Errorf("reading back cell %s: %w", c.life.Cell, err)) })
		}
	}
	stranger := l.newClient(unmade)
	insist(stranger, stranger.export)
	insist(l.newClient("of each office"), l.readBooks)
	if stranger.life.Final.Exists {
		l.errs = append(l.errs, errors.New("requests that were rejected have made a cell"))
	}
	for _, d := range l.doubts {
		insist(d.after, d.after.export)
		if final := d.after.life.Final; len(final.Journal) == 0 && final.Items == digest(newModel(d.after.life.Initial).read(op.Op{Kind: op.All})) {
			l.left = append(l.left, d.after)
			if len(d.before.life.Attempts) > 0 {
				l.audited = append(l.audited, &d.before.life)
			}
		} else {
			l.left = append(l.left, d.before)
		}
	}
	var readers errgroup.Group
	readers.SetLimit(16)
	for _, c := range l.left {
		l.audited = append(l.audited, &c.life)
		readers.Go(func() error {
			c.awaitQuiet()
			insist(c, func() error { return c.answered(op.Integrity) })
			insist(c, func() error { return c.answered(op.All) })
			insist(c, c.export)
			return nil
		})
	}
	_ = readers.Wait() // Each has noted its own failure.
	return l.audited, errors.Join(l.errs...)
}

// Counts says how much of each kind of work an audited load has done.
func (l *Load) Counts() map[string]int {
	outcomes := map[check.Outcome]string{
		check.OK: "answered", check.Refused: "refused", check.Unknown: "of unknown outcome", check.AppError: "that the app failed", check.Malformed: "malformed",
	}
	counts := l.post.Counts()
	maps.Copy(counts, l.counts)
	for _, life := range l.audited {
		counts["lives of cells"]++
		kinds := map[int64]op.Kind{}
		for _, a := range life.Attempts {
			if kinds[a.ID] = a.Kind; a.OnSocket {
				counts["messages from sockets"]++
				continue
			}
			counts["requests "+outcomes[a.Outcome]]++
			if a.Rejected {
				counts["requests refused by Admit"]++
			}
			if a.Replayed {
				counts["answers replayed"]++
			}
			if a.Outcome == check.OK && max(a.Size, a.Result.Size) > 1<<20 {
				counts["requests that moved over 1 MiB"]++
			}
		}
		for _, e := range life.Final.Journal {
			counts[fmt.Sprint("entries: ", kinds[e.ID], map[bool]string{true: " run"}[e.Later])]++
		}
		for _, s := range life.Streams {
			counts["messages to sockets"] += len(s.Messages)
		}
	}
	return counts
}
