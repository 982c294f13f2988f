package mixed

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"sluice.dev/sluice/internal/bench/check"
	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/bench/testcluster"
	"sluice.dev/sluice/internal/controller/admin"
	"sluice.dev/sluice/internal/protocol/cluster"
	"sluice.dev/sluice/internal/testkit"
	"sluice.dev/sluice/test/faults/mixed/op"
)

func never(_, _ check.Time) bool { return false }

// script is a true record of a real cell: each kind of operation, one after another, with a socket that hears them all.
func script(t *testing.T) *Life {
	cl := testcluster.Start(t, rig.Options{Hosts: 1})
	cl.Apply("name: mixed\nnodes: 1\n")
	cl.Run("deploy", "mixed", testcluster.Program(t, Program, ""), "--wait")
	l := Start(t.Context(), Options{
		Fleet: "mixed", Gateways: []string{cl.Rig.Gateway}, Admin: admin.NewClient(testkit.Must(cluster.ReadContext(cl.Rig.Context))),
		Dir: t.TempDir(), Patience: testcluster.Patience,
	})
	defer time.AfterFunc(l.Patience, l.abandon).Stop()
	c := l.newClient("")
	s := c.subscribe(l.ctx, false, nil)
	for i, o := range []op.Op{
		{Kind: op.Put, Key: 1, Size: 5000}, {Kind: op.Get, Key: 1}, {Kind: op.Splice, Key: 1, Offset: 4000, Size: 2000}, {Kind: op.Get, Key: 1},
		{Kind: op.Fail, Key: 2}, {Kind: op.Undo, Key: 2}, {Kind: op.Timer, Key: 3, Delay: time.Hour}, {Kind: op.Cancel, Key: 3},
		{Kind: op.Retag, Last: 9, Tag: 2}, {Kind: op.Scan, Tag: 2}, {Kind: op.Delete, Key: 1, Last: 1}, {Kind: op.Timer, Key: 4, Size: 10}, {Kind: op.Task, Key: 5},
	} {
		o.ID = int64(i + 1)
		if c.do(o, manner{keyed: true}); o.Kind == op.Put {
			c.do(o, manner{keyed: true})
		}
		if o.Kind == op.Timer && o.Delay == 0 || o.Kind == op.Task {
			c.awaitQuiet()
		}
	}
	s.send(op.Op{ID: 21, Kind: op.Put, Key: 6})
	s.send(op.Op{ID: 22, Kind: op.Put, Key: 7})
	s.awaitOwn()
	s.close(c.awaitQuiet())
	l.left = append(l.left, c)
	return testkit.Must(l.Audit())[0]
}

func (l *Life) clone() *Life {
	c := *l
	c.Attempts, c.Streams, c.Final.Journal = slices.Clone(l.Attempts), slices.Clone(l.Streams), slices.Clone(l.Final.Journal)
	c.Streams[0].Messages, c.Streams[0].Sent = slices.Clone(l.Streams[0].Messages), slices.Clone(l.Streams[0].Sent)
	return &c
}

// try returns an operation's last attempt.
func (l *Life) try(id int64) *Attempt {
	for i, a := range slices.Backward(l.Attempts) {
		if a.ID == id {
			return &l.Attempts[i]
		}
	}
	return nil
}

// delayByAPause gives an attempt a delay of an hour, which then passes by the wall clock alone.
func (a *Attempt) delayByAPause() { a.Delay, a.WallSent = time.Hour, a.WallSent.Add(-time.Hour) }

func (l *Life) add(id int64, later bool) {
	l.Final.Journal = append(l.Final.Journal, op.Entry{At: int64(len(l.Final.Journal) + 1), ID: id, Later: later})
}

func TestEachPlantedErrorIsFound(t *testing.T) {
	life := script(t)
	if found := life.Check(never); len(found) > 0 {
		t.Fatalf("the true record breaks rules: %v", found)
	}
	paused := life.clone()
	paused.try(12).delayByAPause()
	if found := paused.Check(never); len(found) > 0 {
		t.Errorf("a timer that fell due in a pause of the machine breaks rules: %v", found)
	}
	// The script's operations have the IDs 1 to 13, and those on its socket 21 and 22.
	for _, planted := range []struct {
		name  string
		rule  Rule
		plant func(l *Life, s *Stream)
	}{
		{"a 500 with an SQL error", Malformed, func(l *Life, _ *Stream) { l.try(2).Outcome = check.Malformed }},
		{"the journal's end is lost", Lost, func(l *Life, _ *Stream) { l.Final.Journal = l.Final.Journal[:4] }},
		{"the journal has a hole", Lost, func(l *Life, _ *Stream) { l.Final.Journal = slices.Delete(l.Final.Journal, 2, 3) }},
		{"a write is in another's place", Lost, func(l *Life, _ *Stream) { l.try(9).At-- }},
		{"a refused write is there", Unwanted, func(l *Life, _ *Stream) { l.try(9).Outcome = check.Refused }},
		{"a failed write is there", Unwanted, func(l *Life, _ *Stream) { l.add(5, false) }},
		{"another cell's write is there", Foreign, func(l *Life, _ *Stream) { l.add(99, false) }},
		{"a write is there twice", Twice, func(l *Life, _ *Stream) { l.add(1, false) }},
		{"a stale read", OutOfOrder, func(l *Life, _ *Stream) { l.try(4).At, l.try(4).Result = l.try(2).At, l.try(2).Result }},
		{"a read from the future", OutOfOrder, func(l *Life, _ *Stream) { l.try(2).At, l.try(2).Result = l.try(4).At, l.try(4).Result }},
		{"a value from before its update", WrongAnswer, func(l *Life, _ *Stream) { l.try(4).Result = l.try(2).Result }},
		{"an index that lacks a row", WrongAnswer, func(l *Life, _ *Stream) { l.try(10).Result = digest(nil) }},
		{"a deletion that finds nothing", WrongAnswer, func(l *Life, _ *Stream) { l.try(11).Result = digest([]byte("0")) }},
		{"a repeat that is not marked", WrongReplay, func(l *Life, _ *Stream) { l.try(1).Replayed = false }},
		{"another request's answer", WrongReplay, func(l *Life, _ *Stream) { l.try(3).Replayed = true }},
		{"an older release", ReleaseFell, func(l *Life, _ *Stream) { l.try(2).Release++ }},
		{"a timer that fires twice", StrayTimer, func(l *Life, _ *Stream) { l.add(12, true) }},
		{"a task that ends twice", StrayTimer, func(l *Life, _ *Stream) { l.add(13, true) }},
		{"an undone timer that fires", StrayTimer, func(l *Life, _ *Stream) { l.add(6, true) }},
		{"a cancelled timer that fires", StrayTimer, func(l *Life, _ *Stream) { l.add(7, true) }},
		{"a timer that fires early", EarlyTimer, func(l *Life, _ *Stream) { l.try(12).Delay = time.Hour }},
		{"a task that ends early", EarlyTimer, func(l *Life, _ *Stream) { l.try(13).Delay = time.Hour }},
		{"a task that counts a pause", EarlyTimer, func(l *Life, _ *Stream) { l.try(13).delayByAPause() }},
		{"a timer that never fires", LostTimer, func(l *Life, _ *Stream) { l.try(8).Key++ }},
		{"a flipped bit", WrongContent, func(l *Life, _ *Stream) { l.Final.Items.CRC ^= 1 }},
		{"an imported item that is gone", WrongContent, func(l *Life, _ *Stream) { l.Initial = []op.Op{{Key: 30, Tag: 3}} }},
		{"a corrupt file", Corrupt, func(l *Life, _ *Stream) { l.Final.Integrity = "row 1 missing from index" }},
		{"a closed socket", SocketClosed, func(_ *Life, s *Stream) { s.Broken = "EOF" }},
		{"a message missed", WrongMessages, func(_ *Life, s *Stream) { s.Messages = slices.Delete(s.Messages, 1, 2) }},
		{"the last message missed", WrongMessages, func(_ *Life, s *Stream) { s.Messages = s.Messages[:len(s.Messages)-1] }},
		{"a message repeated", WrongMessages, func(_ *Life, s *Stream) { s.Messages[2].Digest = s.Messages[1].Digest }},
		{"another cell's signal", WrongSignals, func(_ *Life, s *Stream) { s.Signalled, s.Signals = 1, []string{"other 1"} }},
		{"no signal at all", WrongSignals, func(_ *Life, s *Stream) { s.Signalled = 1 }},
		{"a client's messages swapped", WrongIntake, func(_ *Life, s *Stream) { slices.Reverse(s.Sent) }},
		{"a client's message dropped", WrongIntake, func(_ *Life, s *Stream) { s.Sent = append(s.Sent, 23) }},
	} {
		l := life.clone()
		planted.plant(l, &l.Streams[0])
		if found := l.Check(never); !slices.ContainsFunc(found, func(v Violation) bool { return v.Rule == planted.rule }) {
			t.Errorf("%s: want %q, found %v", planted.name, planted.rule, found)
		}
	}
}

func TestAFileOfEachFormatReadsBackUnlessItIsDamaged(t *testing.T) {
	items := []op.Op{{ID: 1, Key: 1, Size: 300_000}, {ID: 2, Key: 2}}
	for _, format := range formats() {
		path := filepath.Join(t.TempDir(), "cell.db")
		if err := writeFile(path, format, items); err != nil {
			t.Fatal(err)
		}
		life := Life{Initial: items, Final: readFile(path)}
		file := testkit.Must(os.ReadFile(path))
		// The header has the page size at 16, where 1 stands for 65,536, and at 52 a number that only a file that vacuums has.
		size, vacuums := int(file[16])<<8|int(file[17])<<16, file[55] != 0
		if found := life.Check(never); len(found) > 0 || size != format.PageSize || vacuums != (format.Vacuum != "none") {
			t.Errorf("%+v has pages of %d, vacuums %t, and %v", format, size, vacuums, found)
		}
		file[39]++ // The count of free pages.
		if err := os.WriteFile(path, file, 0o600); err != nil {
			t.Fatal(err)
		}
		if life.Final = readFile(path); len(life.Check(never)) == 0 {
			t.Errorf("%+v passes when damaged", format)
		}
	}
}
