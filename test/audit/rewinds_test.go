package audit

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"
)

// diaries is the fleet that is restored. Each of its cells has one client, which writes one page after another.
const (
	diaries    = "diaries"
	diaryCount = 8
)

// page is a write. Before and After are hashes of the whole log that it found and left.
type page struct {
	span
	Release       int
	Before, After string
	// Digest is that of the blob that it showed, if the diaries have large pages. Due is that of the last one put, by its log.
	Digest, Due []byte
}

// rewind is a restore of Cell, or else of the fleet. Every cell has been written between its Point and its start, and again before its end.
type rewind struct {
	span
	Cell string
	// Point is an instant, or the rollout of Release.
	Point   span
	Release int
	// Times counts the restores that the commands began: one that is repeated too late to join the first begins another.
	Times int
}

// serveAnother starts a further fleet of the app.
func (a *auditor) serveAnother(name string, nodes int) {
	a.Apply(strings.Replace(fleetFile(nodes), fleet, name, 1))
	a.Run("env", "set", name, "GENERATION=1")
	a.Run("deploy", name, a.program, "--wait")
}

func (a *auditor) serveDiaries() {
	a.serveAnother(diaries, 4)
	a.Diaries = map[string][]page{}
}

func (a *auditor) keepDiary(ctx context.Context, name string, r *rand.Rand) {
	blobs := map[string][]byte{}
	for sleep(ctx, upTo(r, 4**think)) {
		op := Op{Kind: Set}
		if a.largePages && r.IntN(25) == 0 {
			op = largePut(r, 0)
		}
		op.ShowLog, op.ShowDigest = true, a.largePages
		e := a.errand(&cell{Fleet: diaries, Name: name}, call{Op: op, Keyed: true})
		if e.Kind == Put {
			blobs[e.ID] = e.Data
		}
		if !e.insist(ctx, r) {
			return
		}
		if t := e.Tries[len(e.Tries)-1]; t.View != nil {
			sum := func(log []Entry) string { return fmt.Sprintf("%d-%x", len(log), hash(fmt.Append(nil, log))[:8]) }
			log := t.View.Log
			p := page{span: span{e.Tries[0].Start, t.End}, Release: t.Release, Before: sum(log[:len(log)-1]), After: sum(log)}
			if a.largePages {
				p.Digest, p.Due = t.View.Digest, lastPut(log, blobs)
			}
			a.mu.Lock()
			a.Diaries[name] = append(a.Diaries[name], p)
			a.mu.Unlock()
		}
	}
}

// lastPut returns the hash of the blob that a log leaves, given that of each Put.
func lastPut(log []Entry, blobs map[string][]byte) []byte {
	for _, e := range slices.Backward(log) {
		if blob := blobs[e.ID]; blob != nil {
			return blob
		}
	}
	return hash(nil)
}

// awaitPages returns once each diary has a write that began after the call, and the newest release that they show.
func (a *auditor) awaitPages() (release int) {
	ctx, since := a.outlasting, a.now()
	for fresh := 0; fresh < diaryCount; {
		if !sleep(ctx, 50*time.Millisecond) {
			a.t.Errorf("only %d diaries were written after %v", fresh, since)
			break
		}
		a.mu.Lock()
		fresh = 0
		for _, pages := range a.Diaries {
			if last := pages[len(pages)-1]; last.Start > since {
				fresh, release = fresh+1, max(release, last.Release)
			}
		}
		a.mu.Unlock()
	}
	return release
}

// succeed repeats a command until it exits 0, and decodes what it then prints.
func (a *auditor) succeed(into any, args ...string) bool {
	for ctx := a.outlasting; ; {
		c := a.run(ctx, append(args, "--json")...)
		if c.Exit == 0 && (into == nil || json.Unmarshal([]byte(c.Stdout), into) == nil) {
			return true
		}
		if c.Exit == 0 || c.Exit == 2 || !sleep(ctx, 500*time.Millisecond) {
			a.t.Errorf("%v printed %q", c, c.Stdout)
			return false
		}
	}
}

// rewind restores the fleet to a time and to a release, restores a cell and undoes that, and so on. It does each at least once.
func (a *auditor) rewind(ctx context.Context, r *rand.Rand) {
	writing, stop := context.WithCancel(a.t.Context())
	var writers sync.WaitGroup
	defer writers.Wait()
	defer stop()
	for i := range diaryCount {
		r := rand.New(rand.NewPCG(r.Uint64(), 0))
		writers.Go(func() { a.keepDiary(writing, fmt.Sprint("diary-", i), r) })
	}
	a.awaitPages()
	var undo struct{ Undo time.Time }
	var number int
	var name string
	for turn, ok := 0, true; ok && (ctx.Err() == nil || turn < 4); turn++ {
		sleep(writing, time.Second)
		at, point := a.second(a.now())
		w := rewind{Point: span{at, at}, Times: 1}
		switch point = "--at=" + point; turn % 4 {
		case 1:
			name = fmt.Sprint("diary-", r.IntN(diaryCount))
			w.Cell = name
		case 2:
			at = undo.Undo.Sub(a.Began)
			w.Cell, w.Point, point = name, span{at, at}, "--at="+undo.Undo.Format(time.RFC3339Nano)
		case 3:
			ok = a.succeed(nil, "env", "set", diaries, fmt.Sprint("TURN=", turn), "--wait")
			for w.Point.End = a.now(); w.Release == 0 && !a.t.Failed(); { // A replay names no release.
				w.Release = a.awaitPages()
			}
			point = fmt.Sprint("--before-release=", w.Release)
		}
		a.awaitPages()
		if w.Start = a.now(); w.Cell != "" {
			ok = ok && a.succeed(&undo, "cell", "restore", diaries, w.Cell, point, "--key", a.id())
		} else {
			var status struct{ Restore struct{ Number int } }
			ok = ok && a.succeed(nil, "fleet", "restore", diaries, point, "--yes", "--wait") && a.succeed(&status, "status", diaries)
			w.Times, number = min(status.Restore.Number-number, a.runsSince(w.Start, "fleet", "restore")), status.Restore.Number
		}
		a.awaitPages()
		w.End = a.now()
		a.Rewinds = append(a.Rewinds, w)
	}
}

func (a *auditor) runsSince(since time.Duration, verb ...string) (n int) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, c := range a.Commands {
		if c.Start >= since && slices.Equal(c.Args[:min(len(verb), len(c.Args))], verb) {
			n++
		}
	}
	return n
}

// was says whether a diary can have had, at the restore's point, the log that a page found.
func (w rewind) was(pages []page, found page) bool {
	for i, p := range pages[:len(pages)-1] {
		next := pages[i+1]
		byRelease := w.Release == 0 || p.Release < w.Release && (next.Release == 0 || next.Release >= w.Release)
		if p.Start <= w.Point.End && next.End >= w.Point.Start && byRelease && p.After == found.Before {
			return true
		}
	}
	return false
}

// checkRewinds demands that each page follows the last, but for once in each restore, when it follows the restore's point.
func checkRewinds(r *record, found findings) {
	for name, pages := range r.Diaries {
		c := &checker{cell: &cell{Fleet: diaries, Name: name}, found: found}
		times := make([]int, len(r.Rewinds))
		for _, p := range pages {
			c.require(bytes.Equal(p.Digest, p.Due), intact, "%+v shows another blob than its log has put", p)
		}
		for i, p := range pages[1:] {
			if p.Before == pages[i].After {
				continue
			}
			during := slices.IndexFunc(r.Rewinds, func(w rewind) bool { return w.Start < p.End && p.End <= w.End && (w.Cell == "" || w.Cell == name) })
			if c.require(during >= 0, rewound, "%+v does not follow %+v, and nobody restored it", p, pages[i]) {
				times[during]++
				c.require(r.Rewinds[during].was(pages, p), rewound, "%+v does not follow the point of %+v", p, r.Rewinds[during])
			}
		}
		for i, w := range r.Rewinds {
			c.require(w.Cell != "" && w.Cell != name || 1 <= times[i] && times[i] <= w.Times, rewound, "%+v took effect %d times", w, times[i])
		}
	}
}

// A write's answer is lost, a restore takes the write back, its repeat runs again, and the restore is undone.
func TestAnUndoneRestoreMustNotShowARunThatNobodySaw(t *testing.T) {
	found := findings{}
	checkRewinds(&record{
		Rewinds: []rewind{{span{25, 45}, "d", span{15, 15}, 0, 1}, {span{46, 60}, "d", span{35, 35}, 0, 1}},
		Diaries: map[string][]page{"d": {
			{span: span{10, 11}, After: "1"},
			{span: span{20, 21}, Before: "1", After: "12"},
			{span: span{30, 40}, Before: "1", After: "13"},
			{span: span{50, 51}, Before: "123"},
		}},
	}, found)
	if len(found[rewound]) != 1 {
		t.Errorf("the checker found %v", found)
	}
}
