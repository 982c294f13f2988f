package audit

import (
	"context"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"
)

// purge is a `cell delete --purge --wait` that succeeded.
type purge struct {
	Cell string
	// Before and After are the objects and files that had the cell's name or bytes. Past is a later query of a time at which it had them.
	Before, After []string
	Past          command
	// Copied are the warm copies that had its bytes before. Away are the hosts that the command named, which After leaves out.
	Copied, Away []string
	// Absent is the host that the audit kept away. Later are the files that still had the cell once every host was back.
	Absent string
	Later  []string
}

// erase begins a purge now and then. Each takes most of a minute, for which a cell's name may stay.
func (a *auditor) erase(ctx context.Context, r *rand.Rand) {
	var purges sync.WaitGroup
	defer purges.Wait()
	for until := a.now() + *length; a.now() < until && ctx.Err() == nil; sleep(ctx, 8*time.Second+upTo(r, 10*time.Second)) {
		r := rand.New(rand.NewPCG(r.Uint64(), 0))
		purges.Go(func() { a.purge(r) })
	}
}

// marked has a marker in every 512 bytes, and noise between. Without that, compression would hide it from a search.
func marked(r *rand.Rand, marker string, size int) []byte {
	data := noise(r, size)
	for part := range slices.Chunk(data, 512) {
		copy(part, marker)
	}
	return data
}

// leaver is a cell that is to be purged. It had its marker at the point.
type leaver struct {
	*cell
	marker, point string
}

// admitLeaver writes a new cell. Each blob replaces the last, which only the history then has.
func (a *auditor) admitLeaver(r *rand.Rand, fleet string, sizes ...int) leaver {
	l := leaver{cell: &cell{Fleet: fleet, Name: "leaver-" + a.id() + "-name"}, marker: "<private " + a.id() + ">"}
	for _, size := range slices.Concat([]int{len(l.marker)}, sizes) {
		a.errand(l.cell, call{Op: Op{Kind: Put, Data: marked(r, l.marker, size)}, Keyed: true}).insist(a.outlasting, r)
	}
	sleep(a.Context(), time.Second+upTo(r, 5*time.Second))
	_, l.point = a.second(a.now())
	return l
}

func (a *auditor) purge(r *rand.Rand) {
	l := a.admitLeaver(r, diaries, 280_000, 1400)
	p := purge{Cell: l.Name}
	// The bytes can move to a new object between a search's listing and its reads.
	for again := true; again; again = len(p.Before) == 0 && sleep(a.outlasting, 500*time.Millisecond) {
		p.Before = a.searchObjects(l.marker)
	}
	if len(p.Before) == 0 {
		a.t.Errorf("no object shows the bytes of %s, so a search after its purge would prove nothing", l.Name)
		return
	}
	if a.purgeAndSearch(l, &p) {
		a.notePurge(p)
	}
}

// purgeAndSearch reports whether the purge ended.
func (a *auditor) purgeAndSearch(l leaver, p *purge) bool {
	var receipt struct{ HostsAway []string }
	if !a.succeed(&receipt, "cell", "delete", l.Fleet, l.Name, "--purge", "--yes", "--wait") {
		return false
	}
	p.Away = receipt.HostsAway
	files := slices.DeleteFunc(a.searchFiles(l.marker, l.Name), func(found string) bool { return slices.Contains(p.Away, a.hostOf(found)) })
	p.After = append(a.searchObjects(l.marker, l.Name), files...)
	for again := true; again; again = p.Past.Exit == 1 && sleep(a.outlasting, 500*time.Millisecond) { // A fault says nothing of the past.
		p.Past = a.run(a.Context(), "cell", "query", l.Fleet, l.Name, "SELECT count(*) FROM blobs", "--at", l.point)
	}
	return true
}

// hostOf names the host whose disk has a path, if any has.
func (a *auditor) hostOf(path string) string {
	return hostName.FindString(strings.TrimPrefix(path, a.Rig.Dir+"/"))
}

var hostName = regexp.MustCompile(`host-\d+`)

func (a *auditor) notePurge(p purge) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.Purges = append(a.Purges, p)
}

func checkPurges(r *record, found findings) {
	for _, p := range r.Purges {
		c := &checker{cell: &cell{Fleet: diaries, Name: p.Cell}, found: found}
		c.require(len(p.After) == 0, erased, "%q", p.After)
		c.require(p.Absent == "" || slices.Contains(p.Away, p.Absent), erased, "%s was away, and the purge named %q", p.Absent, p.Away)
		c.require(len(p.Later) == 0, erased, "after the return of %q: %q", p.Away, p.Later)
		c.require(p.Past.Exit == 2 && strings.Contains(p.Past.Stderr, "the cell did not exist then"), erased, "%v does not say that its past is gone", p.Past)
	}
}
