package owner

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/engine"
	"sluice.dev/sluice/internal/engine/nodelog"
	"sluice.dev/sluice/internal/engine/patch"
	"sluice.dev/sluice/internal/engine/shelf"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/damage"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/lease"
)

// wreckage is an engine whose cells are texts. It moves to a new node with an empty disk whenever it is told to.
type wreckage struct {
	*Engine
	t    *testing.T
	dirs []string
}

func withWreckage(t *testing.T, test func(*testing.T, *wreckage)) {
	dirs := []string{t.TempDir(), t.TempDir(), t.TempDir(), t.TempDir()}
	synctest.Test(t, func(t *testing.T) {
		w := &wreckage{succeed(Standalone(t.Context(), dirs[0])), t, dirs[1:]}
		w.rest()
		test(t, w)
	})
}

// rest keeps merges away.
func (w *wreckage) rest() {
	changeRest(w.table.all(), func(r *rest) { r.extend(w.clock.Now() + time.Hour) })
}

func (w *wreckage) move() {
	w.Engine, w.dirs = moveOn(w.t, w.Engine, fmt.Sprint("next", len(w.dirs)), w.dirs[0]), w.dirs[1:]
	w.rest()
}

// add is write, after which a second passes.
func (w *wreckage) add(cell, text string) {
	w.write(cell, text)
	time.Sleep(time.Second)
}

// write appends to a cell, or with "=" replaces it.
func (w *wreckage) write(cell, text string) {
	txn := succeed(w.Begin(w.t.Context(), cell))
	text, replaces := strings.CutPrefix(text, "=")
	p := patch.Patch{Keep: txn.Info().Bytes}
	if replaces {
		p.Keep = 0
	}
	if p.Size = p.Keep + int64(len(text)); text != "" {
		p.Extents = []patch.Extent{{Offset: p.Keep, Data: []byte(text)}}
	}
	succeed(0, succeed(txn.Commit(&engine.Change{Patch: p})).Wait(w.t.Context()))
}

func (w *wreckage) pack() lease.Pack {
	w.checkpointer.checkpointAll(w.table.all(), noRest)
	return w.table.packs()[len(w.table.packs())-1]
}

func (w *wreckage) merge() lease.Pack {
	h := w.table.all()[0]
	h.takeTurn(w.t.Context(), forErasure)
	defer h.endTurn()
	succeed(0, w.eraser.compactor.compactAll(w.t.Context(), h, &compaction{}))
	return w.table.packs()[0]
}

func (w *wreckage) lose(key string) { succeed(0, w.Store.Bucket.Delete(w.t.Context(), key)) }

// corrupt changes the first byte of some text in an object.
func (w *wreckage) corrupt(key, text string) {
	data := bytes.Clone(succeed(w.Store.Get(w.t.Context(), key)).Data)
	data[bytes.Index(data, []byte(text))]++
	succeed(w.Store.Bucket.Put(w.t.Context(), key, data, bucket.Condition{}))
}

func textOf(cell engine.Reading, err error) string {
	var text []byte
	if err == nil {
		text, err = io.ReadAll(io.NewSectionReader(cell, 0, cell.Info().Bytes))
	}
	if errors.Is(err, record.ErrDamaged) {
		return "damaged"
	} else if errors.Is(err, cellops.ErrOutsideHistory) {
		return "too old"
	}
	return string(succeed(text, err))
}

// want takes pairs such as "a:text".
func (w *wreckage) want(cells ...string) {
	w.t.Helper()
	for _, pair := range cells {
		cell, want, _ := strings.Cut(pair, ":")
		if got := textOf(w.Begin(w.t.Context(), cell)); got != want {
			w.t.Errorf("%s has %q, not %q", cell, got, want)
		}
	}
}

func (w *wreckage) wantPast(cell string, at time.Time, want string) {
	w.t.Helper()
	if got := textOf(w.Past(w.t.Context(), cell, cellops.Point{At: at.Truncate(time.Second)})); got != want {
		w.t.Errorf("%s had %q, not %q", cell, got, want)
	}
}

// begin checks that a repair lists the given cells.
func (w *wreckage) begin(listed ...string) engine.Repair {
	w.t.Helper()
	loss := succeed(w.Loss(w.t.Context(), keyspace.Root))
	if !slices.EqualFunc(loss.Cells, listed, func(c damage.Cell, name string) bool { return c.Name == name }) {
		w.t.Errorf("the loss is %+v", loss)
	}
	return succeed(w.BeginRepair(w.t.Context(), keyspace.Root, loss.Objects))
}

// repair gives each listed cell what is left of it, and checks that no damage is known afterwards.
func (w *wreckage) repair(listed ...string) damage.Loss {
	w.t.Helper()
	ctx, r := engine.ForRepair(w.t.Context()), w.begin(listed...)
	for _, c := range r.Loss().Cells {
		var p patch.Patch
		if left, _ := r.Left(c.Name); left.Info.Bytes > 0 {
			p = patch.Patch{Size: left.Info.Bytes, Extents: []patch.Extent{{Data: contentOf(w.Open(ctx, left))}}}
		}
		if !r.Awaits(c.Name) {
			w.t.Errorf("%s does not await the repair", c.Name)
		}
		succeed(0, succeed(succeed(w.Begin(ctx, c.Name)).Commit(&engine.Change{Patch: p})).Wait(ctx))
	}
	succeed(0, r.Finish(ctx))
	time.Sleep(time.Second)
	if s := reported(w.Engine); s.Damage+s.DamagedPast != "" || len(w.Damaged())+len(damageRecords(w.t, w.Engine)) > 0 {
		w.t.Errorf("afterwards the node reports %+v, and the store has %v", s, damageRecords(w.t, w.Engine))
	}
	return r.Loss()
}

func TestARepairOfACorruptBlockTakesOnlyItsCellBack(t *testing.T) {
	withWreckage(t, func(t *testing.T, w *wreckage) {
		w.add("a", "first")
		w.add("b", "one")
		w.pack()
		early := time.Now()
		w.add("a", "second")
		w.add("b", "two")
		w.add("c", "alone")
		key := w.pack().Key()
		w.add("a", "third")
		w.corrupt(key, "second")
		w.corrupt(key, "alone")
		w.move()
		w.want("a:damaged", "b:onetwo")
		if _, err := w.BeginRepair(t.Context(), keyspace.Root, nil); !errors.Is(err, engine.ErrMoreDamage) {
			t.Errorf("a repair that names no object got %v", err)
		}
		if loss := w.repair("a", "c"); loss.Whole || loss.Cells[0].Left.IsZero() || !loss.Cells[1].Left.IsZero() {
			t.Errorf("the loss is %+v", loss)
		}
		w.move()
		w.want("a:first", "b:onetwo", "c:")
		w.wantPast("b", early, "one")
	})
}

func TestARepairOfALostPackGivesEachCellItsLastWholeState(t *testing.T) {
	withWreckage(t, func(t *testing.T, w *wreckage) {
		for _, cell := range []string{"cut", "untouched", "undeleted", "silent"} {
			w.add(cell, "1")
		}
		w.pack()
		w.merge()
		early := time.Now()
		w.add("cut", "2")
		w.add("silent", "2")
		w.add("undeleted", "=")
		w.add("vanished", "2")
		w.add("orphan", "2")
		lost := w.pack()
		for _, cell := range []string{"cut", "untouched", "orphan"} {
			w.add(cell, "3")
		}
		w.pack()
		w.lose(lost.Key())
		w.move()
		w.want("untouched:damaged")
		if loss := w.repair("cut", "orphan", "silent", "undeleted", "untouched"); !loss.Whole || loss.AllHistory {
			t.Errorf("the loss is %+v", loss)
		}
		for range 2 {
			w.want("cut:1", "orphan:", "silent:1", "undeleted:1", "untouched:13", "vanished:")
			w.wantPast("untouched", early, "1")
			w.move()
		}
	})
}

func TestARepairOfALostMergeKeepsWhatWasReplacedSinceAndNoHistory(t *testing.T) {
	withWreckage(t, func(t *testing.T, w *wreckage) {
		w.add("a", "1")
		w.add("b", "1")
		w.pack()
		lost, early := w.merge(), time.Now()
		w.add("a", "2")
		w.add("b", "2")
		w.add("b", "=new")
		w.pack()
		w.lose(lost.Key())
		w.move()
		if loss := w.repair("a", "b"); !loss.AllHistory {
			t.Errorf("the loss is %+v", loss)
		}
		since := time.Now()
		w.add("b", "er")
		w.pack()
		w.merge()
		w.want("a:", "b:newer")
		w.wantPast("b", early, "too old")
		w.wantPast("b", since, "new")
	})
}

func TestALargeCommitWhoseLastPackIsLostIsNotKeptInPart(t *testing.T) {
	withWreckage(t, func(t *testing.T, w *wreckage) {
		w.MergedBytes = 2 << 20
		w.add("a", "small")
		succeed(0, succeed(succeed(w.Begin(t.Context(), "a")).Commit(&engine.Change{Patch: wholeFile(3 << 20)})).Wait(t.Context()))
		w.lose(w.pack().Key())
		w.move()
		w.repair("a")
		w.want("a:small")
	})
}

func TestARangeStaysClosedUntilARepairHasEnded(t *testing.T) {
	withWreckage(t, func(t *testing.T, w *wreckage) {
		w.add("a", "1")
		w.pack()
		w.add("a", "2")
		w.lose(w.pack().Key())
		w.move()
		w.begin("a")
		w.want("a:damaged")
		w.begin("a")
		w.move()
		if w.want("a:damaged"); reported(w.Engine).Damage == "" {
			t.Error("the next holder reports nothing")
		}
		w.repair("a")
		w.want("a:1")
	})
}

func TestARepairGivesUpNothingThatHasBeenPutBack(t *testing.T) {
	withCorruptCell(t, false, func(t *testing.T, e *Engine, putBack func()) {
		wantDamage(t, succeed(e.Begin(t.Context(), "a")))
		listed := succeed(e.Loss(t.Context(), keyspace.Root))
		putBack()
		if r := succeed(e.BeginRepair(t.Context(), keyspace.Root, listed.Objects)); len(listed.Cells) != 1 || len(r.Loss().Cells) > 0 || r.Awaits("a") {
			t.Errorf("the loss was %+v, and is %+v", listed, r.Loss())
		}
	})
}

func TestALogThatIsGivenUpCostsOnlyWhatItsHoleHad(t *testing.T) {
	for _, harm := range []string{"garbled", "missing", "its end is lost"} {
		t.Run(harm, func(t *testing.T) {
			withWreckage(t, func(t *testing.T, w *wreckage) {
				ctx := t.Context()
				w.add("a", "1")
				w.add("b", "1")
				w.pack()
				w.add("a", "2")
				w.add("a", "hole")
				w.add("a", "4")
				w.add("b", "2")
				slots := succeed(w.Store.List(ctx, "log/", ""))
				hole := slices.IndexFunc(slots, func(slot bucket.Info) bool {
					return bytes.Contains(succeed(w.Store.Get(ctx, slot.Key)).Data, []byte("hole"))
				})
				order := control.RecoverOrder{Order: control.Order{Target: "taker"}, Lost: StandaloneName, LogNext: reported(w.Engine).LogNext}
				w.stop(errors.New("a crash"))
				wantB := "b:12"
				switch harm {
				case "garbled":
					w.corrupt(slots[hole].Key, "hole")
				case "missing":
					w.lose(slots[hole].Key)
				default:
					for _, slot := range succeed(w.Store.List(ctx, "log/", slots[hole-1].Key)) {
						w.lose(slot.Key)
					}
					wantB = "b:1"
				}
				w.Engine = succeed(Start(ctx, Config{Node: lease.Node{Name: "taker", Release: 1}, Store: w.Store, Disk: shelf.Dir(w.dirs[0]), Log: w.Log, Tuning: w.Tuning}))
				order.Moves = []control.Move{{To: w.Node, Ranges: []keyspace.Range{keyspace.Root}}}
				if err := w.Recover(ctx, order); !errors.Is(err, record.ErrDamaged) {
					t.Fatalf("the first recovery ended with %v", err)
				}
				succeed(0, nodelog.GiveUp(ctx, w.Store, StandaloneName))
				succeed(0, w.Recover(ctx, order))
				w.want("a:damaged", "b:damaged")
				w.repair("a", "b")
				w.want("a:12", wantB)
				if time.Sleep(time.Minute); len(succeed(nodelog.SurveyOwn(ctx, w.Store))) != 1 {
					t.Errorf("the store has the logs %v", succeed(nodelog.SurveyOwn(ctx, w.Store)))
				}
			})
		})
	}
}

func TestARepairListsDamageThatNobodyHasMet(t *testing.T) {
	withWreckage(t, func(t *testing.T, w *wreckage) {
		w.add("b", "overwritten")
		unmet := w.pack()
		w.add("b", "=anew")
		w.add("a", "needed")
		met := w.pack()
		w.corrupt(unmet.Key(), "overwritten")
		w.corrupt(met.Key(), "needed")
		w.move()
		w.want("a:damaged")
		if loss := w.repair("a"); !slices.Equal(loss.Pasts, []string{"b"}) || len(loss.Objects) != 2 {
			t.Errorf("the loss is %+v", loss)
		}
		w.want("b:anew")
	})
}

func TestARepairThatWasInterruptedShowsAndEndsOnTheSameNode(t *testing.T) {
	withWreckage(t, func(t *testing.T, w *wreckage) {
		w.add("a", "kept")
		w.pack()
		w.add("a", " lost")
		w.lose(w.pack().Key())
		w.move()
		w.want("a:damaged")
		met := reported(w.Engine).DamageMet
		time.Sleep(time.Minute)
		w.begin("a")
		for range 2 {
			if s := reported(w.Engine); s.Damage == "" || !s.DamageMet.Equal(met) || len(w.Damaged()) != 1 {
				t.Errorf("the node reports %q of %v, and the damaged ranges are %v", s.Damage, s.DamageMet, w.Damaged())
			}
			time.Sleep(time.Minute)
		}
		w.repair("a")
		w.want("a:kept")
	})
}

func TestTheQuotaRefusesNoCommitOfARepair(t *testing.T) {
	withWreckage(t, func(t *testing.T, w *wreckage) {
		w.add("a", "full")
		w.StoredBytes = 4
		grow := func(ctx context.Context) error {
			_, err := succeed(w.Begin(ctx, "a")).Commit(&engine.Change{Patch: patch.Patch{Keep: 4, Size: 100}})
			return err
		}
		if ofApp, ofRepair := grow(t.Context()), grow(engine.ForRepair(t.Context())); !errors.Is(ofApp, engine.ErrFull) || ofRepair != nil {
			t.Errorf("the app's commit gets %v, and the repair's %v", ofApp, ofRepair)
		}
	})
}
