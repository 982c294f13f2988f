package backup

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/cespare/xxhash/v2"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/controller/admin"
	"sluice.dev/sluice/internal/controller/sweep"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/testkit"
)

// account is a cell of a mailFleet. Its maps count letters, by the other cell's name.
type account struct {
	Writes            int
	Sent, Booked, Had map[string]int
	// Deleted says that it is only a remnant.
	Deleted bool
	// Begun is when it was made, and stands for the time of its last commit too.
	Begun int64
}

func runOf(from, to string) int64 { return int64(xxhash.Sum64String(from + " " + to)) }

func (a *account) mail(name string) cellops.MailState {
	if len(a.Sent)+len(a.Had) == 0 {
		return cellops.MailState{}
	}
	state := cellops.MailState{Sends: len(a.Sent) > 0, Senders: map[keyspace.Hash]uint64{}}
	state.Print = cellops.MailPrint(xxhash.Sum64String(fmt.Sprint(a.Sent, a.Booked, a.Had)))
	for from, count := range a.Had {
		state.Receipts, state.Senders[keyspace.HashOf(from)] = append(state.Receipts, xxhash.Sum64String(fmt.Sprint(from, " ", count))), uint64(count)
	}
	state.Deleted, state.Waiting, state.Had = a.Deleted, map[int64]int64{}, map[int64]int64{}
	for to, sent := range a.Sent {
		if a.Booked[to] < sent {
			state.Waiting[runOf(name, to)] = int64(a.Booked[to] + 1)
		}
	}
	for from, count := range a.Had {
		if a.Deleted {
			state.Had[runOf(from, name)] = int64(count)
		}
	}
	slices.Sort(state.Receipts)
	return state
}

// mailFleet's cells write, send, receive and are deleted whenever a backup looks at one of its ranges, which also split.
type mailFleet struct {
	mu     sync.Mutex
	random *rand.Rand
	cells  map[string]*account
	depth  int
	// busy is how many things happen before each look, and leaks how many letters arrive although mail is paused.
	busy, leaks int
	paused      bool
	pauses      int
	// script has what else happens before some looks, by their numbers.
	script map[int]func()
	looks  int
}

func newMailFleet(seed uint64, busy, leaks int) *mailFleet {
	f := &mailFleet{random: rand.New(rand.NewPCG(seed, 1)), cells: map[string]*account{}, depth: 2, busy: busy, leaks: leaks}
	for i := range 40 {
		f.cells[fmt.Sprint("trader", i%12)], f.cells[fmt.Sprint("leaver", i)] = newAccount(), newAccount()
	}
	return f
}

func newAccount() *account {
	return &account{Sent: map[string]int{}, Booked: map[string]int{}, Had: map[string]int{}}
}

func (f *mailFleet) goOn() {
	f.looks++
	if event := f.script[f.looks]; event != nil {
		event()
	}
	for range f.busy {
		from, to := fmt.Sprint("trader", f.random.IntN(12)), fmt.Sprint("trader", f.random.IntN(3))
		sender, recipient := f.cells[from], f.cells[to]
		leaver := fmt.Sprint("leaver", f.random.IntN(40))
		switch what := f.random.IntN(100); {
		case what < 10:
			sender.Writes++
		case what < 35:
			sender.Sent[to]++
		case what < 70 && recipient.Had[from] < sender.Sent[to] && f.delivers():
			recipient.Had[from]++
		case what < 97 && recipient.Had[from] > 0:
			sender.Booked[to] = recipient.Had[from]
		case what == 97 && f.cells[leaver] != nil && f.delivers(): // It sends its last letter, and is deleted.
			recipient.Had[leaver]++
			delete(f.cells, leaver)
		case what == 98 && f.depth < 4 && f.random.IntN(4) == 0:
			f.depth++
		}
	}
}

func (f *mailFleet) delivers() bool {
	if f.paused && f.leaks > 0 && f.random.IntN(4) == 0 {
		f.leaks--
		return true
	}
	return !f.paused
}

func (f *mailFleet) in(span keyspace.Range) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(f.cells)), func(name string) bool { return !span.Contains(keyspace.HashOf(name)) })
}

func (f *mailFleet) Read(_ context.Context, q cellops.RangeQuery, see func(io.Reader) error) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.goOn()
	if q.Range.Depth() < f.depth {
		return sweep.ErrSplit
	}
	var stream bytes.Buffer
	out := cellops.NewParcelWriter(&stream)
	for _, name := range f.in(q.Range) {
		if !f.cells[name].Deleted && (len(q.Only) == 0 || slices.Contains(q.Only, name)) {
			file := testkit.Must(json.Marshal(f.cells[name]))
			_ = out.Parcel(cellops.Parcel{Cell: name, Print: sha256.Sum256(file), Bytes: int64(len(file)), Mail: f.cells[name].mail(name).Print, Stamped: f.cells[name].Begun})
			_ = out.Chunk(cellops.Chunk{Sum: sha256.Sum256(file), Packed: cellops.Pack(file)})
		}
	}
	return errors.Join(out.End(), see(&stream))
}

func (f *mailFleet) SurveyMail(_ context.Context, ranges cellops.MailSurvey) (admin.MailSurveyed, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	answer := admin.MailSurveyed{Ranges: map[keyspace.Range]cellops.RangeMail{}}
	for _, span := range slices.Sorted(maps.Keys(ranges)) {
		f.goOn()
		if span.Depth() < f.depth {
			answer.Split = append(answer.Split, span)
			continue
		} else if f.random.IntN(10) == 0 { // Its node did not answer.
			continue
		}
		found, begun := cellops.RangeMail{Cells: map[string]cellops.MailState{}}, map[keyspace.Hash]int64{}
		for _, name := range f.in(span) {
			if state := f.cells[name].mail(name); state.Print != 0 {
				found.Cells[name] = state
			}
			if !f.cells[name].Deleted {
				begun[keyspace.HashOf(name)] = f.cells[name].Begun
			}
		}
		found.Present = slices.Sorted(maps.Keys(begun))
		for _, cell := range found.Present {
			found.Begun = append(found.Begun, begun[cell])
		}
		found.Version = sha256.Sum256(fmt.Append(nil, found.Cells, found.Present, found.Begun))
		if found.Version == ranges[span] {
			found.Cells, found.Present, found.Begun = nil, nil, nil
		}
		answer.Ranges[span] = found
	}
	return answer, nil
}

func (f *mailFleet) PauseMail(_ context.Context, over bool) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.paused, f.pauses = !over, f.pauses+1
	return nil
}

func (*mailFleet) Layout(context.Context) (admin.Layout, error) { return admin.Layout{}, nil }

func (*mailFleet) Receipts(context.Context) ([]byte, error) { return nil, nil }

func (*mailFleet) RestoreMark(context.Context) (fleet.RestoreMark, error) {
	return fleet.RestoreMark{}, nil
}

// backUp returns a new backup, and the cells that a restore of it gives.
func (f *mailFleet) backUp(t *testing.T) (Created, map[string]*account) {
	a, into := Archive{Bucket{bucket.NewMemory()}}, newFleet(0, 0)
	made := testkit.Must(a.Create(t.Context(), "bank", layoutAt(2), f, unseen))
	if err := a.Restore(t.Context(), testkit.Must(a.Open(t.Context(), "")), layoutAt(0), into, false, unseen); err != nil {
		t.Fatal(err)
	}
	cells := map[string]*account{}
	for name, file := range into.cells {
		cells[name] = newAccount()
		if err := json.Unmarshal(file, cells[name]); err != nil {
			t.Fatal(err)
		}
	}
	return made, cells
}

func brokenMail(cells map[string]*account) error {
	for from, sender := range cells {
		for to, recipient := range cells {
			if had := recipient.Had[from]; had > sender.Sent[to] || had < sender.Booked[to] {
				return fmt.Errorf("%s has sent %s %d letters, of which %d no longer wait, and %d have arrived", from, to, sender.Sent[to], sender.Booked[to], had)
			}
		}
	}
	return nil
}

func TestABackupIsACutOfItsMail(t *testing.T) {
	testkit.Slow(t)
	var paused, unpaused int
	for seed := range uint64(150) {
		f := newMailFleet(seed, []int{1, 3, 20}[seed%3], int(seed%7))
		for range 20 {
			f.goOn()
		}
		writes := f.cells["trader0"].Writes
		made, cells := f.backUp(t)
		if err := brokenMail(cells); err != nil || !made.Cut || f.paused || made.Cells != len(cells) || cells["trader0"].Writes < writes {
			t.Errorf("seed %d: %v; cut: %v; left paused: %v; %d cells of %d", seed, err, made.Cut, f.paused, len(cells), made.Cells)
		}
		if f.pauses > 0 {
			paused++
		} else {
			unpaused++
		}
	}
	if paused < 20 || unpaused < 20 {
		t.Errorf("%d backups paused mail, and %d did not", paused, unpaused)
	}
}

// In a quiet fleet, the first round passes or fails on these two letters alone.
func TestTwoLettersAtAnyMomentsLeaveACut(t *testing.T) {
	testkit.Slow(t)
	const looks = 26 // That covers the first reading and a round.
	traders := slices.SortedFunc(slices.Values([]string{"trader0", "trader1", "trader2", "trader3", "trader4"}), func(a, b string) int {
		return cmp.Compare(keyspace.HashOf(a), keyspace.HashOf(b))
	})
	early, late := traders[0], traders[len(traders)-1] // They are in different ranges.
	for first := 1; first < looks; first++ {
		for second := first + 1; second <= looks; second++ {
			for _, pair := range [][2]string{{early, late}, {late, early}} {
				f, from, to := newMailFleet(1, 0, 0), pair[0], pair[1]
				send := func() {
					f.cells[from].Sent[to]++
					f.cells[to].Had[from]++
					f.cells[from].Booked[to]++
				}
				send()
				f.script = map[int]func(){first: send, second: send}
				if _, cells := f.backUp(t); brokenMail(cells) != nil {
					t.Fatalf("with letters before looks %d and %d: %v", first, second, brokenMail(cells))
				}
			}
		}
	}
}

// A backup has nothing of a deleted cell, so a restore would deliver the letter again, and bring the cell back.
func TestALetterThatADeletedCellHasHadDoesNotWaitInABackup(t *testing.T) {
	for deleted := 1; deleted < 26; deleted++ {
		for _, booked := range []int{30, 1 << 30} {
			f := newMailFleet(1, 0, 0)
			sender, recipient := f.cells["trader0"], f.cells["trader1"]
			sender.Sent["trader1"], recipient.Had["trader0"] = 1, 1
			f.script = map[int]func(){deleted: func() { recipient.Deleted = true }, booked: func() { sender.Booked["trader1"] = 1 }}
			made, cells := f.backUp(t)
			if repeats := cells["trader1"] == nil && cells["trader0"].Booked["trader1"] == 0; repeats == made.Cut || booked == 30 && repeats {
				t.Fatalf("deleted before look %d, and booked before %d: it repeats the letter: %v; it is called a cut: %v", deleted, booked, repeats, made.Cut)
			}
		}
	}
}

// The recipient's copy has no mail, so only its absence shows that the copy is out of date.
func TestABackupHasNoOlderCopyOfACellThatHadALetterAndWasDeleted(t *testing.T) {
	testkit.Slow(t)
	const firstSurvey = 5 // A remnant outlasts a round, but not a long reading.
	for name, senderStays := range map[string]bool{"its sender stays": true, "its sender goes too": false} {
		for look := 1; look < 26; look++ {
			for i := range 11 {
				f, from, to := newMailFleet(1, 0, 0), fmt.Sprint("trader", i), fmt.Sprint("trader", i+1)
				f.script = map[int]func(){look: func() {
					f.cells[from].Sent[to], f.cells[from].Booked[to], f.cells[to].Had[from] = 1, 1, 1
					if f.cells[to].Deleted = true; look <= firstSurvey {
						delete(f.cells, to)
					}
					if !senderStays {
						delete(f.cells, from)
					}
				}}
				_, cells := f.backUp(t)
				if sent := cells[from] == nil || cells[from].Sent[to] > 0; sent && cells[to] != nil {
					t.Fatalf("%s before look %d: %s is from after its letter, and %s from before it", name, look, from, to)
				}
			}
		}
	}
}

// The sender's name is in use before and after, and neither of its cells has mail.
func TestABackupHasNoOlderCopyOfASenderWhoseNameIsUsedAgain(t *testing.T) {
	for look := 1; look < 26; look++ {
		for i := range 11 {
			f, from, to := newMailFleet(1, 0, 0), fmt.Sprint("trader", i), fmt.Sprint("trader", i+1)
			f.cells[from].Writes = 1
			f.script = map[int]func(){look: func() { f.cells[to].Had[from], f.cells[from] = 1, newAccount() }}
			if _, cells := f.backUp(t); cells[to].Had[from] > 0 && cells[from].Writes > 0 {
				t.Fatalf("before look %d: %s is from after its letter, and %s from before it", look, to, from)
			}
		}
	}
}

// The recipient's remnant has expired, and neither of its cells has mail.
func TestABackupHasNoOlderCopyOfARecipientWhoseNameIsUsedAgain(t *testing.T) {
	const firstSurvey = 5
	for look := 1; look <= firstSurvey; look++ {
		for i := range 11 {
			f, from, to := newMailFleet(1, 0, 0), fmt.Sprint("trader", i), fmt.Sprint("trader", i+1)
			f.script = map[int]func(){look: func() {
				f.cells[from].Sent[to], f.cells[from].Booked[to], f.cells[to] = 1, 1, newAccount()
				f.cells[to].Begun = 700
			}}
			if _, cells := f.backUp(t); cells[from].Sent[to] > 0 && cells[to].Begun == 0 {
				t.Fatalf("before look %d: %s is from after its letter, and %s from before it", look, from, to)
			}
		}
	}
}

func TestABackupSaysSoIfLettersKeepArriving(t *testing.T) {
	f := newMailFleet(1, 200, 1<<30)
	if made, _ := f.backUp(t); made.Uncut != neverQuiet || !made.CutFailed() || made.MailWarning() == "" || f.paused {
		t.Errorf("the warning is %q, and mail is paused: %v", made.MailWarning(), f.paused)
	}
}

// refusing fails the write of one range.
type refusing struct{ *fakeFleet }

func (r refusing) Write(ctx context.Context, span keyspace.Range, replace bool, fill func(io.Writer) error) error {
	if span == keyspace.Level(2)[0] {
		return errors.New("refused")
	}
	return r.fakeFleet.Write(ctx, span, replace, fill)
}

func TestARestoreThatFailsNeverShowsAllDone(t *testing.T) {
	a := Archive{Folder(t.TempDir())}
	made := create(t, a, newFleet(2, 40))
	var mu sync.Mutex
	var done float64
	err := a.Restore(t.Context(), made.Backup, layoutAt(2), refusing{newFleet(2, 0)}, false, func(share float64) {
		mu.Lock()
		defer mu.Unlock()
		done += share
	})
	if err == nil || done > 0.75 {
		t.Errorf("%v of it was shown as done, and it ended with %v", done, err)
	}
}
