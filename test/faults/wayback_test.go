//go:build linux

package faults

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coder/websocket"

	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/bench/testcluster"
	"sluice.dev/sluice/internal/testkit/markers"
	"sluice.dev/sluice/test/faults/bank"
)

// wayBack is a fleet of the bank app that is restored, backed up and purged under faults.
type wayBack struct {
	*run
	random *rand.Rand
	harm   deck[card]
	serial atomic.Int64
	// closed has the cells of earlier rounds as those left them. No later round may change them.
	closed bank.Books
}

// round is one story, on cells of its own.
type round struct {
	*wayBack
	*teller
	name string
}

// story is a kind of round. It returns the books of its cells.
type story struct {
	name string
	tell func(round) bank.Books
}

var stories = []story{
	{"a bad release", round.badRelease},
	{"back to a time", round.backToATime},
	{"one cell", round.oneCell},
	{"a backup", round.backup},
	{"a backup beside a restore", round.backupBesideARestore},
}

var onlyStory = flag.String("story", "", "have TestTheWayBack tell only the story of this `name`")

// Each story is told once, or under -long again and again for -length.
func TestTheWayBack(t *testing.T) {
	if *inTypeScript {
		good, bad := bankTwins(t)
		tellStories(t, good, bad)
		return
	}
	const app = "./test/faults/bank/app"
	tellStories(t, build(t, app, "-X main.version=good"), build(t, app, "-X main.version=bad"))
}

func tellStories(t *testing.T, good, bad string) {
	r := newRun(t)
	r.good, r.bad = []string{good}, []string{bad}
	r.Lab = startLab(t, testcluster.LabOptions{Gateways: 2})
	t.Cleanup(r.report)
	r.Apply(settings(4, noWatch))
	r.Run("deploy", notes, r.good[0], "--wait")
	r.copyDisks()

	w := &wayBack{run: r, random: rand.New(rand.NewPCG(*seed, 0)), harm: deck[card]{all: cards()}, closed: bank.Books{}}
	chosen := slices.DeleteFunc(slices.Clone(stories), func(s story) bool { return *onlyStory != "" && s.name != *onlyStory })
	left, began := deck[story]{all: chosen}, time.Now()
	for n := 0; !t.Failed() && (n < len(chosen) || *long && time.Since(began) < *length); n++ {
		s := left.deal(w.random)
		logf(t, "round %d: %s", n, s.name)
		r.count(operationsTried, s.name)
		books := s.tell(round{w, w.tellerOf(notes), fmt.Sprint("r", n)})
		r.converge()
		w.wantUnchanged("the cells of earlier rounds", w.tellerOf(notes), w.closed)
		maps.Copy(w.closed, books)
	}
	wipeHosts(r.Lab)
	w.wantUnchanged("read from the store alone", w.tellerOf(notes), w.closed)
}

func (w *wayBack) tellerOf(fleet string) *teller {
	return &teller{gateways: w.GatewayAddrs(), fleet: fleet, serial: &w.serial}
}

func (w *wayBack) wantUnchanged(what string, c *teller, want bank.Books) {
	w.t.Helper()
	got, err := c.books(w.Context(), slices.Collect(maps.Keys(want)))
	w.Must(err)
	for cell := range want {
		if !slices.Equal(got[cell], want[cell]) {
			w.t.Fatalf("%s: %s was %+v, and is %+v", what, cell, want[cell], got[cell])
		}
	}
}

// underFaults runs f while one or two faults strike, one after the other. The first comes at once, since a restore is short.
func (w *wayBack) underFaults(f func()) {
	var striking sync.WaitGroup
	defer striking.Wait()
	own := rand.New(rand.NewPCG(w.random.Uint64(), 0))
	striking.Go(func() {
		for range 1 + own.IntN(2) {
			c := w.harm.deal(own)
			time.Sleep(upTo(own, 300*time.Millisecond))
			w.strike(c, blow{w.run, c.victim.machines(w.Lab, own), own}, upTo(own, pick(own, shortFaults)))
		}
	})
	f()
}

// insist repeats a command until it succeeds, as a script would. Exit code 2 says that repeating is of no use.
func insist[T any](w *wayBack, args ...string) T {
	w.t.Helper()
	ctx := w.Context()
	for {
		result, err := rig.JSON[T](ctx, w.Rig.CLI, args...)
		if exit, ok := errors.AsType[*rig.ExitError](err); !ok || exit.Code != 1 {
			w.Must(err)
			return result
		}
		logf(w.t, "  %.300s", err)
		time.Sleep(time.Second)
	}
}

// listing is what --list prints of a restore, and `fleet restores` of one that has ended.
type listing struct {
	List []struct {
		Cell, Action string
		Marks        []string
	}
	Letters []struct {
		Kind, From, To string
		Count          int
	}
}

func (l listing) taken() (cells []string) {
	for _, item := range l.List {
		if item.Action == "restore" {
			cells = append(cells, item.Cell)
		}
	}
	return slices.Sorted(slices.Values(cells))
}

func (l listing) marked(mark string) (cells []string) {
	for _, item := range l.List {
		if slices.Contains(item.Marks, mark) {
			cells = append(cells, item.Cell)
		}
	}
	return slices.Sorted(slices.Values(cells))
}

// letters counts those whose sending is undone. No sender is deleted here, so no letter may be missing, listed or not.
func (l listing) letters() map[bank.Pair]int {
	letters := map[bank.Pair]int{}
	for _, letter := range l.Letters {
		if letter.Kind == "extra" {
			letters[bank.Pair{From: letter.From, To: letter.To}] += letter.Count
		}
	}
	return letters
}

// restored is a restore that has ended, and the moments between which it ran.
type restored struct {
	id           string
	began, ended time.Time
}

// restore runs a command that restores, under faults.
func (r round) restore(args ...string) (done restored) {
	r.t.Helper()
	logf(r.t, "  %v", args)
	r.underFaults(func() {
		done.began = time.Now()
		result := insist[struct{ ID json.RawMessage }](r.wayBack, args...)
		done.id, done.ended = string(result.ID), time.Now()
	})
	return done
}

func fleetRestore(flags ...string) []string {
	return slices.Concat([]string{"fleet", "restore", notes}, flags, []string{"--yes", "--wait"})
}

func (r round) list(flags ...string) listing {
	return insist[listing](r.wayBack, slices.Concat([]string{"fleet", "restore", notes, "--list"}, flags)...)
}

func (r round) outcome(of restored) listing {
	return insist[listing](r.wayBack, "fleet", "restores", notes, of.id)
}

// open makes some cells, each with a note.
func (r round) open(group string, count int) (cells []string) {
	for i := range count {
		cells = append(cells, fmt.Sprintf("%s-%s-%d", r.name, group, i))
	}
	r.writeTo(cells...)
	return cells
}

func (r round) writeTo(cells ...string) {
	r.t.Helper()
	for _, cell := range cells {
		r.Must(r.write(r.Context(), cell, "note?"))
	}
}

// trading runs f while some cells pay each other.
func (r round) trading(cells []string, f func()) {
	r.t.Helper()
	stop := r.trade(r.t.Context(), r.random, cells)
	defer func() { r.Must(stop()) }()
	f()
}

func (r round) tradeAWhile(cells []string) {
	r.trading(cells, func() { time.Sleep(time.Second + upTo(r.random, time.Second)) })
}

// atNextSecond waits for a second to begin, and returns it with the flag that names it.
func atNextSecond() (time.Time, string) {
	at := nextSecond()
	return at, "--at=" + at.UTC().Format(time.RFC3339)
}

// settled returns some cells' books once all their timers, tasks and mail have ended, with only the listed letters broken.
func (r round) settled(when string, c *teller, cells []string, listed map[bank.Pair]int) bank.Books {
	r.t.Helper()
	ctx := r.Context()
	var last bank.Books
	var fault error
	// Cells are not read at one moment, so two readings must agree.
	_, err := rig.Poll(ctx, func() (bool, error) {
		books, err := c.books(ctx, cells)
		if err != nil {
			return false, err
		}
		same := maps.EqualFunc(books, last, slices.Equal)
		last, fault = books, books.Settled(listed)
		return same && fault == nil, nil
	}, func(done bool) bool { return done })
	if err != nil {
		r.t.Fatalf("%s: %.3000v", when, errors.Join(fault, err))
	}
	r.count(outcomes, "the books added up")
	return last
}

// wantWrites demands that the books have each acknowledged write that kept picks, and none that undone picks.
func (r round) wantWrites(when string, books bank.Books, kept, undone func(acknowledged) bool) {
	r.t.Helper()
	for _, w := range r.written() {
		switch has := books.Has(w.cell, w.id); {
		case kept(w) && !has:
			r.t.Fatalf("%s: an acknowledged write is lost: %+v", when, w)
		case undone(w) && has:
			r.t.Fatalf("%s: a write is not undone: %+v", when, w)
		case kept(w):
			r.count(outcomes, "writes kept")
		case undone(w):
			r.count(outcomes, "writes undone")
		}
	}
}

func (w acknowledged) within(from, to time.Time) bool {
	return w.began.After(from) && w.ended.Before(to)
}

func none(acknowledged) bool { return false }

// repeat writes to some cells, and runs a finished restore again, which must change nothing.
func (r round) repeat(cells []string, listed map[bank.Pair]int, args ...string) {
	r.t.Helper()
	r.writeTo(cells...)
	before := r.settled("before the repeat", r.teller, cells, listed)
	r.restore(args...)
	r.wantUnchanged("after the repeat", r.teller, before)
}

// backToATime takes every trading cell back while it trades, so the money must add up. Then it undoes that.
func (r round) backToATime() bank.Books {
	cells := r.open("trader", 20)
	var at time.Time
	var command []string
	var first, undo restored
	r.trading(cells, func() {
		r.underFaults(func() { time.Sleep(2 * time.Second) })
		var point string
		at, point = atNextSecond()
		r.writeTo(cells...)
		r.underFaults(func() { time.Sleep(upTo(r.random, 2*time.Second)) })
		command = fleetRestore(point)
		first = r.restore(command...)
		time.Sleep(time.Second)
	})
	books := r.settled("after the restore", r.teller, cells, nil)
	r.wantWrites("after the restore", books,
		func(w acknowledged) bool { return w.ended.Before(at) || w.began.After(first.ended) },
		func(w acknowledged) bool { return w.within(at, first.began) })
	r.repeat(cells, nil, command...)

	// A cell that the restore never took is none of its undo's business.
	newcomers := r.open("newcomer", 3)
	command = fleetRestore("--undo", first.id)
	r.trading(cells, func() { undo = r.restore(command...) })
	all := slices.Concat(cells, newcomers)
	books = r.settled("after the undo", r.teller, all, nil)
	r.wantWrites("after the undo", books,
		func(w acknowledged) bool {
			return w.ended.Before(first.began) || w.began.After(undo.ended) || slices.Contains(newcomers, w.cell)
		},
		func(w acknowledged) bool { return w.within(first.ended, undo.began) && slices.Contains(cells, w.cell) })
	r.repeat(all, nil, command...)
	return r.settled("at the end", r.teller, all, nil)
}

// oneCell takes back one side of many letters. Its undo mends them.
func (r round) oneCell() bank.Books {
	cells := r.open("trader", 6)
	var at time.Time
	var point string
	r.trading(cells, func() {
		time.Sleep(2 * time.Second)
		at, point = atNextSecond()
		// At least one letter each way is broken. The one to the cell is too large to stay in its sender once it is delivered.
		r.Must(r.write(r.Context(), cells[0], "pay?to="+cells[1]+"&"))
		r.Must(r.write(r.Context(), cells[1], "pay?to="+cells[0]+"&by=parcel&"))
		r.underFaults(func() { time.Sleep(time.Second) })
	})
	before := r.settled("before the restore", r.teller, cells, nil)
	command := []string{"cell", "restore", notes, cells[0], point}
	first := r.restore(command...)
	listed := r.outcome(first).letters()
	books := r.settled("after the restore", r.teller, cells, listed)
	r.wantWrites("after the restore", books,
		func(w acknowledged) bool { return w.cell != cells[0] || w.ended.Before(at) },
		func(w acknowledged) bool { return w.cell == cells[0] && w.began.After(at) })
	r.repeat(cells, listed, command...)

	// Promises that the restored cell has kept again are letters that the undo breaks in turn.
	between := r.settled("before the undo", r.teller, cells, listed)
	listed = r.list("--undo", first.id).letters()
	r.restore(fleetRestore("--undo", first.id)...)
	books = r.settled("after the undo", r.teller, cells, listed)
	between[cells[0]] = before[cells[0]]
	for _, cell := range cells {
		if err := bank.Keeps(books[cell], between[cell]); err != nil {
			r.t.Fatalf("after the undo, %s: %v", cell, err)
		}
	}
	return books
}

// backup is taken while cells trade, and restored into an empty fleet.
func (r round) backup() bank.Books {
	cells, folder := r.open("trader", 20), filepath.Join(r.t.TempDir(), "backups")
	var began time.Time
	r.trading(cells, func() {
		for range 2 { // The second is incremental.
			time.Sleep(time.Second + upTo(r.random, time.Second))
			r.underFaults(func() {
				began = time.Now()
				insist[json.RawMessage](r.wayBack, "backup", "create", notes, folder)
			})
		}
	})
	books := r.settled("in the original", r.teller, cells, nil)
	r.wantWrites("in the original", books, func(acknowledged) bool { return true }, none)
	r.wantWrites("in the restored backup", r.drill(folder, cells), func(w acknowledged) bool { return w.ended.Before(began) }, none)
	return books
}

// drill restores a backup into an empty fleet, where its money must add up. It returns the books of some cells there.
func (r round) drill(folder string, cells []string) bank.Books {
	r.converge()
	drill := "drill-" + r.name
	r.Apply(fmt.Sprintf("name: %s\nnodes: 2\nrollout: {watch: 0s}\n", drill))
	r.Run("deploy", drill, r.bad[0], "--wait") // It has every migration.
	r.Run("backup", "restore", drill, folder)
	copied := r.settled("in the restored backup", r.tellerOf(drill), cells, nil)
	r.wantUnchanged("in the restored backup, the cells of earlier rounds", r.tellerOf(drill), r.closed)
	r.Run("fleet", "delete", drill, "--yes", "--wait")
	return copied
}

// badRelease has a release write to some cells, and do all but write to others. Only the first may go back.
func (r round) badRelease() bank.Books {
	victims, bystanders, loners := r.open("victim", 8), r.open("bystander", 12), r.open("loner", 1)
	traders, leaver, purged := slices.Concat(victims, bystanders), loners[0], markers.New()
	r.writeTo(purged)
	r.tradeAWhile(traders)
	r.settled("before the release", r.teller, traders, nil)
	r.Must(r.write(r.Context(), bystanders[0], "nag?"))

	release := fmt.Sprint(insist[rig.Status](r.wayBack, "deploy", notes, r.bad[0], "--force", "--wait").Release)
	born := r.open("born", 1)
	r.writeTo(slices.Concat(victims, []string{leaver, purged})...)
	r.underFaults(func() { r.tradeAWhile(victims) })
	for _, cell := range bystanders[1:] {
		r.pester(cell)
	}
	r.settled("under the release", r.teller, traders, nil)
	insist[json.RawMessage](r.wayBack, "rollback", notes, "--wait")

	r.writeTo(bystanders...)
	r.tradeAWhile(traders)
	left, err := r.call(r.Context(), http.MethodDelete, "/"+leaver+"/account", r.newID())
	if err != nil || left.Status != http.StatusOK {
		r.t.Fatalf("a deletion got %+v: %v", left, err)
	}
	insist[json.RawMessage](r.wayBack, "cell", "delete", notes, purged, "--purge", "--yes")
	all := slices.Concat(traders, born, []string{leaver})
	before := r.settled("before the restore", r.teller, all, nil)

	scope := []string{"--before-release", release}
	plan, harmed := r.list(scope...), slices.Sorted(slices.Values(slices.Concat(victims, born)))
	if taken := plan.taken(); !slices.Equal(taken, harmed) {
		r.t.Fatalf("the restore would take %v, and the release changed %v", taken, harmed)
	}
	if deleted := slices.DeleteFunc(plan.marked("stays-deleted"), func(cell string) bool { return cell == purged }); !slices.Equal(deleted, []string{leaver}) {
		r.t.Fatalf("the cells listed as staying deleted are %v", deleted)
	}
	first := r.restore(fleetRestore(scope...)...)
	did := r.outcome(first)
	if !slices.Equal(did.taken(), harmed) || !maps.Equal(did.letters(), plan.letters()) {
		r.t.Fatalf("the restore said %+v, and did %+v", plan, did)
	}
	books := r.settled("after the restore", r.teller, all, plan.letters())
	for _, cell := range all {
		cut := len(before[cell])
		if first := bank.FirstBy(before[cell], "bad"); first >= 0 {
			cut = first
		}
		if err := bank.WentBack(books[cell], before[cell], cut); err != nil {
			r.t.Fatalf("after the restore, %s: %v", cell, err)
		}
	}
	if len(books[leaver])+len(books[born[0]]) > 0 {
		r.t.Fatalf("cells that should not exist have %+v and %+v", books[leaver], books[born[0]])
	}
	r.repeat(traders, plan.letters(), fleetRestore(scope...)...)

	if r.random.IntN(2) == 0 {
		between := r.settled("before the undo", r.teller, all, plan.letters())
		r.restore(fleetRestore("--undo", first.id)...)
		for _, cell := range harmed {
			between[cell] = before[cell]
		}
		r.settled("after the undo", r.teller, all, nil)
		r.wantUnchanged("after the undo", r.teller, between)
		plan = listing{}
	}
	insist[json.RawMessage](r.wayBack, "cell", "delete", notes, purged, "--purge", "--yes", "--wait")
	if found, err := markers.InStore(r.Context(), r.Bucket, "data/", purged); err != nil || len(found) > 0 {
		r.t.Fatalf("the store has the purged cell's name: %v, %v", found, err)
	}
	return r.settled("at the end", r.teller, all, plan.letters())
}

// pester makes Sluice commit to a cell, in one of the ways in which the app's code changes nothing.
func (r round) pester(cell string) {
	r.t.Helper()
	ctx := r.Context()
	var err error
	switch way := pick(r.random, []string{"journal", "refuse", "fail", "socket", "operator"}); way {
	case "journal":
		_, err = r.call(ctx, http.MethodGet, "/"+cell+"/journal", r.newID())
	case "socket":
		var socket *websocket.Conn
		socket, err = rig.Poll(ctx, func() (*websocket.Conn, error) { return r.dial(ctx, cell) }, func(*websocket.Conn) bool { return true })
		if err == nil {
			err = socket.Close(websocket.StatusNormalClosure, "")
		}
	case "operator":
		id := r.newID()
		entry := fmt.Sprintf(`{"Kind": %q, "ID": %q, "By": %q}`, bank.Note, id, bank.Operator)
		insist[json.RawMessage](r.wayBack, "cell", "exec", notes, cell, "INSERT INTO journal (entry) VALUES ('"+entry+"')", "--key", id)
	default:
		_, err = r.call(ctx, http.MethodPost, "/"+cell+"/"+way, r.newID())
	}
	r.Must(err)
}
