package repair_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/engine/pack"
	"sluice.dev/sluice/internal/node/celldb"
	"sluice.dev/sluice/internal/node/celldb/maildb"
	"sluice.dev/sluice/internal/node/delivery"
	"sluice.dev/sluice/internal/node/kernel"
	. "sluice.dev/sluice/internal/node/nodetest"
	"sluice.dev/sluice/internal/node/overwrite"
	"sluice.dev/sluice/internal/node/sched"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/damage"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/lease"
	"sluice.dev/sluice/internal/protocol/letters"
	"sluice.dev/sluice/internal/protocol/link"
	"sluice.dev/sluice/internal/protocol/purge"
)

// queueAgain does what the command does before it repairs a range, and returns the terms for that.
func queueAgain(w *World, span keyspace.Range) damage.Terms {
	ctx := w.T.Context()
	held := Must(w.Repairs.HoldMail(ctx, span))
	ranges := EveryCell
	if halves := keyspace.Root.Halves(); span != keyspace.Root {
		ranges = halves[:]
	}
	for _, senders := range ranges {
		for order := (letters.AgainOrder{Range: senders, Setbacks: letters.Setbacks{held.Setback}}); ; {
			if order.After = Must(w.Settler.Again(ctx, order)); order.After == "" {
				break
			}
		}
	}
	w.Announce(cellops.Notice{Requeues: int(w.IDs.Add(1))})
	return damage.Terms{Objects: Must(w.Loss(ctx, span)).Objects, Hold: held.Token, Setbacks: letters.Setbacks{held.Setback}}
}

func repairWith(w *World, span keyspace.Range, terms damage.Terms) error {
	return Second(w.Repairs.Repair(w.T.Context(), span, terms, parcels(nil)))
}

func send(w *World, from, to string, text any) {
	w.Expect(w.Mailing(from, fmt.Sprint(to, " ", text)), "200")
	time.Sleep(time.Minute)
}

func TestLettersThatOnlyALostStateHadComeAgainOnceAndInOrder(t *testing.T) {
	// Each happens after the letters are queued. It returns false if the repair must begin again.
	for name, meanwhile := range map[string]func(*World) bool{
		"at once":               func(*World) bool { return true },
		"after a newer letter":  func(w *World) bool { send(w, "a", "b", 5); return true },
		"after a node has died": func(w *World) bool { w.Crash(); send(w, "a", "b", 5); return false },
		"after a rollout":       func(w *World) bool { w.RollOut(); send(w, "a", "b", 5); return false },
	} {
		t.Run(name, func(t *testing.T) {
			InWorld(t, Mailer(nil), func(t *testing.T, w *World) {
				w.Expect(w.Mailing("a", "b 1"), "200")
				time.Sleep(time.Second)
				restart(w, func(string) {})
				send(w, "a", "b", 2)
				w.RollOut()
				send(w, "a", "b", 3)
				time.Sleep(Archived)
				send(w, "a", "b", 4)
				send(w, "c", "b", 1)
				send(w, "a", "c", 1)
				restart(w, corruptCell(w, "b"))
				wantDamaged(w, "b")
				terms := queueAgain(w, keyspace.Root)
				if !meanwhile(w) {
					wantDamaged(w, "b")
					if err := repairWith(w, keyspace.Root, terms); !errors.Is(err, damage.ErrHoldLost) {
						t.Fatalf("without its hold the repair says %v", err)
					}
					terms = queueAgain(w, keyspace.Root)
				}
				Check(repairWith(w, keyspace.Root, terms))
				want := "a:1 a:2 a:3 a:4"
				if name != "at once" {
					want += " a:5"
				}
				time.Sleep(time.Minute)
				w.Expect(w.Script("b", `SELECT group_concat(text, ' ') FROM log WHERE text LIKE 'a%'`), "200 "+want+".")
				w.Expect(w.Script("b", `SELECT group_concat(text, ' ') FROM log WHERE text LIKE 'c%'`), "200 c:1.")
				w.ExpectLog(0, "c", "a:1")
				wantLetters(w, everyCell, func() {})
			})
		})
	}
}

func TestACellThatIsOnlyPartlyDamagedTakesNoLetterBeforeItsRepair(t *testing.T) {
	InWorld(t, Mailer(nil), func(t *testing.T, w *World) {
		send(w, "a", "b", 1)
		restart(w, func(string) {})
		w.Expect(w.Script("b", Blobs, Megabyte), "200")
		send(w, "a", "b", 2)
		restart(w, corruptMiddle(w, "b"))
		wantDamaged(w, "b")
		send(w, "a", "b", 3)
		w.ExpectLog(0, "b", "a:1 a:2 a:3")
		terms := queueAgain(w, keyspace.Root)
		send(w, "a", "b", 4)
		w.ExpectLog(0, "b", "a:1 a:2 a:3")
		Check(repairWith(w, keyspace.Root, terms))
		w.ExpectLog(time.Minute, "b", "a:1 a:2 a:3 a:4")
	})
}

// inHalf returns names of cells in one half of the fleet.
func inHalf(half keyspace.Range, count int) (names []string) {
	for i := 0; len(names) < count; i++ {
		if half.Contains(keyspace.HashOf(CellName(i))) {
			names = append(names, CellName(i))
		}
	}
	return names
}

// restartHalves is restart for a fleet of two ranges, of which the first loses up to so many of its last packs.
func restartHalves(w *World, lost int) {
	ctx, halves := w.T.Context(), keyspace.Root.Halves()
	Check(w.Handoff(ctx, control.HandoffOrder{Order: control.Order{Target: w.Kernel.Name}, Moves: []control.Move{{Ranges: halves[:]}}}))
	packs := Must(lease.Read(ctx, w.FleetStore(), halves[0])).Value.Packs
	for _, p := range packs[max(len(packs)-lost, 0):] {
		lose(w)(p.Key())
	}
	w.Start(w.Release())
	Check(w.Acquire(ctx, control.AcquireOrder{Order: control.Order{Target: w.Kernel.Name}, Ranges: halves[:]}))
	time.Sleep(time.Second)
}

func TestALostPacksLettersReachCellsThatLeftNoTraceButNoneThatWasDeleted(t *testing.T) {
	InWorld(t, Mailer(nil), func(t *testing.T, w *World) {
		halves := keyspace.Root.Halves()
		names, sender := inHalf(halves[0], 5), inHalf(halves[1], 1)[0]
		old, vanished, deleted, reborn, purged := names[0], names[1], names[2], names[3], names[4]
		Check(w.Split(t.Context(), control.SplitOrder{Order: control.Order{Target: w.Kernel.Name}, Ranges: EveryCell}))
		for _, cell := range []string{old, deleted, reborn, purged} {
			send(w, sender, cell, 1)
		}
		beginPurge(w, purged)
		finishPurges(w)
		for _, cell := range []string{deleted, reborn} {
			Check(w.Operator.Delete(t.Context(), cellops.Deletion{Cell: cell, Key: "k"}))
		}
		time.Sleep(Forgotten)
		restartHalves(w, 0)
		for _, cell := range []string{old, vanished, reborn} {
			send(w, sender, cell, 2)
		}
		time.Sleep(Archived)
		restartHalves(w, 1)
		wantDamaged(w, old)
		terms := queueAgain(w, halves[0])
		send(w, sender, vanished, 3)
		Check(repairWith(w, halves[0], terms))
		time.Sleep(time.Minute)
		for cell, want := range map[string]string{old: "@:1 @:2", vanished: "@:2 @:3", reborn: "@:2", deleted: "", purged: ""} {
			w.Expect(w.Script(cell, `SELECT replace(coalesce(group_concat(text, ' '), ''), '`+sender+`', '@') FROM log`), "200 "+want+".")
		}
	})
}

func TestARangeThatHasLostEverythingGetsAllItsLettersAgainButAPurgedCells(t *testing.T) {
	InWorld(t, Mailer(nil), func(t *testing.T, w *World) {
		halves := keyspace.Root.Halves()
		names, sender := inHalf(halves[0], 2), inHalf(halves[1], 1)[0]
		kept, purged := names[0], names[1]
		Check(w.Split(t.Context(), control.SplitOrder{Order: control.Order{Target: w.Kernel.Name}, Ranges: EveryCell}))
		send(w, sender, kept, 1)
		send(w, sender, purged, 1)
		beginPurge(w, purged)
		finishPurges(w)
		send(w, sender, kept, 2)
		restartHalves(w, 100)
		wantDamaged(w, kept)
		Check(repairWith(w, halves[0], queueAgain(w, halves[0])))
		w.ExpectLog(time.Minute, kept, sender+":1 "+sender+":2")
		w.ExpectLog(0, purged, "")
	})
}

// repairBeforeAParcel repairs a range, and returns the arrival of a parcel that was read before the lost letters were back in front of it.
func repairBeforeAParcel(w *World, span keyspace.Range, from, to string) (arrive func()) {
	wantDamaged(w, to)
	send(w, from, to, 2)
	ctx, opened := w.T.Context(), w.Sender.OpenWindow()
	slow := Must(kernel.Transact(ctx, w.Kernel, sched.Request, from, kernel.Job[delivery.Parcel]{Run: func(c *kernel.Call) (delivery.Parcel, error) {
		waiting, _, err := maildb.OutboxOf(c.DB).Letters(to, delivery.ParcelWeight)
		return delivery.Parcel{From: from, Items: waiting}, err
	}}))
	terms := queueAgain(w, span)
	synctest.Wait() // The sender's own try has failed, and its next is a second away.
	Check(repairWith(w, span, terms))
	return func() { w.Sender.Send(ctx, to, link.Mail, slow, opened) }
}

func TestAParcelFromBeforeARepairOvertakesNoLostLetter(t *testing.T) {
	halves := keyspace.Root.Halves()
	to, from := inHalf(halves[0], 1)[0], inHalf(halves[1], 1)[0]
	for name, harm := range map[string]func(*World) keyspace.Range{
		"a block is lost": func(w *World) keyspace.Range {
			restart(w, corruptCell(w, to))
			return keyspace.Root
		},
		"every pack is lost": func(w *World) keyspace.Range {
			Check(w.Split(w.T.Context(), control.SplitOrder{Order: control.Order{Target: w.Kernel.Name}, Ranges: EveryCell}))
			restartHalves(w, 100)
			return halves[0]
		},
	} {
		t.Run(name, func(t *testing.T) {
			InWorld(t, Mailer(nil), func(t *testing.T, w *World) {
				send(w, from, to, 1)
				arrive := repairBeforeAParcel(w, harm(w), from, to)
				arrive()
				w.ExpectLog(time.Minute, to, from+":1 "+from+":2")
			})
		})
	}
}

func TestAParcelFromBeforeARepairOvertakesNoneAtTheNextHolder(t *testing.T) {
	InWorld(t, Mailer(nil), func(t *testing.T, w *World) {
		send(w, "a", "b", 1)
		restart(w, corruptCell(w, "b"))
		arrive := repairBeforeAParcel(w, keyspace.Root, "a", "b")
		ctx := t.Context()
		Check(w.Handoff(ctx, control.HandoffOrder{Order: control.Order{Target: w.Kernel.Name}, Moves: []control.Move{{Ranges: EveryCell}}}))
		w.Start(w.Release())
		w.Announce(fleet.Restores{}.Notice(fleet.Fleet{Requeues: 1})) // It comes with the leader's first question.
		Check(w.Acquire(ctx, control.AcquireOrder{Order: control.Order{Target: w.Kernel.Name}, Ranges: EveryCell}))
		arrive()
		w.ExpectLog(time.Minute, "b", "a:1 a:2")
	})
}

func TestARepairKeepsAFence(t *testing.T) {
	InWorld(t, Counter(nil), func(t *testing.T, w *World) {
		east, west := MoveEnd{World: w, Name: "east", Cell: "a"}, MoveEnd{World: w.Elsewhere(), Name: "west", Cell: "a"}
		w.Expect(w.Request("a", "/"), "200 n=1.")
		began, backup := time.Now(), map[string][]byte{"a": w.RawFile("a")}
		Check(east.MoveTo(west).Run(t.Context()))
		finishPurges(w)
		restart(w, func(string) {})
		w.Expect(w.Request("b", "/"), "200 n=1.")
		restart(w, lose(w))
		repair(w, began, backup)
		w.Expect(w.Request("a", "/"), "410 the cell has moved to west")
	})
}

func TestDamageLetsNoOperatorOverwriteAFence(t *testing.T) {
	InWorld(t, Counter(nil), func(t *testing.T, w *World) {
		ctx := t.Context()
		east, west := MoveEnd{World: w, Name: "east", Cell: "a"}, MoveEnd{World: w.Elsewhere(), Name: "west", Cell: "a"}
		w.Expect(w.Request("a", "/"), "200 n=1.")
		file := w.RawFile("a")
		Check(east.MoveTo(west).Run(ctx))
		finishPurges(w)
		restart(w, corruptCell(w, "a"))
		wantDamaged(w, "a")
		for _, err := range []error{
			w.Backups.PutBack(ctx, cellops.Parcel{Cell: "a", Bytes: int64(len(file))}, celldb.NewSpool(file), cellops.WriteTerms{Key: "1", Replace: true}),
			w.Overwrite("a", io.NewSectionReader(bytes.NewReader(file), 0, int64(len(file))), 0, overwrite.UnlessEmpty(true)),
			w.Purger.BeginPurge(ctx, purge.Intent{ID: purge.NewID(), Cell: "a"}),
		} {
			ExpectRefusal(t, err, http.StatusConflict, "damage hides whether it has left")
		}
		wantDamaged(w, "a")
	})
}

// corruptMiddle harms a block of a large cell that has neither its first pages nor its last.
func corruptMiddle(w *World, cell string) func(string) {
	return func(string) {
		for _, p := range Must(lease.Read(w.T.Context(), w.FleetStore(), keyspace.Root)).Value.Packs {
			data := bytes.Clone(Must(w.Store.Get(w.T.Context(), p.Key())).Data)
			if entry, _ := Must(pack.DecodeIndex(p, data[p.Size-p.IndexSize:])).Find(cell); len(entry.Blocks) > 3 {
				data[entry.Blocks[2].Offset]++
				Must(w.Store.Put(w.T.Context(), p.Key(), data, bucket.Condition{}))
			}
		}
	}
}
