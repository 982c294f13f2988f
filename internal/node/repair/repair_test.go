package repair_test

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"sync/atomic"
	"testing"
	"time"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/node/kernel"
	. "sluice.dev/sluice/internal/node/nodetest"
	"sluice.dev/sluice/internal/node/overwrite"
	"sluice.dev/sluice/internal/node/sched"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/damage"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/lease"
)

func parcels(files map[string][]byte) io.Reader {
	var stream bytes.Buffer
	out := cellops.NewParcelWriter(&stream)
	for cell, file := range files {
		Check(out.Parcel(cellops.Parcel{Cell: cell, Print: sha256.Sum256(file), Bytes: int64(len(file))}))
		Check(out.Chunk(cellops.Chunk{Sum: sha256.Sum256(file), Packed: cellops.Pack(file)}))
	}
	Check(out.End())
	return &stream
}

func init() {
	// The process's encoder and decoder make their channels at first use, which must not be in a bubble of synctest.
	Must(cellops.Chunk{Sum: sha256.Sum256([]byte("x")), Packed: cellops.Pack([]byte("x"))}.Unpack())
}

// restart packs the cells, calls harm with that pack's key, and has a node with an empty disk take them.
func restart(w *World, harm func(key string)) {
	ctx := w.T.Context()
	Check(w.Handoff(ctx, control.HandoffOrder{Order: control.Order{Target: w.Kernel.Name}, Moves: []control.Move{{Ranges: EveryCell}}}))
	packs := Must(lease.Read(ctx, w.FleetStore(), keyspace.Root)).Value.Packs
	harm(packs[len(packs)-1].Key())
	w.Start(w.Release())
	Check(w.Acquire(ctx, control.AcquireOrder{Order: control.Order{Target: w.Kernel.Name}, Ranges: EveryCell}))
	time.Sleep(time.Second)
}

func lose(w *World) func(string) {
	return func(key string) { Check(w.Store.Delete(w.T.Context(), key)) }
}

func corrupt(w *World) func(string) {
	return func(key string) {
		data := bytes.Clone(Must(w.Store.Get(w.T.Context(), key)).Data)
		data[0]++
		Must(w.Store.Put(w.T.Context(), key, data, bucket.Condition{}))
	}
}

func repair(w *World, asOf time.Time, backup map[string][]byte) string {
	loss := Must(w.Loss(w.T.Context(), keyspace.Root))
	done := Must(w.Repairs.Repair(w.T.Context(), keyspace.Root, damage.Terms{Objects: loss.Objects, AsOf: asOf.Unix()}, parcels(backup)))
	var fates []string
	for _, c := range done.Cells {
		fates = append(fates, c.Name+map[bool]string{true: ":backup"}[c.FromBackup]+map[bool]string{true: ":left"}[!c.Left.IsZero()])
	}
	return fmt.Sprint(fates)
}

func wantDamaged(w *World, cell string) {
	txn, err := w.Begin(w.T.Context(), cell)
	if err == nil {
		_, err = io.ReadAll(io.NewSectionReader(txn, 0, txn.Info().Bytes))
	}
	if !errors.Is(err, record.ErrDamaged) {
		w.T.Fatalf("a read of %s got %v", cell, err)
	}
}

func TestARepairedCellGoesOnFromItsLastWholeStateAndRefusesAFleetsImport(t *testing.T) {
	for name, harm := range map[string]func(*World) func(string){"lost": lose, "corrupt": corrupt} {
		t.Run(name, func(t *testing.T) {
			InWorld(t, Counter(nil), func(t *testing.T, w *World) {
				w.Expect(w.Request("a", "/"), "200 n=1.")
				file := w.FileOf("a")
				restart(w, func(string) {})
				w.Expect(w.Request("a", "/"), "200 n=2.")
				restart(w, harm(w))
				wantDamaged(w, "a")
				if got := repair(w, time.Time{}, nil); got != "[a:left]" {
					t.Errorf("the repair says %s", got)
				}
				w.Expect(w.Request("a", "/"), "200 n=2.")
				page := Must(w.Bulk.Import(t.Context(), cellops.ImportTerms{Key: "1", Replace: true}, parcels(map[string][]byte{"a": file})))
				if page.Done > 0 || len(page.Cells) != 1 {
					t.Errorf("the import says %+v", page)
				}
				restart(w, func(string) {})
				w.Expect(w.Request("a", "/"), "200 n=3.")
			})
		})
	}
}

func TestARepairTakesFromABackupOnlyWhatIsNewerThanWhatIsLeft(t *testing.T) {
	InWorld(t, Counter(nil), func(t *testing.T, w *World) {
		for _, cell := range []string{"older", "newer", "deleted"} {
			w.Expect(w.Request(cell, "/"), "200 n=1.")
		}
		restart(w, func(string) {})
		w.Expect(w.Request("older", "/"), "200 n=2.")
		w.Expect(w.Request("gone", "/"), "200 n=1.")
		time.Sleep(time.Second)
		began, backup := time.Now(), map[string][]byte{}
		for _, cell := range []string{"older", "newer", "deleted", "gone"} {
			backup[cell] = w.RawFile(cell)
		}
		w.Expect(w.Request("older", "/"), "200 n=3.")
		var lost string
		restart(w, func(key string) { lost = key })
		w.Expect(w.Request("newer", "/"), "200 n=2.")
		Check(w.Operator.Delete(t.Context(), cellops.Deletion{Cell: "deleted"}))
		restart(w, func(string) { lose(w)(lost) })
		if got := repair(w, began, backup); got != "[gone:backup newer:left older:backup]" {
			t.Errorf("the repair says %s", got)
		}
		for cell, want := range map[string]string{"older": "200 n=3.", "newer": "200 n=3.", "deleted": "200 n=1.", "gone": "200 n=2."} {
			w.Expect(w.Request(cell, "/"), want)
		}
	})
}

func TestARepairTakesAWriteThatTheBackupHadInItsFirstSecond(t *testing.T) {
	InWorld(t, Counter(nil), func(t *testing.T, w *World) {
		w.Expect(w.Request("a", "/"), "200 n=1.")
		began := time.Now()
		Check(w.Handoff(t.Context(), control.HandoffOrder{Order: control.Order{Target: w.Kernel.Name}, Moves: []control.Move{{Ranges: EveryCell}}}))
		Check(w.Acquire(t.Context(), control.AcquireOrder{Order: control.Order{Target: w.Kernel.Name}, Ranges: EveryCell}))
		w.Expect(w.Request("a", "/"), "200 n=2.")
		var stream bytes.Buffer
		out, file := cellops.NewParcelWriter(&stream), w.RawFile("a")
		Check(out.Parcel(cellops.Parcel{Cell: "a", Print: sha256.Sum256(file), Bytes: int64(len(file)), Commit: w.Commits("a")}))
		Check(out.Chunk(cellops.Chunk{Sum: sha256.Sum256(file), Packed: cellops.Pack(file)}))
		Check(out.End())
		restart(w, lose(w))
		loss := Must(w.Loss(t.Context(), keyspace.Root))
		if len(loss.Cells) != 1 || loss.Cells[0].Left.Unix() != began.Unix() {
			t.Fatalf("what is left is not of the backup's second: %+v", loss.Cells)
		}
		Must(w.Repairs.Repair(t.Context(), keyspace.Root, damage.Terms{Objects: loss.Objects, AsOf: began.Unix()}, &stream))
		w.Expect(w.Request("a", "/"), "200 n=3.")
	})
}

func TestACellThatComesBackAfterAReleaseHasItsMigrationsBeforeItServes(t *testing.T) {
	InWorld(t, Scripted(`CREATE TABLE t (x)`), func(t *testing.T, w *World) {
		w.Expect(w.Script("a", `INSERT INTO t VALUES (1)`), "200")
		var key string
		var data []byte
		restart(w, func(lost string) {
			key, data = lost, bytes.Clone(Must(w.Store.Get(t.Context(), lost)).Data)
			lose(w)(lost)
		})
		w.App = Scripted(`CREATE TABLE t (x)`, `ALTER TABLE t ADD COLUMN y DEFAULT 7`)
		w.RollOut()
		wantDamaged(w, "a")
		Must(w.Store.Put(t.Context(), key, data, bucket.Condition{}))
		w.Expect(w.Script("a", `SELECT x + y FROM t`), "200 8.")
	})
}

// The sender goes back too, so its next letter must not pass for the one that was lost.
func TestMailGoesOnAfterARepair(t *testing.T) {
	InWorld(t, Mailer(nil), func(t *testing.T, w *World) {
		w.Expect(w.Mailing("a", "b 1"), "200")
		w.ExpectLog(time.Minute, "b", "a:1")
		restart(w, func(string) {})
		w.Expect(w.Mailing("a", "b 2"), "200")
		w.ExpectLog(time.Minute, "b", "a:1 a:2")
		restart(w, lose(w))
		repair(w, time.Time{}, nil)
		w.Expect(w.Mailing("a", "b 3"), "200")
		w.ExpectLog(time.Minute, "b", "a:1 a:3")
	})
}

func TestARepairBringsNoPurgedCellBackFromABackup(t *testing.T) {
	InWorld(t, Closable(), func(t *testing.T, w *World) {
		w.Expect(w.Confide("purged", "a secret"), "200")
		w.Expect(w.Confide("kept", "no secret"), "200")
		time.Sleep(time.Second)
		began, backup := time.Now(), map[string][]byte{"purged": w.RawFile("purged"), "kept": w.RawFile("kept")}
		Must(kernel.Transact(t.Context(), w.Kernel, sched.Request, "purged", kernel.Job[bool]{Run: func(c *kernel.Call) (bool, error) { return true, overwrite.Delete(c, true) }}))
		for time.Sleep(time.Second); w.PurgeRound(); {
			time.Sleep(time.Minute)
		}
		restart(w, func(string) {
			for _, p := range Must(lease.Read(t.Context(), w.FleetStore(), keyspace.Root)).Value.Packs {
				lose(w)(p.Key())
			}
		})
		if got := repair(w, began, backup); got != "[kept:backup]" {
			t.Errorf("the repair says %s", got)
		}
	})
}

func TestARepairedSendersWaitingMailGoesOut(t *testing.T) {
	var closed atomic.Bool
	InWorld(t, Gated(&closed), func(t *testing.T, w *World) {
		closed.Store(true)
		w.Expect(w.Mailing("a", "b 1"), "200")
		restart(w, func(string) {})
		w.Expect(w.Mailing("a", "b 2"), "200")
		restart(w, lose(w))
		repair(w, time.Time{}, nil)
		closed.Store(false)
		w.ExpectLog(15*time.Minute, "b", "a:1")
	})
}
