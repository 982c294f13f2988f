//go:build linux

package faults

import (
	cryptorand "crypto/rand"
	"fmt"
	"math/rand/v2"
	"net/http"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/sluicefeed"
	"sluice.dev/sluice/test/faults/across"
)

// acrossRun is a run whose fleet has the app, the clients and the consumer of package across.
type acrossRun struct {
	*run
	load *across.Load
	stop func()
}

func startAcrossRun(t *testing.T, rollout string) acrossRun {
	r := acrossRun{run: startRun(t, across.Program)}
	r.load = &across.Load{Gateways: r.GatewayAddrs(), Host: notes + ".localhost", Docs: sized(64, 2000)}
	r.Apply(settings(3, rollout) + fmt.Sprintf("feed: {url: %q}\nenv: {FEED_SECRET: %q}\n", r.Serve(r.load), across.Secret))
	r.copyDisks()
	r.converge()
	r.writeEveryCell(r.load)
	r.stop = r.load.Start(t.Context(), sized(12, 100), *seed)
	t.Cleanup(r.stop)
	return r
}

func (r acrossRun) until(succeeds func() bool) {
	_, err := rig.Poll(r.Context(), func() (bool, error) { return succeeds(), nil }, func(ok bool) bool { return ok })
	r.Must(err)
}

func (r acrossRun) writeEveryCell(load *across.Load) {
	for team := range across.Teams {
		r.until(func() bool { return load.NextMember(team) })
	}
	for doc := range load.Docs {
		r.until(func() bool { return load.Write(doc, 0, "") })
	}
}

// verify returns how many writes ended with each status.
func (r acrossRun) verify() map[int]int {
	r.converge()
	r.stop()
	// Stale answers may keep the last writes from ever succeeding, so they are named first.
	if broken := slices.DeleteFunc(r.load.Record().Check(), across.MayYetBeMended); len(broken) > 0 {
		r.t.Fatalf("%d promises are broken, such as %q", len(broken), broken[:min(len(broken), 10)])
	}
	r.writeEveryCell(r.load)
	// A cell's next holder may not know yet that entries wait, so only the record can tell when all have come.
	broken, _ := rig.Poll(r.Context(), func() ([]string, error) { return r.load.Record().Check(), nil }, func(broken []string) bool {
		return !slices.ContainsFunc(broken, across.MayYetBeMended)
	})
	for _, promise := range broken[:min(len(broken), 10)] {
		r.t.Error(promise)
	}
	awaitStatus(r.t, r.Lab, func(s fleet.Status) bool { return s.Feed.Cells == 0 })
	record, statuses := r.load.Record(), map[int]int{}
	for _, w := range record.Writes {
		statuses[w.Status]++
	}
	logf(r.t, "writes by status: %v; %d entries; %d cells replaced", statuses, len(record.Entries), len(record.Replacements))
	if statuses[http.StatusForbidden] == 0 {
		r.t.Error("no removed member has tried to write")
	}
	return statuses
}

// Writes are rehearsed and compared, a preview has cells of the same names, and the consumer is away for a whole rollout.
func TestQuestionsAndTheFeedNoticeNoRollout(t *testing.T) {
	r := startAcrossRun(t, "rehearse: 2s, rehearseWrites: true, compare: report, watch: 1s")
	if r.AwaitHosts()[0].CannotConfine == "" {
		r.Run("preview", "create", notes, "one", r.good[0], "--env", "FEED_SECRET="+across.Secret, "--wait")
		preview := &across.Load{Gateways: r.GatewayAddrs(), Host: rig.Host("one." + notes), Docs: across.Teams}
		if preview.Write(0, 0, ""); preview.Record().Writes[0].Told != 0 {
			t.Error("a preview has had an answer from its parent's cell")
		}
		r.writeEveryCell(preview)
	}
	for i := range sized(2, 10) {
		r.load.Refusing.Store(i%2 == 0)
		r.Run("deploy", notes, r.good[(i+1)%2])
		r.converge()
	}
	for status, count := range r.verify() {
		if status != http.StatusOK && status != http.StatusForbidden && status != http.StatusNotImplemented {
			t.Errorf("%d writes ended with the status %d", count, status)
		}
	}
}

// Each fault strikes in a rollout, while cells are restored, replaced, deleted and purged. In every other round the consumer is away too.
func TestQuestionsAndTheFeedThroughFaults(t *testing.T) {
	r, random := startAcrossRun(t, noWatch), rand.New(rand.NewPCG(*seed, 5))
	file := filepath.Join(t.TempDir(), "doc.db")
	r.Run("cell", "export", notes, across.Doc(0), file)
	hand := cards()
	if !*long {
		hand = nil
		for _, name := range []string{"pause a node", "kill a node", "pause", "crash"} {
			hand = append(hand, cards()[slices.IndexFunc(cards(), func(c card) bool { return c.name == name && c.victim == aHost })])
		}
	}
	for round, c := range hand {
		r.load.Refusing.Store(round%2 == 0)
		r.try("deploy", notes, r.good[(round+1)%2])
		var operators sync.WaitGroup
		for i, kind := range []sluicefeed.Kind{sluicefeed.Restore, sluicefeed.Import, sluicefeed.Delete, sluicefeed.Purge} {
			after := upTo(random, 2*time.Second)
			operators.Go(func() { r.replace(4*round+i, kind, file, after) })
		}
		time.Sleep(upTo(random, time.Second))
		r.strike(c, blow{r.run, c.victim.machines(r.Lab, random), random}, 5*time.Second)
		r.converge()
		operators.Wait()
	}
	r.load.Refusing.Store(false)
	r.verify()
}

// replace repeats a command under one key until it has succeeded. A restore has a write to undo.
func (r acrossRun) replace(doc int, kind sluicefeed.Kind, file string, after time.Duration) {
	cell, at := across.Doc(doc), time.Now().Add(-2*time.Second).Format(time.RFC3339)
	time.Sleep(after)
	command := map[sluicefeed.Kind][]string{
		sluicefeed.Restore: {"restore", notes, cell, "--at", at},
		sluicefeed.Import:  {"import", notes, cell, file, "--replace"},
		sluicefeed.Delete:  {"delete", notes, cell, "--yes"},
		sluicefeed.Purge:   {"delete", notes, cell, "--purge", "--yes"},
	}[kind]
	ctx, written := r.Context(), false
	command = slices.Concat([]string{"cell"}, command, []string{"--key", cryptorand.Text()})
	_, err := rig.Poll(ctx, func() (bool, error) {
		if written = written || r.load.Write(doc, 0, ""); !written {
			return false, nil
		}
		_, err := r.Rig.Run(ctx, command...)
		return err == nil, err
	}, func(done bool) bool { return done })
	if err != nil {
		r.t.Errorf("%q: %v", command, err)
	}
	r.load.Replaced(cell, kind)
}
