package audit

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

// past is a query or an export of a cell as it was before Release, or else at At.
type past struct {
	visit
	At      time.Duration
	Release int
}

// second returns the start of the second in which a time lies, and the argument that names it.
func (r *record) second(at time.Duration) (time.Duration, string) {
	t := r.Began.Add(at).Truncate(time.Second)
	return t.Sub(r.Began), t.UTC().Format(time.RFC3339)
}

// recall reads the pasts of cells, half of them recent.
func (a *auditor) recall(ctx context.Context, r *rand.Rand, busy []*cell) {
	for since := a.now() + time.Second; sleep(ctx, max(since+1-a.now(), 0)+upTo(r, 4**think)); {
		at, p, age := pick(r, busy...), &past{}, a.now()-since
		var when string
		p.At, when = a.second(a.now() - upTo(r, pick(r, age, min(age, 3*time.Second))))
		point := "--at=" + when
		if r.IntN(3) == 0 {
			var releases []int
			for release := range a.seen.Range {
				releases = append(releases, release.(int))
			}
			if p.Release = pick(r, append(releases, 0)...); p.Release > 0 {
				point = fmt.Sprint("--before-release=", p.Release)
			}
		}
		p.Verb = pick(r, "query", "export")
		a.readPast(at, p, point)
	}
}

func (a *auditor) readPast(at *cell, p *past, point string) {
	path := filepath.Join(a.scratch, a.id())
	if p.Verb == "query" {
		p.command = a.run(a.Context(), "cell", p.Verb, fleet, at.Name, StateQuery, point, "--json")
		p.read(p.row)
	} else {
		p.command = a.run(a.Context(), "cell", p.Verb, fleet, at.Name, path, point)
		p.read(func(view *View) error { defer view.hashBlobs(); return readFile(path, at, view) })
		_ = os.Remove(path) // A failed export leaves none.
	}
	if p.foundEmpty() || p.Exit == 2 && strings.Contains(p.Stderr, "did not exist") {
		p.View = &View{}
	}
	at.mu.Lock()
	at.Pasts = append(at.Pasts, p)
	at.mu.Unlock()
}

// recallRelease reads each busy cell as it was before a release. On a slow machine, recall may never happen to.
func (a *auditor) recallRelease(release int) {
	for _, at := range a.Cells {
		if len(at.Pasts) > 0 {
			a.readPast(at, &past{visit: visit{Verb: "query"}, Release: release}, fmt.Sprint("--before-release=", release))
		}
	}
}

// shownBefore returns the longest log that an answer had shown by some time.
func (c *checker) shownBefore(at time.Duration) (n int) {
	for _, k := range c.Calls {
		for _, t := range k.Tries {
			if t.View != nil && t.End < at {
				n = max(n, t.View.N)
			}
		}
	}
	return n
}

func (c *checker) checkPasts() {
	for _, p := range c.Pasts {
		c.require(p.Flaw == "", intact, "%v gave what cannot be read: %s", p, p.Flaw)
		if p.View == nil {
			c.require(p.Exit == 1 && p.End >= c.record.FaultsBegan || p.Flaw != "", remembered, "%v was refused", p)
			continue
		}
		n := p.View.N
		if c.checkState(p, p.View, p.Verb == "export", true); n > len(c.Final.Log) {
			continue
		}
		if p.Release == 0 {
			c.require(n >= c.shownBefore(p.At), remembered, "%v has %d entries of %d", p, n, c.shownBefore(p.At))
			c.require(n == 0 || c.Final.Log[n-1].At <= c.record.Began.Add(p.At+time.Millisecond).UnixMilli(), remembered, "%v has the later entry %d", p, n)
			continue
		}
		for _, k := range c.Calls {
			e, took := c.logged[k.ID]
			for _, t := range k.Tries {
				// A release that answered after the command began may have been yet to write.
				if took && t.View != nil && t.Release > 0 && (t.End < p.Start || e.N <= n) {
					c.require(t.Release < p.Release == (e.N <= n), remembered, "%v has %d entries, and release %d wrote entry %d", p, n, t.Release, e.N)
				}
			}
		}
	}
}

// copied is a cell of the drill's fleet, after it was restored from the backup that was made in a span.
type copied struct {
	span
	View View
}

func (a *auditor) backupPlace() string { return filepath.Join(a.scratch, "backups") }

func (a *auditor) backUp(ctx context.Context, r *rand.Rand) {
	for sleep(ctx, 2*time.Second+upTo(r, *length/4)) {
		if c := a.run(a.Context(), "backup", "create", fleet, a.backupPlace(), "--json"); c.Exit == 0 {
			a.backups = append(a.backups, c)
		}
	}
}

// drill restores the backups into another fleet, and reads the busy cells there.
func (a *auditor) drill() {
	const drill = "drill"
	a.Apply("{name: drill, nodes: 1, limits: {memory: 256MiB}}")
	a.Run("env", "set", drill, fmt.Sprint("GENERATION=", a.generation))
	a.Run("deploy", drill, a.program, "--wait")
	r := rand.New(rand.NewPCG(*seed, 0))
	for _, made := range a.backups {
		var backup struct{ ID string }
		a.Must(json.Unmarshal([]byte(made.Stdout), &backup))
		a.Run("backup", "restore", drill, a.backupPlace(), "--backup", backup.ID, "--replace")
		copies := a.readCopies(drill, r)
		for ctx := a.Context(); len(checkMail(copiesOf(copies), findings{})) > 0 && sleep(ctx, 200*time.Millisecond); {
			copies = a.readCopies(drill, r)
		}
		for at, view := range copies {
			at.Copies = append(at.Copies, copied{made.span, view})
		}
	}
}

// readCopies returns what another fleet has under the name of each busy cell.
func (a *auditor) readCopies(from string, r *rand.Rand) map[*cell]View {
	copies := map[*cell]View{}
	for _, at := range a.Cells {
		if at.Fleet != fleet || len(at.Sockets) == 0 {
			continue
		}
		e := a.errand(&cell{Fleet: from, Name: at.Name}, call{Op: Op{Kind: Dump}})
		if !e.insist(a.Context(), r) || e.Tries[len(e.Tries)-1].View == nil {
			a.t.Fatalf("cannot read the copy of %q: %v", at.Name, e.call)
		}
		copies[at] = *e.Tries[len(e.Tries)-1].View
	}
	return copies
}

// copiesOf returns a record in which each cell has ended as its copy is.
func copiesOf(copies map[*cell]View) *record {
	r := &record{}
	for at, view := range copies {
		r.Cells = append(r.Cells, &cell{Fleet: at.Fleet, Name: at.Name, Calls: at.Calls, Final: view})
	}
	return r
}

// checkCopiedMail demands of each restored backup that its cells have had the letters that they have sent, once and in order.
func checkCopiedMail(r *record, found findings) {
	backups := map[span]map[*cell]View{}
	for _, at := range r.Cells {
		for _, o := range at.Copies {
			if backups[o.span] == nil {
				backups[o.span] = map[*cell]View{}
			}
			backups[o.span][at] = o.View
		}
	}
	for made, copies := range backups {
		broken := findings{}
		checkMail(copiesOf(copies), broken)
		for _, text := range slices.Concat(broken[mailed], broken[finished]) {
			found[backedUp] = append(found[backedUp], fmt.Sprintf("in the backup of %+v, %s", made, text))
		}
	}
}

// checkCopies demands a beginning of the cell's log, after which only its timers have fired and its tasks have ended, once each.
// Mail may have arrived too, which checkCopiedMail judges.
func (c *checker) checkCopies() {
	for _, o := range c.Copies {
		v, n := o.View, 0
		for n < min(len(v.Log), len(c.Final.Log)) && v.Log[n] == c.Final.Log[n] {
			n++
		}
		has := map[string]bool{}
		for _, e := range v.Log[:n] {
			has[e.ID] = true
		}
		stray := slices.IndexFunc(v.Log[n:], func(e Entry) bool {
			kind, cause, _ := strings.Cut(e.ID, ":")
			kind += ":"
			if kind == Mailed {
				return false
			}
			due := has[cause] && !has[Fired+cause] && !has[Result+cause] && !has[Lost+cause] && !has[Failed+cause]
			has[e.ID] = true
			return !due || kind != Fired && kind != Lost && kind != Failed && (kind != Result || !has[Parts[len(Parts)-1]+cause])
		})
		c.require(stray < 0, backedUp, "the backup of %+v has %+v after %d entries", o.span, v.Log[n:min(n+stray+1, len(v.Log))], n)
		c.require(n >= c.shownBefore(o.Start), backedUp, "the backup of %+v has %d entries of %d", o.span, n, c.shownBefore(o.Start))
		v.N, v.Nonce, v.Log = n, c.states[n].nonce, nil
		c.checkState(command{span: o.span, Args: []string{"backup"}}, &v, true, false)
	}
}
