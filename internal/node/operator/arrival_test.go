package operator_test

import (
	"bytes"
	"context"
	"io"
	"strings"
	"testing"
	"time"

	"sluice.dev/sluice/internal/node/celldb"
	"sluice.dev/sluice/internal/node/celldb/cellfile"
	. "sluice.dev/sluice/internal/node/nodetest"
	"sluice.dev/sluice/internal/node/overwrite"
	"sluice.dev/sluice/internal/protocol/cellmove"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/launch"
	"sluice.dev/sluice/internal/protocol/purge"
	"sluice.dev/sluice/internal/testkit"
)

// backupOf returns a cell's file as a backup has it.
func backupOf(w *World, cell string) (cellops.Parcel, celldb.Spool) {
	file := w.RawFile(cell)
	spool := celldb.NewSpool(file)
	return cellops.Parcel{Cell: cell, Bytes: Must(cellfile.Shed(w.T.Context(), w.Kernel.Pool, spool, int64(len(file))))}, spool
}

func TestNoRestoreUndoesAnArrivalOnceTheCellHasBeenOverwritten(t *testing.T) {
	for _, by := range []string{"an import", "a backup"} {
		t.Run(by, func(t *testing.T) {
			InWorld(t, Counter(nil), func(t *testing.T, w *World) {
				east, west := ends(w)
				w.Expect(w.Request("a", "/"), "200 n=1.")
				file, before := w.RawFile("a"), Moment()
				Check(east.MoveTo(west).Run(t.Context()))
				if parcel, spool := backupOf(west.World, "a"); by == "a backup" {
					Check(west.Backups.PutBack(t.Context(), parcel, spool, cellops.WriteTerms{Key: "1", Replace: true}))
				} else {
					Check(west.Overwrite("a", io.NewSectionReader(bytes.NewReader(file), 0, int64(len(file))), 0, overwrite.UnlessEmpty(true)))
				}
				if _, err := west.TryRestore("a", before); err == nil || !strings.Contains(err.Error(), "still in another fleet") {
					t.Errorf("a restore to before the arrival says %v", err)
				}
			})
		})
	}
}

func TestAMoveIsRefusedUntilADeletedNamesakeIsPurged(t *testing.T) {
	InWorld(t, Counter(nil), func(t *testing.T, w *World) {
		east, west := ends(w)
		east.Expect(east.Request("a", "/"), "200 n=1.")
		west.Expect(west.Request("a", "/"), "200 n=1.")
		time.Sleep(time.Minute)
		Check(west.Operator.Delete(t.Context(), cellops.Deletion{Cell: "a"}))
		for _, wait := range []time.Duration{0, Forgotten} {
			time.Sleep(wait)
			if err := east.MoveTo(west).Run(t.Context()); err == nil || !strings.Contains(err.Error(), "history of a deleted cell") {
				t.Fatalf("the move says %v", err)
			}
		}
		Check(west.Purger.BeginPurge(t.Context(), purge.Intent{ID: purge.NewID(), Cell: "a"}))
		west.PurgeRound()
		Check(east.MoveTo(west).Run(t.Context()))
	})
}

func TestAMoveThatWasCalledOffCostsNoKeyItsAnswerAndHasNoLetterTakenAgain(t *testing.T) {
	InWorld(t, Mailer(nil), func(t *testing.T, w *World) {
		east, west := ends(w)
		w.Expect(w.Mailing("b", "a 1"), "200")
		answer := Describe(w.Expect(Keyed(w.Mailing("a", "b 1"), "k"), "200"))
		time.Sleep(time.Second)
		moveUntil(east, west, "leave")
		Check(cellmove.CallOff(t.Context(), east))
		Check(east.MoveTo(west).Tidy(t.Context()))
		w.Expect(w.Mailing("b", "a 2"), "200")
		w.ExpectLog(time.Second, "a", "b:1 b:2")
		had := Must(cellfile.MailState(t.Context(), w.Kernel.Pool, bytes.NewReader(w.RawFile("a")), w.Info("a").Bytes))
		Check(east.MoveTo(west).Run(t.Context()))
		west.Expect(Keyed(west.Mailing("a", "b 1"), "k"), answer)
		if has := Must(cellfile.MailState(t.Context(), w.Kernel.Pool, bytes.NewReader(west.RawFile("a")), west.Info("a").Bytes)); has.Print != had.Print {
			t.Errorf("the cell's records of mail were %+v, and are %+v", had, has)
		}
	})
}

func TestALateFreezeOfAMoveThatWasCalledOffFreezesNothing(t *testing.T) {
	InWorld(t, Counter(nil), func(t *testing.T, w *World) {
		east, west := ends(w)
		w.Expect(w.Request("a", "/"), "200 n=1.")
		slow := east
		slow.Around = func(name string, call func(context.Context) error) error {
			if name == "freeze" {
				Check(cellmove.CallOff(t.Context(), east))
				if err := call(t.Context()); err == nil {
					t.Error("the freeze has taken effect")
				}
				return errCut
			}
			return call(t.Context())
		}
		_ = slow.MoveTo(west).Run(t.Context())
		Check(east.MoveTo(west).Run(t.Context()))
	})
}

func TestAForkDoesNotDecideTheOriginalsMove(t *testing.T) {
	InWorld(t, Counter(nil), func(t *testing.T, w *World) {
		east, west := ends(w)
		w.Expect(w.Request("a", "/"), "200 n=1.")
		moveUntil(east, west, "leave")
		fork := east
		fork.Name = "east's fork"
		if err := fork.MoveTo(west).Run(t.Context()); err == nil || west.Look().Fence.Phase != cellmove.Arriving {
			t.Errorf("the move says %v, and the new place has %+v", err, west.Look())
		}
	})
}

func TestAFullCellAndOneWithAWithdrawnMigrationMoveBetweenEqualFleets(t *testing.T) {
	const limit = 200 << 10
	small := func(l *launch.Limits) { l.CellBytes = limit }
	InWorld(t, Scripted(Blobs), func(t *testing.T, w *World) {
		east, west := MoveEnd{World: w, Name: "east", Cell: "a"}, MoveEnd{World: w.Elsewhere(small), Name: "west", Cell: "a"}
		w.MigrateTo(`CREATE TABLE later (x)`)
		for range 70 { // It is over the limit, as Sluice's own records can take a full cell.
			<-w.Attempt(w.Script("a", `INSERT INTO t (v) VALUES (randomblob(3000))`))
		}
		for _, c := range []struct {
			terms cellmove.Copy
			says  string
		}{{cellmove.Copy{Migrations: 2}, "limits.cell"}, {cellmove.Copy{Limit: limit}, "has had 2 migrations"}, {cellmove.Copy{Limit: limit, Migrations: 2}, ""}} {
			move := east.MoveTo(west)
			carry := move.Carry
			move.Carry = func(ctx context.Context, copied cellmove.Copy) error {
				copied.Limit, copied.Migrations = c.terms.Limit, c.terms.Migrations
				return carry(ctx, copied)
			}
			if err := move.Run(t.Context()); (err == nil) != (c.says == "") || err != nil && !strings.Contains(err.Error(), c.says) {
				t.Fatalf("with %+v the move says %v", c.terms, err)
			}
		}
	})
}

func TestAPurgeDoesNotWaitForTheAgeOfTheCellsEarlierFleet(t *testing.T) {
	testkit.Slow(t)
	for _, by := range []string{"a move", "a backup"} {
		t.Run(by, func(t *testing.T) {
			InWorld(t, Mailer(nil), func(t *testing.T, w *World) {
				time.Sleep(20 * time.Minute)
				w.Expect(w.Mailing("b", "a 1"), "200")
				w.ExpectLog(time.Minute, "a", "b:1")
				east, west := ends(w)
				if parcel, spool := backupOf(w, "a"); by == "a backup" {
					Check(west.Backups.PutBack(t.Context(), parcel, spool, cellops.WriteTerms{Key: "1"}))
				} else {
					Check(east.MoveTo(west).Run(t.Context()))
				}
				Check(west.Purger.BeginPurge(t.Context(), purge.Intent{ID: purge.NewID(), Cell: "a"}))
				for began := time.Now(); west.PurgeRound(); time.Sleep(time.Minute) {
					if time.Since(began) > 15*time.Minute {
						t.Fatal("the purge lingers")
					}
				}
			})
		})
	}
}

// overtakenEnd answers a Freeze with the state that another command leaves just after it, as a node does whose look is slow.
type overtakenEnd struct {
	MoveEnd
	other func()
}

func (e overtakenEnd) Do(ctx context.Context, o cellmove.Order) (cellmove.State, error) {
	state, err := e.MoveEnd.Do(ctx, o)
	if o.Step != cellmove.Freeze || err != nil {
		return state, err
	}
	e.other()
	return e.Look(), nil
}

func TestAMoveGoesOnOnlyWithAFreezeForItsOwnNewPlace(t *testing.T) {
	for _, next := range []string{"serves", "goes elsewhere"} {
		t.Run(next, func(t *testing.T) {
			InWorld(t, Counter(nil), func(t *testing.T, w *World) {
				east, west := ends(w)
				w.Expect(w.Request("a", "/"), "200 n=1.")
				move := east.MoveTo(west)
				move.From = overtakenEnd{east, func() {
					if Check(cellmove.CallOff(t.Context(), east)); next != "serves" {
						moveUntil(east, MoveEnd{World: w.Elsewhere(), Name: "north", Cell: "a"}, "leave")
					}
				}}
				if err := move.Run(t.Context()); err == nil || east.Look().Fence.HasMoved() || !west.Look().IsBlank() {
					t.Errorf("the move says %v, and the places have %+v and %+v", err, east.Look(), west.Look())
				}
			})
		})
	}
}
