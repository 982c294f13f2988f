package repair_test

import (
	"errors"
	"io"
	"testing"
	"time"

	"sluice.dev/sluice/internal/node/celldb/cellfile"
	. "sluice.dev/sluice/internal/node/nodetest"
	"sluice.dev/sluice/internal/node/sched"
	"sluice.dev/sluice/internal/protocol/cellops"
)

func TestThePastThatARepairHasGivenUpIsNotRead(t *testing.T) {
	for name, fromBackup := range map[string]bool{"without a backup": false, "from a backup": true} {
		t.Run(name, func(t *testing.T) {
			InWorld(t, Counter(nil), func(t *testing.T, w *World) {
				second := func() cellops.Point {
					time.Sleep(time.Second)
					return cellops.Point{At: time.Now().Truncate(time.Second)}
				}
				w.Expect(w.Request("a", "/"), "200 n=1.")
				before := second()
				w.Expect(w.Request("a", "/"), "200 n=2.")
				restart(w, func(string) {})
				w.Expect(w.Request("a", "/"), "200 n=3.")
				within, backup := second(), map[string][]byte{}
				if fromBackup {
					backup["a"] = w.RawFile("a")
				}
				restart(w, lose(w))
				repair(w, within.At, backup)
				after := second()
				for at, want := range map[cellops.Point]error{before: nil, within: cellops.ErrLostInRepair, after: nil} {
					_, err := w.Past(t.Context(), "a", at)
					found := Must(w.Restorer.FindCell(t.Context(), "a", cellops.Question{Point: at}))
					if !errors.Is(err, want) || (found.Verdict == cellops.Unreadable) != (want != nil) {
						t.Errorf("at %v: a read gets %v, and a restore %+v", at, err, found)
					}
				}
			})
		})
	}
}

func TestAKeyedWriteThatARepairBringsFromABackupDoesNotRunAgain(t *testing.T) {
	InWorld(t, Counter(nil), func(t *testing.T, w *World) {
		pay := func(want string) {
			r := w.Request("a", "/")
			r.Header.Set("Idempotency-Key", "payment")
			w.Expect(r, want)
		}
		w.Expect(w.Request("a", "/"), "200 n=1.")
		restart(w, func(string) {})
		time.Sleep(12 * time.Minute) // The last whole state's keys would have ended.
		pay("200 n=2.")
		time.Sleep(time.Second)
		file, size, err := w.Copier.Copy(t.Context(), sched.Request, "a")
		Check(err)
		size = Must(cellfile.Shed(t.Context(), w.Kernel.Pool, file, size))
		began, backup := time.Now(), map[string][]byte{"a": Must(io.ReadAll(io.NewSectionReader(file, 0, size)))}
		restart(w, lose(w))
		repair(w, began, backup)
		pay("504")
		w.Expect(w.Request("a", "/"), "200 n=3.")
		time.Sleep(12 * time.Minute)
		pay("200 n=4.")
	})
}

func TestARestoreUndoesAReleasesWritesInARepairedCell(t *testing.T) {
	InWorld(t, Counter(nil), func(t *testing.T, w *World) {
		w.Expect(w.Request("a", "/"), "200 n=1.")
		w.RollOut()
		w.Expect(w.Request("a", "/"), "200 n=2.")
		restart(w, func(string) {})
		w.Expect(w.Request("other", "/"), "200 n=1.")
		restart(w, lose(w))
		repair(w, time.Time{}, nil)
		w.RollOut()
		found := Must(w.Restorer.FindCell(t.Context(), "a", OfReleaseTwo))
		if found.Verdict != cellops.Take || found.LosesLater {
			t.Fatalf("the decision is %+v", found)
		}
		w.Obey(OrderFor(1, found))
		w.Expect(w.Request("a", "/"), "200 n=2.")
	})
}
